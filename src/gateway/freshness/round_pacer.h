// Decides when a round of requests to the witnesses starts. A round covers every query that arrived
// before it, so the queries that arrive during one round share the next. It performs no I/O.
// See journal/design/witness-rounds.md.
#pragma once

#include <optional>

#include "base/time.h"

namespace epochgraph {

class RoundPacer {
 public:
  // The longest time from a query's arrival to the start of its round.
  static constexpr Duration kMaxDelay = 1200us;

  void record_query(MonotonicTime now) {
    if (!first_query_time_) first_query_time_ = now;
  }
  void record_round() { first_query_time_.reset(); }

  bool has_queries() const { return first_query_time_.has_value(); }
  // Requires has_queries(). Without a running round, no query waits for further ones: the clients
  // of a small pool send nothing more until they have their answers.
  MonotonicTime get_start_time(bool is_round_running) const {
    return *first_query_time_ + (is_round_running ? kMaxDelay : Duration());
  }

 private:
  std::optional<MonotonicTime> first_query_time_;  // Since the last round.
};

}  // namespace epochgraph
