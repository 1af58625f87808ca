#include "graph/apply/prefetcher.h"

#include "graph/adjacency/edge_branch.h"

namespace epochgraph::graph_internal {
namespace {

using Stage = PrefetchTarget::Stage;

// In a scan, the hardware prefetcher takes over after this much.
constexpr std::size_t kMaxScanPrefetchBytes = 1024;

void prefetch_tree(EdgeTree tree, PrefetchTarget& target) {
  tree.prefetch_root();
  target.stage = tree.is_branch() ? Stage::kChildren : Stage::kDone;
  if (tree.is_branch()) {
    target.branch = tree.get_branch();
  } else {
    Arena::prefetch_slab(tree.get_address());  // A write may move the block.
  }
}

}  // namespace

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
      return prefetch_tree(list != nullptr ? list->tree : EdgeTree(), target);
    }
    case Stage::kChildren:
      prefetch_children(*target.branch);
      target.stage = Stage::kChild;
      return;
    case Stage::kChild:
      return prefetch_tree(prefetch_child(*target.branch, target.edge), target);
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
