#include "storage/log/index_page_reader.h"

#include "base/codec.h"
#include "model/property_merger.h"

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
  const PartitionLock partition = replica->lock_partition();
  const Snapshot snapshot = partition->get_latest_snapshot();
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
  const auto& definitions = snapshot.get_catalog()->schema.get_label(label).properties;
  const bool has_versions = definitions[property.value].merge_rule == MergeRule::kLatestBy;
  const auto append_node = [&](const NodeView& node) {
    Record record{.operation = Operation::kUpsertNode,
                  .node = {label, node.get_id()},
                  .properties = {{property, node.get_property(property)}}};
    if (has_versions) {
      const Scalar version = find_stored_version(
          definitions, property, [&](PropertyId stored) { return node.get_property(stored); });
      if (version.is_null()) return true;
      record.properties.push_back({definitions[property.value].version_property, version});
      std::ranges::sort(record.properties, {}, &PropertyUpdate::property);
    }
    append_record(record, page.records);
    return page.records.size() < kFullPageBytes;
  };
  // A null value may have a version, and has no index entry.
  has_versions ? snapshot.scan_nodes(label, *cursor, budget, append_node)
               : snapshot.scan_index(label, {property}, *cursor, budget, append_node);
  if (!cursor->is_done()) page.next_cursor = encode_to_string(*cursor);
  return page;
}

}  // namespace epochgraph::storage
