#include "sequencer/feed/digest_comparer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

namespace epochgraph {
namespace {

constexpr std::size_t kRetainedEpochCount = 16;
// This many consecutive samples cover a partition of any size.
constexpr std::size_t kSamplesPerCycle = 512;

}  // namespace

std::vector<DivergedReplica> DigestComparer::record_digest(ServerId server,
                                                           const ReplicaDigest& digest,
                                                           const PartitionPlacement& placement) {
  std::map<Epoch, ServerDigests>& epochs = series_[{digest.partition, digest.kind, digest.version}];
  ServerDigests& digests = epochs[digest.epoch];
  digests[server] = digest.digest;

  std::map<std::uint64_t, std::size_t> vote_counts;
  std::optional<std::uint64_t> majority_digest;
  std::size_t reported_count = 0;
  for (const ServerId replica : placement.replicas) {
    const auto found = digests.find(replica);
    if (found == digests.end()) continue;
    ++reported_count;
    if (++vote_counts[found->second] > placement.replicas.size() / 2) {
      majority_digest = found->second;
    }
  }
  std::vector<DivergedReplica> diverged;
  if (!majority_digest && reported_count == placement.replicas.size()) {
    spdlog::error("the replicas of partition {} have diverged at epoch {}, and no majority agrees",
                  digest.partition, digest.epoch);
    disputes_[digest.partition] = {digest.epoch};
  } else if (majority_digest) {
    for (const auto& [reporter, value] : digests) {
      if (value != majority_digest) {
        diverged.push_back(
            {reporter, {digest.partition, digest.epoch, value, digest.kind, digest.version}});
      }
    }
  }
  if (const auto dispute = disputes_.find(digest.partition);
      dispute != disputes_.end() && majority_digest && digest.kind == DigestKind::kGraph &&
      reported_count == placement.replicas.size() &&
      ++dispute->second.agreed_sample_count >= kSamplesPerCycle) {
    disputes_.erase(dispute);
  }
  // Each is told once, so that a rebuilt replica is not stopped for its predecessor's digest.
  for (const DivergedReplica& replica : diverged) digests.erase(replica.server);
  if (epochs.size() > kRetainedEpochCount) epochs.erase(epochs.begin());
  return diverged;
}

std::map<PartitionId, Epoch> DigestComparer::list_disputed_partitions() const {
  std::map<PartitionId, Epoch> partitions;
  for (const auto& [partition, dispute] : disputes_) partitions[partition] = dispute.epoch;
  return partitions;
}

}  // namespace epochgraph
