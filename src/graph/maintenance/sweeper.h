// Garbage collection and compaction: one pass over the partition, about once per retention period
// while it is being written. A pass purges the rows of deleted neighbors, expired rows, rows that
// a split moved elsewhere, incarnations and insert epochs that the horizon has
// passed, and empty blocks. It merges small blocks and moves allocations out of sparse slabs. If
// that leaves many slabs empty, a second pass evacuates adjacent slabs, so that whole huge pages
// are released.
//
// All replicas start a pass at about the same epoch, so a pass is paced by the epochs' timestamps:
// it takes a quarter of the retention period instead of loading every core at once.
#pragma once

#include <optional>

#include "graph/adjacency/edge_writer.h"
#include "graph/maintenance/maintenance_limits.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {

class Sweeper {
 public:
  explicit Sweeper(Store& store) : store_(store), edge_writer_(store) {}

  bool has_work(const MaintenanceLimits& limits) const;
  // Requires has_work(limits).
  void run_step(WorkBudget& budget, const MaintenanceLimits& limits);
  // See Partition::request_immediate_sweep.
  void request_immediate_sweep() { is_urgent_ = walker_ || store_.tombstones.get_size() > 0; }

 private:
  bool is_sweep_due() const;
  void begin_sweep();
  void finish_sweep();
  std::size_t get_reserve_bytes() const;
  bool is_ahead_of_schedule() const;
  // These return false if the budget ran out first.
  bool sweep_node(NodeRole role, const NodeKey& key, WorkBudget& budget);
  bool sweep_lists(NodeRecord& record, WorkBudget& budget);
  bool sweep_list_indexes(WorkBudget& budget);
  void sweep_block(const NodeRecord& record, AdjacencyList& list, WorkBudget& budget);
  void purge_rows(const NodeRecord& record, AdjacencyList& list, EdgeTreeEditor& editor,
                  WorkBudget& budget);
  EdgeBlock* purge_insert_epochs(EdgeBlock* block, WorkBudget& budget);
  bool is_expired(const NodeRecord& record) const {
    return record.get_deleted_position() < store_.epochs.front().end;
  }

  Store& store_;
  EdgeWriter edge_writer_;
  std::optional<NodeWalker> walker_;  // Present during a sweep.
  bool is_releasing_slabs_ = false;
  bool is_urgent_ = false;
  bool may_purge_early_ = true;  // Of the running step.
  // Whether this sweep, and the previous one, has left dead rows in place.
  bool has_kept_dead_rows_ = false;
  bool is_repeated_ = false;
  std::optional<Epoch> start_epoch_;  // The applied epoch at the start of the last sweep.
  TimestampMs start_timestamp_ = 0;
  TimestampMs planned_duration_ms_ = 0;
  std::uint64_t planned_work_ = 0;
  std::uint64_t finished_work_ = 0;  // In rows.
  // Within the current node: the incarnations that were created before `unswept_end_` remain.
  UndoPosition unswept_end_ = kNever;
  // The created_position of the incarnation that is being swept, and its next block.
  UndoPosition incarnation_ = kNever;
  bool is_incarnation_expired_ = false;
  ListPosition position_;
  // Present once all nodes are swept.
  std::optional<std::list<ListIndex>::iterator> list_index_;
  ListPosition list_index_position_;
};

}  // namespace epochgraph::graph_internal
