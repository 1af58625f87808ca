// Decodes the rows of one bucket and groups them by node and list, with a counting sort: one pass
// over the segments measures the groups, and a second one writes each row to its final address.
// Ownership: the strings point into the segments or into this object.
#pragma once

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
};

class SortedBucket {
 public:
  // Returns the groups, sorted by node and list. They are valid until the next call.
  std::span<const RowGroup> sort_rows(std::span<const BucketSegment> segments,
                                      const Catalog& catalog);
  // Valid until the next sort_rows.
  std::span<CompactUpdate> allocate_values(std::size_t count);

 private:
  // Counts in the first pass, and the next indexes in the second.
  struct GroupCursor {
    std::size_t row = 0;
    std::size_t value = 0;
  };

  void count_rows(std::span<const BucketSegment> segments, const Catalog& catalog);
  void allocate_groups();
  void scatter_rows(std::span<const BucketSegment> segments, const Catalog& catalog);

  std::vector<RowGroup> groups_;
  std::vector<GroupCursor> cursors_;          // Indexed like `groups_` before they are sorted.
  std::vector<std::uint32_t> group_indexes_;  // Of each row, in input order.
  Pages buffer_;                              // Has `rows_` and `values_`.
  std::size_t buffer_size_ = 0;
  BulkRow* rows_ = nullptr;
  CompactUpdate* values_ = nullptr;
  std::pmr::monotonic_buffer_resource extra_memory_;
};

}  // namespace epochgraph::graph_internal
