#include "graph/apply/prefetcher.h"

#include "graph/adjacency/edge_branch.h"

namespace epochgraph::graph_internal {
namespace {

using Stage = PrefetchTarget::Stage;

// In a scan, the hardware prefetcher takes over after this much.
constexpr std::size_t kMaxScanPrefetchBytes = 1024;

// Called once the block of the id index is in the cache.
void finish_id_lookup(PrefetchTarget& target) {
  if (!target.edge.has_time()) {
    const PairSet::Entry first = ListIndex::make_id_entry(target.edge);
    target.index->get_id_index().visit_values(first, first.code, [&](std::int64_t time) {
      target.edge.time = time;
      return false;
    });
  }
  target.index_descent.start_descent(target.index->get_neighbor_index().get_tree());
  target.list_descent.advance_descent(target.edge);
  target.stage = Stage::kTrees;
}

}  // namespace

void TreeDescent::start_descent(EdgeTree tree) {
  tree.prefetch_root();
  branch = tree.is_branch() ? tree.get_branch() : nullptr;
  has_children = false;
  if (branch == nullptr) Arena::prefetch_slab(tree.get_address());  // A write may move the block.
}

bool TreeDescent::advance_descent(const EdgeKey& key) {
  if (branch == nullptr) return false;
  if (std::exchange(has_children, true)) {
    start_descent(prefetch_child(*branch, key));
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
      target.list_descent.start_descent(list != nullptr ? list->tree : EdgeTree());
      target.stage = target.list_descent.branch != nullptr ? Stage::kListIndex : Stage::kDone;
      return;
    }
    case Stage::kListIndex:
      target.index = target.list_descent.branch->list_index;
      target.stage = target.index != nullptr ? Stage::kIndexRoot : Stage::kTrees;
      if (target.index != nullptr) prefetch_bytes(target.index, sizeof(ListIndex));
      target.list_descent.advance_descent(target.edge);
      return;
    case Stage::kIndexRoot:
      target.index_descent.start_descent(target.index->get_id_index().get_tree());
      target.stage = Stage::kIdIndex;
      return;
    case Stage::kIdIndex:
      if (!target.index_descent.advance_descent(ListIndex::make_id_entry(target.edge).get_key()))
        finish_id_lookup(target);
      return;
    case Stage::kTrees:
      target.list_descent.advance_descent(target.edge);
      if (target.index_descent.branch != nullptr)
        target.index_descent.advance_descent(ListIndex::make_neighbor_entry(target.edge).get_key());
      if (target.list_descent.branch == nullptr && target.index_descent.branch == nullptr)
        target.stage = Stage::kDone;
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
