#include "sequencer/feed/digest_comparer.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

// Server i + 1 reports digests[i]. Returns the numbers of the servers that must stop.
std::vector<std::uint64_t> find_diverged_servers(const std::vector<ReplicaDigest>& digests) {
  PartitionPlacement placement;
  for (ServerId server(1); server.value <= digests.size(); ++server)
    placement.replicas.push_back(server);
  DigestComparer comparer;
  std::vector<std::uint64_t> servers;
  for (const ServerId server : placement.replicas) {
    for (const DivergedReplica& diverged :
         comparer.record_digest(server, digests[server.value - 1], placement)) {
      EXPECT_EQ(diverged.digest, digests[diverged.server.value - 1]);
      servers.push_back(diverged.server.value);
    }
  }
  return servers;
}

ReplicaDigest make_digest(std::uint64_t value, DigestKind kind = DigestKind::kGraph,
                          std::uint32_t version = 1) {
  return {PartitionId(), Epoch(1), value, kind, version};
}

TEST(DigestComparerTest, StopsOnlyTheMinority) {
  EXPECT_EQ(find_diverged_servers({make_digest(8), make_digest(7), make_digest(7)}),
            std::vector<std::uint64_t>{1});
}

TEST(DigestComparerTest, StopsNoReplicaWithoutMajority) {
  EXPECT_TRUE(find_diverged_servers({make_digest(7), make_digest(8)}).empty());
  EXPECT_TRUE(find_diverged_servers({make_digest(7), make_digest(8), make_digest(9)}).empty());
}

TEST(DigestComparerTest, ListsDisputeUntilAFullCycleOfSamplesAgrees) {
  const PartitionPlacement placement{.replicas = {ServerId(1), ServerId(2)}};
  DigestComparer comparer;
  for (Epoch epoch(1); epoch <= Epoch(513); ++epoch) {
    for (const ServerId server : placement.replicas) {
      const std::uint64_t value = epoch == Epoch(1) ? server.value : 7;
      comparer.record_digest(server, {PartitionId(), epoch, value, DigestKind::kGraph, 1},
                             placement);
    }
    ASSERT_EQ(comparer.list_disputed_partitions().size(), epoch < Epoch(513) ? 1U : 0U);
  }
}

TEST(DigestComparerTest, CopyDoesNotOutvoteAPeerTogetherWithItsSource) {
  const PartitionPlacement placement{.replicas = {ServerId(1), ServerId(2), ServerId(3)}};
  // Server 3 is a copy of server 1. Returns the numbers of stopped and of disputed replicas.
  const auto compare_digests = [&](const std::vector<std::uint64_t>& values) {
    DigestComparer comparer;
    comparer.record_copy_origin(ServerId(3), {PartitionId(), ServerId(1)});
    std::size_t stopped_count = 0;
    for (const ServerId server : placement.replicas) {
      stopped_count +=
          comparer.record_digest(server, make_digest(values[server.value - 1]), placement).size();
    }
    return std::pair<int, int>(stopped_count, comparer.take_disputed_replicas().size());
  };
  EXPECT_EQ(compare_digests({8, 7, 8}), std::pair(0, 3));
  EXPECT_EQ(compare_digests({8, 7, 7}), std::pair(1, 0));
  EXPECT_EQ(compare_digests({7, 7, 8}), std::pair(1, 0));
  EXPECT_EQ(compare_digests({7, 7, 7}), std::pair(0, 0));
}

TEST(DigestComparerTest, CopyFromSeveralPeersOutvotesNeither) {
  const PartitionPlacement placement{.replicas = {ServerId(1), ServerId(2), ServerId(3)}};
  for (const std::uint64_t copied_value : {7, 8}) {
    DigestComparer comparer;
    comparer.record_copy_origin(ServerId(3), {PartitionId(), kSeveralCopySources});
    const std::array values{std::uint64_t{7}, std::uint64_t{8}, copied_value};
    for (const ServerId server : placement.replicas)
      EXPECT_TRUE(
          comparer.record_digest(server, make_digest(values.at(server.value - 1)), placement)
              .empty());
    EXPECT_EQ(comparer.take_disputed_replicas().size(), 3U);
  }
}

TEST(DigestComparerTest, ComparesOnlyEqualKindsAndVersions) {
  for (const ReplicaDigest& other :
       {make_digest(8, DigestKind::kRecords), make_digest(8, DigestKind::kGraph, 2)}) {
    EXPECT_TRUE(find_diverged_servers({make_digest(7), make_digest(7), other}).empty());
  }
}

}  // namespace
}  // namespace epochgraph
