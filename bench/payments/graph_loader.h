// The initial graph as an event source. Worker threads format the batches ahead of the producer.
//
// Timestamps are relative to the end of the load, which is not known in advance. Each batch uses
// the current prediction of it. The edges that the queries' short windows select are loaded last,
// when the prediction is best.
#pragma once

#include <deque>
#include <future>

#include "bench/driver/workload.h"
#include "bench/payments/timeline.h"
#include "tools/shard.h"

namespace epochgraph::bench {

// One process's part of the initial graph.
struct LoadShard : Shard {
  // Replaces the prediction of the load's end. Required, and the same for all, if `count`
  // exceeds 1.
  std::optional<TimestampMs> load_end_time;
};

// The wall time at which all `total_count` rows will be sent, at the rate since `start_time`.
TimestampMs predict_load_end(MonotonicTime start_time, std::uint64_t confirmed_count,
                             std::uint64_t total_count);

class GraphLoader final : public EventSource {
 public:
  // Appends to `timeline.load_batches`. `shape` and `timeline` outlive the loader.
  GraphLoader(const GraphShape& shape, Timeline& timeline, BatchFormatter format_batch,
              const LoadShard& shard);

  std::uint64_t get_position() const override { return taken_seq_; }
  bool is_exhausted() const override { return taken_seq_ == event_count_; }
  // `max_event_count` is the same in every call.
  EventBatch take_batch(std::uint64_t max_event_count) override;
  // Also reports the progress on standard error.
  void observe_confirmation(std::uint64_t seq, MonotonicTime time) override;

 private:
  void start_batch(std::uint64_t max_event_count);

  const GraphShape& shape_;
  Timeline& timeline_;
  BatchFormatter format_batch_;
  LoadShard shard_;
  std::uint64_t event_count_;
  std::uint64_t taken_seq_ = 0;
  std::uint64_t started_seq_ = 0;
  std::uint64_t confirmed_seq_ = 0;
  MonotonicTime start_time_;
  MonotonicTime report_time_;
  std::deque<std::future<EventBatch>> batches_;
};

}  // namespace epochgraph::bench
