#include "sequencer/membership/member_updates.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/text.h"
#include "rpc/metadata/drained_votes.h"

namespace epochgraph {

std::vector<MetadataUpdate> plan_drained_votes(const Catalog& catalog,
                                               const std::vector<ServerId>& voters,
                                               const PendingMetadata& metadata) {
  std::vector<MetadataUpdate> updates;
  bool has_draining_member = false;
  for (const ServerDescriptor& server : catalog.topology.servers) {
    if (!server.is_sequencer) continue;
    has_draining_member = has_draining_member || server.is_draining;
    const bool is_drained = server.is_draining && std::ranges::count(voters, server.id) == 0;
    std::string key = make_drained_vote_key(server.id);
    if (is_drained == metadata.find_value(key).has_value()) continue;
    updates.push_back({std::move(key), is_drained ? std::optional<std::string>("") : std::nullopt});
  }
  if (has_draining_member || !updates.empty()) return updates;
  // That of a removed member.
  if (auto key = metadata.find_key_with_prefix(kDrainedVotePrefix))
    updates.push_back({*std::move(key), std::nullopt});
  return updates;
}

std::optional<Topology> adopt_locations(const Catalog& catalog, const Topology& configured) {
  const Topology& logged = catalog.topology;
  std::optional<Topology> changed;
  for (std::size_t index = 0; index < logged.servers.size(); ++index) {
    const ServerDescriptor& server = logged.servers[index];
    const ServerDescriptor* listed = configured.find_server(server.id);
    if (listed == nullptr) continue;
    const auto adopt_field = [&](std::string ServerDescriptor::* field, std::string_view name) {
      if (listed->*field == server.*field) return;
      spdlog::warn("the configuration moves {} from the {} {} to {}", server.name, name,
                   quote_text(server.*field), quote_text(listed->*field));
      if (!changed) changed = logged;
      changed->servers[index].*field = listed->*field;
    };
    adopt_field(&ServerDescriptor::failure_domain, "failure domain");
    if (catalog.cluster_version >= kFourthClusterVersion)
      adopt_field(&ServerDescriptor::site, "site");
  }
  return changed;
}

}  // namespace epochgraph
