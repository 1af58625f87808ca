// Decodes the rows of one bucket and groups them by node and list, with a counting sort: one pass
// over the segments measures the groups, and a second one writes each row to its final address.
// Decoded rows can be a hundred times as large as packed ones. If they exceed the memory of a pass,
// that second pass is repeated for consecutive groups, and a long list is divided into parts.
// Ownership: the strings point into the segments or into this object.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory_resource>
#include <optional>
#include <span>
#include <vector>

#include "graph/adjacency/edge_row.h"
#include "graph/bulk/run_reader.h"
#include "graph/memory/pages.h"
#include "model/record.h"

namespace epochgraph::graph_internal {

// A PropertyUpdate in less than half its size.
class CompactUpdate {
 public:
  CompactUpdate() = default;
  explicit CompactUpdate(const PropertyUpdate& update)
      : bits_(update.value.type == ScalarType::kString
                  ? reinterpret_cast<std::int64_t>(update.value.text.data())
                  : update.value.bits),
        text_size_(static_cast<std::uint32_t>(update.value.text.size())),
        property_(update.property),
        type_(update.value.type) {}

  PropertyId get_property() const { return property_; }
  Scalar get_value() const {
    if (type_ != ScalarType::kString) return {type_, bits_, {}};
    return Scalar::make_string({reinterpret_cast<const char*>(bits_), text_size_});
  }

 private:
  std::int64_t bits_ = 0;
  std::uint32_t text_size_ = 0;
  PropertyId property_;
  ScalarType type_ = ScalarType::kNull;
};
static_assert(sizeof(CompactUpdate) == 16);

struct BulkRow {
  EdgeKey key;  // Without a time; unused for a node.
  // If the edge has a string id, that is the first value. Within a group, the addresses increase
  // with the position in the input.
  std::span<CompactUpdate> values;
};

// The upserts of one node, or of the edges of one of its lists.
struct RowGroup {
  NodeKey node;
  std::optional<AdjacencyKey> list;
  std::string_view id_text;
  std::span<BulkRow> rows;  // In input order.
  // The parts of a divided list are consecutive groups. Each has all upserts of its edges.
  enum class Part : std::uint8_t { kWhole, kEarlier, kLast } part = Part::kWhole;
};

class SortedBucket {
 public:
  // Both arguments outlive the bucket.
  SortedBucket(const Catalog& catalog, const BuildMemory& memory)
      : catalog_(catalog), memory_(memory) {}

  // Visits the groups in the order of node and list. Each is valid only during its call.
  // Each has passed a UniqueEdgeChecker.
  void visit_groups(std::span<const BucketSegment> segments,
                    absl::FunctionRef<void(const RowGroup&)> visitor);
  // Valid as long as the visited group.
  std::span<CompactUpdate> allocate_values(std::size_t count);

 private:
  struct GroupSize {
    // An upper bound of the memory in a pass, with the values that RowCombiner allocates.
    std::uint64_t compute_bytes() const;
    // Reads the rest of the row.
    void add_row(const Scalar& edge_id, SegmentReader& reader);

    std::size_t row_count = 0;
    std::size_t value_count = 0;
    std::size_t id_text_bytes = 0;
  };
  // The indexes of a group's next row and value.
  struct GroupCursor {
    std::size_t row = kOtherPass;
    std::size_t value = 0;
  };
  static constexpr std::size_t kOtherPass = ~std::size_t{0};

  void count_rows();
  void divide_lists(std::uint64_t max_group_bytes);
  std::vector<std::uint32_t> sort_groups() const;
  void allocate_groups(std::span<const std::uint32_t> indexes);
  void scatter_rows();

  const Catalog& catalog_;
  const BuildMemory& memory_;
  std::span<const BucketSegment> segments_;
  // These three have the same indexes.
  std::vector<RowGroup> groups_;
  std::vector<GroupSize> sizes_;
  std::vector<GroupCursor> cursors_;
  std::vector<std::uint32_t> group_indexes_;  // Of each row, in input order.
  Pages buffer_;                              // Has `rows_` and `values_`.
  std::size_t buffer_size_ = 0;
  BulkRow* rows_ = nullptr;
  CompactUpdate* values_ = nullptr;
  std::pmr::monotonic_buffer_resource extra_memory_;
};

}  // namespace epochgraph::graph_internal
