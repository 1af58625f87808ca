// Runs an EventGenerator one chunk ahead on another thread, so that the producer's thread only
// formats and sends.
// Threads: one thread calls the methods.
#pragma once

#include <future>

#include "bench/payments/event_generator.h"

namespace epochgraph::bench {

class EventPrefetcher {
 public:
  // `generator` outlives the prefetcher. Nothing else may use it, even afterwards.
  EventPrefetcher(EventGenerator& generator, double hub_share)
      : generator_(generator), hub_share_(hub_share) {
    start_chunk();
  }

  // Returns the same as EventGenerator::generate_event.
  Event take_event(TimestampMs time) {
    if (event_index_ == kChunkSize) {
      generation_.get();
      current_chunk_.swap(next_chunk_);
      event_index_ = 0;
      start_chunk();
    }
    Event event = current_chunk_[event_index_++];
    if (event.at) *event.at += time;
    return event;
  }

 private:
  static constexpr std::size_t kChunkSize = 32'768;

  void start_chunk() {
    generation_ = std::async(
        std::launch::async,
        [hub_share = hub_share_, chunk = std::span(next_chunk_), &generator = generator_] {
          for (Event& event : chunk) event = generator.generate_event(0, hub_share);
        });
  }

  EventGenerator& generator_;
  const double hub_share_;
  std::vector<Event> current_chunk_ = std::vector<Event>(kChunkSize);
  std::vector<Event> next_chunk_ = std::vector<Event>(kChunkSize);
  std::size_t event_index_ = kChunkSize;
  std::future<void>
      generation_;  // Fills next_chunk_. Its destructor waits, so it is the last field.
};

}  // namespace epochgraph::bench
