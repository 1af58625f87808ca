// For tests: three sites over the servers of make_initial_catalog.
#pragma once

#include <fmt/format.h>

#include <array>

#include "model/catalog.h"

namespace epochgraph {

// Deals the servers of each role to the sites "site-0" to "site-2" in turn. If the number of
// storage servers is a multiple of three, each site then has one replica of every partition.
inline void assign_sites(Topology& topology) {
  std::array<int, 3> role_counts{};
  for (ServerDescriptor& server : topology.servers) {
    int& count = role_counts[server.is_sequencer ? 0 : server.is_gateway ? 1 : 2];
    server.site = fmt::format("site-{}", count++ % 3);
  }
}

inline std::vector<ServerId> list_site_servers(const Topology& topology, std::string_view site) {
  std::vector<ServerId> servers;
  for (const ServerDescriptor& server : topology.servers) {
    if (server.site == site) servers.push_back(server.id);
  }
  return servers;
}

}  // namespace epochgraph
