#include "kafka/reader/message_converter.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>
#include <set>

#include "graph/test_support.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;
using Topic = std::vector<std::deque<std::string>>;

class MessageConverterTest : public testing::Test {
 protected:
  void define_source(std::string_view fields) {
    definition_ = *parse_source_definition(
        fmt::format(R"({{"brokers": "b:1", "topic": "t", "start": "earliest", {}}})", fields));
    converter_ = std::make_unique<MessageConverter>(definition_);
    ASSERT_TRUE(converter_->set_catalog(catalog_));
  }

  std::string get_refusal(std::optional<std::string_view> value) {
    const Result<EventBatch> events = converter_->convert_message({.value = value});
    return events ? "accepted" : events.get_error().message;
  }

  // Keys the events of an element to one partition, and puts node deletes into any.
  Topic generate_topic() {
    Topic topic(2 + random_() % 4);
    for (int index = 0; index < 120; ++index) {
      const std::uint64_t from = random_() % 24;
      const std::uint64_t to = random_() % 24;
      const std::string node = fmt::format(R"("label":"N","id":{})", from);
      const std::string edge =
          fmt::format(R"("type":"E","from":{{{}}},"to":{{"label":"N","id":{}}})", node, to);
      const auto append_event = [&](std::uint64_t key, std::string_view operation,
                                    const std::string& fields) {
        topic[key % topic.size()].push_back(fmt::format(R"({{"op":"{}",{}}})", operation, fields));
      };
      const std::string properties = fmt::format(R"(,"props":{{"rank":{}}})", index);
      if (index % 15 == 7) {
        append_event(random_(), "delete_node",
                     node + (index % 2 == 0 ? R"(,"suppress_for":"PT1S")" : ""));
      } else if (index % 3 == 0) {
        append_event(from, "upsert_node", node + properties);
      } else {
        append_event(from + to, "upsert_edge", edge + properties);
        if (random_() % 4 == 0) append_event(from + to, "delete_edge", edge);
      }
    }
    return topic;
  }

  // Applies the messages in a random interleaving, with random epochs, and hashes the graph.
  std::uint64_t apply_topic(Topic topic) {
    Partition partition(PartitionId(), catalog_);
    std::string records;
    TimestampMs timestamp = 0;
    std::erase(topic, std::deque<std::string>());
    while (!topic.empty()) {
      std::deque<std::string>& messages = topic[random_() % topic.size()];
      records += converter_->convert_message({.value = messages.front()})->records;
      messages.pop_front();
      std::erase(topic, std::deque<std::string>());
      if (!topic.empty() && random_() % 8 != 0) continue;
      timestamp += 1 + static_cast<TimestampMs>(random_() % 1'000'000'000);
      partition.apply_epoch(partition.get_applied_epoch() + 1, timestamp, nullptr,
                            std::exchange(records, {}));
    }
    return graph_test::finish_hash(
        GraphHasher(*partition.get_snapshot(partition.get_applied_epoch())));
  }

  const CatalogPtr catalog_ = std::make_shared<Catalog>(graph_test::make_catalog(R"({
      "nodes": {"N": {"id": "int", "props": {"rank": "int", "name": "string",
                                             "total": "int"}, "merge": {"total": "sum"}}},
      "edges": {"E": {"endpoints": [["N", "N"]], "props": {"rank": "int"}}}})",
                                                                                 1));
  SourceDefinition definition_;
  std::unique_ptr<MessageConverter> converter_;
  std::mt19937_64 random_;
};

TEST_F(MessageConverterTest, EveryInterleavingOfFinalDeletesGivesOneGraph) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    random_.seed(seed);
    const Topic topic = generate_topic();
    const auto count_graphs = [&](std::string_view fields) {
      define_source(fields);
      std::set<std::uint64_t> hashes;
      for (int round = 0; round < 8; ++round) hashes.insert(apply_topic(topic));
      return hashes.size();
    };
    EXPECT_EQ(count_graphs(R"("node_deletes": "final")"), 1) << "seed " << seed;
    // The topic violates this declaration, so the order matters.
    EXPECT_GT(count_graphs(R"("node_deletes": "ordered")"), 1) << "seed " << seed;
  }
}

TEST_F(MessageConverterTest, FindsExactlyTheUndeclaredNodeDeletes) {
  define_source(R"("on_invalid": "skip")");
  const EventBatch upsert = *converter_->convert_message(
      {.value = R"({"op":"upsert_node","label":"N","id":1,"props":{"name":"delete_node"}})"});
  const EventBatch deletion = *converter_->convert_message(
      {.value = R"([{"op":"noop"},{"op":"delete\u005fnode","label":"N","id":1}])"});
  EXPECT_FALSE(converter_->has_undeclared_node_delete(upsert));
  EXPECT_TRUE(converter_->has_undeclared_node_delete(deletion));
  define_source(R"("node_deletes": "ordered")");
  EXPECT_FALSE(converter_->has_undeclared_node_delete(deletion));
}

TEST_F(MessageConverterTest, CompactedUpsertMustReplaceItsPredecessors) {
  const auto get_upsert_refusal = [&](std::string_view fields) {
    return get_refusal(fmt::format(R"({{"op":"upsert_node","label":"N","id":1,{}}})", fields));
  };
  define_source(R"("allow_compaction": {"N": ["rank", "name"]})");
  EXPECT_EQ(get_upsert_refusal(R"("props":{"rank":1,"name":null})"), "accepted");
  EXPECT_EQ(get_refusal(R"({"op":"delete_node","label":"N","id":1})"), "accepted");
  EXPECT_THAT(get_upsert_refusal(R"("props":{"rank":1})"), HasSubstr("lists [name, rank]"));
  EXPECT_THAT(get_upsert_refusal(R"("props":{"rank":1,"name":"a"},"if_exists":true)"),
              HasSubstr("if_exists"));
  define_source(R"("allow_compaction": {"E": []})");
  EXPECT_THAT(get_upsert_refusal(R"("props":{})"), HasSubstr("no list"));
  define_source(R"("allow_compaction": ["total"])");
  EXPECT_THAT(get_upsert_refusal(R"("props":{"total":1})"), HasSubstr("merge rule"));
}

TEST_F(MessageConverterTest, TombstoneNeedsADeclaration) {
  define_source(R"("on_invalid": "halt")");
  EXPECT_THAT(get_refusal(std::nullopt), HasSubstr("tombstone"));
  define_source(R"("tombstones": "ignore")");
  EXPECT_EQ(get_refusal(std::nullopt), "accepted");
  EXPECT_NE(get_refusal(""), "accepted");
}

}  // namespace
}  // namespace epochgraph
