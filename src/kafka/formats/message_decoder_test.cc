#include <absl/strings/escaping.h>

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

TEST_F(MessageMapperTest, KeysAndTimesAreReadByTheirRuleAlone) {
  // F is also the length of an Avro string of 35 bytes.
  const std::string id = "F4CA4238-A0B9-2382-0DCC-509A6F75849B";
  EXPECT_EQ(evaluate_text("key", {id}), quote_text(id));
  for (const char* expression :
       {"datetime({epochMillis: value})", "datetime.fromEpochMillis(value)"}) {
    EXPECT_EQ(evaluate_text(fmt::format("toString({})", expression), {{}, "202701060930"}),
              R"("1976-06-04T01:51:00.930Z")");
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
           {"io.debezium.time.MicroTimestamp", "1772360100250999", "2026-03-01T10:15:00.250999Z"},
           {"io.debezium.time.NanoTimestamp", "-1", "1969-12-31T23:59:59.999999999Z"},
           {"io.debezium.time.MicroTime", "3601000000", "01:00:01"},
           {kDecimal, R"("MpY=")", "129.5"},
           {kDecimal, R"("/w==")", "-0.01"},
           {kDecimal, "129.5", "129.5"},
           {"io.debezium.data.VariableScaleDecimal", R"({"scale": 3, "value": "MpY="})", "12.95"},
           {"io.debezium.data.Uuid", R"("a")", "a"}}) {
    EXPECT_EQ(convert_field(name, json), quote_text(expected)) << name;
  }
  EXPECT_EQ(convert_field(kDecimal, R"("f/////////8=")", 0), R"("9223372036854775807")");
  EXPECT_EQ(convert_field(kDecimal, R"("AIAAAAAAAAAA")", 0), R"("9223372036854775808")");
  EXPECT_THAT(convert_field(kDecimal, R"("!")"), StartsWith("invalid"));
  EXPECT_THAT(convert_field("io.debezium.time.Date", R"("31")"), StartsWith("invalid"));
  EXPECT_THAT(convert_field("io.debezium.time.Date", "9223372036854775807"), StartsWith("invalid"));
}

// The payload is a list of Kafka Connect's decimals.
std::string make_decimal_message(const std::vector<__int128>& unscaled_values, int scale) {
  std::vector<std::string> members;
  for (const __int128 unscaled : unscaled_values) {
    std::string bytes;
    for (int shift = 120; shift >= 0; shift -= 8) bytes += static_cast<char>(unscaled >> shift);
    members.push_back(quote_text(absl::Base64Escape(bytes)));
  }
  return fmt::format(R"({{"schema": {{"items": {{"name": "org.apache.kafka.connect.data.Decimal",
      "parameters": {{"scale": "{}"}}}}}}, "payload": [{}]}})",
                     scale, fmt::join(members, ","));
}

TEST_F(MessageMapperTest, DecimalsStayExactUntilTheirTarget) {
  options_.value_format = MessageFormat::kJson;
  constexpr __int128 kOne = 1'000'000'000;
  const __int128 id = 1'234'567'890'123'456'781 * kOne;
  const std::string message = make_decimal_message(
      {4711 * kOne, id, id * 1000 + kOne / 2, id * 1000, 19'990'000'000, -50, 0}, 9);
  for (const auto& [expression, expected] : std::vector<std::array<const char*, 2>>{
           {"d[0]", "4711"},
           {"d[1]", "1234567890123456781"},
           {"d[2]", "1234567890123456781000.5"},
           {"d[3]", "1234567890123456781000"},
           {"d[5]", "-0.00000005"},
           {"d[6]", "0"},
           {"'c-' + coalesce(null, d[2])", "c-1234567890123456781000.5"},
           {"toStringList(d)[3]", "1234567890123456781000"},
           {"toInteger(d[2] / 1000)", "1234567890123456781"},
           {"toInteger(d[4] * 100)", "1999"},
           {"toInteger(abs(-d[4]) * 100.0)", "1999"},
           {"d[2] - d[3] + d[4] % 1", "1.49"},
           {"[d[2] = d[3], d[2] > d[3], d[4] = 19.99] = [false, true, true]", "true"},
           {"d[0] / 3", "1570.3333333333333"},
           {"d[0] / 0", "Infinity"},
           {"toFloat(d[0])", "4711.0"}}) {
    EXPECT_EQ(evaluate_text(fmt::format("[d IN [value.payload] | toString({})][0]", expression),
                            {.value = message}),
              quote_text(expected));
  }
  const auto map_id = [&](int index) {
    return map_message(
        fmt::format(R"({{"op":"delete_node","label":"Account","id":"value.payload[{}]"}})", index),
        {.value = message});
  };
  EXPECT_THAT(map_id(0), HasSubstr(R"("id":4711})"));
  EXPECT_THAT(map_id(1), HasSubstr(R"("id":1234567890123456781})"));
  EXPECT_THAT(map_id(3), HasSubstr("exceeds 64 bits"));
  EXPECT_THAT(map_id(4), HasSubstr("its value is the float"));
}

TEST_F(MessageMapperTest, LargeWholeDecimalHasDecimalArithmetic) {
  options_.value_format = MessageFormat::kJson;
  constexpr __int128 kOne = 100;
  const std::string message =
      make_decimal_message({750'000'000'000'000'000 * kOne, 9'007'199'254'740'993 * kOne}, 2);
  for (const auto& [expression, expected] : std::vector<std::array<const char*, 2>>{
           {"d[0] / 1000000000000000000", "0.75"},
           {"d[1] / 2", "4503599627370496.5"},
           {"d[1] * 10000", "90071992547409930000"},
           {"abs(-d[1])", "9007199254740993"},
           {"d[1] = 9007199254740993 AND d[1] <> 9007199254740992", "true"},
           {"9007199254740992 < d[1] AND -d[1] < -9007199254740992", "true"},
           {"d[1] IN [9007199254740993]", "true"}}) {
    EXPECT_EQ(evaluate_text(fmt::format("[d IN [value.payload] | toString({})][0]", expression),
                            {.value = message}),
              quote_text(expected));
  }
}

TEST_F(MessageMapperTest, DecimalInAJsonNumberIsExactOrRefused) {
  options_.value_format = MessageFormat::kJson;
  const SourceMessage message{.value = R"({"schema": {"items": {"name":
      "org.apache.kafka.connect.data.Decimal"}}, "payload": [4711.000, 1234567890123456781.0]})"};
  EXPECT_EQ(evaluate_text("toString(value.payload[0])", message), R"("4711")");
  EXPECT_THAT(evaluate_text("toString(toInteger(value.payload[1]))", message),
              HasSubstr("over 15 digits"));
}

std::string make_delete_entry(std::string_view label, std::string_view id_expression) {
  return fmt::format(R"({{"op":"delete_node","label":"{}","id":"{}"}})", label, id_expression);
}

TEST_F(MessageMapperTest, IntegerBeyond64BitsIsNoIntId) {
  options_.value_format = MessageFormat::kJson;
  const std::string message = make_decimal_message({__int128{1} << 63}, 0);
  for (const char* expression : {"value.payload[0]", "toInteger(value.payload[0])"})
    EXPECT_THAT(map_message(make_delete_entry("Account", expression), {.value = message}),
                HasSubstr("exceeds 64 bits"));
}

TEST_F(MessageMapperTest, LegacyIdsOfDecimalsAreThoseOfTheirFloats) {
  options_ = {.value_format = MessageFormat::kJson, .value_rules = {.has_legacy_ids = true}};
  constexpr __int128 kOne = 100;
  const std::string message =
      make_decimal_message({4711 * kOne, 1999, 4'111'111'111'111'111 * kOne,
                            1'000'000'000'000'000'000 * kOne, 1'234'567'890'123'456'781 * kOne},
                           2);
  const auto map_id = [&](std::string_view label, std::string_view expression) {
    return map_message(
        make_delete_entry(label, fmt::format("[d IN [value.payload] | {}][0]", expression)),
        {.value = message});
  };
  for (const auto& [expression, expected] : std::vector<std::array<const char*, 2>>{
           {"toString(d[0])", "4711.0"},
           {"'c-' + d[0]", "c-4711.0"},
           {"toString(toInteger(d[1] * 100))", "1998"},
           {"toString(d[2])", "4.111111111111111E15"},
           {"toString(d[3])", "1.0E18"},
           {"toString(toFloat(d[4]))", "1.2345678901234568E18"}}) {
    EXPECT_THAT(map_id("Card", expression), HasSubstr(quote_text(expected))) << expression;
  }
  EXPECT_THAT(map_id("Card", "toString(d[4])"), HasSubstr("rounded decimal"));
  EXPECT_THAT(map_id("Account", "toInteger(d[4])"), HasSubstr("rounded decimal"));
  // Release 0.3.0 refused these, and so stored no id.
  EXPECT_THAT(map_id("Account", "d[0]"), HasSubstr(R"("id":4711})"));
  EXPECT_THAT(map_id("Account", "d[4]"), HasSubstr(R"("id":1234567890123456781})"));

  EXPECT_EQ(test_condition("toString(value.payload[0]) = '4711.0'", {.value = message}), "matched");
  EXPECT_EQ(evaluate_text("toString(value.payload[0])", {.value = message}), R"("4711.0")");
  EXPECT_EQ(evaluate_text("toString(value.payload[4])", {.value = message}),
            R"("1234567890123456781")");
  EXPECT_THAT(map_message(R"j({"op":"upsert_edge","type":"PAID","id":"'p'",
      "props":{"at":1772360100250,"amount":"toInteger(value.payload[1] * 100)"},
      "from":{"label":"Card","id":"'c'"},"to":{"label":"Merchant","id":1}})j",
                          {.value = message}),
              HasSubstr(R"("amount":1999)"));
}

TEST_F(MessageMapperTest, TimestampKeepsAllItsDigitsAsText) {
  options_.value_format = MessageFormat::kJson;
  const SourceMessage message{
      .value =
          R"({"schema": {"name": "io.debezium.time.MicroTimestamp"}, "payload": 1772360100000800})"};
  const auto map_id = [&](std::string_view expression) {
    return map_message(make_delete_entry("Card", expression), message);
  };
  for (const char* expression :
       {"value.payload", "toString(value.payload)", "'' + toString(coalesce(null, value.payload))"})
    EXPECT_THAT(map_id(expression), HasSubstr(R"("2026-03-01T10:15:00.000800Z")")) << expression;
  EXPECT_THAT(map_id("toString(value.payload.nanosecond)"), HasSubstr(R"("800000")"));
  EXPECT_THAT(map_id("toString(date(value.payload))"), HasSubstr(R"("2026-03-01")"));
  // The last is the text of Debezium's ZonedTimestamp.
  for (const char* expression :
       {"value.payload", "toString(value.payload)", "'2026-03-01T11:15:00.000800+01:00'"}) {
    EXPECT_THAT(
        map_message(
            fmt::format(
                R"({{"op":"upsert_node","label":"Account","id":1,"props":{{"flagged_at":"{}"}}}})",
                expression),
            message),
        HasSubstr(R"("flagged_at":"2026-03-01T1)"))
        << expression;
  }
  options_.value_rules.has_legacy_ids = true;
  EXPECT_THAT(map_id("value.payload"), HasSubstr(R"("2026-03-01T10:15:00.000Z")"));
  EXPECT_THAT(map_id("toString(value.payload)"), HasSubstr(R"("2026-03-01T10:15Z")"));
}

}  // namespace
}  // namespace epochgraph
