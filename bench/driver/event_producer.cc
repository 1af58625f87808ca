#include "bench/driver/event_producer.h"

#include <algorithm>

namespace epochgraph::bench {
namespace {

constexpr Duration kRetryDelay = 20ms;
constexpr int kStallIntervalCount = 4;
constexpr int kDecayDivisor = 16;

// Half of the gateways have a connection for every batch in flight. Otherwise a batch that is sent
// again could wait for a connection that its own successors hold, until they time out.
std::size_t count_connections_per_endpoint(const Target& target, const ProducerOptions& options) {
  const std::size_t survivor_count = std::max<std::size_t>(1, target.endpoints.size() / 2);
  return (options.max_in_flight_count + survivor_count - 1) / survivor_count;
}

}  // namespace

EventProducer::EventProducer(const Target& target, const ProducerOptions& options,
                             EventSource& source)
    : options_(options),
      source_(source),
      pool_(target, count_connections_per_endpoint(target, options), options.reply_timeout,
            [this](Connection&, std::uint64_t tag, Reply& reply) { handle_reply(tag, reply); }),
      acknowledged_seq_(source.get_position()),
      stall_limit_(options.max_stall_timeout),
      progress_interval_(options.max_stall_timeout / kStallIntervalCount),
      has_alternatives_(target.endpoints.size() > 1) {
  statistics_.max_stall_times.resize(target.endpoints.size());
  pool_.wait_until_connected();
}

void EventProducer::run_schedule(const Schedule& schedule) {
  MonotonicTime batch_time = schedule.start + options_.batch_interval;
  for (MonotonicTime now; (now = get_monotonic_time()) < schedule.stop;) {
    if (now >= batch_time && can_take_batch()) {
      const std::uint64_t due_count = schedule.get_due_seq(now) - source_.get_position();
      if (due_count > 0) take_batch(std::min(due_count, options_.max_batch_event_count));
      if (due_count <= options_.max_batch_event_count) batch_time = now + options_.batch_interval;
    }
    exchange_requests(can_take_batch() ? batch_time : now + 1ms);
  }
  while (!pending_batches_.empty()) exchange_requests(get_monotonic_time() + 1ms);
}

void EventProducer::send_all_events() {
  while (!source_.is_exhausted() || !pending_batches_.empty()) {
    if (can_take_batch()) take_batch(options_.max_batch_event_count);
    exchange_requests(get_monotonic_time() + (can_take_batch() ? 0ms : 1ms));
  }
}

bool EventProducer::can_take_batch() const {
  return pending_batches_.size() < options_.max_in_flight_count && !source_.is_exhausted();
}

void EventProducer::take_batch(std::uint64_t event_count) {
  const MonotonicTime now = get_monotonic_time();
  if (pending_batches_.empty()) progress_time_ = now;
  EventBatch batch = source_.take_batch(event_count);
  statistics_.busy_time += get_monotonic_time() - now;
  const std::uint64_t last_seq = batch.last_seq;
  pending_batches_[last_seq].batch = std::move(batch);
}

void EventProducer::exchange_requests(MonotonicTime deadline) {
  const MonotonicTime now = get_monotonic_time();
  record_stall(now);
  recover_from_stall(now);
  for (auto& [last_seq, pending] : pending_batches_) {
    if (pending.endpoint_index || now < pending.retry_time) continue;
    Connection* connection = pool_.acquire_idle_connection();
    if (connection == nullptr) break;
    pending.endpoint_index = connection->endpoint_index;
    pending.send_time = now;
    connection->protocol->encode_events(pending.batch, connection->output);
    pool_.add_request(*connection, {RequestKind::kEvents, last_seq});
    pool_.flush_connection(*connection);
  }
  statistics_.busy_time += get_monotonic_time() - now;
  pool_.poll_replies(deadline);
}

void EventProducer::record_stall(MonotonicTime now) {
  if (pending_batches_.empty()) return;
  const PendingBatch& oldest = pending_batches_.begin()->second;
  if (!oldest.endpoint_index) return;
  Duration& max_time = statistics_.max_stall_times[*oldest.endpoint_index];
  max_time = std::max(max_time, now - std::max(progress_time_, oldest.send_time));
}

void EventProducer::recover_from_stall(MonotonicTime now) {
  if (pending_batches_.empty()) return;
  const Duration stall_time = now - progress_time_;
  if (stall_time >= options_.failure_timeout) {
    throw_error(ErrorCode::kUnavailable, "event {} is unconfirmed after {:.0f} s; last error: {}",
                pending_batches_.begin()->first, convert_to_seconds(stall_time), last_error_);
  }
  // A batch waits for its predecessors on any gateway, so only a probe shows which have failed.
  if (stall_time >= options_.min_stall_timeout && now >= next_probe_time_ && has_alternatives_) {
    next_probe_time_ = now + options_.max_stall_timeout;
    pool_.probe_endpoints(options_.max_stall_timeout / 2);
  }
  const std::optional<std::size_t> endpoint_index = pending_batches_.begin()->second.endpoint_index;
  if (stall_time >= stall_limit_ && endpoint_index) {
    stall_limit_ = 2 * stall_time;
    pool_.reset_endpoint(*endpoint_index);
  }
}

void EventProducer::handle_reply(std::uint64_t last_seq, const Reply& reply) {
  const MonotonicTime now = get_monotonic_time();
  const auto position = pending_batches_.find(last_seq);
  if (!reply.error_code.empty()) {
    last_error_ = reply.error_code + ": " + reply.error_message;
    if (!reply.is_retryable && reply.error_code != "SEQUENCE_GAP") {
      throw_error(ErrorCode::kInvalidEvent, "the batch that ends at seq {} failed with {}",
                  last_seq, last_error_);
    }
    ++statistics_.retry_counts[reply.error_code];
    if (position != pending_batches_.end()) {
      position->second.endpoint_index.reset();
      const bool is_closed =
          reply.error_code == kConnectionLost || reply.error_code == kNotExecuted;
      position->second.retry_time = now + (is_closed ? 0ms : kRetryDelay);
    }
    return;
  }
  if (reply.acknowledged_seq > acknowledged_seq_) {
    acknowledged_seq_ = reply.acknowledged_seq;
    statistics_.acknowledgements.push_back({acknowledged_seq_, now});
  }
  if (position == pending_batches_.end()) return;
  // The stream is ordered, so the reply also confirms every earlier batch.
  pending_batches_.erase(pending_batches_.begin(), std::next(position));
  const Duration interval = now - std::exchange(progress_time_, now);
  progress_interval_ = std::max(
      interval, std::min(progress_interval_, options_.max_stall_timeout / kStallIntervalCount) -
                    interval / kDecayDivisor);
  stall_limit_ = std::clamp(kStallIntervalCount * progress_interval_, options_.min_stall_timeout,
                            options_.max_stall_timeout);
  source_.observe_confirmation(last_seq, now);
}

}  // namespace epochgraph::bench
