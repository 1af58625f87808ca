#include "storage/log/index_page_reader.h"

#include "base/codec.h"
#include "model/record.h"

namespace epochgraph::storage {
namespace {

// A few thousand nodes, which take under 1 ms to read, and again to apply.
constexpr WorkBudget kPageBudget = 40'000;
constexpr std::size_t kFullPageBytes = 64 << 10;

}  // namespace

std::optional<IndexPage> read_index_page(const ReplicaSet& replica_set,
                                         const IndexPageRequest& request) {
  const Replica* replica = replica_set.find_replica(request.partition);
  if (replica == nullptr || replica->get_applied_epoch() < request.min_epoch) return std::nullopt;
  const Snapshot snapshot = replica->get_partition().get_latest_snapshot();
  const LabelId label = request.property.label;
  const PropertyId property = request.property.property;
  Result<ScanCursor> cursor =
      request.cursor.empty() ? ScanCursor() : decode_from_string<ScanCursor>(request.cursor);
  if (!cursor || snapshot.get_catalog()->promoted_property != request.property ||
      !snapshot.can_scan_index(label, property, *cursor)) {
    return std::nullopt;
  }
  IndexPage page{request.request_id};
  WorkBudget budget = kPageBudget;
  snapshot.scan_index(label, {property}, *cursor, budget, [&](const NodeView& node) {
    append_record({.operation = Operation::kUpsertNode,
                   .node = {label, node.get_id()},
                   .properties = {{property, node.get_property(property)}}},
                  page.records);
    return page.records.size() < kFullPageBytes;
  });
  if (!cursor->is_done()) page.next_cursor = encode_to_string(*cursor);
  return page;
}

}  // namespace epochgraph::storage
