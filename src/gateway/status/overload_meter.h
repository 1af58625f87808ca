// Decides whether a gateway is overloaded: it has refused or timed out a share of its requests in
// each of several consecutive windows. It performs no I/O.
#pragma once

#include <optional>

#include "base/time.h"
#include "gateway/query/request_counts.h"

namespace epochgraph {

class OverloadMeter {
 public:
  static constexpr Duration kWindowDuration = 500ms;

  // Ends a window and starts the next. `counts` are cumulative.
  void record_counts(const RequestCounts& counts, MonotonicTime now);
  bool is_overloaded(MonotonicTime now) const { return now < overload_end_time_; }

 private:
  std::optional<RequestCounts> previous_counts_;
  int failing_window_count_ = 0;  // Consecutive ones.
  MonotonicTime overload_end_time_;
};

}  // namespace epochgraph
