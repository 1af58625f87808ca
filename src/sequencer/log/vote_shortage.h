// Explains an election that cannot get its votes, for the status and the log.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>

#include "model/catalog.h"
#include "raft/member.h"
#include "rpc/log_messages.h"

namespace epochgraph {

using MemberStateGetter = absl::FunctionRef<ReplicaState(ServerId)>;

// The names of `servers`, separated by commas.
std::string join_server_names(const Topology& topology, std::span<const ServerId> servers);

// Returns the members whose votes `raft` lacks and the remedy, or nullopt if the running ones
// suffice. `topology` has the names.
std::optional<std::string> describe_vote_shortage(const raft::Member& raft,
                                                  const Topology& topology,
                                                  MemberStateGetter get_state);

}  // namespace epochgraph
