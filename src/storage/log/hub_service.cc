#include "storage/log/hub_service.h"

#include "graph/hubs/edge_page_reader.h"

namespace epochgraph::storage {
namespace {

constexpr Duration kStatisticsInterval = 250ms;
// For each replica and interval, so 4,096 split nodes are all reported within a minute.
constexpr std::size_t kMaxLoadCount = 20;
// About 300 edges, which take under 1 ms to read, and again to apply.
constexpr WorkBudget kPageBudget = 20'000;

}  // namespace

HubService::HubService(StorageContext& context, const HostingCatalog& hosting,
                       const ReplicaSet& replica_set)
    : context_(context),
      hosting_(hosting),
      replica_set_(replica_set),
      timer_(context.loop, [this] { send_statistics(); }) {}

void HubService::start_service() {
  context_.messenger.register_handler<EdgePageRequest>(
      [this](ServerId sender, EdgePageRequest&& request) { handle_page_request(sender, request); });
  last_statistics_time_ = context_.loop.get_time();
  timer_.start_if_idle(kStatisticsInterval);
}

void HubService::handle_page_request(ServerId sender, const EdgePageRequest& request) const {
  const Replica* replica = replica_set_.find_replica(request.query.partition);
  if (replica == nullptr) return;
  const PartitionLock partition = replica->lock_partition();
  const Snapshot snapshot = partition->get_latest_snapshot();
  if (std::optional<EdgePage> page = read_edge_page(snapshot, request.query, kPageBudget))
    context_.messenger.send_message(sender, EdgePageReply{request.request_id, *std::move(page)});
}

void HubService::send_statistics() {
  timer_.start_if_idle(kStatisticsInterval);
  const MonotonicTime now = context_.loop.get_time();
  HubStatistics statistics;
  std::vector<HubSample> candidates;
  CatalogPtr catalog;
  std::map<PartitionId, TimestampMs> previous_times = std::exchange(applied_times_, {});
  for (const auto& [partition_id, replica] : replica_set_.get_replicas()) {
    const PartitionLock partition = replica->lock_partition();
    const std::vector<HubCandidate> nodes = partition->take_hub_candidates();
    const std::vector<FragmentLoad> loads = partition->take_fragment_loads(kMaxLoadCount);
    const TimestampMs applied_time = partition->get_latest_snapshot().get_timestamp();
    applied_times_[partition_id] = applied_time;
    const TimestampMs previous_time =
        previous_times.try_emplace(partition_id, applied_time).first->second;
    const WriterLoad writer{replica->take_late_time(),
                            partition->get_latch().take_writer_wait_time(),
                            replica->get_applied_epoch() < replica_set_.get_closed_epoch(),
                            std::chrono::milliseconds(applied_time - previous_time)};
    if (!replica->is_serving()) continue;
    catalog = partition->get_latest_snapshot().get_catalog();
    if (catalog->cluster_version < kFourthClusterVersion) continue;
    for (const HubCandidate& node : nodes) candidates.push_back({node, writer});
    for (const FragmentLoad& load : loads)
      statistics.loads.push_back({load.key, partition_id, detector_.compute_threshold_ratio(load)});
  }
  const Duration elapsed_time = now - std::exchange(last_statistics_time_, now);
  for (const NodeKey& key : detector_.select_hubs(candidates, elapsed_time)) {
    const Replica& owner = *replica_set_.get_replicas().at(catalog->get_owner(key));
    statistics.split_candidates.push_back({key, owner.get_applied_epoch()});
  }
  if (statistics.split_candidates.empty() && statistics.loads.empty()) return;
  for (const ServerId sequencer : hosting_.get_sequencers())
    context_.messenger.send_message(sequencer, statistics);
}

}  // namespace epochgraph::storage
