// Detects that the leader's link cannot receive the gateways' batches: those of most gateways
// arrive late, at a modest rate, while the leader has time to spare. One term, one monitor.
#pragma once

#include <map>
#include <optional>

#include "rpc/link_messages.h"

namespace epochgraph {

class InboundLinkMonitor {
 public:
  explicit InboundLinkMonitor(MonotonicTime now) : window_start_time_(now) {}

  void record_mark(ServerId gateway, const SubmissionMark& mark, MonotonicTime now);
  void record_batch(std::size_t byte_count) { byte_count_ += byte_count; }
  void record_work(Duration duration) { work_duration_ += duration; }
  // Returns true at the end of a window of a few seconds in which the link was slow.
  bool check_window(MonotonicTime now);

 private:
  struct Sender {
    std::uint64_t clock_id = 0;
    // Receive times minus send times. The lowest one stands for no delay.
    Duration base_offset{};
    std::optional<Duration> min_window_offset;
  };

  std::map<ServerId, Sender> senders_;
  MonotonicTime window_start_time_;
  std::uint64_t byte_count_ = 0;
  Duration work_duration_{};
  int slow_window_count_ = 0;
};

}  // namespace epochgraph
