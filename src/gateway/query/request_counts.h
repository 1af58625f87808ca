// The query requests that have ended, whatever their number of statements.
#pragma once

#include <cstdint>

#include "base/result.h"

namespace epochgraph {

struct RequestCounts {
  static bool is_overload_error(ErrorCode code) {
    return code == ErrorCode::kThrottled || code == ErrorCode::kDeadlineExceeded;
  }
  void record_request(bool has_overload_error) {
    ++total_count;
    if (has_overload_error) ++failure_count;
  }

  std::uint64_t total_count = 0;
  std::uint64_t failure_count = 0;  // Of the requests with an overload error.
};

}  // namespace epochgraph
