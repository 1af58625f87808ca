#include "bench/payments/payment_stream.h"

#include "bench/driver/clock.h"

namespace epochgraph::bench {
namespace {

constexpr Duration kPaymentWindow = 1s;
constexpr std::uint64_t kPeakPaymentsPerSecond = 75'000;

}  // namespace

PaymentStream::PaymentStream(const GraphShape& shape, Timeline& timeline, StreamOptions options)
    : timeline_(timeline), options_(std::move(options)), generator_(shape) {
  replay_stream(timeline, generator_, [](const Event&, std::uint64_t) {});
  newest_payment_id_ = generator_.get_last_payment_id();
  expired_payment_id_ = newest_payment_id_ - kPeakPaymentsPerSecond;
  prefetcher_.emplace(generator_, options_.hub_share);
}

EventBatch PaymentStream::take_batch(std::uint64_t max_event_count) {
  const std::uint64_t first_seq = get_position() + 1;
  const BatchRecord record = {first_seq + max_event_count - 1, get_wall_time_ms(),
                              options_.hub_share};
  timeline_.stream_batches.push_back(record);
  SentPayment last_payment;
  events_.clear();
  for (std::uint64_t seq = first_seq; seq <= record.last_seq; ++seq) {
    const Event& event = events_.emplace_back(prefetcher_->take_event(record.time));
    if (event.element == Element::kPaid && event.at) last_payment = {event.edge_id, seq};
  }
  EventBatch batch = {.last_seq = record.last_seq};
  options_.format_batch(events_, first_seq, batch.body);
  if (last_payment.seq > 0) {
    unconfirmed_batches_.push_back({last_payment.edge_id, record.last_seq});
    const std::lock_guard lock(mutex_);
    last_sent_payment_ = last_payment;
  }
  return batch;
}

void PaymentStream::observe_confirmation(std::uint64_t seq, MonotonicTime time) {
  while (!unconfirmed_batches_.empty() && unconfirmed_batches_.front().seq <= seq) {
    delayed_confirmations_.push_back(
        {time + options_.payment_delay, unconfirmed_batches_.front().edge_id});
    unconfirmed_batches_.pop_front();
  }
  while (!delayed_confirmations_.empty() && delayed_confirmations_.front().time <= time) {
    recent_confirmations_.push_back(delayed_confirmations_.front());
    delayed_confirmations_.pop_front();
    newest_payment_id_ = recent_confirmations_.back().last_payment_id;
  }
  while (recent_confirmations_.size() > 1 &&
         recent_confirmations_.front().time + kPaymentWindow < time) {
    expired_payment_id_ = recent_confirmations_.front().last_payment_id;
    recent_confirmations_.pop_front();
  }
}

std::uint64_t PaymentStream::draw_recent_payment(Random& random) const {
  const std::uint64_t expired_id = expired_payment_id_;
  return expired_id + 1 + random.draw_below(newest_payment_id_ - expired_id);
}

SentPayment PaymentStream::get_last_sent_payment() const {
  const std::lock_guard lock(mutex_);
  return last_sent_payment_;
}

}  // namespace epochgraph::bench
