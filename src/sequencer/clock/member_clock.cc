#include "sequencer/clock/member_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>

#include "wal/chunk_file.h"

namespace epochgraph {
namespace {

constexpr FileFormat kClockFormat{"EGSEQCLK", 1};
// After a reboot, only the wall clock knows the downtime. A longer one is treated as a step.
constexpr std::int64_t kMaxTrustedDowntimeMs = std::chrono::days(180) / 1ms;
constexpr std::int64_t kWriteIntervalMs = 1h / 1ms;

}  // namespace

MemberClock::MemberClock(const ServerContext& context)
    : context_(context), path_(context.data_directory + "/sequencer/clock") {
  const std::int64_t uptime_ms = get_uptime_ms();
  TimestampMs time = get_wall_time();
  const Result<std::string> bytes = read_checked_file(context.file_system, path_, kClockFormat);
  if (const auto stored = decode_from_string<format::StoredClockFile>(bytes ? *bytes : "")) {
    is_verified_ =
        !stored->boot_id.empty() && stored->boot_id == context.loop.get_boot_time().boot_id;
    if (is_verified_) {
      time = uptime_ms + stored->offset_ms;
    } else if (time - stored->time_ms > kMaxTrustedDowntimeMs) {
      time = stored->time_ms;
    }
  }
  filter_ = ClockFilter(time - uptime_ms);
  prepare_write()();
}

void MemberClock::update_offset(TimestampMs epoch_time) {
  const ClockFilter previous = filter_;
  filter_.record_reading({get_uptime_ms(), get_wall_time()}, epoch_time);
  if (std::abs(get_recent_step_ms()) - std::abs(previous.get_recent_step_ms()) >
      kClockToleranceMs) {
    spdlog::warn("the wall clock has stepped by {} ms", get_recent_step_ms());
  }
  if (const std::int64_t step_ms = filter_.get_offset_ms() - previous.get_offset_ms();
      std::abs(step_ms) > kClockToleranceMs) {
    spdlog::warn("adopting the wall clock's step of {} ms", step_ms);
  }
  const bool is_file_current =
      std::abs(filter_.get_offset_ms() - stored_.offset_ms) <= kClockToleranceMs &&
      get_filtered_time() - stored_.time_ms < kWriteIntervalMs;
  if (is_file_current || std::exchange(is_writing_, true)) return;
  context_.loop.run_on_worker(WorkerQueue::kBulk, prepare_write(), [this] { is_writing_ = false; });
}

void MemberClock::join_group(TimestampMs epoch_time) {
  if (!std::exchange(is_verified_, true) && get_filtered_time() - epoch_time > kClockToleranceMs) {
    filter_ = ClockFilter(epoch_time - get_uptime_ms());
  }
}

TimestampMs MemberClock::get_filtered_time() const {
  return std::clamp(get_uptime_ms() + filter_.get_offset_ms(), kMinTimestampMs, kMaxTimestampMs);
}

TimestampMs MemberClock::get_wall_time() const {
  return std::clamp(context_.loop.get_wall_time(), kMinTimestampMs, kMaxTimestampMs);
}

Task MemberClock::prepare_write() {
  stored_ = {std::string(context_.loop.get_boot_time().boot_id), filter_.get_offset_ms(),
             get_filtered_time()};
  return [&file_system = context_.file_system, path = path_, bytes = encode_to_string(stored_)] {
    if (const Status status = write_checked_file(file_system, path, kClockFormat, bytes); !status) {
      spdlog::warn("cannot save the clock offset: {}", status.get_error().message);
    }
  };
}

}  // namespace epochgraph
