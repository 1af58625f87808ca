#include "cypher/value/value.h"

#include <gtest/gtest.h>
#include <simdjson.h>

#include <cmath>
#include <limits>

#include "base/codec.h"
#include "cypher/value/comparison.h"
#include "cypher/value/test_values.h"

namespace epochgraph::test {
namespace {

constexpr std::int64_t kMaxInt = std::numeric_limits<std::int64_t>::max();

Value make_loaded_node(int id) {
  return Value::make_node(NodeData{
      {.low = static_cast<std::uint64_t>(id)}, make_value(id), {make_value("NL"), Value()}});
}

Value make_edge(int id) {
  return Value::make_edge({EdgeTypeId(0),
                           make_loaded_node(1),
                           make_loaded_node(2),
                           make_value(id),
                           {Value::make_datetime(120)}});
}

// Strictly ascending in ORDER BY.
std::vector<Value> list_ordered_values() {
  return {Value::make_map({}),
          Value::make_map({{"a", make_value(1)}}),
          make_loaded_node(1),
          Value::make_node(NodeKey{2, 7, LabelId(3)}),
          make_edge(1),
          make_edge(2),
          make_list(),
          make_list("a"),
          make_list(1),
          make_list(1, nullptr),
          Value::make_path({make_loaded_node(1), make_edge(1), make_loaded_node(2)}),
          Value::make_datetime(-1, -3600),
          Value::make_datetime(0),
          Value::make_duration({.seconds = 1}),
          Value::make_duration({.days = 1}),
          make_value(""),
          make_value("fourteen bytes"),
          make_value("fourteen bytes+"),
          make_value("é"),
          make_value(false),
          make_value(true),
          make_value(-0.5),
          make_value(0),
          make_value(0x1p53),
          make_value((std::int64_t{1} << 53) + 1),
          make_value(kMaxInt),
          make_value(0x1p63),
          make_value(std::nan("")),
          Value()};
}

TEST(ValueTest, OrdersEveryPairOfTypes) {
  const std::vector<Value> values = list_ordered_values();
  for (std::size_t left = 0; left < values.size(); ++left) {
    for (std::size_t right = 0; right < values.size(); ++right) {
      EXPECT_EQ(compare_for_ordering(values[left], values[right]) <=> 0, left <=> right)
          << left << " " << right;
      EXPECT_EQ(hash_value(values[left]) == hash_value(values[right]), left == right);
    }
  }
}

TEST(ValueTest, EquivalentValuesHashEqually) {
  const std::vector<std::pair<Value, Value>> pairs = {
      {make_value(1), make_value(1.0)},
      {make_value(0.0), make_value(-0.0)},
      {make_value(std::nan("")), make_value(-std::nan(""))},
      {make_list(1, nullptr), make_list(1.0, nullptr)},
      {make_loaded_node(1), Value::make_node(NodeKey{.low = 1})},
      {Value::make_datetime(5), Value::make_datetime(5, 3600)}};
  for (const auto& [left, right] : pairs) {
    EXPECT_TRUE(are_equivalent(left, right));
    EXPECT_EQ(hash_value(left), hash_value(right));
  }
}

TEST(ValueTest, EqualityIsTernary) {
  EXPECT_EQ(test_equality(make_list(1, nullptr), make_list(1, 2)), std::nullopt);
  EXPECT_EQ(test_equality(make_list(nullptr, 1), make_list(1, 2)), false);
  EXPECT_EQ(test_equality(make_value(std::nan("")), make_value(std::nan(""))), false);
  EXPECT_EQ(test_equality(make_value(kMaxInt), make_value(0x1p63)), false);
  EXPECT_EQ(test_equality(make_value(1), make_value("1")), false);
  EXPECT_EQ(compare_values(make_value(1), make_value("1")), std::nullopt);
}

TEST(ValueTest, EncodingRoundTripsAndRefusesEveryTruncation) {
  for (const Value& value : list_ordered_values()) {
    const std::string bytes = encode_to_string(value);
    const Result<Value> decoded = decode_from_string<Value>(bytes);
    ASSERT_TRUE(decoded);
    EXPECT_TRUE(are_equivalent(*decoded, value));
    EXPECT_EQ(encode_to_string(*decoded), bytes);
    for (std::size_t size = 0; size < bytes.size(); ++size) {
      EXPECT_FALSE(decode_from_string<Value>(bytes.substr(0, size)));
    }
  }
}

TEST(ValueTest, DecodingRefusesDeepNesting) {
  std::string bytes;
  for (int level = 0; level < 1'000'000; ++level) bytes += {static_cast<char>(ValueType::kList), 1};
  EXPECT_FALSE(decode_from_string<Value>(bytes));
}

TEST(ValueTest, ConstructionStopsAtDepthAndSizeLimits) {
  const auto nest_repeatedly = [](std::size_t copy_count, int level_count) {
    Value value;
    for (int level = 0; level < level_count; ++level) {
      value = Value::make_list(std::vector(copy_count, value));
    }
    return make_value(static_cast<int>(value.get_depth()));
  };
  EXPECT_EQ(describe_outcome([&] { return nest_repeatedly(1, 128); }), "128");
  EXPECT_EQ(describe_outcome([&] { return nest_repeatedly(1, 129); }), "LIMIT_EXCEEDED");
  EXPECT_EQ(describe_outcome([&] { return nest_repeatedly(2, 60); }), "LIMIT_EXCEEDED");
}

TEST(ValueTest, MapKeepsLastValueOfRepeatedKey) {
  const Value map =
      Value::make_map({{"b", make_value(1)}, {"a", make_value(2)}, {"b", make_value(3)}});
  EXPECT_EQ(format_json(map), R"({"a":2,"b":3})");
}

TEST(ValueTest, ConvertsToScalarOnlyWhenEqual) {
  EXPECT_EQ(convert_to_scalar(make_value(17.0), ScalarType::kInt), Scalar::make_int(17));
  EXPECT_FALSE(convert_to_scalar(make_value(17.5), ScalarType::kInt));
  EXPECT_FALSE(convert_to_scalar(make_value(0x1p63), ScalarType::kInt));
  EXPECT_FALSE(convert_to_scalar(make_value(kMaxInt), ScalarType::kFloat));
  EXPECT_FALSE(convert_to_scalar(make_value(17), ScalarType::kString));
}

TEST(ValueJsonTest, WritesPathWithNamesFromSchema) {
  Schema schema;
  schema.labels = {{.name = "Account", .properties = {{"country"}, {"flagged_at"}}}};
  schema.edge_types = {{.name = "SENT", .properties = {{"at"}}}};
  EXPECT_EQ(format_json(Value::make_path({make_loaded_node(1), make_edge(9), make_loaded_node(2)}),
                        schema),
            R"([{"label":"Account","id":1,"props":{"country":"NL"}},)"
            R"({"type":"SENT","from":{"label":"Account","id":1},"to":{"label":"Account","id":2},)"
            R"("id":9,"props":{"at":"1970-01-01T00:00:00.120Z"}},)"
            R"({"label":"Account","id":2,"props":{"country":"NL"}}])");
}

TEST(ValueJsonTest, ConvertsParameters) {
  const auto convert_text = [](const std::string& json) {
    simdjson::dom::parser parser;
    return describe_outcome(
        [&] { return get_or_throw(convert_json_to_value(parser.parse(json).value())); });
  };
  const std::string json = R"({"a":[9223372036854775807,1.0,null,true],"b":"text"})";
  EXPECT_EQ(convert_text(json), json);
  EXPECT_EQ(convert_text("9223372036854775808"), "INVALID_REQUEST");
  EXPECT_EQ(convert_text(std::string(500, '[') + std::string(500, ']')), "LIMIT_EXCEEDED");
}

}  // namespace
}  // namespace epochgraph::test
