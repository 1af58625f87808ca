// Chooses which of a stage's queued rows runs next, and prefetches for it.
//
// The last non-empty queue runs first, which bounds the queues, and rows that wait together have
// their cache misses overlapped. To make them more, an earlier queue first finishes the rows whose
// data is already in the cache.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <vector>

#include "query/execution/operator_queue.h"

namespace epochgraph {

class RowScheduler {
 public:
  // By increasing operator index.
  using QueueList = absl::InlinedVector<OperatorQueue*, 4>;

  // The arguments outlive this object.
  RowScheduler(ExecutionContext& context, const Frame& frame) : context_(context), frame_(frame) {}

  // Requires clear(). The queues then keep their addresses until the next start().
  void start(const Stage& stage);
  void clear();

  OperatorQueue& get_queue(std::uint32_t operator_index) {
    OperatorQueue* const queue = queues_by_operator_[operator_index];
    return queue != nullptr ? *queue : assign_queue(operator_index);
  }
  // Queues the frame's row. `cursor` may be null.
  void enqueue_row(std::uint32_t operator_index, PartitionId partition,
                   const OperatorCursor* cursor) {
    OperatorQueue& queue = get_queue(operator_index);
    if (!queue.has_rows()) mark_pending(queue);
    queue.append_row(frame_, partition, cursor);
  }
  bool has_queued_rows() const { return !pending_queues_.empty(); }
  bool has_queued_rows(std::uint32_t operator_index) const {
    const OperatorQueue* const queue = queues_by_operator_[operator_index];
    return queue != nullptr && queue->has_rows();
  }
  // Returns nullptr if no operator from `first_index` has a row.
  OperatorQueue* select_next_queue(std::uint32_t first_index);
  // Call before running the queue's next row. Returns false if that row stalls instead.
  bool prefetch_rows(OperatorQueue& queue) { return !needs_prefetch(queue) || try_prefetch(queue); }
  // The caller removes all their rows.
  QueueList take_pending_queues() {
    end_stall();
    return std::exchange(pending_queues_, {});
  }

  // While `is_shared`, a queue of a few rows stalls instead of prefetching. The caller prefetches
  // the keys of several schedulers together.
  void share_prefetching(bool is_shared) { shares_prefetching_ = is_shared; }
  bool is_stalled() const { return stalled_queue_ != nullptr; }
  void end_stall() { stalled_queue_ = nullptr; }
  // Appends the nodes that the next rows read, unless they have been prefetched.
  void take_prefetch_keys(std::vector<PrefetchKey>& keys);

  // On the coordinator, a row whose expression lacks a subquery result waits for a retry.
  void suspend_row(std::uint32_t operator_index);
  bool has_suspended_rows() const { return has_suspended_rows_; }
  // Requires that no row is queued.
  void retry_suspended_rows();

 private:
  OperatorQueue& assign_queue(std::uint32_t operator_index);
  void mark_pending(OperatorQueue& queue);
  bool needs_prefetch(const OperatorQueue& queue) const {
    return queue.needs_prefetch() && context_.partitions != nullptr;
  }
  bool try_prefetch(OperatorQueue& queue);

  ExecutionContext& context_;
  const Frame& frame_;
  const Stage* stage_ = nullptr;
  // Rows visit few of a plan's operators, so queues are assigned in the order of their first use.
  std::vector<OperatorQueue> queues_;
  std::vector<OperatorQueue*> queues_by_operator_;
  std::uint32_t used_queue_count_ = 0;
  bool shares_prefetching_ = false;
  bool has_suspended_rows_ = false;
  QueueList pending_queues_;  // No other queue has a row to run.
  OperatorQueue* stalled_queue_ = nullptr;
  std::vector<PrefetchKey> prefetch_keys_;
};

}  // namespace epochgraph
