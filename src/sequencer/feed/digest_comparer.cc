#include "sequencer/feed/digest_comparer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

namespace epochgraph {
namespace {

constexpr std::size_t kRetainedEpochCount = 16;
// This many consecutive samples cover a partition of any size.
constexpr std::size_t kSamplesPerCycle = 512;
constexpr std::size_t kSamplesPerOriginRenewal = 4;

}  // namespace

std::vector<DivergedReplica> DigestComparer::record_digest(ServerId server,
                                                           const ReplicaDigest& digest,
                                                           const PartitionPlacement& placement) {
  std::map<Epoch, ServerDigests>& epochs = series_[{digest.partition, digest.kind, digest.version}];
  ServerDigests& digests = epochs[digest.epoch];
  digests[server] = digest.digest;

  const auto repeats_source = [&](ServerId replica, std::uint64_t value) {
    const auto origin = origins_.find({digest.partition, replica});
    if (digest.kind != DigestKind::kGraph || origin == origins_.end()) return false;
    if (origin->second.source == kSeveralCopySources) {
      return std::ranges::any_of(digests, [&](const auto& other) {
        return other.first != replica && other.second == value;
      });
    }
    const auto source = digests.find(origin->second.source);
    return source != digests.end() && source->second == value;
  };
  std::map<std::uint64_t, std::size_t> vote_counts;
  std::optional<std::uint64_t> majority_digest;
  std::size_t reported_count = 0;
  for (const ServerId replica : placement.replicas) {
    const auto found = digests.find(replica);
    if (found == digests.end()) continue;
    ++reported_count;
    std::size_t& vote_count = vote_counts[found->second];
    vote_count += repeats_source(replica, found->second) ? 0 : 1;
    if (vote_count > placement.replicas.size() / 2) majority_digest = found->second;
  }
  if (reported_count == placement.replicas.size() && vote_counts.size() == 1)
    majority_digest = vote_counts.begin()->first;
  std::vector<DivergedReplica> diverged;
  if (!majority_digest && reported_count == placement.replicas.size()) {
    spdlog::error("the replicas of partition {} have diverged at epoch {}, and no majority agrees",
                  digest.partition, digest.epoch);
    disputes_[digest.partition] = {digest.epoch};
    for (const auto& [reporter, value] : digests) {
      disputed_replicas_.push_back(
          {reporter, {digest.partition, digest.epoch, value, digest.kind, digest.version}});
    }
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
  if (const auto origin = origins_.find({digest.partition, server});
      origin != origins_.end() && digest.kind == DigestKind::kGraph &&
      !disputes_.contains(digest.partition) && --origin->second.remaining_sample_count == 0) {
    origins_.erase(origin);
  }
  // Each is told once, so that a rebuilt replica is not stopped for its predecessor's digest.
  for (const DivergedReplica& replica : diverged) digests.erase(replica.server);
  if (epochs.size() > kRetainedEpochCount) epochs.erase(epochs.begin());
  return diverged;
}

void DigestComparer::record_copy_origin(ServerId server, const CopyOrigin& origin) {
  origins_[{origin.partition, server}] = {origin.source, kSamplesPerOriginRenewal};
}

std::map<PartitionId, Epoch> DigestComparer::list_disputed_partitions() const {
  std::map<PartitionId, Epoch> partitions;
  for (const auto& [partition, dispute] : disputes_) partitions[partition] = dispute.epoch;
  return partitions;
}

}  // namespace epochgraph
