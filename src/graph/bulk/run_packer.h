// Encodes one part of a run in the format of run_format.h. It collects the fields of all rows
// first, because their ranges determine the encoding.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "graph/bulk/run_format.h"
#include "graph/memory/cell.h"
#include "model/record.h"

namespace epochgraph::graph_internal {

// Rows are added bucket by bucket. Ownership: their strings stay valid until take_part.
class RunPacker {
 public:
  // Upper bounds for the buffers of some rows.
  struct RowSizes {
    void add_sizes(const RowSizes& other) {
      field_bytes += other.field_bytes;
      text_bytes += other.text_bytes;
      text_count += other.text_count;
    }

    std::size_t field_bytes = 0;
    std::size_t text_bytes = 0;
    std::size_t text_count = 0;  // Of property values.
  };

  // Allocations are reserved in `memory`, whose error is thrown.
  RunPacker(const Schema& schema, const BuildMemory& memory) : schema_(schema), memory_(memory) {}

  // For the row of a node, or for either half of an edge.
  static RowSizes measure_row(const Record& record);
  // `sizes` covers all rows of the part. The caller keeps the result until it has added them.
  [[nodiscard]] BuildMemory::Reservation begin_part(const RowSizes& sizes);
  void add_node(std::size_t bucket, const Record& record);
  void add_half_edge(std::size_t bucket, const Record& record, EdgeDirection direction,
                     const NodeKey& neighbor);
  // Applies to the current part.
  void declare_unique_edges(std::span<const EdgeTypeId> types) {
    if (!types.empty()) header_.unique_edge_types.value.emplace(types.begin(), types.end());
  }
  // Requires a row.
  RunPart take_part();

 private:
  struct BucketExtent {
    std::size_t bucket = 0;
    std::uint32_t row_count = 0;
    std::size_t field_end = 0;
    std::size_t text_end = 0;
  };

  void begin_row(const NodeReference& node, std::optional<AdjacencyKey> list);
  void end_row(std::size_t bucket, const Record& record);
  std::size_t find_or_add_shape(RunShape shape);
  void add_edge_id(const Scalar& id);
  void add_field(std::size_t offset, std::int64_t value);
  void add_value(std::size_t offset, const Scalar& value);
  void add_property_value(std::size_t offset, const Scalar& value);
  // `fields` is a range of whole rows in `fields_`.
  std::string encode_fields(std::string_view fields, std::size_t max_bytes) const;
  std::size_t compute_max_row_bytes() const;

  const Schema& schema_;
  const BuildMemory& memory_;
  RunHeader header_;
  std::vector<CellRange> ranges_{CellRange{}};  // Indexed like RunHeader::columns.
  absl::flat_hash_map<std::uint64_t, std::size_t> shape_indexes_;
  absl::flat_hash_map<std::string_view, std::int64_t> text_fields_;  // 0 after one occurrence.
  std::size_t first_column_ = 0;                                     // Of the current row's shape.
  // Each field is a FieldPrefix and the significant bytes of its value in the zigzag encoding.
  std::unique_ptr<char[]> fields_;
  std::size_t field_bytes_ = 0;
  std::size_t max_field_bytes_ = 0;
  std::string texts_;
  std::vector<BucketExtent> extents_;
};

}  // namespace epochgraph::graph_internal
