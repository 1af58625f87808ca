#include "api/kafka/late_messages.h"

#include <gtest/gtest.h>

#include <random>

#include "base/bytes.h"
#include "model/schema_json.h"

namespace epochgraph {
namespace {

// From an edge's endpoints, or a node's id and -1, to its properties.
using ModelGraph = std::map<std::pair<std::int64_t, std::int64_t>, std::map<int, std::int64_t>>;

void apply_records(std::string_view records, ModelGraph& graph) {
  for (ByteReader reader(records); !reader.is_at_end();) {
    Record record;
    ASSERT_TRUE(decode_record(reader.read_string(), record));
    const std::int64_t node = record.node.id.bits;
    const std::pair element(node, record.is_edge_operation() ? record.target.id.bits : -1);
    if (record.operation == Operation::kDeleteNode) {
      std::erase_if(graph, [&](const auto& entry) {
        return entry.first.first == node || entry.first.second == node;
      });
    } else if (record.operation == Operation::kDeleteEdge) {
      graph.erase(element);
    } else {
      graph.try_emplace({node, -1});
      if (record.is_edge_operation()) graph.try_emplace({element.second, -1});
      auto& properties = graph[element];
      for (const auto& [property, value] : record.properties)
        properties[property.value] = value.bits;
    }
  }
}

std::string draw_message(std::minstd_rand& random) {
  const auto draw_int = [&](unsigned limit) {
    return Scalar::make_int(static_cast<std::int64_t>(random() % limit));
  };
  std::string records;
  for (auto count = 1 + random() % 2; count > 0; --count) {
    const bool is_delete = random() % 4 == 0;
    Record record{is_delete ? Operation::kDeleteNode : Operation::kUpsertNode, {{}, draw_int(3)}};
    if (random() % 2 == 0) {
      record.operation = is_delete ? Operation::kDeleteEdge : Operation::kUpsertEdge;
      record.target.id = draw_int(3);
    }
    for (const std::uint16_t property : {0, 1}) {
      if (!is_delete && random() % 2 == 0)
        record.properties.push_back({PropertyId(property), draw_int(1000)});
    }
    append_record(record, records);
  }
  return records;
}

TEST(LateMessagesTest, GraphEndsAsIfEachMessageWasAppliedInOrder) {
  const Schema schema = *parse_schema_json(
      R"({"nodes": {"N": {"id": "int"}}, "edges": {"E": {"endpoints": [["N", "N"]]}}})");
  std::minstd_rand random(1);
  std::size_t late_count = 0;
  std::size_t conflict_count = 0;
  for (int round = 0; round < 5000; ++round) {
    std::vector<std::string> messages;
    std::map<std::int64_t, std::size_t> late_indexes;
    LateMessages late_messages;
    for (std::int64_t offset = 0; offset < 8; ++offset) {
      messages.push_back(draw_message(random));
      if (random() % 3 == 0)
        late_indexes[offset] =
            late_messages.add_late_message(0, messages.back(), {offset + 1}, schema);
    }
    ModelGraph actual;
    for (std::int64_t offset = 0; offset < 8; ++offset) {
      if (late_indexes.contains(offset)) continue;
      apply_records(messages[offset], actual);
      late_messages.add_applied_message(0, offset, messages[offset]);
    }
    for (const auto& [offset, index] : late_indexes) {
      const std::optional<std::string> records = late_messages.build_records(index);
      apply_records(records.value_or(""), actual);
      if (!records) messages[offset].clear();
      ++(records ? late_count : conflict_count);
    }
    ModelGraph expected;
    for (const std::string& records : messages) apply_records(records, expected);
    ASSERT_EQ(actual, expected) << "round " << round;
  }
  EXPECT_GT(late_count, 4 * conflict_count);
}

TEST(LateMessagesTest, DeleteIsFollowedByTheLaterUpsertsOfOnePartition) {
  const Schema schema = *parse_schema_json(R"({"nodes": {"N": {"id": "int"}}})");
  const auto encode_event = [](Operation operation,
                               std::initializer_list<PropertyUpdate> properties = {}) {
    std::string records;
    append_record(
        {.operation = operation, .node = {{}, Scalar::make_int(1)}, .properties = properties},
        records);
    return records;
  };
  const PropertyUpdate first{PropertyId(0), Scalar::make_string("first")};
  const PropertyUpdate overwritten{PropertyId(1), Scalar::make_int(1)};
  const auto build_records = [&](std::size_t partition, const PropertyUpdate& update) {
    LateMessages messages;
    messages.add_late_message(0, encode_event(Operation::kDeleteNode), {1, 0}, schema);
    messages.add_applied_message(0, 1, encode_event(Operation::kUpsertNode, {first, overwritten}));
    messages.add_applied_message(partition, 2, encode_event(Operation::kUpsertNode, {update}));
    return messages.build_records(0);
  };
  const PropertyUpdate second{PropertyId(1), Scalar::make_int(2)};
  EXPECT_EQ(build_records(0, second), encode_event(Operation::kDeleteNode) +
                                          encode_event(Operation::kUpsertNode, {first, second}));
  EXPECT_EQ(build_records(1, second), std::nullopt);
  const std::string large_text(1 << 20, 'x');
  EXPECT_EQ(build_records(0, {PropertyId(1), Scalar::make_string(large_text)}), std::nullopt);
}

TEST(LateMessagesTest, NodeDeleteConflictsWithAnUpsertOfAnotherPartition) {
  const Schema schema = *parse_schema_json(R"({"nodes": {"N": {"id": "int"}}})");
  std::string delete_records;
  append_record({Operation::kDeleteNode, {{}, Scalar::make_int(1)}}, delete_records);
  std::string upsert_records;
  append_record({Operation::kUpsertNode, {{}, Scalar::make_int(1)}}, upsert_records);
  const auto build_records = [&](std::size_t upsert_partition) {
    LateMessages messages;
    messages.add_late_message(1, delete_records, {0, 1}, schema);
    messages.add_applied_message(upsert_partition, 1, upsert_records);
    return messages.build_records(0);
  };
  EXPECT_EQ(build_records(0), std::nullopt);
  EXPECT_EQ(build_records(1), delete_records + upsert_records);
}

TEST(QuarantineFormatTest, OnlyMergeOffsetsNeedVersion3) {
  using namespace std::string_literals;
  QuarantinedMessage message{1, 2, "c", 1, "v"};
  const std::string fields =
      encode_to_string(std::int32_t{1}) + encode_to_string(std::int64_t{2}) + "\1c\1\1v\0"s;
  EXPECT_EQ(encode_quarantined_message(message), "\2" + fields);
  EXPECT_EQ(decode_quarantined_message("\2" + fields)->value, "v");
  message.merge_offsets = {0, 3};
  message.other_position_sum = 7;
  EXPECT_EQ(encode_quarantined_message(message), "\3\2\4\1c\1\1v\0\2\0\6\7"s);
  EXPECT_EQ(decode_quarantined_message(encode_quarantined_message(message))->merge_offsets,
            message.merge_offsets);
}

}  // namespace
}  // namespace epochgraph
