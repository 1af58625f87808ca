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

void set_location(const Topology& logged, const ServerLocation& location,
                  std::optional<Topology>& changed) {
  const ServerDescriptor* server = (changed ? *changed : logged).find_server(location.server);
  if (server == nullptr ||
      (server->failure_domain == location.failure_domain && server->site == location.site)) {
    return;
  }
  if (!changed) changed = logged;
  ServerDescriptor& target =
      *std::ranges::find(changed->servers, location.server, &ServerDescriptor::id);
  const auto set_field = [&](std::string& field, const std::string& value, std::string_view name) {
    if (field == value) return;
    spdlog::warn("the configuration moves {} from the {} {} to {}", target.name, name,
                 quote_text(field), quote_text(value));
    field = value;
  };
  set_field(target.failure_domain, location.failure_domain, "failure domain");
  set_field(target.site, location.site, "site");
}

std::optional<Topology> adopt_locations(const Catalog& catalog, const Topology& configured) {
  const Topology& logged = catalog.topology;
  std::optional<Topology> changed;
  LocationVote vote = make_location_vote(logged, configured);
  for (ServerLocation& location : vote.locations) {
    if (catalog.cluster_version < kFourthClusterVersion)
      location.site = logged.find_server(location.server)->site;
    set_location(logged, location, changed);
  }
  return changed;
}

}  // namespace epochgraph
