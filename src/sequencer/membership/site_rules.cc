#include "sequencer/membership/site_rules.h"

#include <algorithm>
#include <map>

#include "base/text.h"

namespace epochgraph {
namespace {

using SiteCounts = std::map<std::string_view, std::size_t>;

SiteCounts count_servers_by_site(const Topology& topology, std::span<const ServerId> servers) {
  SiteCounts counts;
  for (const ServerId server : servers) {
    if (const std::string_view site = topology.get_site(server); !site.empty()) ++counts[site];
  }
  return counts;
}

std::string format_site_counts(const Topology& topology, std::span<const ServerId> servers) {
  std::vector<std::string> texts;
  for (const auto& [site, count] : count_servers_by_site(topology, servers))
    texts.push_back(fmt::format("{} in {}", count, site));
  return fmt::to_string(fmt::join(texts, ", "));
}

}  // namespace

std::size_t count_sites(const Topology& topology, std::span<const ServerId> servers) {
  return count_servers_by_site(topology, servers).size();
}

bool satisfies_site_rule(const Topology& topology, std::span<const ServerId> servers) {
  const SiteCounts counts = count_servers_by_site(topology, servers);
  return counts.size() >= kMinRedundantSiteCount &&
         std::ranges::all_of(counts,
                             [&](const auto& entry) { return 2 * entry.second <= servers.size(); });
}

Status validate_sites(std::span<const ServerDescriptor> servers) {
  std::map<std::string_view, const ServerDescriptor*> domain_members;
  for (const ServerDescriptor& server : servers) {
    if (server.site.empty() != servers.front().site.empty()) {
      return make_error(ErrorCode::kInvalidRequest,
                        "only one of the nodes {} and {} has a site; name one for every node or "
                        "for none",
                        servers.front().name, server.name);
    }
    const ServerDescriptor& neighbor =
        *domain_members.try_emplace(server.failure_domain, &server).first->second;
    if (neighbor.site == server.site) continue;
    return make_error(ErrorCode::kInvalidRequest,
                      "the failure domain {} is in the sites {} (node {}) and {} (node {}); give "
                      "each site's domains their own names",
                      quote_text(server.failure_domain), neighbor.site, neighbor.name, server.site,
                      server.name);
  }
  return {};
}

std::vector<std::string> describe_site_violations(const Topology& topology) {
  std::vector<ServerId> servers;
  std::vector<ServerId> sequencers;
  for (const ServerDescriptor& server : topology.servers) {
    if (server.is_draining) continue;
    servers.push_back(server.id);
    if (server.is_sequencer) sequencers.push_back(server.id);
  }
  std::vector<std::string> violations;
  if (count_sites(topology, servers) < kMinRedundantSiteCount) return violations;
  constexpr std::string_view kRule = "they must be in three sites or more, with a majority in none";
  const auto violates_rule = [&](const PartitionPlacement& placement) {
    return !satisfies_site_rule(topology, placement.replicas);
  };
  if (const auto first = std::ranges::find_if(topology.partitions, violates_rule);
      first != topology.partitions.end()) {
    violations.push_back(fmt::format(
        "the replicas of {} partitions would not survive the loss of a site (partition {} has {}); "
        "{}",
        std::ranges::count_if(topology.partitions, violates_rule),
        first - topology.partitions.begin(), format_site_counts(topology, first->replicas), kRule));
  }
  if (!satisfies_site_rule(topology, sequencers)) {
    violations.push_back(fmt::format("the sequencers would not survive the loss of a site ({}); {}",
                                     format_site_counts(topology, sequencers), kRule));
  }
  return violations;
}

}  // namespace epochgraph
