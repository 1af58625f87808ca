#include "sequencer/membership/outage_monitor.h"

#include <algorithm>

#include "base/text.h"

namespace epochgraph {
namespace {

// A member that was cut off or paused has old reports of all servers, until their next ones arrive.
constexpr Duration kMinObservationDuration = 3s;
constexpr std::size_t kWideOutageHostDivisor = 4;

// The processes of a local cluster share an address, but each is a failure domain.
using HostKey = std::pair<std::string_view, std::string_view>;

struct HostGroup {
  bool is_down() const { return silent_hosts.size() == hosts.size(); }

  std::set<HostKey> hosts;
  std::set<HostKey> silent_hosts;
};

// Considers only hosts with replicas. One that has been silent for `max_silence` counts as dead,
// and not as part of a wide outage.
std::string describe_wide_outage(const Topology& topology, const ProgressTable& progress,
                                 Duration max_silence, MonotonicTime now) {
  std::set<ServerId> replica_servers;
  for (const PartitionPlacement& placement : topology.partitions)
    replica_servers.insert(placement.replicas.begin(), placement.replicas.end());
  HostGroup cluster;
  std::map<std::string_view, HostGroup> sites;
  std::map<std::string_view, HostGroup> domains;
  for (const ServerId id : replica_servers) {
    const ServerDescriptor& server = *topology.find_server(id);
    const HostKey host(server.failure_domain,
                       std::string_view(server.address).substr(0, server.address.rfind(':')));
    const bool is_silent =
        !progress.is_reporting(id, now) && progress.get_silence(id, now) < max_silence;
    for (HostGroup* group : {&cluster, &sites[server.site], &domains[server.failure_domain]}) {
      group->hosts.insert(host);
      if (is_silent) group->silent_hosts.insert(host);
    }
  }
  for (const auto& [site, group] : sites) {
    if (!site.empty() && group.is_down()) return fmt::format("the site {} is down", site);
  }
  for (const auto& [domain, group] : domains) {
    if (group.hosts.size() > 1 && group.is_down())
      return fmt::format("the failure domain {} is down", quote_text(domain));
  }
  const std::size_t silent_count = cluster.silent_hosts.size();
  if (silent_count <= 1 || silent_count * kWideOutageHostDivisor < cluster.hosts.size()) return "";
  return fmt::format("{} of {} storage hosts are down", silent_count, cluster.hosts.size());
}

}  // namespace

void OutageMonitor::update_outages(const Catalog& catalog, const ProgressTable& progress,
                                   MonotonicTime now) {
  if (rebuild_delay_ == Duration()) return;
  if (!update_time_ || now - *update_time_ >= kMinObservationDuration) {
    observation_start_time_ = now;
    return_times_.clear();
  }
  update_time_ = now;
  const bool has_current_reports =
      now - observation_start_time_ >= std::min(kMinObservationDuration, rebuild_delay_);
  const std::set<ServerId> returning_servers = std::move(outages_.returning_servers);
  outages_ = {.permits_overload = catalog.cluster_version >= kFourthClusterVersion};
  std::set<ServerId> silent_servers;
  for (const ServerDescriptor& server : catalog.topology.servers) {
    if (!server.is_storage) continue;
    if (progress.is_reporting(server.id, now)) {
      const MonotonicTime return_time = return_times_.try_emplace(server.id, now).first->second;
      if (now - return_time >= rebuild_delay_) {
        outages_.stable_servers.insert(server.id);
      } else if (returning_servers.contains(server.id) ||
                 wide_outage_servers_.contains(server.id)) {
        outages_.returning_servers.insert(server.id);
      }
      continue;
    }
    return_times_.erase(server.id);
    if (!has_current_reports) continue;
    silent_servers.insert(server.id);
    if (progress.get_silence(server.id, now) >= rebuild_delay_)
      outages_.lost_servers.insert(server.id);
  }
  const Duration max_silence =
      std::min(rebuild_delay_, Duration::max() / kWideOutageDelayFactor) * kWideOutageDelayFactor;
  std::string wide_outage;
  if (!silent_servers.empty())
    wide_outage = describe_wide_outage(catalog.topology, progress, max_silence, now);
  if (wide_outage.empty()) {
    if (std::ranges::any_of(wide_outage_servers_,
                            [&](ServerId id) { return return_times_.contains(id); })) {
      deferral_end_time_ = now + std::min(rebuild_delay_, MonotonicTime::max() - now);
    }
    silent_servers.clear();
  }
  wide_outage_servers_ = std::move(silent_servers);
  if (outages_.lost_servers.empty()) return;
  outages_.wide_outage = std::move(wide_outage);
  outages_.is_wide_outage_ending = now < deferral_end_time_;
}

}  // namespace epochgraph
