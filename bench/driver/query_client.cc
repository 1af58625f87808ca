#include "bench/driver/query_client.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <thread>

namespace epochgraph::bench {
namespace {

// A gateway that is silent for this long beyond a query's timeout is paused or unreachable.
constexpr Duration kReplyGracePeriod = 300ms;
// The shortest sleep. It bounds the wake-ups per second, and is counted in the latency.
constexpr Duration kMinSleep = 40us;
constexpr std::size_t kMaxRequestsPerConnection = 64;
// Bounds the time for which sending can delay the reading of replies.
constexpr int kMaxWritesPerIteration = 32;
constexpr const char* kNotSent = "NOT_SENT";
// The servers accept a request_time for 30 s. Late retries add no load to a shorter run.
constexpr Duration kFirstRetryDelay = 20s;
constexpr Duration kMaxRetryAge = 29s;
constexpr Duration kRetryInterval = 100ms;
constexpr std::size_t kMaxRunningRetryCount = 256;

void merge_latency_lists(std::vector<QueryLatencies>& total,
                         const std::vector<QueryLatencies>& other) {
  total.resize(std::max(total.size(), other.size()));
  for (std::size_t index = 0; index < other.size(); ++index) {
    total[index].merge_latencies(other[index]);
  }
}

}  // namespace

void QueryLatencies::merge_latencies(const QueryLatencies& other) {
  all.merge_histogram(other.all);
  answered.merge_histogram(other.answered);
  nonzero_count += other.nonzero_count;
  late_count += other.late_count;
}

void QueryStatistics::merge_statistics(const QueryStatistics& other) {
  merge_latency_lists(by_template, other.by_template);
  merge_latency_lists(by_second, other.by_second);
  by_endpoint.resize(other.by_endpoint.size());
  for (std::size_t index = 0; index < by_endpoint.size(); ++index) {
    merge_latency_lists(by_endpoint[index].by_second, other.by_endpoint[index].by_second);
    for (const auto& [code, count] : other.by_endpoint[index].error_counts)
      by_endpoint[index].error_counts[code] += count;
  }
  failure_latency.merge_histogram(other.failure_latency);
  send_delay.merge_histogram(other.send_delay);
  for (const auto& [code, summary] : other.errors) {
    errors.try_emplace(code, ErrorSummary{0, summary.first_message}).first->second.count +=
        summary.count;
  }
  for (const auto& [name, counts] : other.part_error_counts) {
    for (const auto& [code, count] : counts) part_error_counts[name][code] += count;
  }
  sent_count += other.sent_count;
  sampled_count += other.sampled_count;
  positions.insert(positions.end(), other.positions.begin(), other.positions.end());
  samples.insert(samples.end(), other.samples.begin(), other.samples.end());
  writes.insert(writes.end(), other.writes.begin(), other.writes.end());
}

QueryClient::QueryClient(const Target& target, const QueryClientOptions& options,
                         const QuerySource& source)
    : target_(target),
      options_(options),
      source_(source),
      timeout_(std::chrono::milliseconds(target.options.timeout_ms)),
      pool_(target, options.connections_per_endpoint, timeout_ + kReplyGracePeriod,
            [this](Connection& connection, std::uint64_t slot, Reply& reply) {
              handle_reply(connection, slot, reply);
            }),
      random_(options.seed),
      drawn_counts_(source.get_templates().size()),
      missing_sample_counts_(source.get_templates().size()) {
  statistics_.by_template.resize(source.get_templates().size());
  pool_.wait_until_connected();
}

void QueryClient::run_schedule(const Schedule& schedule) {
  schedule_ = schedule;
  arrival_time_ = schedule.start;
  statistics_.by_second.resize(schedule.second_count);
  statistics_.by_endpoint.resize(target_.endpoints.size(), {statistics_.by_second});
  // Every arrival before the end of the window gets an outcome, however late.
  const auto is_sending = [&](MonotonicTime now) {
    return now < schedule.stop ||
           (options_.concurrency == 0 && arrival_time_ < schedule.get_window_end());
  };
  for (MonotonicTime now, send_time; is_sending(now = get_monotonic_time());) {
    if (now >= send_time) {
      send_due_queries(now);
      send_due_retries(now);
      send_time = now + options_.send_interval_us * 1us;
    }
    if (options_.is_busy_polling) {
      std::this_thread::yield();
      pool_.poll_replies(now);
      continue;
    }
    pool_.poll_replies(options_.concurrency > 0
                           ? now + 1ms
                           : std::max({arrival_time_, send_time, now + kMinSleep}));
  }
  while (count_in_flight() > resend_slots_.size() || !retries_.empty()) {
    send_due_retries(get_monotonic_time());
    pool_.poll_replies(get_monotonic_time() + 1ms);
  }
  while (!resend_slots_.empty()) abandon_query(take_resend_slot());
}

std::size_t QueryClient::find_free_slot() {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  return free_slots_.back();
}

bool QueryClient::is_query_due(MonotonicTime now) const {
  return options_.concurrency > 0 ? count_in_flight() < options_.concurrency : arrival_time_ <= now;
}

// Consumes one arrival, and returns the slot of its query.
std::optional<std::size_t> QueryClient::draw_query(MonotonicTime now) {
  MonotonicTime scheduled_time = now;
  if (options_.concurrency == 0) {
    scheduled_time = arrival_time_;
    arrival_time_ += convert_to_duration(-std::log1p(-random_.draw_fraction()) / options_.rate);
  }
  const std::size_t slot = find_free_slot();
  PendingQuery& pending = slots_[slot];
  if (!source_.draw_query(random_, pending.query)) return std::nullopt;
  free_slots_.pop_back();
  pending.is_retry = false;
  pending.known_position = max_position_;
  // A query that waits for an event is timed from that event's scheduled send.
  pending.scheduled_time = pending.query.min_position > 0
                               ? schedule_.get_event_time(pending.query.min_position)
                               : scheduled_time;
  pending.is_sampled =
      options_.sample_interval > 0 && schedule_.find_second(scheduled_time) &&
      drawn_counts_[pending.query.template_index]++ % options_.sample_interval == 0;
  std::uint64_t& missing_count = missing_sample_counts_[pending.query.template_index];
  if (missing_count > 0 && !std::exchange(pending.is_sampled, true)) --missing_count;
  return slot;
}

void QueryClient::send_due_queries(MonotonicTime now) {
  abandon_overdue_queries(now);
  const auto has_query = [&] { return !resend_slots_.empty() || is_query_due(now); };
  for (int write_count = 0; write_count < kMaxWritesPerIteration && has_query(); ++write_count) {
    Connection* connection = pool_.acquire_idle_connection();
    if (connection == nullptr) connection = pool_.find_busy_connection(kMaxRequestsPerConnection);
    if (connection == nullptr) return;
    for (std::size_t count = 0; count < options_.pipeline_depth && has_query(); ++count) {
      const std::optional<std::size_t> slot =
          resend_slots_.empty() ? draw_query(now) : take_resend_slot();
      if (!slot) continue;
      const PendingQuery& pending = slots_[*slot];
      if (schedule_.find_second(pending.scheduled_time)) {
        statistics_.send_delay.record_duration(now - pending.scheduled_time);
      }
      ++statistics_.sent_count;
      connection->protocol->encode_query(source_.get_templates()[pending.query.template_index],
                                         pending.query, connection->output);
      pool_.add_request(
          *connection,
          {pending.is_sampled ? RequestKind::kSampledQuery : RequestKind::kQuery, *slot});
    }
    if (connection->requests.empty()) return pool_.release_connection(*connection);
    pool_.flush_connection(*connection);
  }
}

// Fails the arrivals that found no connection within their timeout.
void QueryClient::abandon_overdue_queries(MonotonicTime now) {
  while (!resend_slots_.empty() && slots_[resend_slots_.front()].scheduled_time + timeout_ < now) {
    abandon_query(take_resend_slot());
  }
  while (options_.concurrency == 0 && arrival_time_ + timeout_ < now) {
    if (const std::optional<std::size_t> slot = draw_query(now)) abandon_query(*slot);
  }
}

void QueryClient::abandon_query(std::size_t slot) {
  Reply reply = {.error_code = kNotSent,
                 .error_message = "every connection was busy or closed until the timeout"};
  record_outcome(slot, reply, nullptr);
}

std::size_t QueryClient::take_resend_slot() {
  const std::size_t slot = resend_slots_.front();
  resend_slots_.pop_front();
  return slot;
}

void QueryClient::send_due_retries(MonotonicTime now) {
  while (!retries_.empty() && retries_.begin()->first <= now &&
         running_retry_count_ < kMaxRunningRetryCount) {
    PendingQuery retry = std::move(retries_.extract(retries_.begin()).mapped());
    retry.is_retry = true;
    Connection* connection = pool_.acquire_idle_connection();
    if (connection == nullptr) connection = pool_.find_busy_connection(kMaxRequestsPerConnection);
    if (connection == nullptr) {
      record_write(retry, {}, now);
      continue;
    }
    connection->protocol->encode_query(QueryTemplate(), retry.query, connection->output);
    const std::size_t slot = find_free_slot();
    free_slots_.pop_back();
    slots_[slot] = std::move(retry);
    ++running_retry_count_;
    pool_.add_request(*connection, {RequestKind::kQuery, slot});
    pool_.flush_connection(*connection);
  }
}

void QueryClient::record_write(const PendingQuery& pending, const Reply& reply, MonotonicTime now) {
  if (reply.acknowledged_seq == 0 && now < pending.scheduled_time + kMaxRetryAge) {
    const MonotonicTime first_time =
        std::min(pending.scheduled_time + kFirstRetryDelay, schedule_.stop);
    retries_.emplace(std::max(first_time, now + kRetryInterval), pending);
    return;
  }
  statistics_.writes.push_back({pending.query.request_id, pending.query.request_time,
                                reply.acknowledged_seq, pending.known_position, reply.position});
}

void QueryClient::handle_reply(Connection& connection, std::size_t slot, Reply& reply) {
  if (slots_[slot].is_retry) {
    --running_retry_count_;
    free_slots_.push_back(slot);
    return record_write(slots_[slot], reply, get_monotonic_time());
  }
  if (reply.error_code == kNotExecuted) return resend_slots_.push_back(slot);
  if (reply.error_code.empty()) {
    const std::int64_t max_staleness_ms = target_.options.max_staleness_ms;
    const std::uint64_t min_position = slots_[slot].query.min_position;
    if (reply.epoch < connection.last_epoch) {
      reply.error_code = "EPOCH_DECREASED";
      reply.error_message = fmt::format("epoch {} after {}", reply.epoch, connection.last_epoch);
    } else if (reply.position < min_position) {
      reply.error_code = "POSITION_NOT_REACHED";
      reply.error_message = fmt::format("position {} is below {}", reply.position, min_position);
    } else if (reply.request_position < reply.acknowledged_seq) {
      reply.error_code = "OWN_EVENTS_MISSING";
      reply.error_message =
          fmt::format("position {} is below {}", reply.request_position, reply.acknowledged_seq);
    } else if (max_staleness_ms > 0 && reply.age_ms > max_staleness_ms) {
      reply.error_code = "STALE_REPLY";
      reply.error_message = fmt::format("age_ms is {}", reply.age_ms);
    }
    connection.last_epoch = reply.epoch;
  }
  record_outcome(slot, reply, &statistics_.by_endpoint[connection.endpoint_index]);
}

void QueryClient::record_outcome(std::size_t slot, Reply& reply, EndpointStatistics* endpoint) {
  const MonotonicTime now = get_monotonic_time();
  const PendingQuery& pending = slots_[slot];
  free_slots_.push_back(slot);
  const bool is_answered = reply.error_code.empty();
  if (!pending.query.events.empty() && reply.error_code != kNotSent)
    record_write(pending, reply, now);
  if (is_answered && reply.position > max_position_) {
    max_position_ = reply.position;
    statistics_.positions.push_back({reply.position, now});
  }
  // A closed loop measures throughput, so it counts the replies that arrive in the window.
  const std::optional<std::size_t> second =
      schedule_.find_second(options_.concurrency > 0 ? now : pending.scheduled_time);
  if (!second) return;

  const Duration latency = now - pending.scheduled_time;
  for (QueryLatencies* latencies :
       {&statistics_.by_template[pending.query.template_index], &statistics_.by_second[*second],
        endpoint != nullptr ? &endpoint->by_second[*second] : nullptr}) {
    if (latencies == nullptr) continue;
    latencies->all.record_duration(is_answered ? latency : std::max(latency, timeout_));
    if (is_answered) latencies->answered.record_duration(latency);
    latencies->nonzero_count += is_answered && reply.has_nonzero_value ? 1 : 0;
    latencies->late_count += !is_answered || latency > kLateThreshold ? 1 : 0;
  }
  if (!is_answered) {
    statistics_.failure_latency.record_duration(latency);
    if (endpoint != nullptr) ++endpoint->error_counts[reply.error_code];
    ErrorSummary& summary = statistics_.errors[reply.error_code];
    if (summary.count++ == 0) summary.first_message = reply.error_message;
    const QueryTemplate& query_template = source_.get_templates()[pending.query.template_index];
    for (const PartError& error : reply.part_errors) {
      ++statistics_.part_error_counts[query_template.parts.at(error.part_index).name][error.code];
    }
    missing_sample_counts_[pending.query.template_index] += pending.is_sampled ? 1 : 0;
  }
  if (pending.is_sampled && (is_answered || !reply.part_errors.empty())) {
    record_samples(pending.query, reply);
  }
}

// Also keeps the answered parts of a request in which others failed.
void QueryClient::record_samples(Query query, const Reply& reply) {
  const std::size_t part_count = source_.get_templates()[query.template_index].parts.size();
  const std::vector<std::string> lines = absl::StrSplit(reply.rows, '\n');
  if (part_count > 0) {
    if (lines.size() != part_count) {
      throw_error(ErrorCode::kDataLoss, "a reply has {} results for {} queries", lines.size(),
                  part_count);
    }
    query.template_index = 0;
  }
  statistics_.sampled_count += reply.error_code.empty() ? 1 : 0;
  for (const std::string& rows : lines) {
    if (!rows.empty())
      statistics_.samples.push_back(
          {query, reply.position, reply.epoch_time, rows, reply.request_position});
    ++query.template_index;
  }
}

}  // namespace epochgraph::bench
