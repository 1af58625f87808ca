#include "rpc/delay_meter.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

namespace epochgraph {
namespace {

constexpr Duration kWindowDuration = 500ms;
constexpr std::size_t kMinWindowCount = 8;
constexpr std::size_t kMaxWindowCount = 16;
// The windows with the highest delays are left out. One pause affects at most two.
constexpr std::size_t kIgnoredWindowCount = 2;
constexpr Duration kMaxSample = 100ms;
constexpr Duration kMinStallDuration = 5ms;

}  // namespace

void DelayMeter::Window::add_sample(Duration sample) {
  const auto value = static_cast<double>(std::clamp(sample, Duration(), kMaxSample).count());
  square_sum += value * value;
  ++sample_count;
}

Duration DelayMeter::Window::take_root_mean_square() {
  if (sample_count > 0) last_value = Duration(std::llround(std::sqrt(square_sum / sample_count)));
  square_sum = 0;
  sample_count = 0;
  return last_value;
}

void DelayMeter::start_ticks(Task tick_handler) {
  if (tick_time_) return;
  tick_handler_ = std::move(tick_handler);
  const MonotonicTime now = loop_.get_time();
  window_end_time_ = now + kWindowDuration;
  schedule_tick(now);
}

void DelayMeter::record_round_trip(Duration delay, bool is_to_gateway) {
  round_trips_[is_to_gateway].add_sample(delay);
}

void DelayMeter::schedule_tick(MonotonicTime now) {
  tick_time_ = now + kTickInterval;
  loop_.start_timer(kTickInterval, [this] { run_tick(); });
}

void DelayMeter::run_tick() {
  const MonotonicTime now = loop_.get_time();
  // The ticks that a stall has suppressed count too, as the messages that arrive during it do.
  Duration lateness = std::min(now - *tick_time_, kWindowDuration);
  if (lateness >= kMinStallDuration) last_stall_time_ = now;
  do {
    lateness_.add_sample(lateness);
    lateness -= kTickInterval;
  } while (lateness >= Duration());
  schedule_tick(now);
  if (now >= window_end_time_) {
    window_end_time_ = now + kWindowDuration;
    finish_window();
  }
  if (tick_handler_) tick_handler_();
}

void DelayMeter::finish_window() {
  Duration round_trip_delay = round_trips_.empty() ? Duration() : Duration::max();
  for (auto& [is_to_gateway, window] : round_trips_)
    round_trip_delay = std::min(round_trip_delay, window.take_root_mean_square());
  window_delays_.push_back(lateness_.take_root_mean_square() + round_trip_delay);
  if (window_delays_.size() > kMaxWindowCount) window_delays_.pop_front();
  if (window_delays_.size() < kMinWindowCount) return;
  std::vector<Duration> delays(window_delays_.begin(), window_delays_.end());
  std::ranges::sort(delays);
  delays.resize(delays.size() - kIgnoredWindowCount);
  delay_ = std::accumulate(delays.begin(), delays.end(), Duration()) / std::ssize(delays);
}

void serve_delay_probes(Messenger& messenger, DelayMeter& meter) {
  messenger.register_handler<DelayProbe>(
      [&messenger, &meter](ServerId sender, const DelayProbe& probe) {
        meter.start_ticks();
        messenger.send_message(sender, DelayProbeReply{probe.send_time, {meter.get_delay()}});
      });
}

}  // namespace epochgraph
