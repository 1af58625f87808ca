// What the graph hash and the record digest detect. partition_model_test.cc checks that correct
// replicas agree.
#include "graph/maintenance/graph_hasher.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/defect.h"
#include "graph/apply/record_digest.h"
#include "graph/test_support.h"
#include "model/event_parser.h"

namespace epochgraph::graph_test {
namespace {

constexpr std::string_view kSchema = R"({
  "nodes": {"N": {"id": "int", "props": {"a": "int", "b": "int", "s": "string"}}},
  "edges": {"E": {"endpoints": [["N", "N"]], "id": "int", "props": {"a": "int", "b": "int"}},
            "T": {"endpoints": [["N", "N"]], "id": "int", "props": {"s": "string"}}}})";

std::string format_node(int id, std::string_view properties = "") {
  return fmt::format(R"({{"op":"upsert_node","label":"N","id":{},"props":{{{}}}}})", id,
                     properties);
}

std::string format_edge(std::string_view type, int from, int to, int id,
                        std::string_view properties = "") {
  return fmt::format(R"({{"op":"upsert_edge","type":"{}","from":{{"label":"N","id":{}}},)"
                     R"("to":{{"label":"N","id":{}}},"id":{},"props":{{{}}}}})",
                     type, from, to, id, properties);
}

// Applies the nodes 0 to `node_count` - 1, and then `event`.
std::unique_ptr<Partition> create_partition(int node_count, std::string_view event) {
  const auto catalog = std::make_shared<const Catalog>(make_catalog(kSchema, 1));
  std::string records;
  for (int id = 0; id < node_count; ++id)
    records += parse_event_message(format_node(id), catalog->schema)->records;
  records += parse_event_message(event, catalog->schema)->records;
  auto partition = std::make_unique<Partition>(PartitionId(), catalog);
  partition->apply_epoch(Epoch(1), 1, nullptr, records);
  return partition;
}

TEST(GraphHasherTest, EveryDifferenceChangesTheHash) {
  std::set<std::uint64_t> hashes;
  for (const std::string& event :
       {format_node(0), format_node(3), format_node(0, R"("a":0)"), format_node(0, R"("b":0)"),
        format_node(1, R"("a":0)"), format_node(0, R"("a":1,"b":2)"),
        format_node(0, R"("a":2,"b":1)"), format_node(0, R"("s":"")"), format_node(0, R"("s":"x")"),
        format_edge("E", 0, 1, 0), format_edge("E", 1, 0, 0), format_edge("E", 0, 2, 0),
        format_edge("E", 0, 1, 1), format_edge("E", 0, 1, 0, R"("a":0)"),
        format_edge("E", 0, 1, 0, R"("a":1,"b":2)"), format_edge("E", 0, 1, 0, R"("a":2,"b":1)"),
        format_edge("T", 0, 1, 0), format_edge("T", 0, 1, 0, R"("s":"x")"),
        format_edge("T", 0, 1, 0, R"("s":"y")")}) {
    const auto partition = create_partition(3, event);
    EXPECT_TRUE(hashes.insert(finish_hash(GraphHasher(partition->get_latest_snapshot()))).second)
        << event;
  }
}

TEST(GraphHasherTest, SmallValuesOfTwoPropertiesDoNotCancel) {
  std::set<std::uint64_t> hashes;
  for (int index = 0; index < 400; ++index) {
    const auto partition = create_partition(
        0, format_node(0, fmt::format(R"("a":{},"b":{})", index / 20, index % 20)));
    hashes.insert(finish_hash(GraphHasher(partition->get_latest_snapshot())));
  }
  EXPECT_EQ(hashes.size(), 400U);
}

TEST(GraphHasherTest, ConsecutiveSamplesCoverEachNodeOnce) {
  constexpr int kNodeCount = 4000;
  const auto original = create_partition(kNodeCount, format_node(0));
  for (int id = 0; id < 5; ++id) {
    const auto changed = create_partition(kNodeCount, format_node(id, R"("a":1)"));
    // 350 elements need an eighth of the shards.
    for (const auto& [element_count, round_count] : {std::pair(0U, 512U), std::pair(350U, 8U)}) {
      int difference_count = 0;
      for (std::uint64_t round = 1000; round < 1000 + round_count; ++round) {
        const GraphSample sample{round, element_count};
        if (finish_hash(GraphHasher(original->get_latest_snapshot(), sample)) !=
            finish_hash(GraphHasher(changed->get_latest_snapshot(), sample))) {
          ++difference_count;
        }
      }
      EXPECT_EQ(difference_count, 1) << "node " << id << ", " << round_count << " rounds";
    }
  }
}

TEST(GraphHasherTest, LoaderRefusesCheckpointThatOmitsAnEdge) {
  const auto partition = create_partition(2, format_edge("E", 0, 1, 0));
  injected_defect = Defect::kOmitCheckpointEdge;
  const std::vector<std::string> chunks = write_checkpoint(*partition, Epoch(1));
  injected_defect = Defect::kNone;
  const Error error = load_checkpoint(chunks).get_error();
  EXPECT_EQ(error.code, ErrorCode::kDataLoss);
  EXPECT_THAT(error.message, testing::HasSubstr("loads as a graph with the hash"));
}

TEST(RecordDigestTest, OlderVersionIsNotComparedUntilTheNextWindow) {
  using graph_internal::RecordDigest;
  RecordDigest upgraded{.value = 7, .version = 1};
  RecordDigest current{.value = 8};
  TimestampMs timestamp = RecordDigest::kWindowMs - 2;
  for (const bool is_comparable : {false, false, true, true}) {
    upgraded = upgraded.start_next_epoch(timestamp, timestamp + 1);
    current = current.start_next_epoch(timestamp, timestamp + 1);
    ++timestamp;
    EXPECT_EQ(upgraded.version,
              is_comparable ? RecordDigest::kVersion : RecordDigest::kMixedVersion);
    EXPECT_EQ(upgraded.value == current.value, is_comparable);
  }
}

TEST(GraphHasherTest, EmptyShardsOfManyIndexesAreChargedOrSkipped) {
  constexpr std::uint16_t kIndexCount = 100;
  std::vector<std::string> names;
  for (int index = 0; index < kIndexCount; ++index) names.push_back(fmt::format("\"p{}\"", index));
  const auto catalog = std::make_shared<const Catalog>(make_catalog(
      fmt::format(R"({{"nodes": {{"A": {{"id": "int", "props": {{{}: "int"}}, "index": [{}]}}}}}})",
                  fmt::join(names, R"(: "int", )"), fmt::join(names, ", ")),
      1));
  Partition partition(PartitionId(), catalog);
  const auto count_steps = [&] {
    GraphHasher hasher(partition.get_latest_snapshot());
    int step_count = 1;
    for (WorkBudget budget = 10'000; !hasher.run_step(budget); budget = 10'000) ++step_count;
    return step_count;
  };
  EXPECT_EQ(count_steps(), 1);
  Record record{.operation = Operation::kUpsertNode, .node = {LabelId(), Scalar::make_int(1)}};
  for (PropertyId property; property.value < kIndexCount; ++property)
    record.properties.push_back({property, Scalar::make_int(1)});
  std::string records;
  append_record(record, records);
  partition.apply_epoch(Epoch(1), 1, nullptr, records);
  EXPECT_GT(count_steps(), 20);
  EXPECT_TRUE(load_checkpoint(write_checkpoint(partition, Epoch(1))));
}

}  // namespace
}  // namespace epochgraph::graph_test
