#include "sequencer/admission/inbound_link_monitor.h"

#include <algorithm>
#include <utility>

namespace epochgraph {
namespace {

constexpr Duration kWindowDuration = 2s;
// A pause of the leader or a short outage delays the marks of one window.
constexpr int kMinSlowWindowCount = 2;
constexpr Duration kMinDelay = 250ms;
// Above this, the other members' links are likely to be saturated as well.
constexpr std::uint64_t kMaxWindowBytes = std::uint64_t{32} << 20;
// Clocks drift apart by less than one part in this many.
constexpr int kDriftDivisor = 1000;

}  // namespace

void InboundLinkMonitor::record_mark(ServerId gateway, const SubmissionMark& mark,
                                     MonotonicTime now) {
  const Duration offset = now.time_since_epoch() - mark.send_time;
  Sender& sender = senders_.try_emplace(gateway, Sender{mark.clock_id, offset}).first->second;
  if (sender.clock_id != mark.clock_id) sender = {mark.clock_id, offset};
  sender.base_offset = std::min(sender.base_offset, offset);
  sender.min_window_offset = std::min(sender.min_window_offset.value_or(offset), offset);
}

bool InboundLinkMonitor::check_window(MonotonicTime now) {
  const Duration duration = now - window_start_time_;
  if (duration < kWindowDuration) return false;
  window_start_time_ = now;
  int active_count = 0;
  int delayed_count = 0;
  for (auto& [gateway, sender] : senders_) {
    sender.base_offset += duration / kDriftDivisor;
    const std::optional<Duration> offset = std::exchange(sender.min_window_offset, std::nullopt);
    if (!offset) continue;
    ++active_count;
    if (*offset - sender.base_offset >= kMinDelay) ++delayed_count;
  }
  const bool has_modest_rate = std::exchange(byte_count_, 0) <= kMaxWindowBytes;
  const bool is_mostly_idle = std::exchange(work_duration_, {}) < duration / 4;
  // On a very slow link, a window may have no mark at all.
  if (active_count == 0) return false;
  const bool is_slow = 2 * delayed_count > active_count && has_modest_rate && is_mostly_idle;
  slow_window_count_ = is_slow ? slow_window_count_ + 1 : 0;
  return slow_window_count_ >= kMinSlowWindowCount;
}

}  // namespace epochgraph
