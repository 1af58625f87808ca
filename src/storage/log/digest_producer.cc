#include "storage/log/digest_producer.h"

#include <algorithm>

namespace epochgraph::storage {
namespace {

// These two determine the sample, so a change needs a new cluster version. The rounds cover
// a partition of any size in 34 minutes.
constexpr std::uint64_t kRoundSeconds = 4;
constexpr std::uint64_t kMinSampleElementCount = 50'000;

// A sample takes at most about a sixth of a thread while it is being hashed.
constexpr WorkBudget kSliceBudget = 10'000;
constexpr int kSlicesPerTask = 4;
constexpr Duration kTaskPause = 2ms;

}  // namespace

DigestProducer::DigestProducer(EventLoop& loop, const ReplicaSet& replica_set,
                               DigestHandler handler)
    : loop_(loop),
      replica_set_(replica_set),
      handler_(std::move(handler)),
      pause_timer_(loop, [this] { start_slices(); }) {}

void DigestProducer::handle_digest_epoch(const Replica& replica) {
  // The sequencers compare recent epochs only.
  if (!replica.is_serving() || replica.is_dropped()) return;
  const PartitionLock partition = replica.lock_partition();
  const Snapshot snapshot = *partition->get_snapshot(replica.get_applied_epoch());
  if (const std::uint32_t version = snapshot.get_digest_version(); version != 0) {
    handler_({replica.get_id(), snapshot.get_epoch(), snapshot.get_digest(), DigestKind::kRecords,
              version});
  }

  const auto second = static_cast<std::uint64_t>(snapshot.get_timestamp() / 1000);
  const auto is_of_replica = [&](const auto& job) { return &job->pin.get_replica() == &replica; };
  const auto has_fragment = [&](const SplitNode& node) {
    return snapshot.can_scan_edges(node.key);
  };
  if (second % kRoundSeconds != 0 || std::ranges::any_of(jobs_, is_of_replica) ||
      !std::ranges::all_of(snapshot.get_catalog()->split_nodes, has_fragment)) {
    return;
  }
  jobs_.push_back(
      std::make_shared<HashJob>(replica_set_.get_replicas().at(replica.get_id()), snapshot,
                                GraphSample{second / kRoundSeconds, kMinSampleElementCount}));
  if (jobs_.size() == 1) start_slices();
}

void DigestProducer::start_slices() {
  run_for_result(
      loop_, WorkerQueue::kCompute,
      [job = jobs_.front()] {
        for (int count = 0; count < kSlicesPerTask; ++count) {
          const PartitionLock partition = job->pin.get_replica().lock_partition();
          WorkBudget budget = kSliceBudget;
          if (job->hasher.run_step(budget)) return true;
        }
        return false;
      },
      scope_.wrap_task([this](bool is_done) { finish_slices(is_done); }));
}

void DigestProducer::finish_slices(bool is_done) {
  HashJob& job = *jobs_.front();
  Replica& replica = job.pin.get_replica();
  if (replica.is_dropped()) {
    jobs_.pop_front();
  } else if (is_done) {
    handler_({replica.get_id(), job.epoch, job.hasher.get_hash(), DigestKind::kGraph,
              GraphHasher::kVersion});
    replica.record_hashed_sample();
    jobs_.pop_front();
  } else {
    jobs_.splice(jobs_.end(), jobs_, jobs_.begin());
  }
  if (!jobs_.empty()) pause_timer_.start_if_idle(kTaskPause);
}

}  // namespace epochgraph::storage
