#include <gmock/gmock.h>

#include "api/http/routes/query_request_json.h"
#include "api/http/routes/query_response_json.h"

namespace epochgraph {
namespace {

class QueryJsonTest : public testing::Test {
 protected:
  Status parse_request(std::string body, bool is_batch = false) {
    request = {};
    return parser.parse_request(body, is_batch, request);
  }

  QueryRequestParser parser;
  QueryRequest request;
};

TEST_F(QueryJsonTest, ParsesEveryOption) {
  ASSERT_TRUE(parse_request(R"({"query": "RETURN $a", "params": {"a": 7}, "timeout_ms": 50,
      "max_staleness_ms": 2000, "min_epoch": 812, "min_positions": {"payments": 9},
      "include_positions": true, "at_epoch": null})"));
  EXPECT_EQ(request.statements.at(0).text, "RETURN $a");
  EXPECT_EQ(request.statements.at(0).parameters.find_entry("a")->get_int(), 7);
  EXPECT_EQ(request.options.timeout, 50ms);
  EXPECT_EQ(request.options.max_staleness, 2s);
  EXPECT_EQ(request.options.min_epoch, Epoch(812));
  EXPECT_EQ(request.options.min_positions, (std::vector<StreamSeq>{{"payments", 9}}));
  EXPECT_TRUE(request.options.include_positions);
  EXPECT_FALSE(request.options.at_epoch);
}

TEST_F(QueryJsonTest, RefusesMalformedRequests) {
  for (const char* body :
       {"", "[]", "{}", R"({"query": 1})", R"({"query": "q", "params": []})",
        R"({"query": "q", "max_stalenes_ms": 1})", R"({"query": "q", "timeout_ms": 0})",
        R"({"query": "q", "min_epoch": -1})", R"({"query": "q", "min_positions": {"s": "1"}})",
        R"({"query": "q", "include_positions": 1})", R"({"queries": []})"}) {
    EXPECT_EQ(parse_request(body).get_error().code, ErrorCode::kInvalidRequest) << body;
  }
  EXPECT_FALSE(parse_request(R"({"queries": [{"query": "q", "min_epoch": 1}]})", true));
}

TEST_F(QueryJsonTest, DeepNestingExceedsALimit) {
  for (const std::size_t depth : {200, 100'000}) {
    const std::string body = fmt::format(R"({{"query": "q", "params": {{"a": {}{}}}}})",
                                         std::string(depth, '['), std::string(depth, ']'));
    EXPECT_EQ(parse_request(body).get_error().code, ErrorCode::kLimitExceeded) << depth;
  }
}

TEST_F(QueryJsonTest, WritesTheSameBatchReplyWithAnyBudget) {
  const std::vector<std::string> columns = {"n"};
  QueryResponse response{{Epoch(815), 120, 31, false, {{"s", 5}}, std::make_shared<Catalog>()}};
  response.results.emplace_back(StatementResult{{columns, {Value::make_int(1), Value(), Value()}}});
  response.results.emplace_back(make_error(ErrorCode::kEvaluationError, "overflow"));
  response.results.emplace_back(StatementResult{{columns, {}}});
  for (const std::size_t byte_budget : {0, 1000}) {
    std::string body;
    const ReplyFormat format{.is_batch = true, .includes_positions = true};
    QueryResponseWriter writer(response, format, body);
    while (!writer.write_next_part(byte_budget)) {
    }
    EXPECT_EQ(body,
              R"({"results":[{"columns":["n"],"rows":[[1],[null],[null]]},)"
              R"({"error":{"code":"EVALUATION_ERROR","message":"overflow","retryable":false}},)"
              R"({"columns":["n"],"rows":[]}],"epoch":815,)"
              R"("epoch_time":"1970-01-01T00:00:00.120Z","age_ms":31,"closed":false,)"
              R"("positions":{"s":5}})");
  }
}

TEST(PeekTimeoutTest, FindsTheTimeoutOfAnUnparsedRequest) {
  EXPECT_EQ(peek_timeout(R"({"query": "RETURN 1", "timeout_ms" : 600000})"), 600s);
  EXPECT_EQ(peek_timeout(R"({"query": "RETURN 1"})"), QueryOptions().timeout);
  EXPECT_EQ(peek_timeout(R"({"params": {"timeout_ms": 50}, "timeout_ms": 900})"), std::nullopt);
}

TEST(EpochWaitFieldTest, FindsEachFieldInAnUnparsedRequest) {
  EXPECT_TRUE(may_have_epoch_wait_field(R"({"query_set": "s", "events" : {}})"));
  EXPECT_TRUE(may_have_epoch_wait_field(R"({"query_set": "s", "\u0065vents": {}})"));
  EXPECT_TRUE(may_have_epoch_wait_field(R"({"query": "RETURN 1", "min_epoch": 7})"));
  EXPECT_TRUE(may_have_epoch_wait_field(R"({"query": "RETURN 1", "min_positions": {"s": 7}})"));
  EXPECT_FALSE(may_have_epoch_wait_field(R"({"query": "RETURN $min_amount AS events"})"));
}

}  // namespace
}  // namespace epochgraph
