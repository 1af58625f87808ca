// Serializes one pinned epoch of a replica into batches, on another thread and at a limited
// rate, while the replica goes on applying and answering.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <string>

#include "graph/checkpoint/checkpoint.h"
#include "storage/replica.h"
#include "storage/scheduling.h"

namespace epochgraph::storage {

// Appends one slice's output to `batch`, under a PartitionLock. Returns true after the last slice.
using SliceWriter = absl::AnyInvocable<bool(std::string& batch, WorkBudget budget)>;

// Writes batches in the format of checkpoint_file.h.
SliceWriter make_checkpoint_slice_writer(const Replica& replica, Epoch epoch,
                                         std::optional<CheckpointSection> section = std::nullopt);

class BatchProducer {
 public:
  // The handler may destroy the producer.
  using BatchHandler = absl::AnyInvocable<void(std::string batch, bool is_last)>;

  // `writer` reads the epoch of `pin`. `rate_limiter` outlives the producer.
  BatchProducer(EventLoop& loop, RateLimiter& rate_limiter, EpochPin pin, SliceWriter writer);

  // Calls `handler` from a later task. One batch at a time, and none after the last.
  void produce_batch(BatchHandler handler);
  bool is_producing() const { return handler_ != nullptr; }
  // From now on, ignores the rate limiter.
  void stop_pacing();
  Replica& get_replica() const { return state_->pin.get_replica(); }

 private:
  // Running slices keep it alive, also after the producer's end.
  struct State {
    EpochPin pin;
    SliceWriter writer;
    std::string batch;
  };

  void start_slices();
  void finish_slices(std::size_t previous_size, bool is_last);

  EventLoop& loop_;
  RateLimiter& rate_limiter_;
  std::shared_ptr<State> state_;
  BatchHandler handler_;
  bool is_paced_ = true;
  OwnedTimer pacing_timer_;
  TaskScope scope_;
};

}  // namespace epochgraph::storage
