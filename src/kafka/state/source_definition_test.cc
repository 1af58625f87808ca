#include "kafka/state/source_definition.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "kafka/state/client_properties.h"
#include "kafka/state/source_records.h"

namespace epochgraph {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

Result<SourceDefinition> parse_with_fields(std::string_view fields) {
  return parse_source_definition(
      fmt::format(R"({{"brokers": "b:9092", "topic": "t", {}}})", fields));
}

std::string get_refusal(std::string_view fields) {
  const Result<SourceDefinition> definition = parse_with_fields(fields);
  return definition ? "accepted" : definition.get_error().message;
}

std::string get_property_refusal(std::string_view properties) {
  return get_refusal(fmt::format(R"("start": "latest", "properties": {{{}}})", properties));
}

TEST(SourceDefinitionTest, ParsesStartOffsetsInAnyOrder) {
  EXPECT_THAT(parse_with_fields(R"("start": {"1": 7, "0": 0})")->start_offsets, ElementsAre(0, 7));
}

TEST(SourceDefinitionTest, NamesTheCauseOfARefusal) {
  EXPECT_THAT(get_refusal(R"("on_invalid": "halt")"), HasSubstr(R"(lacks the field "start")"));
  EXPECT_THAT(get_refusal(R"("start": "first")"), HasSubstr("must be \"earliest\""));
  EXPECT_THAT(get_refusal(R"("start": {"0": 1, "2": 1})"), HasSubstr("each topic partition"));
  EXPECT_THAT(get_refusal(R"("start": {"0": 1, "0": 1})"), HasSubstr("each topic partition"));
  EXPECT_THAT(get_refusal(R"("start": {"0": -2})"), HasSubstr("non-negative"));
  EXPECT_THAT(get_refusal(R"("start": "latest", "on_invalid": "drop")"), HasSubstr("on_invalid"));
  EXPECT_THAT(get_refusal(R"("start": "latest", "tombstones": "delete")"), HasSubstr("ignore"));
  EXPECT_THAT(get_refusal(R"("start": "latest", "node_deletes": "any")"), HasSubstr("ordered"));
  for (const char* lists : {"{}", "[1]", R"("a")", R"(["a", "a"])", R"({"": []})", R"({"A": 1})"}) {
    EXPECT_THAT(get_refusal(fmt::format(R"("start": "latest", "allow_compaction": {})", lists)),
                HasSubstr("allow_compaction"));
  }
  EXPECT_THAT(get_refusal(R"("start": "latest", "group": "g")"), HasSubstr("unknown field"));
  EXPECT_FALSE(validate_source_name("a/0"));
}

TEST(SourceDefinitionTest, RulesSurviveTheRecordAndTheJson) {
  for (const char* rules :
       {R"("on_invalid": "skip")", R"("tombstones": "ignore")", R"("node_deletes": "ordered")",
        R"("allow_compaction": [])", R"("allow_compaction": {"A": ["y", "x"], "B": []})"}) {
    const SourceDefinition definition =
        *parse_with_fields(fmt::format(R"("start": "latest", {})", rules));
    EXPECT_NE(definition.rules, MessageRules());
    EXPECT_EQ(*decode_definition(encode_definition(definition)), definition);
    std::string json;
    JsonWriter writer(json);
    write_definition_fields(writer.begin_object(), definition);
    writer.end_object();
    EXPECT_EQ(*parse_source_definition(json), definition);
  }
}

TEST(SourceDefinitionTest, RefusesPropertiesThatLoadCodeOrRunCommands) {
  for (const char* name :
       {"plugin.library.paths", "ssl.engine.location", "ssl.providers", "sasl.kerberos.kinit.cmd",
        "sasl.kerberos.principal", "debug", "test.mock.num.brokers", "topic.auto.offset.reset",
        "bootstrap.servers"}) {
    EXPECT_THAT(get_property_refusal(fmt::format(R"("{}": "x")", name)), HasSubstr("not allowed"));
  }
  for (const char* mechanism : {"", R"(, "sasl.mechanism": "GSSAPI")",
                                R"(, "sasl.mechanism": "PLAIN", "sasl.mechanisms": "")"}) {
    EXPECT_THAT(
        get_property_refusal(fmt::format(R"("security.protocol": "SASL_SSL"{})", mechanism)),
        HasSubstr("sasl.mechanism must be"));
  }
  EXPECT_THAT(get_property_refusal(R"("sasl.password": "p")"), HasSubstr("security.protocol"));
}

TEST(SourceDefinitionTest, RefusesPropertiesThatBreakExactlyOnce) {
  EXPECT_THAT(get_property_refusal(R"("auto.offset.reset": "latest")"), HasSubstr("exactly-once"));
  EXPECT_THAT(get_property_refusal(R"("isolation.level": "read_uncommitted")"),
              HasSubstr("exactly-once"));
  EXPECT_THAT(get_property_refusal(R"("group.id": "g")"), HasSubstr("no consumer group"));
  EXPECT_EQ(get_property_refusal(R"("enable.auto.commit": false)"), "accepted");
}

TEST(SourceDefinitionTest, RedactsSecretsAndRefusesTheRedactedValue) {
  const SourceDefinition definition = *parse_with_fields(
      R"("start": "latest", "properties": {"ssl.key.password": "hunter2", "fetch.wait.max.ms": 7})");
  std::string json;
  JsonWriter writer(json);
  write_definition_fields(writer.begin_object(), definition);
  writer.end_object();
  EXPECT_THAT(json, Not(HasSubstr("hunter2")));
  EXPECT_THAT(check_properties_are_unredacted(parse_source_definition(json)->properties)
                  .get_error()
                  .message,
              HasSubstr("real value"));
  EXPECT_EQ(build_client_properties(definition).at("fetch.wait.max.ms"), "7");
}

TEST(ClientPropertiesTest, OneFetchOfEveryPartitionIsSmall) {
  SourceDefinition definition;
  divide_queue_limits(definition.properties, 32);
  const ClientProperties properties = build_client_properties(definition);
  EXPECT_EQ(properties.at("max.partition.fetch.bytes"), "65536");
  // It arrives in time at 1 Mbit/s.
  EXPECT_LT(std::stoi(properties.at("fetch.max.bytes")) / 125,
            std::stoi(properties.at("socket.timeout.ms")));
}

TEST(SourceRecordsTest, QueuesOfBothClientsAreReserved) {
  ClientProperties properties;
  EXPECT_EQ(limit_default_queue_bytes(properties, 32 << 20), 32 << 20);
  EXPECT_EQ(properties.at("queued.max.messages.kbytes"), "16384");
  properties["queued.max.messages.kbytes"] = "1024";
  EXPECT_EQ(limit_default_queue_bytes(properties, 32 << 20), 2 << 20);
}

TEST(SourceRecordsTest, DefinitionHasItsGoldenBytes) {
  const SourceDefinition definition = *parse_with_fields(
      R"("start": {"0": 5}, "on_invalid": "skip", "tombstones": "ignore", "node_deletes": "final",)"
      R"("allow_compaction": {"A": ["p"]}, "key_format": "text", "value_format": "json",)"
      R"("mapping": [])");
  EXPECT_EQ(absl::BytesToHexString(encode_definition(definition)),
            "0306623a39303932017402010a010000000000025b5d01010101014101017000000201000000");
}

TEST(SourceRecordsTest, StoredQuarantinePolicyReadsAsHalt) {
  const auto make_record = [](std::string_view halts_on_invalid) {
    return absl::HexStringToBytes(
        fmt::format("0206623a39303932017402010a{}0100010000000000", halts_on_invalid));
  };
  const SourceDefinition definition = *decode_definition(make_record("00"));
  EXPECT_EQ(definition.rules, MessageRules{.has_unlisted_compaction = true});
  EXPECT_EQ(encode_definition(definition), make_record("01"));
}

TEST(SourceRecordsTest, NextOffsetsNeverMoveBackwards) {
  const PartitionOffsets next_offsets =
      compute_next_offsets({.definition = {.start_offsets = {5, 5, 5}}}, {9, 2});
  EXPECT_THAT(next_offsets, ElementsAre(9, 5, 5));
  EXPECT_EQ(compute_lag(next_offsets, {4, 6, 5, 3}), 4);
}

}  // namespace
}  // namespace epochgraph
