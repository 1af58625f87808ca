#include "storage/log/index_scrubber.h"

#include <algorithm>

namespace epochgraph::storage {
namespace {

// As for the samples of the graph hash, 512 rounds cover a partition of any size.
constexpr Duration kRoundInterval = 4s;
constexpr std::uint64_t kMaxRoundCount = 512;
// Shared by a server's replicas, so that the CPU time does not grow with their number.
constexpr std::uint64_t kMinRoundElementCount = 60'000;

constexpr WorkBudget kSliceBudget = 10'000;
constexpr Duration kSlicePause = 500us;

}  // namespace

IndexScrubber::IndexScrubber(EventLoop& loop, const ReplicaSet& replica_set)
    : loop_(loop),
      replica_set_(replica_set),
      round_timer_(loop, [this] { start_round(); }),
      pause_timer_(loop, [this] { post_slice(); }) {
  round_timer_.start_if_idle(kRoundInterval);
}

void IndexScrubber::start_round() {
  round_timer_.start_if_idle(kRoundInterval);
  if (!jobs_.empty()) return;
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    if (!replica->is_serving()) continue;
    const PartitionStatistics statistics = replica->get_partition().get_statistics();
    const std::uint64_t element_count = statistics.node_count + statistics.half_edge_count;
    const std::uint64_t min_count = kMinRoundElementCount / replica_set_.get_replicas().size();
    jobs_.push_back({replica, std::max(min_count, element_count / kMaxRoundCount + 1)});
  }
  if (!jobs_.empty()) post_slice();
}

void IndexScrubber::post_slice() {
  loop_.post_background_task(scope_.wrap_task([this] { run_slice(); }));
}

void IndexScrubber::run_slice() {
  Job& job = jobs_.front();
  const ReplicaPtr replica = job.replica.lock();
  bool is_done = replica == nullptr || replica->is_dropped();
  if (!is_done) {
    const Result<IndexVerification> step = replica->get_partition().verify_indexes(kSliceBudget);
    if (!step) {
      return loop_.stop_with_failure(fmt::format(
          "the memory of partition {} is damaged: {}; a restart loads it from the disk again",
          replica->get_id(), step.get_error().message));
    }
    job.remaining_element_count -= std::min(job.remaining_element_count, step->element_count);
    is_done = step->is_pass_complete || job.remaining_element_count == 0;
  }
  if (is_done) jobs_.pop_front();
  if (!jobs_.empty()) pause_timer_.start_if_idle(kSlicePause);
}

}  // namespace epochgraph::storage
