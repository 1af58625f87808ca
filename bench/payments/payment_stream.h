// The change stream as an event source. It also publishes the recent payments that queries score.
// Threads: the EventSource methods run on the producer's thread, the others on any thread.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "bench/driver/workload.h"
#include "bench/payments/event_prefetcher.h"
#include "bench/payments/timeline.h"

namespace epochgraph::bench {

struct StreamOptions {
  double hub_share = 0;  // See EventGenerator::generate_event.
  // Queries score the payments that were confirmed between this long ago and one second earlier.
  Duration payment_delay = 0s;
  BatchFormatter format_batch = format_json_lines;
};

struct SentPayment {
  std::uint64_t edge_id = 0;
  std::uint64_t seq = 0;
};

class PaymentStream final : public EventSource {
 public:
  // Continues after `timeline.stream_batches`, and appends to them. `shape` and `timeline` outlive
  // the stream.
  PaymentStream(const GraphShape& shape, Timeline& timeline, StreamOptions options);

  std::uint64_t get_position() const override { return timeline_.get_stream_position(); }
  bool is_exhausted() const override { return false; }
  EventBatch take_batch(std::uint64_t max_event_count) override;
  void observe_confirmation(std::uint64_t seq, MonotonicTime time) override;

  // Until this run has confirmed a payment, draws from the newest payments before the run.
  std::uint64_t draw_recent_payment(Random& random) const;
  // Its `seq` is 0 until this run has sent a payment.
  SentPayment get_last_sent_payment() const;

 private:
  struct Confirmation {
    MonotonicTime time;
    std::uint64_t last_payment_id;
  };

  Timeline& timeline_;
  StreamOptions options_;
  EventGenerator generator_;
  std::optional<EventPrefetcher> prefetcher_;
  std::vector<Event> events_;
  std::deque<SentPayment> unconfirmed_batches_;  // The last seq and payment id of each.
  std::deque<Confirmation> delayed_confirmations_;
  std::deque<Confirmation> recent_confirmations_;
  // Both only grow, and the first is below the second.
  std::atomic<std::uint64_t> expired_payment_id_;
  std::atomic<std::uint64_t> newest_payment_id_;
  mutable std::mutex mutex_;
  SentPayment last_sent_payment_;  // Guarded by mutex_.
};

}  // namespace epochgraph::bench
