// The placement rule of a cluster with three sites or more: the replicas of each partition, and the
// voters, are in at least three sites, and no site has a majority of them.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "model/catalog.h"

namespace epochgraph {

inline constexpr std::size_t kMinRedundantSiteCount = 3;

// The number of distinct sites of `servers`, or 0 in a cluster without sites.
std::size_t count_sites(const Topology& topology, std::span<const ServerId> servers);
bool satisfies_site_rule(const Topology& topology, std::span<const ServerId> servers);

// Fails unless all of `servers` or none name a site, and each failure domain is in one site.
Status validate_sites(std::span<const ServerDescriptor> servers);
// One message for the partitions that violate the rule, and one for the sequencers.
std::vector<std::string> describe_site_violations(const Topology& topology);

}  // namespace epochgraph
