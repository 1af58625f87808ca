// Runs an EventGenerator ahead on a thread named "generator", so that the producer's thread only
// formats and sends.
// Threads: one thread calls the methods.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "bench/payments/event_generator.h"

namespace epochgraph::bench {

class EventPrefetcher {
 public:
  // `generator` outlives the prefetcher. Nothing else may use it, even afterwards.
  EventPrefetcher(EventGenerator& generator, double hub_share);

  // Returns the same as EventGenerator::generate_event.
  Event take_event(TimestampMs time) {
    if (event_index_ == current_chunk_.size()) take_chunk();
    Event event = current_chunk_[event_index_++];
    if (event.at) *event.at += time;
    return event;
  }

 private:
  void take_chunk();

  std::vector<Event> current_chunk_;
  std::size_t event_index_ = 0;
  std::mutex mutex_;
  std::condition_variable_any queue_condition_;
  std::deque<std::vector<Event>> queued_chunks_;  // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace epochgraph::bench
