#include "graph/maintenance/compactor.h"

namespace epochgraph::graph_internal {
namespace {

// A pass starts once the used and the fragmented bytes have each grown by this part of the former.
constexpr std::size_t kGrowthDivisor = 64;
constexpr std::size_t kMinFragmentedGrowthBytes = 1 << 20;
constexpr WorkBudget kObjectCost = 5;

}  // namespace

bool Compactor::has_work() const {
  if (!roles_.empty()) return true;
  const std::size_t growth_bytes = used_bytes_ / kGrowthDivisor;
  return store_.arena.get_used_bytes() > used_bytes_ + growth_bytes &&
         store_.arena.get_fragmented_bytes() >
             fragmented_bytes_ + growth_bytes + kMinFragmentedGrowthBytes;
}

void Compactor::run_step(WorkBudget& budget) {
  if (roles_.empty()) roles_ = kNodeRoles;
  while (budget > 0 && !roles_.empty()) {
    if (label_.value < store_.catalog->schema.labels.size()) {
      compact_segment(budget);
    } else {
      roles_ = roles_.subspan(1);
      label_ = LabelId();
    }
  }
  used_bytes_ = store_.arena.get_used_bytes();
  fragmented_bytes_ = store_.arena.get_fragmented_bytes();
}

void Compactor::compact_segment(WorkBudget& budget) {
  NodeTable& table = store_.get_table(roles_.front(), label_);
  if (!table.read_segment(position_, entries_)) ++label_;
  for (const NodeTable::Entry& entry : entries_) {
    for (const AdjacencyList& list : entry.record->get_lists()) list.tree.prefetch_root(1);
  }
  for (const NodeTable::Entry& entry : entries_) {
    for (AdjacencyList& list : entry.record->get_lists()) {
      if (list.tree.is_null() || list.tree.is_branch()) continue;
      list.tree = EdgeTree(EdgeBlock::compact_block(list.tree.get_block(), store_.arena));
    }
    charge_work(budget, kObjectCost * (1 + std::ssize(entry.record->get_lists())));
    table.replace_record(entry.record, NodeRecord::compact_record(entry.record, store_.arena));
  }
}

}  // namespace epochgraph::graph_internal
