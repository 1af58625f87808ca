#include "model/value_limits.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/event_parser.h"
#include "model/record.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;

// The label N and the edge type E have the ttl property "at", and the strings s0 to s69.
Schema make_schema() {
  std::vector<PropertyDefinition> properties{{"at", ScalarType::kTimestamp}};
  for (int index = 0; index < 70; ++index)
    properties.push_back({fmt::format("s{}", index), ScalarType::kString});
  return {{{"N", ScalarType::kString, properties}},
          {{"E", ScalarType::kString, {EndpointPair()}, properties, TtlDefinition()}}};
}

// Returns the error message, or an empty string.
std::string validate_event(const std::string& event) {
  const Result<EventBatch> batch = parse_event_message(event, make_schema());
  return batch ? "" : batch.get_error().message;
}

std::string validate_node(std::string_view operation, std::string_view id,
                          std::string_view properties = "") {
  return validate_event(fmt::format(R"({{"op":"{}","label":"N","id":"{}","props":{{"at":0{}}}}})",
                                    operation, id, properties));
}

std::string validate_edge(std::string_view from, std::string_view to, std::string_view id,
                          std::string_view properties = "") {
  return validate_event(
      fmt::format(R"({{"op":"upsert_edge","type":"E","from":{{"label":"N","id":"{}"}},)"
                  R"("to":{{"label":"N","id":"{}"}},"id":"{}","props":{{"at":0{}}}}})",
                  from, to, id, properties));
}

TEST(ValueLimitsTest, StringLimitDependsOnPositionAmongStringProperties) {
  for (const auto& [index, limit] :
       std::map<int, std::size_t>{{15, 8 << 20}, {16, 1 << 20}, {63, 1 << 20}, {64, 32 << 10}}) {
    const std::string largest = fmt::format(R"(,"s{}":"{}")", index, std::string(limit, 'x'));
    const std::string oversized = fmt::format(R"(,"s{}":"{}")", index, std::string(limit + 1, 'x'));
    EXPECT_EQ(validate_node("upsert_node", "a", largest), "");
    EXPECT_EQ(validate_node("upsert_node", "a", oversized),
              fmt::format(R"("s{}" of "N" has {} bytes; the limit of this property is {})", index,
                          limit + 1, limit));
    EXPECT_THAT(validate_edge("a", "b", "c", oversized), HasSubstr("the limit"));
  }
}

TEST(ValueLimitsTest, IdsAreLimitedExceptInDeletes) {
  const std::string largest(kMaxIdBytes, 'x');
  const std::string oversized = largest + "x";
  EXPECT_EQ(validate_edge(largest, largest, largest), "");
  EXPECT_EQ(validate_node("delete_node", oversized), "");
  for (const std::string& message :
       {validate_node("upsert_node", oversized), validate_edge(oversized, "b", "c"),
        validate_edge("a", oversized, "c"), validate_edge("a", "b", oversized)}) {
    EXPECT_THAT(message, HasSubstr("has 1048577 bytes; the limit is 1048576"));
  }
}

TEST(ValueLimitsTest, SplitRecordBoundsStringsAndRepeatsTheTtlProperty) {
  const PropertyUpdate ttl{PropertyId(0), Scalar::make_timestamp(5)};
  const PropertyUpdate oversized{PropertyId(1), Scalar::make_string("abcde")};
  const PropertyUpdate second{PropertyId(2), Scalar::make_string("fg")};
  const PropertyUpdate third{PropertyId(3), Scalar::make_string("hi")};
  const auto make_edge = [](decltype(Record::properties) properties) {
    return Record{.operation = Operation::kUpsertEdge,
                  .edge_id = Scalar::make_string("e"),
                  .properties = std::move(properties)};
  };
  EXPECT_THAT(split_record(make_edge({ttl, oversized, second, third}), make_schema(), 4),
              testing::ElementsAre(make_edge({ttl, oversized}), make_edge({ttl, second, third})));
}

}  // namespace
}  // namespace epochgraph
