#include "gateway/scorer/request_event_submitter.h"

#include <algorithm>

namespace epochgraph {
namespace {

// Below the shortest epoch interval, so that it rarely costs a request an epoch.
constexpr Duration kMinSendInterval = 1ms;
constexpr std::size_t kFullBatchBytes = std::size_t{128} << 10;
// Counted for each request in addition to its records.
constexpr std::size_t kRequestOverheadBytes = 256;
// The unanswered batches may take this fraction of max_ingest_bytes, in addition to it.
constexpr std::int64_t kPendingBytesDivisor = 4;
// The count is then reported as unknown.
constexpr Duration kSuppressionCountTimeout = 20ms;

bool has_new_events(const RequestEventResult& result) {
  return result.acceptance && result.acceptance->receipt.skipped_count == 0;
}

bool is_throttled(const RequestOutcome& outcome) {
  return outcome.error && outcome.error->code == ErrorCode::kThrottled;
}

}  // namespace

void RequestEventSubmitter::Batch::add_request(EncodedRequestEvents request) {
  deadline = std::max(deadline, request.deadline);
  byte_count += kRequestOverheadBytes + request.records.size() +
                request.lookup_hashes.size() * sizeof(AlternativeHash);
  requests.push_back(std::move(request));
}

void RequestEventSubmitter::submit_events(EncodedRequestEvents request) {
  {
    const std::lock_guard lock(mutex_);
    queued_requests_.push_back(std::move(request));
    if (queued_requests_.size() > 1) return;
  }
  loop_.post_task([this] {
    const Duration delay = next_send_time_ - loop_.get_time();
    if (delay <= 0s) return send_queued_requests();
    loop_.start_timer(delay, [this] { send_queued_requests(); });
  });
}

void RequestEventSubmitter::send_queued_requests() {
  std::vector<EncodedRequestEvents> requests;
  {
    const std::lock_guard lock(mutex_);
    requests.swap(queued_requests_);
  }
  next_send_time_ = loop_.get_time() + kMinSendInterval;
  BatchPtr batch;
  for (EncodedRequestEvents& request : requests) {
    if (!batch) batch = std::make_shared<Batch>();
    batch->add_request(std::move(request));
    if (batch->byte_count >= kFullBatchBytes) send_batch(std::exchange(batch, nullptr));
  }
  if (batch) send_batch(batch);
}

void RequestEventSubmitter::send_batch(const BatchPtr& batch) {
  const std::size_t previous_bytes =
      std::exchange(pending_bytes_, pending_bytes_ + batch->byte_count);
  if (std::cmp_greater(previous_bytes, settings_.max_ingest_bytes / kPendingBytesDivisor)) {
    return handle_acceptance(
        batch,
        make_error(ErrorCode::kThrottled,
                   "{} bytes of requests' events already wait in this gateway", previous_bytes));
  }
  BatchValidation validation;
  std::string records;
  for (const EncodedRequestEvents& request : batch->requests) {
    for (const EventHash hash : request.lookup_hashes)
      validation.alternative_hashes.push_back({validation.requests.size(), hash});
    validation.requests.push_back(request.header);
    records += request.records;
  }
  submitter_.submit_batch({.stream = std::string(kRequestStream),
                           .kind = StreamKind::kOffset,
                           .validation = {std::move(validation)}},
                          std::move(records), batch->deadline,
                          [this, batch](Result<Acceptance> acceptance) {
                            handle_acceptance(batch, std::move(acceptance));
                          });
}

void RequestEventSubmitter::handle_acceptance(const BatchPtr& batch,
                                              Result<Acceptance> acceptance) {
  if (acceptance && acceptance->request_outcomes.size() != batch->requests.size()) {
    acceptance = make_error(ErrorCode::kInternal, "the leader answered {} of {} requests",
                            acceptance->request_outcomes.size(), batch->requests.size());
  }
  if (acceptance) resend_throttled_requests(*batch, acceptance->request_outcomes);
  batch->results.reserve(batch->requests.size());
  for (const EncodedRequestEvents& request : batch->requests) {
    const RequestOutcome outcome =
        acceptance ? std::move(acceptance->request_outcomes[batch->results.size()])
                   : RequestOutcome{.error = acceptance.get_error()};
    if (outcome.error) {
      ++metrics_.ingest_error_counts[get_error_name(outcome.error->code)];
      batch->results.push_back({request.owner_id, *outcome.error});
      continue;
    }
    if (request.lookup_refusal && !outcome.is_repeated) {
      batch->results.push_back({request.owner_id, *request.lookup_refusal});
      continue;
    }
    metrics_.submitted_event_count += request.event_count;
    batch->results.push_back(
        {request.owner_id,
         EventAcceptance{acceptance->epoch,
                         {outcome.position, outcome.is_repeated ? request.event_count : 0, 0}}});
  }
  if (!acceptance || !acceptance->suppression) return deliver_results(*batch);
  count_suppressions(batch, acceptance->epoch, *std::move(acceptance->suppression));
}

// The leader refuses the requests without room so that the others need not wait. Alone, they wait
// there until their timeout. Each further batch is smaller, so this ends.
void RequestEventSubmitter::resend_throttled_requests(Batch& batch,
                                                      std::vector<RequestOutcome>& outcomes) {
  if (std::ranges::none_of(outcomes, is_throttled) || std::ranges::all_of(outcomes, is_throttled))
    return;
  const BatchPtr throttled = std::make_shared<Batch>();
  Batch answered;
  std::vector<RequestOutcome> answered_outcomes;
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    EncodedRequestEvents& request = batch.requests[index];
    if (is_throttled(outcomes[index]) && request.deadline > loop_.get_time()) {
      throttled->add_request(std::move(request));
    } else {
      answered.add_request(std::move(request));
      answered_outcomes.push_back(std::move(outcomes[index]));
    }
  }
  batch = std::move(answered);
  outcomes = std::move(answered_outcomes);
  pending_bytes_ -= throttled->byte_count;
  if (!throttled->requests.empty()) send_batch(throttled);
}

// Nearly always, one lookup shows that no request of the batch has a suppressed upsert.
void RequestEventSubmitter::count_suppressions(const BatchPtr& batch, Epoch epoch,
                                               SuppressionReport report) {
  std::string records;
  for (std::size_t index = 0; index < batch->requests.size(); ++index) {
    if (has_new_events(batch->results[index])) records += batch->requests[index].records;
  }
  const MonotonicTime deadline = loop_.get_time() + kSuppressionCountTimeout;
  suppression_counter_.count_upserts(
      std::move(records), epoch, report, deadline,
      [this, batch, epoch, report, deadline](std::optional<std::uint64_t> count) {
        if (count > 0) return count_suppressions_by_request(batch, epoch, report, deadline);
        for (RequestEventResult& result : batch->results) {
          if (has_new_events(result)) result.acceptance->receipt.suppressed_count = count;
        }
        deliver_results(*batch);
      });
}

void RequestEventSubmitter::count_suppressions_by_request(const BatchPtr& batch, Epoch epoch,
                                                          const SuppressionReport& report,
                                                          MonotonicTime deadline) {
  batch->running_lookup_count = 1;  // Keeps a lookup that ends at once from delivering the results.
  std::uint32_t first_record_index = 0;
  auto suppressed_index = report.record_indexes.begin();
  for (std::size_t index = 0; index < batch->requests.size(); ++index) {
    if (!has_new_events(batch->results[index])) continue;
    EncodedRequestEvents& request = batch->requests[index];
    SuppressionReport own_report{report.time};
    for (; suppressed_index != report.record_indexes.end() &&
           *suppressed_index < first_record_index + request.event_count;
         ++suppressed_index) {
      own_report.record_indexes.push_back(*suppressed_index - first_record_index);
    }
    first_record_index += request.event_count;
    ++batch->running_lookup_count;
    suppression_counter_.count_upserts(
        std::move(request.records), epoch, std::move(own_report),
        deadline + kSuppressionCountTimeout,
        [this, batch, index](std::optional<std::uint64_t> count) {
          batch->results[index].acceptance->receipt.suppressed_count = count;
          if (--batch->running_lookup_count == 0) deliver_results(*batch);
        });
  }
  if (--batch->running_lookup_count == 0) deliver_results(*batch);
}

void RequestEventSubmitter::deliver_results(Batch& batch) {
  pending_bytes_ -= batch.byte_count;
  // A map by pointer would make the order of the tasks depend on addresses.
  using Delivery = std::pair<RequestEventListener*, std::vector<RequestEventResult>>;
  std::vector<Delivery> deliveries;
  for (std::size_t index = 0; index < batch.requests.size(); ++index) {
    RequestEventListener* const listener = batch.requests[index].listener;
    const auto found = std::ranges::find(deliveries, listener, &Delivery::first);
    Delivery& delivery = found != deliveries.end()
                             ? *found
                             : deliveries.emplace_back(listener, std::vector<RequestEventResult>());
    delivery.second.push_back(std::move(batch.results[index]));
  }
  for (Delivery& delivery : deliveries) {
    EventLoop& loop = delivery.first->get_loop();
    loop.post_task([delivery = std::move(delivery)]() mutable {
      delivery.first->handle_event_results(std::move(delivery.second));
    });
  }
}

}  // namespace epochgraph
