#include "graph/apply/prefetcher.h"

#include "graph/adjacency/edge_branch.h"

namespace epochgraph::graph_internal {
namespace {

// In a scan, the hardware prefetcher takes over after this much.
constexpr std::size_t kMaxScanPrefetchBytes = 1024;

MemoryRange get_children_range(const EdgeBranch& branch) {
  return {branch.children.data(), branch.children.size() * sizeof(EdgeBranch::Child)};
}

void prefetch_first_edges(EdgeTree tree, const PrefetchKey& key) {
  if (!(experiment_flags & 2)) return tree.prefetch_root(kMaxScanPrefetchBytes);
  if (key.postponed_edges == nullptr || tree.is_branch()) return tree.prefetch_root();
  *key.postponed_edges = tree.get_root_range();
  tree.prefetch_root(1);  // Starts the page walk.
}

}  // namespace

inline void TreeDescent::start_descent(EdgeTree tree, Access access, PrefetchBatch& batch) {
  branch = tree.is_branch() ? tree.get_branch() : nullptr;
  has_children = false;
  if (branch != nullptr) return batch.add_range(tree.get_root_range());
  if (tree.is_null()) return;
  batch.add_ends(block = tree.get_root_range());
  // An insert may move the block.
  if (access == Access::kWrite) batch.add_range(Arena::get_slab_header_range(block.address));
}

void TreeDescent::advance_descent(const EdgeKey& key, Access access, PrefetchBatch& batch) {
  if (!std::exchange(has_children, true)) return batch.add_range(get_children_range(*branch));
  const std::size_t index = branch->find_child(key);
  if (access == Access::kWrite)
    batch.add_range({branch->get_ranges(index).data(), branch->get_ranges(index).size_bytes()});
  start_descent(branch->children[index].tree, access, batch);
}

// An upsert without a time is most often an update, which leaves that index unchanged.
inline bool PrefetchTarget::uses_neighbor_index() const {
  return index_->get_neighbor_state() != nullptr && (is_removal_ || edge_.has_time());
}

template <typename Visitor>
void PrefetchTarget::visit_indexes(Visitor visitor) const {
  visitor(index_->get_id_index(), ListIndex::make_id_entry(edge_).code);
  if (uses_neighbor_index())
    visitor(index_->get_neighbor_index(), ListIndex::make_neighbor_entry(edge_).code);
}

void PrefetchTarget::find_edge_times() {
  const bool changes_neighbors = uses_neighbor_index();
  if (!edge_.has_time()) {
    const std::int64_t code = ListIndex::make_id_entry(edge_).code;
    edge_.time = index_->get_id_index().find_slot(code).guess_value(code).value_or(kNoTime);
  }
  if (!changes_neighbors) return;
  const std::int64_t code = ListIndex::make_neighbor_entry(edge_).code;
  const PairSlot& slot = index_->get_neighbor_index().find_slot(code);
  neighbor_time_ = slot.guess_last_value(code, edge_.time).value_or(kNoTime);
  if (neighbor_time_ == kNoTime) return;
  neighbor_descent_.branch = list_descent_.branch;
  neighbor_descent_.has_children = true;
}

bool PrefetchTarget::advance_lookup(PrefetchBatch& batch) {
  switch (stage_) {
    case Stage::kSlot:
      batch.add_range(table_->get_slot_range(node_));
      stage_ = Stage::kRecord;
      return true;
    case Stage::kRecord:
      batch.add_range(table_->get_record_range(node_));
      stage_ = Stage::kRoot;
      return has_list_;
    case Stage::kRoot: {
      const NodeRecord* record = table_->find_record(node_);
      const AdjacencyList* list = record != nullptr ? record->find_list(list_) : nullptr;
      list_descent_.start_descent(list != nullptr ? list->tree : EdgeTree(), get_access(), batch);
      stage_ = Stage::kListIndex;
      return list_descent_.branch != nullptr;
    }
    case Stage::kListIndex:
      index_ = list_descent_.branch->list_index;
      neighbor_descent_.branch = nullptr;
      stage_ = index_ != nullptr ? Stage::kIndexDirectories : Stage::kTree;
      if (index_ != nullptr) batch.add_range({index_, sizeof(ListIndex)});
      list_descent_.advance_descent(edge_, get_access(), batch);
      return true;
    case Stage::kIndexDirectories:
      visit_indexes([&](const HashedPairSet& set, std::int64_t code) {
        batch.add_range({&set.find_slot(code), 1});
      });
      if (const NeighborState* neighbors = index_->get_neighbor_state())
        batch.add_range({neighbors, sizeof(NeighborState)});
      stage_ = Stage::kIndexSlots;
      return true;
    case Stage::kIndexSlots:
      visit_indexes([&](const HashedPairSet& set, std::int64_t code) {
        batch.add_range(set.find_slot(code).get_entries_range());
      });
      if (is_removal_) batch.add_range(index_->get_removal_log_range());
      stage_ = Stage::kEdgeTimes;
      return true;
    case Stage::kEdgeTimes:
      find_edge_times();
      stage_ = Stage::kTree;
      [[fallthrough]];
    case Stage::kTree:
      if (list_descent_.branch != nullptr)
        list_descent_.advance_descent(edge_, get_access(), batch);
      if (neighbor_descent_.branch != nullptr) {
        neighbor_descent_.advance_descent(make_first_key(neighbor_time_),
                                          TreeDescent::Access::kRead, batch);
      }
      return list_descent_.branch != nullptr || neighbor_descent_.branch != nullptr;
  }
  return false;
}

void prefetch_scans(std::span<const ScanTarget> targets) {
  for (const auto& [table, key] : targets) prefetch_range(table->get_directory_range(key->node));
  for (const auto& [table, key] : targets) prefetch_range(table->get_slot_range(key->node));
  for (const auto& [table, key] : targets) prefetch_range(table->get_record_range(key->node));

  absl::InlinedVector<std::pair<const EdgeBranch*, const PrefetchKey*>, 16> branches;
  for (const auto& [table, key] : targets) {
    const NodeRecord* record = key->list != nullptr ? table->find_record(key->node) : nullptr;
    const AdjacencyList* list = record != nullptr ? record->find_list(*key->list) : nullptr;
    if (list == nullptr) continue;
    prefetch_first_edges(list->tree, *key);
    if (list->tree.is_branch()) branches.emplace_back(list->tree.get_branch(), key);
  }
  for (const auto& [branch, key] : branches) {
    prefetch_range(get_children_range(*branch));
    if ((experiment_flags & 2) && branch->list_index != nullptr) prefetch_bytes(branch->list_index, sizeof(ListIndex));
    if (!key->has_filters) continue;
    prefetch_bytes(branch->ranges.data(),
                   std::min(branch->ranges.size() * sizeof(CellRange), kMaxScanPrefetchBytes));
  }
  // A filter that skips blocks is most often a recent time window.
  for (const auto& [branch, key] : branches) {
    prefetch_first_edges(
        (key->has_filters ? branch->children.back() : branch->children.front()).tree, *key);
  }
}

}  // namespace epochgraph::graph_internal
