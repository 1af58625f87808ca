// The state of one partition, shared by the readers and writers in this module.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <bitset>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "graph/adjacency/edge_history.h"
#include "graph/adjacency/edge_id_history.h"
#include "graph/adjacency/edge_row.h"
#include "graph/adjacency/list_index.h"
#include "graph/apply/record_digest.h"
#include "graph/distinct/sliding_window_cache.h"
#include "graph/hubs/hub_table.h"
#include "graph/maintenance/edge_order_history.h"
#include "graph/memory/arena.h"
#include "graph/memory/undo_log.h"
#include "graph/nodes/node_history.h"
#include "graph/nodes/node_table.h"
#include "graph/nodes/property_index.h"
#include "graph/nodes/replicated_view.h"
#include "graph/nodes/tombstone_set.h"
#include "graph/partials/partial_cache.h"
#include "model/catalog.h"

namespace epochgraph::graph_internal {

struct EpochState {
  Epoch epoch;
  TimestampMs timestamp = 0;
  CatalogPtr catalog;
  RecordDigest digest;
  UndoPosition end = kBeforeAll;  // The epoch consists of the changes that precede this position.
};

// Why a partition stores a record of a node. The numeric values are part of the checkpoint format.
enum class NodeRole : std::uint8_t {
  kOwned,
  kRemote,    // Only in checkpoints of version 1: the replicated properties of another's node.
  kFragment,  // The edges between a split node and the nodes that are owned here; see HubTable.
};
inline constexpr std::array kNodeRoles{NodeRole::kOwned, NodeRole::kFragment};

// The index of `role` in kNodeRoles.
constexpr std::size_t get_role_index(NodeRole role) { return role == NodeRole::kOwned ? 0 : 1; }

struct RetiredText {
  UndoPosition end;  // Only undo records before this position refer to the string.
  std::int64_t cell_value;
};

struct Store {
  Store(PartitionId partition_id, const EpochState& first_epoch);

  // Adds the tables, indexes and fragments that `next` declares; the latter two are not ready.
  void adopt_catalog(CatalogPtr next);

  bool is_owner(const NodeKey& key) const { return catalog->get_owner(key) == id; }
  NodeTable& get_table(NodeRole role, LabelId label) {
    return tables[get_role_index(role)][label.value];
  }
  const NodeTable& get_table(NodeRole role, LabelId label) const {
    return tables[get_role_index(role)][label.value];
  }
  // Null if the node has no record, or if its newest incarnation is deleted.
  NodeRecord* find_live_node(NodeRole role, const NodeKey& key) const {
    NodeRecord* record = get_table(role, key.label).find_record(key);
    return record != nullptr && !record->is_deleted() ? record : nullptr;
  }
  const NodeRecord* find_node(NodeRole role, const NodeKey& key, const EpochState& state) const {
    const NodeTable& table = get_table(role, key.label);
    NodeRecord* newest = table.find_record(key);
    return newest != nullptr ? table.find_incarnation(*newest, state.end) : nullptr;
  }
  Scalar get_property(const NodeRecord& record, PropertyId property,
                      const EpochState& state) const {
    return node_history.get_property(log, record, property, state.end);
  }
  // Visits the non-null properties that a read of `record` at the epoch can see, in their order,
  // and the versions of latest_by.
  void visit_properties(const NodeRecord& record, const EpochState& state, WorkBudget& budget,
                        absl::FunctionRef<void(const PropertyUpdate&)> visitor) const;
  // Includes deleted nodes that await their purge.
  std::uint64_t count_nodes(std::span<const NodeRole> roles) const;
  // Starts an incarnation of a node that is not live.
  NodeRecord* create_node(NodeRole role, const NodeKey& key, std::string_view id_text);
  // Ends the live incarnation `record` at `position`, which moves it.
  void end_incarnation(NodeRole role, NodeRecord*& record, UndoPosition position);
  // Adds the list if necessary, which moves `record`.
  AdjacencyList& ensure_list(NodeRole role, NodeRecord*& record, const AdjacencyKey& list);

  // Whether this partition stores the half under `node` of an edge between `node` and `neighbor`.
  bool is_placed_here(const Catalog& version, const NodeKey& node, const NodeKey& neighbor) const {
    return get_edge_placement(version, node, neighbor).outgoing_half == id;
  }
  // True if `key` is split at the horizon, and that split has been undone since.
  bool is_split_undone(const NodeKey& key) const;
  // is_placed_here for the newest catalog, but also true for the halves that a merge collects here.
  bool is_maintained_here(const NodeKey& node, const NodeKey& neighbor) const {
    return is_owner(node) && (catalog->split_nodes.empty() || catalog->merging_node == node ||
                              is_placed_here(*catalog, node, neighbor));
  }
  bool is_fragment_ready(const NodeKey& key, UndoPosition end) const {
    return is_owner(key) || hubs.is_fragment_built(key, end);
  }

  // Frees the entries of all indexes, which the Builder then builds again. No read may use them.
  void discard_indexes();
  bool has_expired_index_entries() const { return first_index_retirement < epochs.front().end; }
  void erase_expired_index_entries(WorkBudget& budget);

  // True if no completed epoch can see a row of `edge_type` with `id`.
  bool is_new_edge_id(EdgeTypeId edge_type, std::int64_t id) const {
    return id > edge_ids[edge_type.value].find_max_id(epochs.back().end);
  }
  void record_edge_id(EdgeTypeId edge_type, std::int64_t id) {
    edge_ids[edge_type.value].record_id(id, epochs.back().end, log);
  }
  // Two replicas with the same result order the rows of `edge_type` equally at the epoch.
  std::uint64_t get_edge_order(EdgeTypeId edge_type, const EpochState& state) const {
    return has_dropped_times ? find_edge_order(edge_type, state) : EdgeOrderHistory::kTimeOrder;
  }
  std::uint64_t find_edge_order(EdgeTypeId edge_type, const EpochState& state) const;
  // Frees a text cell once the horizon has passed all undo records that may refer to it.
  void retire_text(const Cell& cell) { retired_texts.push_back({log.get_end(), cell.value}); }
  // Versions are undo records, their index entries, and retired strings.
  bool has_expired_versions() const;
  void free_expired_versions(WorkBudget& budget);
  // Notes a change that may leave garbage once the horizon has passed it.
  void request_sweep();
  // Accepts the rows that have not expired at the epoch of `state`. Nullopt if it has no TTL.
  std::optional<CellFilter> make_ttl_filter(EdgeTypeId edge_type, const EpochState& state) const {
    if (state.catalog != catalog)
      return make_ttl_filter(edge_type, *state.catalog, state.timestamp);
    const RowLayout& layout = layouts[edge_type.value];
    return layout.ttl ? std::optional(layout.make_ttl_filter(state.timestamp)) : std::nullopt;
  }
  std::optional<CellFilter> make_ttl_filter(EdgeTypeId edge_type, const Catalog& version,
                                            TimestampMs timestamp) const;
  // Records the smallest non-null TTL cell of some rows.
  void record_expiry(const RowLayout& layout, std::int64_t ttl_cell);

  const PartitionId id;
  bool has_dropped_times = false;  // has_dropped_time has been true for an edge type.
  Arena arena;
  std::shared_ptr<WideningAllowance> widening_allowance = std::make_shared<WideningAllowance>();
  UndoLog log;
  NodeHistory node_history;
  EdgeUndoIndex edge_undo_index;
  std::deque<RetiredText> retired_texts;
  std::deque<EpochState> epochs;        // From the horizon to the applied epoch.
  CatalogPtr catalog;                   // Of the epoch that is being applied, if there is one.
  std::vector<RowLayout> layouts;       // Indexed by EdgeTypeId.
  std::deque<TextCoder> text_coders;    // Indexed by EdgeTypeId.
  std::vector<EdgeIdHistory> edge_ids;  // Indexed by EdgeTypeId.
  std::array<std::vector<NodeTable>, kNodeRoles.size()> tables;  // By role index and LabelId.
  std::map<std::pair<LabelId, PropertyId>, PropertyIndex> indexes;
  std::set<std::pair<LabelId, PropertyId>> unbuilt_indexes;  // Their ready_position is kNever.
  std::set<std::pair<LabelId, PropertyId>> dropped_indexes;  // Their drop_position is not kNever.
  UndoPosition first_index_retirement = kNever;              // A lower bound over all indexes.
  HubTable hubs;
  ReplicatedView replicated;
  SlidingWindowCache sliding_windows;
  PartialCache partials;
  TombstoneSet tombstones;
  ListIndexSet list_indexes;
  std::uint64_t row_count = 0;
  // The increasing positions of the catalogs that dropped properties whose values may remain.
  std::vector<UndoPosition> property_drops;
  EdgeOrderHistory edge_orders;

  UndoPosition first_sweep_request = kNever;
  UndoPosition last_sweep_request = kBeforeAll;
  TimestampMs earliest_expiry = kMaxCell;  // A lower bound over all rows.
};

// An inclusive interval of NodeTable::Position::hash.
struct NodeHashRange {
  std::uint64_t first = 0;
  std::uint64_t last = ~std::uint64_t{0};
};

// Enumerates node keys across updates. It yields every key that stays in its table throughout.
class NodeWalker {
 public:
  using LabelSet = std::bitset<kMaxLabelCount>;
  struct Item {
    NodeRole role;
    NodeKey key;
  };

  // Walks the tables of `roles`, which outlives the walker.
  NodeWalker(const Store& store, std::span<const NodeRole> roles, NodeHashRange range = {})
      : store_(&store), roles_(roles), range_(range), position_{range.first} {}

  // Skips the nodes of other labels, and prefetches only the lists of `neighbor_labels`.
  void select_labels(const LabelSet& node_labels, const LabelSet& neighbor_labels) {
    skipped_labels_ = ~node_labels;
    skipped_neighbor_labels_ = ~neighbor_labels;
  }

  // Null at the end. The same item is returned until pop_item.
  const Item* peek_item(WorkBudget& budget);
  void pop_item() { items_.pop_back(); }

 private:
  const Store* store_;
  std::span<const NodeRole> roles_;
  NodeHashRange range_;
  LabelSet skipped_labels_;
  LabelSet skipped_neighbor_labels_;
  LabelId label_;
  NodeTable::Position position_;
  std::vector<NodeTable::Entry> entries_;
  std::vector<Item> items_;  // In reverse order.
};

// A position within the lists of one incarnation that is valid across updates.
struct ListPosition {
  // Continues at `end_key`, or at the next list if that is kMaxEdgeKey.
  void advance_to(const EdgeKey& end_key) {
    if (end_key == kMaxEdgeKey) ++list_index;
    key = end_key == kMaxEdgeKey ? kMinEdgeKey : end_key;
  }

  std::size_t list_index = 0;
  EdgeKey key = kMinEdgeKey;
};

}  // namespace epochgraph::graph_internal
