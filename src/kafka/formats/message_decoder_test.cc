#include "kafka/mapping/mapping_test_fixture.h"

namespace epochgraph {
namespace {

using std::string_literals::operator""s;
using testing::HasSubstr;
using testing::StartsWith;

std::string add_registry_prefix(const std::string& payload) { return "\0\0\0\0\7"s + payload; }

TEST_F(MessageMapperTest, ReadsUndeclaredKeysAsJsonOrText) {
  EXPECT_EQ(evaluate_text("key.a.b", {R"({"a": {"b": "x"}})"}), R"("x")");
  EXPECT_EQ(evaluate_text("key[1]", {R"([1, "x"])"}), R"("x")");
  for (const std::string& key :
       {R"("x")"s, add_registry_prefix(R"("x")"), "\ufeffx"s, "\ufeff\"x\""s})
    EXPECT_EQ(evaluate_text("key", {key}), R"("x")");
  for (const char* key : {"c-9", "007", "17", "1e5", "true", "null", "", "{a}"})
    EXPECT_EQ(evaluate_text("key", {key}), quote_text(key));
  EXPECT_EQ(evaluate_text("value", {"\xff", add_registry_prefix(R"("x")")}), R"("x")");
}

TEST_F(MessageMapperTest, RefusesBinaryKeys) {
  for (const std::string& key :
       {add_registry_prefix("\6c-9"),       // An Avro string.
        add_registry_prefix("2"),           // The Avro integer 25.
        add_registry_prefix("\0\n\3c-9"s),  // Protobuf.
        add_registry_prefix("c-9"), add_registry_prefix(""), "\6c-9"s, "\n\3c-9"s,
        "\0\0\0\21"s,  // A big-endian integer.
        "c\0-\0"s,     // UTF-16.
        "\xff"s}) {
    EXPECT_THAT(evaluate_text("key", {key}), StartsWith("invalid: the key")) << quote_text(key);
  }
}

TEST_F(MessageMapperTest, DeclaredFormatsAreExact) {
  options_ = {MessageFormat::kJson, MessageFormat::kText};
  EXPECT_EQ(evaluate_text("value + (key + 1)", {add_registry_prefix("17"), "{}"}), R"("{}18")");
  EXPECT_THAT(evaluate_text("key", {"c-9"}), StartsWith("invalid: the key: malformed JSON"));
  options_.key_format = MessageFormat::kText;
  EXPECT_EQ(evaluate_text("key", {R"("x")"}), R"("\"x\"")");
  EXPECT_THAT(evaluate_text("key", {add_registry_prefix(R"("x")")}), HasSubstr("zero byte"));
}

TEST_F(MessageMapperTest, ConnectSchemaGivesLogicalTypesTheirMeaning) {
  const auto convert_field = [&](std::string_view name, std::string_view json, int scale = 2) {
    const std::string envelope = fmt::format(
        R"({{"schema": {{"type": "struct", "fields": [{{"field": "list", "type": "array", "items":
            {{"name": "{}", "parameters": {{"scale": "{}"}}}}}}]}}, "payload": {{"list": [null, {}]}}}})",
        name, scale, json);
    return evaluate_text("toString(value.payload.list[1])", {{}, envelope});
  };
  EXPECT_EQ(convert_field("io.debezium.time.Date", "31"), R"("31")");
  options_.value_format = MessageFormat::kJson;
  constexpr const char* kDecimal = "org.apache.kafka.connect.data.Decimal";
  for (const auto& [name, json, expected] : std::vector<std::array<const char*, 3>>{
           {"io.debezium.time.Date", "31", "1970-02-01T00:00Z"},
           {"org.apache.kafka.connect.data.Date", "-1", "1969-12-31T00:00Z"},
           {"org.apache.kafka.connect.data.Timestamp", "1772360100250", "2026-03-01T10:15:00.250Z"},
           {"io.debezium.time.Timestamp", "1772360100250", "2026-03-01T10:15:00.250Z"},
           {"io.debezium.time.MicroTimestamp", "1772360100250999", "2026-03-01T10:15:00.250Z"},
           {"io.debezium.time.NanoTimestamp", "-1", "1969-12-31T23:59:59.999Z"},
           {"io.debezium.time.MicroTime", "3601000000", "01:00:01"},
           {kDecimal, R"("MpY=")", "129.5"},
           {kDecimal, R"("/w==")", "-0.01"},
           {kDecimal, "129.5", "129.5"},
           {"io.debezium.data.VariableScaleDecimal", R"({"scale": 3, "value": "MpY="})", "12.95"},
           {"io.debezium.data.Uuid", R"("a")", "a"}}) {
    EXPECT_EQ(convert_field(name, json), quote_text(expected)) << name;
  }
  EXPECT_EQ(convert_field(kDecimal, R"("f/////////8=")", 0), R"("9223372036854775807")");
  EXPECT_THAT(convert_field(kDecimal, R"("AIAAAAAAAAAA")", 0), HasSubstr("exceeds 64 bits"));
  EXPECT_THAT(convert_field(kDecimal, R"("!")"), StartsWith("invalid"));
  EXPECT_THAT(convert_field("io.debezium.time.Date", R"("31")"), StartsWith("invalid"));
  EXPECT_THAT(convert_field("io.debezium.time.Date", "9223372036854775807"), StartsWith("invalid"));
}

}  // namespace
}  // namespace epochgraph
