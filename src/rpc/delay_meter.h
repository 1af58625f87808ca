// Measures how long a server's messages wait for its own machine: for a CPU, or in its network
// stack. The main loop measures it, so it hardly depends on the server's share of the queries.
// Since cluster version 5. See journal/design/slow-machines.md.
// Threads: the event loop's.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "rpc/message_types.h"
#include "rpc/server_context.h"

namespace epochgraph {

struct DelayReport {
  std::optional<Duration> delay;  // See DelayMeter::get_delay.
  bool is_withdrawn = false;      // The server is a gateway that is unready because of `delay`.
  // Only of a gateway; see gateway/status/withdrawal_suspension.h.
  bool is_overloaded = false;
  std::uint32_t suspension_round = 0;
};

// Only gateways send it.
struct DelayProbe {
  static constexpr MessageType kType = MessageType::kDelayProbe;
  Duration send_time{};  // On the sender's clock.
  DelayReport report;
};

struct DelayProbeReply {
  static constexpr MessageType kType = MessageType::kDelayProbeReply;
  Duration send_time{};  // Of the probe.
  DelayReport report;
};

class DelayMeter {
 public:
  // No divisor of common periods, such as the 100 ms of a CPU quota.
  static constexpr Duration kTickInterval = 23ms;

  explicit DelayMeter(EventLoop& loop) : loop_(loop) {}

  // Starts the timer whose lateness is measured, unless it runs. `tick_handler` may be empty.
  void start_ticks(Task tick_handler = {});
  // `delay` is the part of a round trip above the fastest one to that peer.
  void record_round_trip(Duration delay, bool is_to_gateway);
  // The root mean square of the timer's lateness plus that of the round trips, averaged over the
  // windows of the last 8 s. A single pause does not count. Empty during the first 4 s.
  // Of the round trips to gateways and those to other servers, the less delayed ones count, because
  // this machine delays both.
  std::optional<Duration> get_delay() const { return delay_; }
  // When a tick was last late by 5 ms or more.
  MonotonicTime get_last_stall_time() const { return last_stall_time_; }

 private:
  struct Window {
    void add_sample(Duration sample);
    // Starts the next window. Without a sample, it returns the value of the previous one.
    Duration take_root_mean_square();

    double square_sum = 0;
    int sample_count = 0;
    Duration last_value{};
  };

  void schedule_tick(MonotonicTime now);
  void run_tick();
  void finish_window();

  EventLoop& loop_;
  Task tick_handler_;
  std::optional<MonotonicTime> tick_time_;
  MonotonicTime window_end_time_;
  MonotonicTime last_stall_time_;
  Window lateness_;
  std::map<bool, Window> round_trips_;  // By `is_to_gateway`.
  std::deque<Duration> window_delays_;
  std::optional<Duration> delay_;
};

// For a storage server that is no gateway. `meter` starts with the first probe.
void serve_delay_probes(Messenger& messenger, DelayMeter& meter);

}  // namespace epochgraph
