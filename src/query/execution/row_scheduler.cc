#include "query/execution/row_scheduler.h"

#include <algorithm>

#include "base/shared_latch.h"

namespace epochgraph {

void RowScheduler::start(const Stage& stage) {
  GRAPH_CHECK(used_queue_count_ == 0, "{} queues of the previous stage are in use",
              used_queue_count_);
  stage_ = &stage;
  while (queues_by_operator_.size() < stage.operators.size()) {
    queues_.emplace_back(context_);
    queues_by_operator_.push_back(nullptr);
  }
}

void RowScheduler::clear() {
  for (OperatorQueue& queue : std::span(queues_).first(used_queue_count_)) {
    queues_by_operator_[queue.get_operator_index()] = nullptr;
    queue.clear();
  }
  used_queue_count_ = 0;
  pending_queues_.clear();
  has_suspended_rows_ = false;
  end_stall();
}

OperatorQueue& RowScheduler::assign_queue(std::uint32_t operator_index) {
  OperatorQueue& queue = queues_[used_queue_count_++];
  queues_by_operator_[operator_index] = &queue;
  queue.start(*stage_, operator_index);
  return queue;
}

void RowScheduler::mark_pending(OperatorQueue& queue) {
  std::size_t position = pending_queues_.size();
  for (; position > 0 &&
         pending_queues_[position - 1]->get_operator_index() >= queue.get_operator_index();
       --position) {
    if (pending_queues_[position - 1] == &queue) return;
  }
  pending_queues_.push_back(&queue);
  for (std::size_t index = pending_queues_.size() - 1; index > position; --index) {
    std::swap(pending_queues_[index - 1], pending_queues_[index]);
  }
}

OperatorQueue* RowScheduler::select_next_queue(std::uint32_t first_index) {
  for (; !pending_queues_.empty(); pending_queues_.pop_back()) {
    OperatorQueue* const last = pending_queues_.back();
    if (last->get_operator_index() < first_index) break;
    if (!last->has_rows()) continue;
    if (pending_queues_.size() == 1 || last->has_full_prefetch_group() || !needs_prefetch(*last)) {
      return last;
    }
    OperatorQueue* const earlier = pending_queues_[pending_queues_.size() - 2];
    return earlier->get_operator_index() >= first_index && earlier->has_prefetched_row() ? earlier
                                                                                         : last;
  }
  return nullptr;
}

bool RowScheduler::try_prefetch(OperatorQueue& queue) {
  if (shares_prefetching_ && !queue.has_full_prefetch_group()) {
    stalled_queue_ = &queue;
    return false;
  }
  const ReadLatchScope latch_scope;
  prefetch_keys_.clear();
  queue.append_prefetch_keys(*context_.partitions, frame_, prefetch_keys_);
  if (prefetch_keys_.size() > 1) Snapshot::prefetch_keys(prefetch_keys_);
  return true;
}

void RowScheduler::take_prefetch_keys(std::vector<PrefetchKey>& keys) {
  OperatorQueue* const queue =
      is_stalled() ? std::exchange(stalled_queue_, nullptr) : select_next_queue(0);
  if (queue != nullptr && needs_prefetch(*queue)) {
    queue->append_prefetch_keys(*context_.partitions, frame_, keys);
  }
}

void RowScheduler::suspend_row(std::uint32_t operator_index) {
  get_queue(operator_index).suspend_row(frame_);
  has_suspended_rows_ = true;
}

void RowScheduler::retry_suspended_rows() {
  for (OperatorQueue& queue : std::span(queues_).first(used_queue_count_)) {
    if (queue.resume_rows()) mark_pending(queue);
  }
  has_suspended_rows_ = false;
}

}  // namespace epochgraph
