// What the leader records about the members by itself.
#pragma once

#include <optional>
#include <vector>

#include "sequencer/admission/pending_metadata.h"
#include "sequencer/membership/location_votes.h"

namespace epochgraph {

// Sets and removes the keys of rpc/metadata/drained_votes.h. `voters` is committed.
std::vector<MetadataUpdate> plan_drained_votes(const Catalog& catalog,
                                               const std::vector<ServerId>& voters,
                                               const PendingMetadata& metadata);

// Writes `location` into `changed`, which the first difference makes a copy of `logged`.
void set_location(const Topology& logged, const ServerLocation& location,
                  std::optional<Topology>& changed);

// Below cluster version 5, which has LocationVotes. Returns the topology with the failure domains
// and sites of the leader's configuration file, if any differs.
std::optional<Topology> adopt_locations(const Catalog& catalog, const Topology& configured);

}  // namespace epochgraph
