#include "graph/apply/prefetcher.h"

#include "graph/adjacency/edge_branch.h"

namespace epochgraph::graph_internal {
namespace {

using Stage = PrefetchTarget::Stage;

// In a scan, the hardware prefetcher takes over after this much.
constexpr std::size_t kMaxScanPrefetchBytes = 1024;

// Calls `visitor(set, code)` for each hash index that a write of the target's edge may use.
template <typename Visitor>
void visit_indexes(const PrefetchTarget& target, Visitor visitor) {
  visitor(target.index->get_id_index(), ListIndex::make_id_entry(target.edge).code);
  // An upsert without a time is most often an update, which leaves the other index unchanged.
  if (!target.is_removal && !target.edge.has_time()) return;
  if (target.index->get_neighbor_state() != nullptr)
    visitor(target.index->get_neighbor_index(), ListIndex::make_neighbor_entry(target.edge).code);
}

// Called once the block of the id index is in the cache.
void find_edge_time(PrefetchTarget& target) {
  const std::int64_t code = ListIndex::make_id_entry(target.edge).code;
  target.edge.time =
      target.index->get_id_index().find_slot(code).guess_value(code).value_or(kNoTime);
}

}  // namespace

void TreeDescent::start_descent(EdgeTree tree, bool is_removal) {
  tree.prefetch_root();
  branch = tree.is_branch() ? tree.get_branch() : nullptr;
  has_children = false;
  // An insert may move the block.
  if (branch == nullptr && !is_removal) Arena::prefetch_slab(tree.get_address());
}

bool TreeDescent::advance_descent(const EdgeKey& key, bool is_removal) {
  if (branch == nullptr) return false;
  if (std::exchange(has_children, true)) {
    // A removal leaves the ranges unchanged.
    start_descent(
        is_removal ? branch->children[branch->find_child(key)].tree : prefetch_child(*branch, key),
        is_removal);
  } else {
    prefetch_children(*branch);
  }
  return true;
}

void advance_prefetch(PrefetchTarget& target) {
  switch (target.stage) {
    case Stage::kDirectory:
      target.table->prefetch_directory(target.node);
      target.stage = Stage::kSlot;
      return;
    case Stage::kSlot:
      target.table->prefetch_slot(target.node);
      target.stage = Stage::kRecord;
      return;
    case Stage::kRecord:
      target.table->prefetch_record(target.node);
      target.stage = target.list ? Stage::kRoot : Stage::kDone;
      return;
    case Stage::kRoot: {
      const NodeRecord* record = target.table->find_record(target.node);
      const AdjacencyList* list = record != nullptr ? record->find_list(*target.list) : nullptr;
      target.list_descent.start_descent(list != nullptr ? list->tree : EdgeTree(),
                                        target.is_removal);
      target.stage = target.list_descent.branch != nullptr ? Stage::kListIndex : Stage::kDone;
      return;
    }
    case Stage::kListIndex:
      target.index = target.list_descent.branch->list_index;
      target.stage = target.index != nullptr ? Stage::kIndexDirectories : Stage::kTree;
      if (target.index != nullptr) prefetch_bytes(target.index, sizeof(ListIndex));
      target.list_descent.advance_descent(target.edge, target.is_removal);
      return;
    case Stage::kIndexDirectories:
      visit_indexes(target, [](const HashedPairSet& set, std::int64_t code) {
        set.prefetch_directory(code);
      });
      if (const NeighborState* neighbors = target.index->get_neighbor_state())
        prefetch_bytes(neighbors, sizeof(NeighborState));
      target.stage = Stage::kIndexBlocks;
      return;
    case Stage::kIndexBlocks:
      visit_indexes(target, [](const HashedPairSet& set, std::int64_t code) {
        set.find_slot(code).prefetch_entries();
      });
      if (target.is_removal) target.index->prefetch_removal_log();
      target.stage = target.edge.has_time() ? Stage::kTree : Stage::kEdgeTime;
      return;
    case Stage::kEdgeTime:
      find_edge_time(target);
      [[fallthrough]];
    case Stage::kTree:
      target.list_descent.advance_descent(target.edge, target.is_removal);
      target.stage = target.list_descent.branch != nullptr ? Stage::kTree : Stage::kDone;
      return;
    case Stage::kDone:
      return;
  }
}

void prefetch_scans(std::span<const ScanTarget> targets) {
  for (const ScanTarget& target : targets) target.table->prefetch_directory(target.key->node);
  for (const ScanTarget& target : targets) target.table->prefetch_slot(target.key->node);
  for (const ScanTarget& target : targets) target.table->prefetch_record(target.key->node);

  absl::InlinedVector<std::pair<const EdgeBranch*, bool>, 16> branches;
  for (const auto& [table, key] : targets) {
    const NodeRecord* record = key->list != nullptr ? table->find_record(key->node) : nullptr;
    const AdjacencyList* list = record != nullptr ? record->find_list(*key->list) : nullptr;
    if (list == nullptr) continue;
    list->tree.prefetch_root(kMaxScanPrefetchBytes);
    if (list->tree.is_branch()) branches.emplace_back(list->tree.get_branch(), key->has_filters);
  }
  for (const auto& [branch, has_filters] : branches) {
    prefetch_children(*branch);
    if (!has_filters) continue;
    prefetch_bytes(branch->ranges.data(),
                   std::min(branch->ranges.size() * sizeof(CellRange), kMaxScanPrefetchBytes));
  }
  // A filter that skips blocks is most often a recent time window.
  for (const auto& [branch, has_filters] : branches) {
    (has_filters ? branch->children.back() : branch->children.front())
        .tree.prefetch_root(kMaxScanPrefetchBytes);
  }
}

}  // namespace epochgraph::graph_internal
