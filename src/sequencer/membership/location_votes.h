// The failure domains and sites in the members' configuration files. From cluster version 5 on, the
// log adopts a value that most voters have, so an outdated file cannot undo an edit.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "model/catalog.h"

namespace epochgraph {

struct ServerLocation {
  ServerId server;
  std::string failure_domain;
  std::string site;
};

// Each member sends it to the others with its headroom.
struct LocationVote {
  std::vector<ServerLocation> locations;  // Those of its file that differ from its log's.
};

LocationVote make_location_vote(const Topology& logged, const Topology& configured);

// The votes that one member has received, and its own.
class LocationVotes {
 public:
  void record_vote(ServerId member, LocationVote vote, MonotonicTime now);
  // Returns `logged` with the values that most `voters` have recently sent, if any differs.
  std::optional<Topology> adopt_locations(const Topology& logged,
                                          const std::vector<ServerId>& voters,
                                          MonotonicTime now) const;
  // Names the members whose files have differed from `logged` for longer than a rolling restart.
  std::vector<std::string> describe_differences(const Topology& logged, MonotonicTime now) const;

 private:
  struct ReceivedVote {
    LocationVote vote;
    MonotonicTime first_time;  // Of the uninterrupted series of votes.
    MonotonicTime expiry_time = MonotonicTime::min();
  };

  std::map<ServerId, ReceivedVote> votes_;
};

}  // namespace epochgraph
