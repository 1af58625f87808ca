#include "sequencer/membership/location_votes.h"

#include <algorithm>
#include <tuple>

#include "sequencer/membership/member_updates.h"

namespace epochgraph {
namespace {

constexpr Duration kVoteLifetime = 2s;
constexpr Duration kProblemDelay = 10min;

}  // namespace

LocationVote make_location_vote(const Topology& logged, const Topology& configured) {
  LocationVote vote;
  for (const ServerDescriptor& server : logged.servers) {
    const ServerDescriptor* listed = configured.find_server(server.id);
    if (listed != nullptr &&
        (listed->failure_domain != server.failure_domain || listed->site != server.site)) {
      vote.locations.push_back({server.id, listed->failure_domain, listed->site});
    }
  }
  return vote;
}

void LocationVotes::record_vote(ServerId member, LocationVote vote, MonotonicTime now) {
  if (vote.locations.empty()) {
    votes_.erase(member);
    return;
  }
  ReceivedVote& received = votes_[member];
  received = {std::move(vote), now < received.expiry_time ? received.first_time : now,
              now + kVoteLifetime};
}

std::optional<Topology> LocationVotes::adopt_locations(const Topology& logged,
                                                       const std::vector<ServerId>& voters,
                                                       MonotonicTime now) const {
  std::map<std::tuple<ServerId, std::string_view, std::string_view>, std::size_t> vote_counts;
  std::optional<Topology> changed;
  for (const auto& [member, received] : votes_) {
    if (now >= received.expiry_time || std::ranges::count(voters, member) == 0) continue;
    for (const ServerLocation& location : received.vote.locations) {
      if (2 * ++vote_counts[{location.server, location.failure_domain, location.site}] >
          voters.size()) {
        set_location(logged, location, changed);
      }
    }
  }
  return changed;
}

std::vector<std::string> LocationVotes::describe_differences(const Topology& logged,
                                                             MonotonicTime now) const {
  std::vector<std::string> problems;
  for (const auto& [member, received] : votes_) {
    if (now >= received.expiry_time || now - received.first_time < kProblemDelay) continue;
    const ServerDescriptor* sender = logged.find_server(member);
    const ServerDescriptor* server = logged.find_server(received.vote.locations.front().server);
    if (sender == nullptr || server == nullptr) continue;
    problems.push_back(
        fmt::format("the configuration of sequencer {} gives {} another failure_domain or site "
                    "than the cluster has; give every host the same file, and restart the "
                    "sequencers",
                    sender->name, server->name));
  }
  return problems;
}

}  // namespace epochgraph
