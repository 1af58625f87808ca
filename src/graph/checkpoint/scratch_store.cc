#include "graph/checkpoint/scratch_store.h"

#include "base/parallel_for.h"
#include "graph/maintenance/graph_hasher.h"

namespace epochgraph::graph_internal {

std::shared_ptr<Store> create_scratch_store(const Store& target) {
  return std::make_shared<Store>(target.id, target.epochs.back());
}

void merge_scratch_store(const std::shared_ptr<Store>& scratch, Store& target) {
  target.row_count += scratch->row_count;
  target.earliest_expiry = std::min(target.earliest_expiry, scratch->earliest_expiry);
  for (EdgeTypeId type; type.value < target.layouts.size(); ++type) {
    target.record_edge_id(type, scratch->edge_ids[type.value].get_latest_max_id());
    target.text_coders[type.value].merge_references(scratch->text_coders[type.value]);
  }
  for (ListIndex& index : scratch->list_indexes.indexes) index.move_to_store(target);
  target.list_indexes.indexes.splice(target.list_indexes.indexes.end(),
                                     scratch->list_indexes.indexes);
  scratch->layouts.clear();
  scratch->text_coders.clear();
  target.arena.absorb_arena({scratch, &scratch->arena});
}

void finish_loaded_store(Store& target,
                         const std::function<bool(std::uint64_t)>& may_extend_indexes) {
  for (auto& [property, index] : target.indexes) {
    if (!index.add_staged_values(may_extend_indexes)) target.discard_indexes();
  }
  target.epochs.back().end = target.log.get_end();
}

// The hash of a graph is the sum of those of its shards.
std::uint64_t compute_graph_hash(const Snapshot& snapshot, std::size_t thread_count) {
  std::atomic<std::uint64_t> hash = 0;
  const auto add_hash = [&](GraphHasher&& hasher) {
    WorkBudget budget = kUnlimitedWork;
    hasher.run_step(budget);
    hash += hasher.get_hash();
  };
  if (thread_count <= 1) {
    add_hash(GraphHasher(snapshot));
  } else {
    run_parallel_for(GraphSample::kShardCount, thread_count, [&](std::size_t, std::size_t round) {
      add_hash(GraphHasher(snapshot, {.round = round}));
    });
  }
  return hash;
}

}  // namespace epochgraph::graph_internal
