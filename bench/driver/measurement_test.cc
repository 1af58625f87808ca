#include <gtest/gtest.h>

#include "bench/driver/http_protocol.h"
#include "bench/driver/run_report.h"

namespace epochgraph::bench {
namespace {

std::string make_http_reply(int status, std::string_view body) {
  return fmt::format("HTTP/1.1 {} X\r\ncontent-length: {}\r\n\r\n{}", status, body.size(), body);
}

TEST(LatencyHistogramTest, RoundsPercentilesUpByAtMostTwoPercent) {
  LatencyHistogram histogram;
  for (int value = 1; value <= 100'000; ++value) histogram.record_duration(value * 10us);
  for (const double fraction : {0.001, 0.5, 0.99, 0.999, 1.0}) {
    EXPECT_GE(histogram.get_percentile_ms(fraction), 1000 * fraction);
    EXPECT_LE(histogram.get_percentile_ms(fraction), 1020 * fraction);
  }
}

TEST(EventDelayTest, RunsFromTheScheduledSendToTheFirstObservation) {
  const MonotonicTime start;
  const Schedule schedule = {start, start + 1s, 2, start + 4s, 1000, 50};
  // The third observation is older than the second, and events after 2,550 are never observed.
  const std::vector<LatencyHistogram> delays = compute_event_delays(
      schedule, {{1550, start + 1600ms}, {2550, start + 2600ms}, {2000, start + 2700ms}});
  EXPECT_NEAR(delays[0].get_count(), 1000, 1);
  EXPECT_NEAR(delays[0].get_percentile_ms(0.001), 100, 2);
  EXPECT_NEAR(delays[0].get_percentile_ms(1), 1100, 20);
  EXPECT_NEAR(delays[1].get_percentile_ms(1), 1500, 25);
}

TEST(HttpProtocolTest, DecodesAReplyOnlyOnceItIsComplete) {
  const std::unique_ptr<Protocol> protocol = make_http_protocol_factory({})("host:1");
  const std::string input = make_http_reply(
      200, R"({"rows": [[0, 3]], "epoch": 8, "epoch_time": "1970-01-01T00:00:01.500Z", )"
           R"("age_ms": 4, "positions": {"other": 1, "payments": 77}})");
  Reply reply;
  for (std::size_t size = 0; size < input.size(); ++size) {
    ASSERT_EQ(protocol->decode_reply(RequestKind::kSampledQuery, input.substr(0, size), reply), 0);
  }
  ASSERT_EQ(protocol->decode_reply(RequestKind::kSampledQuery, input + input, reply), input.size());
  EXPECT_EQ(reply.rows, "[[0,3]]");
  EXPECT_EQ(reply.position, 77);
  EXPECT_EQ(reply.epoch_time, 1500);
  EXPECT_TRUE(reply.has_nonzero_value);
}

TEST(HttpProtocolTest, DecodesErrorsAndRefusesMalformedReplies) {
  const std::unique_ptr<Protocol> protocol = make_http_protocol_factory({})("host:1");
  Reply reply;
  protocol->decode_reply(
      RequestKind::kEvents,
      make_http_reply(429,
                      R"({"error": {"code": "THROTTLED", "message": "m", "retryable": true}})"),
      reply);
  EXPECT_EQ(reply.error_code, "THROTTLED");
  EXPECT_TRUE(reply.is_retryable);
  EXPECT_THROW(protocol->decode_reply(RequestKind::kQuery, make_http_reply(200, "{}"), reply),
               ErrorException);
}

TEST(HttpProtocolTest, DecodesTheErrorOfEachPartAndKeepsTheOtherRows) {
  Reply reply;
  make_http_protocol_factory({})("host:1")->decode_reply(
      RequestKind::kSampledQuery,
      make_http_reply(
          200, R"({"results": [{"error": {"code": "A", "message": "", "retryable": true}}, )"
               R"({"rows": [[1]]}, {"error": {"code": "B", "message": "", "retryable": true}}], )"
               R"("epoch": 8, "epoch_time": "1970-01-01T00:00:01.500Z", )"
               R"("age_ms": 4, "positions": {"payments": 77}})"),
      reply);
  EXPECT_EQ(reply.error_code, "A");
  ASSERT_EQ(reply.part_errors.size(), 2);
  EXPECT_EQ(reply.part_errors[1].part_index, 2);
  EXPECT_EQ(reply.part_errors[1].code, "B");
  EXPECT_EQ(reply.rows, "\n[[1]]\n");
  EXPECT_EQ(reply.position, 77);
}

TEST(HttpProtocolTest, EncodesTheTokenAndTheQueryOptions) {
  std::string output;
  make_http_protocol_factory({.token = "secret"})("host:1")->encode_query(
      {"name", R"(RETURN "a")"}, {.parameters = R"({"x":1})", .min_position = 9}, output);
  const std::string body =
      R"({"query":"RETURN \"a\"","params":{"x":1},"min_positions":{"payments":9},)"
      R"("timeout_ms":200,"include_positions":true,"max_staleness_ms":2000})";
  EXPECT_EQ(output, fmt::format("POST /v1/query HTTP/1.1\r\nHost: host:1\r\nAuthorization: Bearer "
                                "secret\r\nContent-Length: {}\r\n\r\n{}",
                                body.size(), body));
}

}  // namespace
}  // namespace epochgraph::bench
