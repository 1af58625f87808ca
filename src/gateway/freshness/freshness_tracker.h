// Upper bounds on the age of epochs, from this gateway's monotonic clock alone.
//
// A confirmation (t0, I) says that every epoch committed before t0 is at most I. The gateway reads
// t0 before it sends a probe, and a quorum confirms I afterwards, so a delayed reply, a deposed
// leader or a paused process can only make an age larger. See journal/design/freshness.md.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace epochgraph {

struct Confirmation {
  MonotonicTime probe_time;
  Epoch committed_epoch;
};

class FreshnessTracker {
 public:
  void add_confirmation(const Confirmation& confirmation);
  // Drops what no epoch from `horizon` on needs, except for a sparse sample of about a day, which
  // dates the watermark of a source that is down.
  void discard_before(Epoch horizon);

  // The monotonic clock has lost up to `lost_time` at some time before `detection_time`.
  void record_pause(MonotonicTime detection_time, Duration lost_time);
  // The sum of all pauses.
  std::int64_t get_lost_ms() const { return lost_ms_; }

  // Absent if every confirmation is of a newer epoch.
  std::optional<std::int64_t> compute_age_ms(Epoch epoch, MonotonicTime now) const;
  // The oldest epoch whose age is at most `max_age_ms`.
  std::optional<Epoch> find_oldest_epoch_within(std::int64_t max_age_ms, MonotonicTime now) const;

  // Each returns nullptr before the first confirmation.
  const Confirmation* find_oldest() const {
    return confirmations_.empty() ? nullptr : &confirmations_.front();
  }

 private:
  struct Pause {
    MonotonicTime detection_time;
    std::int64_t lost_ms = 0;
  };

  std::int64_t compute_elapsed_ms(MonotonicTime start_time, MonotonicTime now) const;

  // Strictly ascending in both fields.
  std::deque<Confirmation> confirmations_;
  std::deque<Confirmation> old_confirmations_;  // The sample; precedes confirmations_.
  std::vector<Pause> pauses_;                   // Ascending in time.
  std::int64_t lost_ms_ = 0;
};

}  // namespace epochgraph
