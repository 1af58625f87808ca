#include "sequencer/clock/member_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>

#include "wal/chunk_file.h"

namespace epochgraph {
namespace {

constexpr FileFormat kClockFormat{"EGSEQCLK", 1};

}  // namespace

MemberClock::MemberClock(const ServerContext& context)
    : context_(context), path_(context.data_directory + "/sequencer/clock") {
  const Result<std::string> bytes = read_checked_file(context.file_system, path_, kClockFormat);
  const auto stored = decode_from_string<format::StoredClockFile>(bytes ? *bytes : "");
  if (stored && !context.loop.get_boot_time().boot_id.empty() &&
      (stored->boot_id == make_boot_label(true) || stored->boot_id == make_boot_label(false))) {
    stored_ = *stored;
    is_verified_ = stored_.boot_id == make_boot_label(true);
    filter_ = ClockFilter(stored_.offset_ms);
    return;
  }
  filter_ = ClockFilter(context.loop.get_wall_time() - get_uptime_ms());
  prepare_write()();
}

void MemberClock::update_offset(TimestampMs epoch_time, bool is_time_unconfirmed,
                                const Schema& schema, std::optional<TimestampMs> measured_time) {
  if (!is_verified_) return;
  const ClockFilter previous = filter_;
  filter_.record_reading({get_uptime_ms(), get_wall_time()}, epoch_time,
                         compute_max_step_ms(schema), measured_time);
  if (std::abs(get_recent_step_ms()) - std::abs(previous.get_recent_step_ms()) >
      kClockToleranceMs) {
    spdlog::warn("the wall clock has stepped by {} ms", get_recent_step_ms());
  }
  if (const std::int64_t step_ms = filter_.get_offset_ms() - previous.get_offset_ms();
      std::abs(step_ms) > kClockToleranceMs) {
    spdlog::warn("adopting the wall clock's step of {} ms", step_ms);
  }
  const bool is_file_current =
      stored_.boot_id == make_boot_label(true) &&
      std::abs(filter_.get_offset_ms() - stored_.offset_ms) <= kClockToleranceMs;
  const auto agrees_with_file = [&](TimestampMs time) {
    return std::abs(time - get_uptime_ms() - stored_.offset_ms) <= kClockToleranceMs;
  };
  if (is_file_current && ((!reference_offset_ms_ && agrees_with_file(get_wall_time())) ||
                          (!is_time_unconfirmed && agrees_with_file(epoch_time)))) {
    reference_offset_ms_ = stored_.offset_ms;
  }
  if (!is_time_unconfirmed && agrees_with_file(epoch_time) && agrees_with_file(get_wall_time()))
    measured_offset_ms_ = stored_.offset_ms;
  // The file holds no step that only this member has adopted.
  const std::int64_t lead_ms = get_uptime_ms() + filter_.get_offset_ms() - epoch_time;
  const bool differs_from_group =
      lead_ms > kClockToleranceMs || (lead_ms < -kClockToleranceMs && !is_time_unconfirmed);
  if (is_file_current || differs_from_group || std::exchange(is_writing_, true)) return;
  context_.loop.run_on_worker(WorkerQueue::kBulk, prepare_write(), [this] { is_writing_ = false; });
}

void MemberClock::join_group(TimestampMs epoch_time, bool is_time_unconfirmed) {
  if (std::exchange(is_verified_, true)) return;
  const TimestampMs wall_time = get_wall_time();
  const TimestampMs time =
      std::abs(wall_time - epoch_time) > kClockToleranceMs ? epoch_time : wall_time;
  std::int64_t downtime_ms = wall_time - time;
  if (!is_time_unconfirmed) {
    // The epoch may have waited for its commit since this boot's first start, which wrote the file.
    const std::int64_t start_uptime_ms = stored_.time_ms - stored_.offset_ms;
    downtime_ms = std::min(downtime_ms, get_uptime_ms() - start_uptime_ms);
  }
  filter_ = ClockFilter(time - get_uptime_ms(), downtime_ms);
}

TimestampMs MemberClock::get_filtered_time() const {
  if (!is_verified_) return kMinTimestampMs;
  const std::int64_t uptime_ms = get_uptime_ms();
  TimestampMs time = uptime_ms + filter_.get_offset_ms();
  // A step that the wall clock has taken back counts only if the group has adopted it.
  if (const TimestampMs wall_time = get_wall_time(); time - wall_time > kClockToleranceMs) {
    time = std::min(time, std::max(wall_time, uptime_ms + stored_.offset_ms));
  }
  return std::clamp(time, kMinTimestampMs, kMaxTimestampMs);
}

TimestampMs MemberClock::get_wall_time() const {
  TimestampMs time = context_.loop.get_wall_time();
  // A step backward since the first start of this boot would hide the downtime.
  if (!is_verified_) time = std::max(time, get_uptime_ms() + filter_.get_offset_ms());
  return std::clamp(time, kMinTimestampMs, kMaxTimestampMs);
}

std::optional<TimestampMs> MemberClock::get_reference_time() const {
  if (!reference_offset_ms_) return std::nullopt;
  return std::clamp(get_uptime_ms() + *reference_offset_ms_, kMinTimestampMs, kMaxTimestampMs);
}

std::optional<TimestampMs> MemberClock::get_measured_time() const {
  if (!measured_offset_ms_ || filter_.has_pending_downtime()) return std::nullopt;
  return std::clamp(get_uptime_ms() + *measured_offset_ms_, kMinTimestampMs, kMaxTimestampMs);
}

// Marks an unverified offset, so that a restart keeps it without trusting it.
std::string MemberClock::make_boot_label(bool is_verified) const {
  return fmt::format("{}{}", context_.loop.get_boot_time().boot_id,
                     is_verified ? "" : " unverified");
}

Task MemberClock::prepare_write() {
  stored_ = {make_boot_label(is_verified_), filter_.get_offset_ms(),
             get_uptime_ms() + filter_.get_offset_ms()};
  return [&file_system = context_.file_system, path = path_, bytes = encode_to_string(stored_)] {
    if (const Status status = write_checked_file(file_system, path, kClockFormat, bytes); !status) {
      spdlog::warn("cannot save the clock offset: {}", status.get_error().message);
    }
  };
}

}  // namespace epochgraph
