#include "storage/log/index_scrubber.h"

#include <algorithm>

namespace epochgraph::storage {
namespace {

// As for the samples of the graph hash, 512 rounds cover a partition of any size.
constexpr Duration kRoundInterval = 4s;
constexpr std::uint64_t kMaxRoundCount = 512;
constexpr std::uint64_t kMinRoundElementCount = 20'000;

constexpr WorkBudget kSliceBudget = 10'000;
constexpr int kSlicesPerTask = 4;
constexpr Duration kTaskPause = 2ms;

// Returns what remains of `element_count`: 0 after a complete pass.
Result<std::uint64_t> verify_elements(const Replica& replica, std::uint64_t element_count) {
  for (int count = 0; count < kSlicesPerTask && element_count > 0; ++count) {
    const Result<IndexVerification> step = replica.lock_partition()->verify_indexes(kSliceBudget);
    RETURN_IF_ERROR(step);
    element_count -=
        step->is_pass_complete ? element_count : std::min(element_count, step->element_count);
  }
  return element_count;
}

}  // namespace

IndexScrubber::IndexScrubber(EventLoop& loop, const ReplicaSet& replica_set)
    : loop_(loop),
      replica_set_(replica_set),
      round_timer_(loop, [this] { start_round(); }),
      pause_timer_(loop, [this] { start_slices(); }) {
  round_timer_.start_if_idle(kRoundInterval);
}

void IndexScrubber::start_round() {
  round_timer_.start_if_idle(kRoundInterval);
  if (!jobs_.empty()) return;
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    if (!replica->is_serving()) continue;
    const PartitionStatistics statistics = replica->lock_partition()->get_statistics();
    const std::uint64_t element_count = statistics.node_count + statistics.half_edge_count;
    jobs_.push_back({replica, std::max(kMinRoundElementCount, element_count / kMaxRoundCount + 1)});
  }
  start_slices();
}

void IndexScrubber::start_slices() {
  for (; !jobs_.empty(); jobs_.pop_front()) {
    const ReplicaPtr replica = jobs_.front().replica.lock();
    if (replica == nullptr || replica->is_dropped()) continue;
    return run_for_result(
        loop_, WorkerQueue::kCompute,
        [replica, count = jobs_.front().remaining_element_count] {
          return verify_elements(*replica, count);
        },
        scope_.wrap_task([this, partition = replica->get_id()](const Result<std::uint64_t>& count) {
          finish_slices(partition, count);
        }));
  }
}

void IndexScrubber::finish_slices(PartitionId partition,
                                  const Result<std::uint64_t>& remaining_count) {
  if (!remaining_count) {
    return loop_.stop_with_failure(fmt::format(
        "the memory of partition {} is damaged: {}; a restart loads it from the disk again",
        partition, remaining_count.get_error().message));
  }
  jobs_.front().remaining_element_count = *remaining_count;
  if (*remaining_count == 0) jobs_.pop_front();
  if (!jobs_.empty()) pause_timer_.start_if_idle(kTaskPause);
}

}  // namespace epochgraph::storage
