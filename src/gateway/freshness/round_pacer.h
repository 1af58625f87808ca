// Decides when a round of requests to the witnesses starts. A round costs as much CPU time as a
// query, and covers every query that arrived before it. So while queries are concurrent, it waits
// for more of them, during the reads of the first ones. It performs no I/O.
// See journal/design/witness-rounds.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace epochgraph {

class RoundPacer {
 public:
  // The longest time from a query's arrival to the start of its round.
  static constexpr Duration kMaxDelay = 1200us;

  void record_query(MonotonicTime now) {
    if (query_count_++ == 0) first_query_time_ = now;
    last_query_time_ = now;
  }
  void record_round() {
    if (query_count_ == 0) return;
    const Duration gap = std::min(kGapPerQuery * (query_count_ - 1), kMaxDelay);
    mean_gap_ += (gap - mean_gap_) / 8;
    query_count_ = 0;
  }

  bool has_queries() const { return query_count_ > 0; }
  // Requires has_queries(). A pause in the arrivals starts the round early, because the clients of
  // a small pool send nothing more until they have their answers.
  MonotonicTime get_start_time(bool is_round_running) const {
    const MonotonicTime latest_time = first_query_time_ + kMaxDelay;
    if (is_round_running) return latest_time;
    const Duration gap = mean_gap_ < kMinGap ? Duration() : std::min(mean_gap_, kMaxDelay / 2);
    return std::min(last_query_time_ + gap, latest_time);
  }

 private:
  // The pause that starts a round grows with the recent rounds' numbers of queries.
  static constexpr Duration kGapPerQuery = 200us;
  // A shorter timer is not worth its wake-up.
  static constexpr Duration kMinGap = 20us;

  std::int64_t query_count_ = 0;  // Since the last round.
  MonotonicTime first_query_time_;
  MonotonicTime last_query_time_;
  Duration mean_gap_{};
};

}  // namespace epochgraph
