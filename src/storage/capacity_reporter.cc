#include "storage/capacity_reporter.h"

#include <algorithm>

namespace epochgraph::storage {

CapacityReporter::CapacityReporter(StorageContext& context, const HostingCatalog& hosting,
                                   const ReplicaSet& replica_set)
    : context_(context),
      hosting_(hosting),
      replica_set_(replica_set),
      claim_(context.disk.create_claim("the next checkpoints")) {
  context_.messenger.register_handler<NeighborClaims>(
      [this](ServerId, const NeighborClaims& claims) {
        context_.disk.set_neighbor_bytes(claims.claimed_bytes);
        neighbor_count_ = claims.storage_count;
        disk_amplification_ = claims.disk_amplification.value;
        record_recent_claim();
      });
}

void CapacityReporter::record_recent_claim() {
  std::shift_right(recent_claim_bytes_.begin(), recent_claim_bytes_.end(), 1);
  recent_claim_bytes_[0] = context_.disk.get_claimed_bytes();
}

void CapacityReporter::send_report(const ResourceHeadroom& headroom, bool is_loading) {
  const bool is_sent = !is_loading && hosting_.get_cluster_version() >= kFourthClusterVersion;
  const std::uint64_t file_system_id =
      context_.disk.get_space().value_or(DiskSpace()).file_system_id;
  // No answer will arrive.
  if (!is_sent || file_system_id == 0) record_recent_claim();
  if (!is_sent) return;
  const ReplicatedStorePool::Statistics replicated = replica_set_.get_replicated_statistics();
  CapacityReport report{.file_system_id = file_system_id,
                        .claimed_bytes = context_.disk.get_claimed_bytes(),
                        .replicated_index_bytes = replicated.byte_count /
                                                  std::max<std::uint64_t>(replicated.copy_count, 1),
                        .headroom = headroom};
  for (const auto& [partition, replica] : replica_set_.get_replicas()) {
    const PartitionStatistics statistics = replica->lock_partition()->get_statistics();
    report.replicas.push_back({partition, statistics.graph_used_bytes + statistics.index_bytes,
                               replica->get_graph_bytes() + replicated.checkpoint_bytes});
  }
  for (const ServerId member : hosting_.get_sequencers())
    context_.messenger.send_message(member, report);
}

Headroom CapacityReporter::compute_disk_headroom() const {
  // The neighbors may have addresses of other hosts, as containers do.
  const std::uint64_t amplification =
      std::max(disk_amplification_.value_or(hosting_.get_amplification().disk),
               kMinAmplification * (neighbor_count_ + 1));
  Headroom headroom = context_.disk.compute_headroom(amplification);
  // Their claims are a few measurements old, and grow like this server's. Those of servers
  // that have just started on this host are still unknown.
  const LogAmplification& factors = hosting_.get_amplification();
  const std::uint64_t neighbor_count =
      std::max<std::uint64_t>(neighbor_count_ + 1, factors.host_memory / factors.process_memory) -
      1;
  const std::uint64_t claimed_bytes = context_.disk.get_claimed_bytes();
  const std::uint64_t unreported_bytes =
      neighbor_count *
      (claimed_bytes - std::min(claimed_bytes, std::ranges::min(recent_claim_bytes_)));
  headroom.growth_log_bytes -=
      std::min(headroom.growth_log_bytes, unreported_bytes / amplification);
  return headroom;
}

}  // namespace epochgraph::storage
