#include "bench/payments/event_prefetcher.h"

#include <pthread.h>

namespace epochgraph::bench {
namespace {

// A chunk takes 0.25 ms, which bounds the delay of a producer that shares the generator's CPU.
constexpr std::size_t kChunkEventCount = 1024;
constexpr std::size_t kMaxQueuedChunkCount = 64;

}  // namespace

EventPrefetcher::EventPrefetcher(EventGenerator& generator, double hub_share) {
  thread_ = std::jthread([this, &generator, hub_share](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      std::vector<Event> chunk(kChunkEventCount);
      for (Event& event : chunk) event = generator.generate_event(0, hub_share);
      std::unique_lock lock(mutex_);
      queued_chunks_.push_back(std::move(chunk));
      queue_condition_.notify_one();
      queue_condition_.wait(lock, stop_token,
                            [&] { return queued_chunks_.size() < kMaxQueuedChunkCount; });
    }
  });
  pthread_setname_np(thread_.native_handle(), "generator");
}

void EventPrefetcher::take_chunk() {
  {
    std::unique_lock lock(mutex_);
    queue_condition_.wait(lock, [&] { return !queued_chunks_.empty(); });
    current_chunk_ = std::move(queued_chunks_.front());
    queued_chunks_.pop_front();
  }
  queue_condition_.notify_one();
  event_index_ = 0;
}

}  // namespace epochgraph::bench
