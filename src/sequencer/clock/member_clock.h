// Connects a ClockFilter to the host's clocks and to a file, which carries the filter's offset
// across restarts of the process. Without a file of this boot, the clock is *unverified*: it has no
// time until the member joins the group.
// Threads: the event loop's. Ownership: `context` outlives the clock.
#pragma once

#include <optional>
#include <string>

#include "format/sequencer_files.h"
#include "rpc/server_context.h"
#include "sequencer/clock/clock_filter.h"

namespace epochgraph {

class MemberClock {
 public:
  // Blocks on the disk.
  explicit MemberClock(const ServerContext& context);

  // Call it often, with the values of the last committed epoch, and the latest measured time of
  // the other members.
  void update_offset(TimestampMs epoch_time, bool is_time_unconfirmed, const Schema& schema,
                     std::optional<TimestampMs> measured_time);
  // Call it on joining the group. An unverified clock takes `epoch_time`, and treats the
  // difference to the wall clock as a step. That step may be a downtime only if
  // `is_time_unconfirmed`; otherwise the other members have measured the time.
  void join_group(TimestampMs epoch_time, bool is_time_unconfirmed);

  // kMinTimestampMs while the clock is unverified.
  TimestampMs get_filtered_time() const;
  TimestampMs get_wall_time() const;
  // The last time on which the file agreed with a confirmed epoch or, without one, the first on
  // which it agreed with the wall clock, advanced by the uptime since. It was not ahead of the
  // group.
  std::optional<TimestampMs> get_reference_time() const;
  // The last time on which the wall clock agreed with a confirmed epoch, advanced by the uptime
  // since. It includes the downtime of other members, but no later step. Absent while this
  // member may still adopt a downtime of its own.
  std::optional<TimestampMs> get_measured_time() const;
  std::int64_t get_recent_step_ms() const { return filter_.get_recent_step_ms(); }
  std::int64_t compute_step_age_ms() const {
    return filter_.compute_step_age_ms({get_uptime_ms(), get_wall_time()});
  }

 private:
  std::int64_t get_uptime_ms() const { return context_.loop.get_boot_time().uptime / 1ms; }
  std::string make_boot_label(bool is_verified) const;
  // Returns the task that writes the file.
  Task prepare_write();

  const ServerContext& context_;
  const std::string path_;
  ClockFilter filter_;
  bool is_verified_ = false;
  format::StoredClockFile stored_;
  std::optional<std::int64_t> reference_offset_ms_;
  std::optional<std::int64_t> measured_offset_ms_;
  bool is_writing_ = false;
};

}  // namespace epochgraph
