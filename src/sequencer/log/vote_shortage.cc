#include "sequencer/log/vote_shortage.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace epochgraph {

std::string join_server_names(const Topology& topology, std::span<const ServerId> servers) {
  std::vector<std::string> names;
  for (const ServerId id : servers) {
    const ServerDescriptor* server = topology.find_server(id);
    names.push_back(server != nullptr ? server->name : fmt::format("node number {}", id));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

std::optional<std::string> describe_vote_shortage(const raft::Member& raft,
                                                  const Topology& topology,
                                                  MemberStateGetter get_state) {
  const auto join_names = [&](std::vector<ServerId> members, ReplicaState state) {
    std::erase_if(members, [&](ServerId member) { return get_state(member) != state; });
    return join_server_names(topology, members);
  };
  const auto is_running = [&](ServerId member) { return get_state(member) != ReplicaState::kDown; };
  const auto get_support = [&](ServerId member) {
    return raft::to_support(is_running(member), get_state(member) == ReplicaState::kRecovering);
  };
  const std::vector<ServerId>& voters = raft.get_log().get_voters();
  const std::string down_names = join_names(voters, ReplicaState::kDown);
  const std::string recovering_names = join_names(voters, ReplicaState::kRecovering);

  if (!raft.has_quorum(get_support)) {
    const std::string description = fmt::format(
        "the election lacks a quorum of the {} voting sequencers; start those that are down ({}), "
        "on empty disks if theirs are lost",
        voters.size(), down_names);
    // The override replaces neither a majority of the voters nor one of the previous voters.
    if (2 * std::ranges::count_if(voters, is_running) <= std::ssize(voters) ||
        raft::has_quorum(voters, raft.get_quorum_domains(), get_support)) {
      return description;
    }
    return fmt::format("{}, or run trust-sequencer on {} if their disks are current", description,
                       recovering_names.empty()
                           ? "the others, which share a host,"
                           : fmt::format("those that are recovering ({})", recovering_names));
  }
  if (!down_names.empty() && raft.may_lack_committed_entries(is_running)) {
    return fmt::format(
        "several sequencers have lost their logs, so the election waits for those that are down "
        "({}); start them, on empty disks if theirs are lost, or run trust-sequencer on the "
        "sequencer with the newest log if it has every acknowledged epoch",
        down_names);
  }
  if (const std::string names = join_names(raft.list_required_non_voters(), ReplicaState::kDown);
      !names.empty() && !recovering_names.empty()) {
    return fmt::format(
        "the log may predate the growth of the group, so the election waits for configured "
        "sequencers that are down ({}); start them, or run trust-sequencer on those that are "
        "recovering ({}) if their disks are current",
        names, recovering_names);
  }
  return std::nullopt;
}

}  // namespace epochgraph
