#include "api/http/routes/prometheus_text.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

TEST(PrometheusText, GroupsFamiliesAndEscapesLabels) {
  const MetricSamples samples = {
      {"lag", "Lag.", MetricType::kGauge, 0.5, {{"node", "n1"}, {"stream", "a\"b\\c\nd"}}},
      {"wait_seconds_bucket", "Wait.", MetricType::kHistogram, 2, {{"le", "+Inf"}}},
      {"wait_seconds_count", "Wait.", MetricType::kHistogram, 2, {}},
      {"lag", "Lag.", MetricType::kGauge, std::numeric_limits<double>::infinity(), {}}};
  EXPECT_EQ(format_prometheus_text(samples), R"(# HELP epochgraph_lag Lag.
# TYPE epochgraph_lag gauge
epochgraph_lag{node="n1",stream="a\"b\\c\nd"} 0.5
epochgraph_lag +Inf
# HELP epochgraph_wait_seconds Wait.
# TYPE epochgraph_wait_seconds histogram
epochgraph_wait_seconds_bucket{le="+Inf"} 2
epochgraph_wait_seconds_count 2
)");
}

}  // namespace
}  // namespace epochgraph
