#include "graph/snapshot.h"

#include <bit>
#include <vector>

#include "graph/adjacency/column_sample.h"
#include "graph/adjacency/edge_scanner.h"
#include "graph/apply/prefetcher.h"
#include "graph/nodes/node_prefilter.h"
#include "graph/partials/background_build.h"
#include "graph/partials/edge_folder.h"
#include "graph/partials/folding_scan.h"
#include "graph/store.h"

namespace epochgraph {

using namespace graph_internal;

namespace {

using CursorWords = decltype(ScanCursor::position);

struct IndexCursor {
  IndexKey key;
  std::uint64_t padding = 0;
};

constexpr WorkBudget kNodeCost = 10;
constexpr WorkBudget kScannedNodeCost = 5;
constexpr std::size_t kNodeLookahead = 8;
constexpr std::size_t kListPrefetchBytes = 192;
constexpr std::size_t kIndexBatchSize = 16;
constexpr std::size_t kPrefetchBatchSize = 48;

NodeRole get_edge_role(const Store& store, const NodeKey& key) {
  return store.is_owner(key) ? NodeRole::kOwned : NodeRole::kFragment;
}

// Null unless the index is complete at the epoch, and lasts as long as the epoch is retained.
const PropertyIndex* find_ready_index(const Store& store, const EpochState& state, LabelId label,
                                      PropertyId property) {
  const auto index = store.indexes.find({label, property});
  const bool is_ready = index != store.indexes.end() && index->second.ready_position < state.end &&
                        index->second.drop_position >= state.end;
  return is_ready ? &index->second : nullptr;
}

// A node costs about four times as much through an index as in a scan of its table. If the range
// has many entries, one hash segment serves as a random sample of the nodes.
bool is_table_scan_faster(const NodeTable& table, const PropertyIndex& index,
                          const PropertyFilter& filter, WorkBudget& budget) {
  constexpr std::size_t kMinEntryCount = 512;
  if (table.get_size() < kMinEntryCount || !index.has_entries(filter.range, kMinEntryCount))
    return false;
  std::vector<NodeTable::Entry> sample;
  NodeTable::Position position;
  table.read_segment(position, sample);
  charge_work(budget, kNodeCost * std::ssize(sample));
  const auto match_count = std::ranges::count_if(sample, [&](const NodeTable::Entry& entry) {
    return is_in_range(entry.record->get_latest_property(filter.property), filter.range);
  });
  return match_count * 4 > std::ssize(sample);
}

}  // namespace

const NodeKey& NodeView::get_key() const { return record_->key; }

Scalar NodeView::get_id() const {
  if (state_->catalog->schema.get_label(record_->key.label).id_type == ScalarType::kString) {
    return Scalar::make_string(record_->get_id_text());
  }
  return Scalar::make_int(static_cast<std::int64_t>(record_->key.low));
}

Scalar NodeView::get_property(PropertyId property) const {
  if (record_->undo.head >= state_->end) return store_->get_property(*record_, property, *state_);
  if (property.value < first_unread_id_) unread_properties_ = record_->get_properties();
  first_unread_id_ = property.value;
  return seek_property(unread_properties_, property);
}

NodeKey EdgeView::get_neighbor() const { return row_.get_key().get_neighbor(row_.neighbor_label); }

Scalar EdgeView::get_id() const {
  if (row_.layout->id_type == ScalarType::kNull) return {};
  return row_.get_value(row_.layout->id_type == ScalarType::kInt ? kEdgeIdColumn
                                                                 : kEdgeIdTextColumn);
}

Scalar EdgeView::get_property(PropertyId property) const {
  return row_.get_value(row_.layout->get_column(property));
}

Epoch Snapshot::get_epoch() const { return state_->epoch; }
TimestampMs Snapshot::get_timestamp() const { return state_->timestamp; }
const CatalogPtr& Snapshot::get_catalog() const { return state_->catalog; }
std::uint64_t Snapshot::get_digest() const { return state_->digest.value; }
std::uint32_t Snapshot::get_digest_version() const { return state_->digest.version; }

NodeView Snapshot::find_node(const NodeKey& key) const {
  return {store_, state_, store_->find_node(NodeRole::kOwned, key, *state_)};
}

Scalar Snapshot::get_replicated_property(const NodeKey& key, PropertyId property) const {
  return store_->replicated.get_store()->get_value(key, property, state_->epoch);
}

void Snapshot::read_replicated_property(
    std::span<const NodeKey> keys, PropertyId property,
    absl::FunctionRef<void(std::size_t, const Scalar&)> visitor) const {
  for (const NodeKey& key : keys) count_neighbor_read(key, property);
  store_->replicated.get_store()->read_values(keys, property, state_->epoch, visitor);
}

std::size_t Snapshot::prefetch_replicated_property(const EdgeView& edge,
                                                   PropertyId property) const {
  const EdgeRowView& row = edge.get_row();
  std::array<std::uint64_t, kPrefetchBatchSize> key_lows;
  const std::size_t count = std::min(row.next_indexes.size(), key_lows.size());
  if (count == 0) return 0;
  for (std::size_t index = 0; index < count; ++index)
    key_lows[index] = row.block->get_neighbor_low(row.next_indexes[index]);
  store_->replicated.get_store()->prefetch_values({row.neighbor_label, property},
                                                  std::span(key_lows).first(count), state_->epoch);
  return count;
}

void Snapshot::count_neighbor_read(const NodeKey& key, PropertyId property) const {
  constexpr int kSampleBits = 8;
  if ((key.low + state_->epoch.value) * kGoldenRatioBits >> (64 - kSampleBits) != 0) return;
  const auto index = store_->indexes.find({key.label, property});
  if (index != store_->indexes.end()) index->second.count_reads(1 << kSampleBits);
}

void Snapshot::scan_nodes(LabelId label, ScanCursor& cursor, WorkBudget& budget,
                          NodeVisitor visitor, const std::optional<AdjacencyKey>* prefetched_list,
                          const NodePrefilter* prefilter) const {
  const NodeTable& table = store_->get_table(NodeRole::kOwned, label);
  std::vector<NodeTable::Entry> entries;
  std::optional<SegmentFilter> filter;
  if (prefilter != nullptr) filter.emplace(*store_, *state_, table, *prefilter);
  if (prefilter != nullptr && !prefilter->lists.empty()) prefetched_list = nullptr;
  const auto select_records = [&](std::span<NodeRecord*> records) {
    charge_work(budget, kScannedNodeCost * std::ssize(records) + 1);
    return filter ? filter->select_records(records) : records.size();
  };
  while (!cursor.is_done()) {
    cursor.state = ScanCursor::State::kInTable;
    NodeTable::Position position{cursor.position[0], cursor.position[1]};
    const bool has_more = table.read_segment(position, entries, select_records);
    for (const NodeTable::Entry& entry : entries) {
      if (prefetched_list != nullptr && *prefetched_list) {
        const NodeTable::Entry& later = entries[std::min<std::size_t>(
            &entry - entries.data() + kNodeLookahead, entries.size() - 1)];
        if (const AdjacencyList* list = later.record->find_list(**prefetched_list)) {
          prefetch_bytes(list->tree.get_address(), kListPrefetchBytes);
        }
      }
      const NodeRecord* record = table.find_incarnation(*entry.record, state_->end);
      if (record == nullptr || visitor(NodeView(store_, state_, record))) continue;
      cursor.position = {entry.position.hash, entry.position.key_high + 1};
      return;
    }
    cursor.position = {position.hash, position.key_high};
    if (!has_more) cursor.state = ScanCursor::State::kDone;
    if (budget <= 0) return;
  }
}

void Snapshot::scan_index(LabelId label, const PropertyFilter& filter, ScanCursor& cursor,
                          WorkBudget& budget, NodeVisitor visitor, IndexOrder order,
                          absl::FunctionRef<const NodePrefilter*()> get_prefilter) const {
  GRAPH_CHECK(can_scan_index(label, filter.property, cursor),
              "index of partition {} is not ready at epoch {}", store_->id, state_->epoch);
  const PropertyIndex* index = find_ready_index(*store_, *state_, label, filter.property);
  const bool is_start = cursor.state == ScanCursor::State::kStart;
  const NodeTable& table = store_->get_table(NodeRole::kOwned, label);
  if (index == nullptr || !(is_start || cursor.state == ScanCursor::State::kInIndex) ||
      (is_start && order == IndexOrder::kAny &&
       is_table_scan_faster(table, *index, filter, budget))) {
    const NodePrefilter* given_prefilter = get_prefilter();
    NodePrefilter prefilter = given_prefilter != nullptr ? *given_prefilter : NodePrefilter();
    prefilter.properties.push_back(filter);
    const auto visit_match = [&](const NodeView& node) {
      // The prefilter is exact for a node that has not changed since the epoch.
      const bool is_match = node.record_->undo.head < state_->end ||
                            is_in_range(node.get_property(filter.property), filter.range);
      return !is_match || visitor(node);
    };
    return scan_nodes(label, cursor, budget, visit_match, nullptr, &prefilter);
  }
  // In an index, the cursor is the last visited key.
  const auto get_node_key = [&](const IndexKey& key) {
    return NodeKey{key.node_low, key.node_high, label};
  };
  const IndexSelection selection = index->select_keys(filter.range, budget);
  std::array<IndexKey, kIndexBatchSize> batch;
  for (std::size_t count = batch.size(); count == batch.size();) {
    std::optional<IndexKey> last_key;
    if (cursor.state == ScanCursor::State::kInIndex)
      last_key = std::bit_cast<IndexCursor>(cursor.position).key;
    count = index->read_keys(selection, last_key, order == IndexOrder::kDescending, batch);
    const std::span<const IndexKey> keys = std::span(batch).first(count);
    for (const IndexKey& key : keys) prefetch_range(table.get_slot_range(get_node_key(key)));
    for (const IndexKey& key : keys) prefetch_range(table.get_record_range(get_node_key(key)));
    for (const IndexKey& key : keys) {
      cursor = {ScanCursor::State::kInIndex, std::bit_cast<CursorWords>(IndexCursor{key})};
      const NodeView node = find_node(get_node_key(key));
      const Scalar value = node ? node.get_property(filter.property) : Scalar{};
      charge_work(budget, 2 * kNodeCost + compute_byte_cost(value.text.size()));
      const bool is_match =
          is_in_range(value, filter.range) && IndexKey::make_key(value, node.get_key()) == key;
      if ((is_match && !visitor(node)) || budget <= 0) return;
    }
  }
  cursor.state = ScanCursor::State::kDone;
}

bool Snapshot::can_scan_index(LabelId label, PropertyId property, const ScanCursor& cursor) const {
  return cursor.state != ScanCursor::State::kInIndex ||
         find_ready_index(*store_, *state_, label, property) != nullptr;
}

bool Snapshot::can_scan_edges(const NodeKey& key) const {
  return !state_->catalog->is_split(key) || store_->is_fragment_ready(key, state_->end);
}

bool Snapshot::can_resume_edge_scan(EdgeTypeId edge_type, const ScanCursor& cursor) const {
  return cursor.state != ScanCursor::State::kInTable ||
         cursor.edge_order == store_->get_edge_order(edge_type, *state_);
}

bool Snapshot::has_stable_edge_order(EdgeTypeId edge_type) const {
  return store_->get_edge_order(edge_type, *state_) <= EdgeOrderHistory::kPurgedOrder;
}

const NodeRecord* Snapshot::find_edge_record(const EdgeScan& scan) const {
  NodeRole role = get_edge_role(*store_, scan.node);
  const Catalog& catalog = *state_->catalog;
  if (catalog.split_nodes.empty() || !catalog.is_split(scan.node))
    return role == NodeRole::kOwned ? store_->find_node(role, scan.node, *state_) : nullptr;
  const bool is_built = store_->hubs.is_fragment_built(scan.node, state_->end);
  GRAPH_CHECK(role == NodeRole::kOwned || is_built,
              "fragment of partition {} is not ready at epoch {}", store_->id, state_->epoch);
  // The owner's fragment lacks the edges to other split nodes that are placed here.
  if (is_built && !catalog.split_nodes.has_label(scan.list.neighbor_label))
    role = NodeRole::kFragment;
  return store_->find_node(role, scan.node, *state_);
}

void Snapshot::scan_edges(const EdgeScan& scan, ScanCursor& cursor, WorkBudget& budget,
                          EdgeVisitor visitor, BlockVisitor* block_visitor) const {
  if (cursor.is_done()) return;
  if (!can_resume_edge_scan(scan.list.edge_type, cursor)) [[unlikely]] {
    throw_error(ErrorCode::kUnavailable,
                "partition {} is purging a dropped time property, so only the replica that began "
                "the scan can resume it",
                store_->id);
  }
  charge_work(budget, kNodeCost);
  const NodeRecord* record = find_edge_record(scan);
  EdgeKey position = scan.is_descending ? kMaxEdgeKey : kMinEdgeKey;
  if (cursor.state != ScanCursor::State::kStart) position = std::bit_cast<EdgeKey>(cursor.position);
  const AdjacencyList* list = record != nullptr ? record->find_list(scan.list) : nullptr;
  const bool is_folded =
      list != nullptr && scan.folder != nullptr && list->row_count >= scan.folder->min_row_count;
  const bool is_done = list == nullptr || (thread_background_build != nullptr && !is_folded) ||
                       (is_folded ? scan_with_folder(*store_, *state_, *record, *list, scan,
                                                     cursor.state != ScanCursor::State::kStart,
                                                     position, budget, visitor, block_visitor)
                                  : EdgeScanner(*store_, *state_, *record, scan, block_visitor)
                                        .scan_tree(list->tree, position, budget, visitor));
  cursor = {is_done ? ScanCursor::State::kDone : ScanCursor::State::kInTable,
            std::bit_cast<CursorWords>(position),
            store_->get_edge_order(scan.list.edge_type, *state_), cursor.caller_flags};
}

ValueDistribution Snapshot::estimate_distribution(const EdgeScan& scan, PropertyId property) const {
  const NodeRecord* record = find_edge_record(scan);
  const AdjacencyList* list = record != nullptr ? record->find_list(scan.list) : nullptr;
  if (list == nullptr) return {};
  return sample_column(list->tree, list->row_count,
                       store_->layouts[scan.list.edge_type.value].get_column(property));
}

std::uint64_t Snapshot::estimate_degree(const NodeKey& key, const AdjacencyKey& list) const {
  const NodeRecord* record = store_->find_node(get_edge_role(*store_, key), key, *state_);
  const AdjacencyList* found = record != nullptr ? record->find_list(list) : nullptr;
  return found != nullptr ? found->row_count : 0;
}

void Snapshot::prefetch_keys(std::span<const PrefetchKey> keys) {
  std::array<ScanTarget, kPrefetchBatchSize> targets;
  std::size_t count = 0;
  for (const PrefetchKey& key : keys) {
    const Store& store = *key.snapshot->store_;
    targets[count++] = {&store.get_table(get_edge_role(store, key.node), key.node.label), &key};
    if (count == targets.size() || &key == &keys.back()) {
      prefetch_scans(std::span(targets).first(std::exchange(count, 0)));
    }
  }
}

}  // namespace epochgraph
