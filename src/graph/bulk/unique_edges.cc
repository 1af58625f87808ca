#include "graph/bulk/unique_edges.h"

#include <algorithm>

#include "base/text.h"
#include "graph/bulk/row_combiner.h"

namespace epochgraph::graph_internal {

UniqueEdgeChecker::UniqueEdgeChecker(const Schema& schema, std::span<const BucketSegment> segments)
    : schema_(schema) {
  for (const BucketSegment& segment : segments) {
    const std::optional<std::vector<EdgeTypeId>>& types = segment.header->unique_edge_types.value;
    for (const RunShape& shape : segment.header->shapes) {
      if (shape.list && (!types || std::ranges::count(*types, shape.list->edge_type) == 0))
        unchecked_types_.insert(shape.list->edge_type.value);
    }
  }
}

void UniqueEdgeChecker::check_group(const RowGroup& group) const {
  if (!group.list || group.list->direction != EdgeDirection::kOutgoing ||
      unchecked_types_.contains(group.list->edge_type.value)) {
    return;
  }
  sort_by_key(group.rows);
  const EdgeTypeDefinition& type = schema_.get_edge_type(group.list->edge_type);
  const auto is_repeated_update = [&](const CompactUpdate& left, const CompactUpdate& right) {
    return left.get_property() == right.get_property() && left.get_value() == right.get_value() &&
           type.properties[left.get_property().value].merge_rule != MergeRule::kSum;
  };
  const std::size_t id_count = type.id_type == ScalarType::kString ? 1 : 0;
  const auto is_conflict = [&](const BulkRow& left, const BulkRow& right) {
    return left.key == right.key &&
           !std::ranges::equal(left.values.subspan(id_count), right.values.subspan(id_count),
                               is_repeated_update);
  };
  if (std::ranges::adjacent_find(group.rows, is_conflict) == group.rows.end()) return;
  const LabelDefinition& label = schema_.get_label(group.node.label);
  throw_error(ErrorCode::kInvalidRequest,
              "two shards have a row of {} from the {} {} with the same endpoints and --id-from "
              "key, but other values or a sum, so one edge cannot hold both; abort the load, and "
              "remove one or name more columns",
              quote_text(type.name), label.name,
              label.id_type == ScalarType::kString
                  ? quote_text(group.id_text)
                  : std::to_string(static_cast<std::int64_t>(group.node.low)));
}

}  // namespace epochgraph::graph_internal
