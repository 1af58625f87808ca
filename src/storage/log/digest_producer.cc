#include "storage/log/digest_producer.h"

#include <algorithm>

namespace epochgraph::storage {
namespace {

// These three determine the sample, so a change needs a new cluster version. The rounds cover
// a partition of any size in 34 minutes.
constexpr std::uint64_t kRoundSeconds = 4;
constexpr std::uint64_t kMinSampleElementCount = 8'000;
constexpr std::uint64_t kMinSampleElementCountBeforeVersion4 = 50'000;

// A sample takes at most about a sixth of the thread while it is being hashed.
constexpr WorkBudget kSliceBudget = 10'000;
constexpr Duration kSlicePause = 500us;

}  // namespace

DigestProducer::DigestProducer(EventLoop& loop, const ReplicaSet& replica_set,
                               DigestHandler handler)
    : loop_(loop),
      replica_set_(replica_set),
      handler_(std::move(handler)),
      pause_timer_(loop, [this] { post_slice(); }) {}

void DigestProducer::handle_digest_epoch(const Replica& replica) {
  // The sequencers compare recent epochs only.
  if (!replica.is_serving() || replica.is_dropped()) return;
  const Snapshot snapshot = replica.get_partition().get_latest_snapshot();
  if (const std::uint32_t version = snapshot.get_digest_version(); version != 0) {
    handler_({replica.get_id(), snapshot.get_epoch(), snapshot.get_digest(), DigestKind::kRecords,
              version});
  }

  const auto second = static_cast<std::uint64_t>(snapshot.get_timestamp() / 1000);
  const auto is_of_replica = [&](const HashJob& job) { return &job.pin.get_replica() == &replica; };
  const auto has_fragment = [&](const SplitNode& node) {
    return snapshot.can_scan_edges(node.key);
  };
  if (second % kRoundSeconds != 0 || std::ranges::any_of(jobs_, is_of_replica) ||
      !std::ranges::all_of(snapshot.get_catalog()->split_nodes, has_fragment)) {
    return;
  }
  const std::uint64_t min_element_count =
      snapshot.get_catalog()->cluster_version < kFourthClusterVersion
          ? kMinSampleElementCountBeforeVersion4
          : kMinSampleElementCount;
  jobs_.emplace_back(replica_set_.get_replicas().at(replica.get_id()), snapshot,
                     GraphSample{second / kRoundSeconds, min_element_count});
  if (jobs_.size() == 1) post_slice();
}

void DigestProducer::post_slice() {
  loop_.post_background_task(scope_.wrap_task([this] { run_slice(); }));
}

void DigestProducer::run_slice() {
  HashJob& job = jobs_.front();
  Replica& replica = job.pin.get_replica();
  WorkBudget budget = kSliceBudget;
  if (replica.is_dropped()) {
    jobs_.pop_front();
  } else if (job.hasher.run_step(budget)) {
    handler_({replica.get_id(), job.epoch, job.hasher.get_hash(), DigestKind::kGraph,
              GraphHasher::kVersion});
    replica.record_hashed_sample();
    jobs_.pop_front();
  } else {
    jobs_.splice(jobs_.end(), jobs_, jobs_.begin());
  }
  if (!jobs_.empty()) pause_timer_.start_if_idle(kSlicePause);
}

}  // namespace epochgraph::storage
