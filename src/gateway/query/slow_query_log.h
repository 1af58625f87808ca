// Writes slow queries to the server's log, at a bounded rate. Parameters are never logged.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "gateway/query/query_types.h"

namespace epochgraph {

class SlowQueryLog {
 public:
  // `error` is the request's own error, if it failed before its statements ran.
  void log_query(std::string_view text, Duration elapsed, const QueryResponse& response,
                 const Error* error, MonotonicTime now);

 private:
  MonotonicTime next_entry_time_;
  std::uint64_t omitted_count_ = 0;
};

// The first 2,000 bytes of UTF-8 `text`.
std::string abbreviate_query(std::string_view text);

}  // namespace epochgraph
