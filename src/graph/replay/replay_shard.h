// The nodes of one NodeShard during a ShardedApplier's replay. Its store has its own tables, undo
// log and tombstones, and borrows the memory and the dictionary codes of the partition's store.
// Threads: shards run concurrently, each between borrow_memory and return_memory.
#pragma once

#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "graph/apply/applier.h"
#include "graph/checkpoint/node_loader.h"
#include "graph/maintenance/sweeper.h"
#include "graph/replay/detached_list.h"
#include "graph/replay/record_router.h"

namespace epochgraph::graph_internal {

class ReplayShard {
 public:
  using NodeList = std::vector<std::pair<NodeRole, NodeRecord*>>;

  // Ownership: `lender` outlives the shard.
  ReplayShard(Store& lender, NodeShard shard);

  std::uint32_t get_index() const { return shard_.index; }
  UndoPosition get_log_end() const { return store_->log.get_end(); }
  std::uint64_t get_row_count() const { return store_->row_count; }

  void borrow_memory() { store_->arena.begin_borrowing(lender_.arena); }
  void return_memory();
  // For one shard at a time, after all have returned their memory.
  void return_codes();

  // These take over nodes, and the index of one of their lists, from the lender.
  void adopt_nodes(const NodeList& nodes);
  void adopt_list_index(std::list<ListIndex>::iterator index);
  // The lender has the catalog of the epochs, and also their suppressions.
  void apply_records(std::span<const RoutedRecords> parts);
  // Those of the last apply_records.
  const std::vector<HubCandidate>& get_hub_candidates() const { return hub_candidates_; }

  // Sweeps, and empties the lists of the live `nodes`. Only a node's own shard keeps its record.
  std::vector<DetachedList> detach_lists(std::span<const NodeKey> nodes);
  // Each follows detach_lists in all shards. `lists` are the results, ordered by node and key.
  void divide_lists(std::span<const NodeKey> nodes, std::span<const DetachedList> lists);
  void join_lists(std::span<const DetachedList> lists);
  // Follows divide_lists in all shards.
  void free_lists(std::span<const DetachedList> lists);

  // Purges everything that has been deleted, and empties the tables.
  void detach_nodes();
  // Called last, once `target` has absorbed the lender's arena.
  void move_to_store(Store& target, const CheckpointLoader::Options& options);

 private:
  void begin_epoch(const ReplayedEpoch& epoch, CatalogPtr catalog, std::string_view records);
  void borrow_codes();
  // Moves the horizon past all changes so far.
  void release_versions();
  void sweep_nodes();

  Store& lender_;
  const NodeShard shard_;
  const std::uint64_t min_swept_growth_bytes_;
  std::shared_ptr<Store> store_;
  Applier applier_;
  Sweeper sweeper_{*store_};
  NodeLoader loader_{*store_, kCheckpointVersion};
  std::string noop_records_;
  std::vector<HubCandidate> hub_candidates_;
  bool is_swept_ = false;
  std::int64_t growth_bytes_ = 0;  // Since the last sweep, without those of the current borrowing.
};

// Visits each dictionary of `store`, with its edge type and column.
template <typename Visitor>
void visit_dictionaries(Store& store, Visitor visitor) {
  for (std::size_t type = 0; type < store.layouts.size(); ++type) {
    for (const std::size_t column : store.layouts[type].text_columns)
      visitor(type, column, store.text_coders[type].get_dictionary(column));
  }
}

// Moves a store's part of a replay to `target`, as merge_scratch_store does, and frees the rest.
void merge_replay_store(const std::shared_ptr<Store>& store, Store& target);

}  // namespace epochgraph::graph_internal
