// Operators' changes to the set of servers, and the steps that bring the voters in line with it.
// Each function that changes `topology` is idempotent, and leaves it unchanged on failure.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "model/catalog.h"

namespace epochgraph {

using ServerPredicate = absl::FunctionRef<bool(ServerId)>;

// Adding a draining server again cancels its drain.
Status add_server(Topology& topology, const ServerDescriptor& server);
// Refuses if a replica has no server to move to, if no gateway would remain, or if the sequencers
// would drop below three, lack a live majority or violate site_rules.h.
Status drain_server(Topology& topology, ServerId id, ServerPredicate is_sequencer_live);
// Fails with kUnavailable while the server is still draining.
Status remove_server(Topology& topology, ServerId id, const std::vector<ServerId>& voters);

// Returns `voters` with one member added or removed, or an empty vector if no step is due.
std::vector<ServerId> plan_voter_change(const Topology& topology,
                                        const std::vector<ServerId>& voters,
                                        ServerPredicate is_caught_up);

}  // namespace epochgraph
