#include "gateway/query/load_shedder.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <random>

namespace epochgraph {
namespace {

constexpr Duration kTimeout = 200ms;

struct RunCounts {
  double request_count = 0;
  double failure_count = 0;
  double shed_count = 0;    // Refused by the LoadShedder.
  double timely_count = 0;  // Answered within a quarter of the timeout.
};

// Poisson arrivals at one first-in, first-out server, with a network delay behind it.
class LoadShedderTest : public testing::Test {
 protected:
  RunCounts run_load(double request_rate, Duration duration) {
    RunCounts counts;
    send_requests(request_rate, duration, counts);
    return counts;
  }

  void send_requests(double request_rate, Duration duration, RunCounts& counts) {
    for (const MonotonicTime end_time = now + duration; now < end_time;) {
      now += draw_interval(request_rate);
      send_request(counts);
    }
  }

  // As under a CPU quota: the gateway stops for `pause` in each period of 100 ms, and then receives
  // the requests of the pause together.
  RunCounts run_throttled_load(double request_rate, Duration pause, int period_count) {
    RunCounts counts;
    for (int index = 0; index < period_count; ++index) {
      resume_time = now += pause;
      for (Duration offset = draw_interval(request_rate); offset < pause;
           offset += draw_interval(request_rate)) {
        send_request(counts);
      }
      send_requests(request_rate, 100ms - pause, counts);
    }
    return counts;
  }

  void finish_requests() {
    for (; !latencies.empty() && latencies.begin()->first <= now;
         latencies.erase(latencies.begin())) {
      const MonotonicTime end_time = std::max(latencies.begin()->first, resume_time);
      for (int index = 0; index < statements_per_request; ++index)
        shedder.record_execution(latencies.begin()->second, kTimeout, end_time);
    }
  }

  void send_request(RunCounts& counts) {
    finish_requests();
    const std::int64_t statement_count = std::ssize(latencies) * statements_per_request;
    const bool is_shed = shedder.is_limit_exceeded(statement_count, kTimeout);
    const bool is_refused = is_shed || idle_time - now > max_queue_delay;
    shedder.record_arrival(statement_count, kTimeout, is_refused, now);
    ++counts.request_count;
    counts.shed_count += is_shed;
    counts.failure_count += is_refused;
    if (is_refused) return;
    // The server drops a request whose deadline has passed.
    if (idle_time - now < kTimeout) idle_time = std::max(idle_time, now) + draw_interval(capacity);
    const Duration latency = std::min(idle_time - now + network_delay, kTimeout);
    latencies.emplace(now + latency, latency);
    counts.failure_count += latency == kTimeout;
    counts.timely_count += latency <= kTimeout / 4;
  }

  Duration draw_interval(double rate) {
    const double fraction = static_cast<double>(random() >> 11) * 0x1p-53;
    return Duration(static_cast<std::int64_t>(-std::log1p(-fraction) / rate * 1e9));
  }

  double capacity = 500;  // Requests per second.
  int statements_per_request = 16;
  Duration max_queue_delay = 75ms;
  Duration network_delay = 2ms;

  LoadShedder shedder{/*max_concurrent_count=*/4096};
  std::mt19937_64 random{1};
  MonotonicTime now{1h};
  MonotonicTime idle_time;
  MonotonicTime resume_time;                         // The end of the gateway's last pause.
  std::multimap<MonotonicTime, Duration> latencies;  // By end time.
};

class SeededLoadShedderTest : public LoadShedderTest, public testing::WithParamInterface<int> {
 protected:
  SeededLoadShedderTest() { random.seed(GetParam()); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, SeededLoadShedderTest, testing::Range(1, 31));

TEST_F(LoadShedderTest, AnswersMostOfTheCapacityEarlyUnderOverload) {
  for (const int statement_count : {1, 16}) {
    for (const double load_factor : {1.3, 2.0, 10.0}) {
      statements_per_request = statement_count;
      capacity = 8000.0 / statement_count;
      run_load(capacity / 2, 2s);
      run_load(load_factor * capacity, 1s);
      EXPECT_GT(run_load(load_factor * capacity, 5s).timely_count, 0.9 * capacity * 5)
          << statement_count << " statements, load factor " << load_factor;
    }
  }
}

TEST_P(SeededLoadShedderTest, TimeoutsAloneActivateTheLimit) {
  max_queue_delay = 1h;
  run_load(2 * capacity, 2s);
  EXPECT_GT(run_load(2 * capacity, 5s).timely_count, 0.9 * capacity * 5);
}

TEST_F(LoadShedderTest, FollowsAChangeOfTheCapacity) {
  run_load(2000, 2s);
  for (const double new_capacity : {1000, 400}) {
    capacity = new_capacity;
    run_load(2000, 2s);
    EXPECT_GT(run_load(2000, 5s).timely_count, 0.9 * capacity * 5) << capacity;
  }
}

TEST_F(LoadShedderTest, SlowServerKeepsItsThroughput) {
  capacity = 150;
  network_delay = 12ms;
  run_load(2 * capacity, 2s);
  const RunCounts counts = run_load(2 * capacity, 20s);
  EXPECT_GT(counts.request_count - counts.failure_count, 0.95 * capacity * 20);
}

TEST_F(LoadShedderTest, StopsSoonAfterTheOverload) {
  for (const double new_capacity : {150, 500, 5000}) {
    capacity = new_capacity;
    run_load(2 * capacity, 3s);
    ASSERT_TRUE(shedder.is_active()) << capacity;
    run_load(0.6 * capacity, 1s);
    EXPECT_EQ(run_load(0.6 * capacity, 1s).shed_count, 0) << capacity;
  }
}

TEST_F(LoadShedderTest, IdlePeriodLiftsTheLimit) {
  run_load(2 * capacity, 2s);
  now += 1s;
  EXPECT_EQ(run_load(100 * capacity, 1ms).shed_count, 0);
}

TEST_P(SeededLoadShedderTest, BurstsAndStallsDoNotActivateTheLimit) {
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(run_load(capacity / 2, 500ms).shed_count, 0);
    EXPECT_EQ(run_load(10 * capacity, 30ms).shed_count, 0);
    EXPECT_EQ(run_load(capacity / 2, 500ms).shed_count, 0);
    idle_time = now + 100ms;
  }
}

TEST_P(SeededLoadShedderTest, CpuQuotaDoesNotActivateTheLimit) {
  capacity = 1500;
  max_queue_delay = 50ms;
  for (const Duration pause : {30ms, 50ms, 80ms}) {
    for (const double load_factor : {0.95, 1.2, 2.0}) {
      EXPECT_EQ(run_throttled_load(load_factor * capacity, pause, 50).shed_count, 0)
          << pause / 1ms << " ms, load factor " << load_factor;
    }
  }
}

TEST_P(SeededLoadShedderTest, StorageCpuQuotaDoesNotActivateTheLimit) {
  capacity = 3000;
  for (int period = 0; period < 50; ++period) {
    idle_time = std::max(idle_time, now) + 50ms;
    ASSERT_EQ(run_load(0.6 * capacity, 100ms).shed_count, 0) << "period " << period;
  }
}

TEST_P(SeededLoadShedderTest, CpuQuotaLiftsTheLimit) {
  capacity = 1500;
  run_load(2 * capacity, 2s);
  ASSERT_TRUE(shedder.is_active());
  run_throttled_load(1.2 * capacity, 50ms, 10);
  EXPECT_EQ(run_throttled_load(1.2 * capacity, 50ms, 50).shed_count, 0);
}

TEST_P(SeededLoadShedderTest, TimeoutsActivateTheLimitUnderCpuQuota) {
  capacity = 1500;
  max_queue_delay = 1h;
  EXPECT_GT(run_throttled_load(2 * capacity, 30ms, 20).shed_count, 0);
}

TEST_P(SeededLoadShedderTest, StalledTimeoutsActivateTheLimitUnderCpuQuota) {
  capacity = 1500;
  double shed_count = 0;
  for (int period = 0; period < 20; ++period) {
    shed_count += run_throttled_load(2 * capacity, 30ms, 1).shed_count;
    for (int index = 0; index < 100 * statements_per_request; ++index)
      shedder.record_stalled_execution(kTimeout, kTimeout);
  }
  EXPECT_GT(shed_count, 0);
}

TEST_F(LoadShedderTest, SlowNetworkDoesNotActivateTheLimit) {
  for (const Duration delay : {25ms, 60ms, 130ms}) {
    network_delay = delay;
    EXPECT_EQ(run_load(0.6 * capacity, 10s).failure_count, 0) << delay / 1ms;
  }
}

TEST_P(SeededLoadShedderTest, LimitEndsWithTheFaultThatActivatedIt) {
  for (const Duration delay : {21ms, 30ms, 60ms, 100ms}) {
    for (const double rate : {250, 350, 500, 1500}) {
      for (const double fault_capacity : {5, 100}) {
        network_delay = delay;
        capacity = fault_capacity;
        max_queue_delay = 1h;
        run_load(rate, 3s);
        capacity = 5000;
        run_load(rate, 6s);
        EXPECT_EQ(run_load(rate, 5s).failure_count, 0)
            << delay / 1ms << " ms, rate " << rate << ", capacity " << fault_capacity;
      }
    }
  }
}

TEST_F(LoadShedderTest, LimitThatLowersTheThroughputIsLifted) {
  for (const Duration delay : {30ms, 60ms, 100ms}) {
    network_delay = delay;
    const RunCounts overload = run_load(2 * capacity, 60s);
    EXPECT_GT(overload.request_count - overload.failure_count, 0.85 * capacity * 60) << delay / 1ms;
    run_load(0.7 * capacity, 3s);
    EXPECT_EQ(run_load(0.7 * capacity, 5s).shed_count, 0) << delay / 1ms;
  }
}

}  // namespace
}  // namespace epochgraph
