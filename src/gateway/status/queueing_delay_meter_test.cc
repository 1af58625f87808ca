#include "gateway/status/queueing_delay_meter.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

class QueueingDelayMeterTest : public testing::Test {
 protected:
  void SetUp() override { measure_delay({{1ms}, {5ms}, {1ms}}); }

  // `round_trip_times` is indexed by peer.
  Duration measure_delay(const std::vector<std::vector<Duration>>& round_trip_times,
                         Duration loop_delay = {}) {
    meter_.record_loop_delay(loop_delay);
    for (std::uint32_t peer = 0; peer < round_trip_times.size(); ++peer) {
      for (const Duration time : round_trip_times[peer])
        meter_.record_round_trip(ServerId{peer}, time);
    }
    return meter_.take_queueing_delay(now_ += 1s);
  }

 private:
  QueueingDelayMeter meter_;
  MonotonicTime now_;
};

TEST_F(QueueingDelayMeterTest, ReportsOnlyTheDelayThatAllRoundTripsShare) {
  EXPECT_EQ(measure_delay({{31ms, 40ms}, {25ms}, {90ms}}), 20ms);
  EXPECT_EQ(measure_delay({{31ms}, {35ms}, {}}), 30ms);
  EXPECT_EQ(measure_delay({{80ms, 1ms}, {80ms}, {80ms}}), 0ms);
  EXPECT_EQ(measure_delay({{80ms}, {}, {}}), 0ms);
}

TEST_F(QueueingDelayMeterTest, SubtractsTheDelayOfABusyEventLoop) {
  EXPECT_EQ(measure_delay({{31ms}, {35ms}, {31ms}}, 15ms), 0ms);
}

TEST_F(QueueingDelayMeterTest, AdoptsALongerRoute) {
  for (int second = 0; second < 240; ++second) measure_delay({{31ms}, {35ms}});
  EXPECT_EQ(measure_delay({{31ms}, {35ms}}), 0ms);
}

}  // namespace
}  // namespace epochgraph
