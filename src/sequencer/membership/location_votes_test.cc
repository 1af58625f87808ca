#include "sequencer/membership/location_votes.h"

#include <gmock/gmock.h>

#include "simulator/simulator.h"

namespace epochgraph {
namespace {

class LocationVotesTest : public testing::Test {
 protected:
  void record_vote(std::uint32_t member, const std::string& domain) {
    Topology configured = logged;
    configured.servers.back().failure_domain = domain;
    votes.record_vote(ServerId(member), make_location_vote(logged, configured), now);
  }
  std::optional<std::string> find_adopted_domain() const {
    const auto topology = votes.adopt_locations(logged, logged.get_sequencers(), now);
    return topology ? std::optional(topology->servers.back().failure_domain) : std::nullopt;
  }

  Topology logged = make_initial_catalog({})->topology;
  LocationVotes votes;
  MonotonicTime now;
};

TEST_F(LocationVotesTest, AdoptsOnlyAValueThatMostVotersHaveRecentlySent) {
  record_vote(1, "a");
  record_vote(2, "b");
  record_vote(4, "a");  // No voter.
  EXPECT_EQ(find_adopted_domain(), std::nullopt);
  record_vote(3, "b");
  EXPECT_EQ(find_adopted_domain(), "b");
  now += 3s;
  record_vote(3, "b");
  EXPECT_EQ(find_adopted_domain(), std::nullopt);
}

TEST_F(LocationVotesTest, ReportsAFileThatDiffersForTenMinutes) {
  for (const MonotonicTime end = now + 10min; now < end; now += 1s) {
    record_vote(2, "b");
    ASSERT_THAT(votes.describe_differences(logged, now), testing::IsEmpty());
  }
  EXPECT_THAT(votes.describe_differences(logged, now),
              testing::ElementsAre(testing::HasSubstr(logged.servers[1].name)));
  EXPECT_THAT(votes.describe_differences(logged, now + 3s), testing::IsEmpty());
}

}  // namespace
}  // namespace epochgraph
