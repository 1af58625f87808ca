#include "sequencer/requests/request_queue.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "sequencer/admission/batch_checks.h"
#include "sequencer/admission/write_preconditions.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
constexpr Duration kExpiryInterval = 2ms;
constexpr std::uint64_t kBatchOverheadBytes = 1024;
// The held batches may take this fraction of max_held_bytes, in addition to it.
constexpr std::int64_t kHeldBytesDivisor = 4;
constexpr std::string_view kUnknownOutcome = "an earlier attempt may have applied its events";

bool are_headers_valid(const std::vector<RequestHeader>& headers, std::string_view records) {
  for (const RequestHeader& header : headers) {
    if (header.byte_count == 0 || header.byte_count > records.size() ||
        header.time < kMinTimestampMs || header.time > kMaxTimestampMs ||
        !summarize_records(records.substr(0, header.byte_count)).is_well_formed) {
      return false;
    }
    records.remove_prefix(header.byte_count);
  }
  return records.empty() && !headers.empty();
}

}  // namespace

Status RequestQueue::add_batch(const RequestOrigin& origin, SubmitBatch batch, MonotonicTime now) {
  if (outcomes_.contains(origin)) return {};
  std::vector<RequestHeader>& headers = batch.validation.value->requests;
  if (!are_headers_valid(headers, batch.records))
    return make_error(kInvalid, "malformed batch of {} requests", headers.size());
  if (std::cmp_greater(held_bytes_, settings.max_held_bytes / kHeldBytesDivisor)) {
    return make_error(ErrorCode::kThrottled, "{} bytes of requests' events wait at the sequencer",
                      held_bytes_);
  }
  held_bytes_ += kBatchOverheadBytes + batch.records.size();
  outcomes_[origin];
  held_batches_.push_back(
      {origin, std::move(headers), std::string(batch.records),
       BlockedBatch{cost_estimator_.estimate_cost(batch.records, history.get_state().catalog),
                    summarize_records(batch.records).last_upsert_number > 0},
       now, now + std::clamp<Duration>(batch.timeout, {}, kRequestTimeToleranceMs * 1ms)});
  return {};
}

std::optional<AdmittedBatch> RequestQueue::admit_batch(const BatchRoom& room,
                                                       bool is_growth_throttled) {
  if (!has_held_batch() ||
      !room.has_room_for(get_oldest_batch().cost, get_oldest_batch().adds_data))
    return std::nullopt;
  const HeldBatch held = std::move(held_batches_.front());
  held_batches_.pop_front();
  held_bytes_ -= kBatchOverheadBytes + held.records.size();

  AdmittedBatch batch{.origin = held.origin,
                      .stream = std::string(kRequestStream),
                      .kind = StreamKind::kOffset,
                      .arrival_time = held.arrival_time};
  batch.last_position = batches_.get_position(batch.stream);
  Status status =
      WritePreconditions(batches_, tail_.metadata).check_batch(batch.stream, batch.kind);
  // The committed version determines the encoding of the entry.
  if (history.get_catalog().cluster_version < kFourthClusterVersion)
    status = make_error(ErrorCode::kUnavailable, "\"events\" needs cluster_version 4");
  std::vector<RequestOutcome>& outcomes = outcomes_.at(held.origin);
  std::string_view records = held.records;
  for (const RequestHeader& header : held.headers) {
    outcomes.push_back(status ? admit_request(header, records.substr(0, header.byte_count),
                                              is_growth_throttled, batch)
                              : RequestOutcome{.error = status.get_error()});
    records.remove_prefix(header.byte_count);
  }
  batches_.admit_jump(batch.stream, batch.last_position);
  batch.cost = batch.records.size() == held.records.size()
                   ? held.size.cost
                   : cost_estimator_.estimate_cost(batch.records, history.get_state().catalog);
  return batch;
}

// The last sealed timestamp is at least the committed one, by which the log discards ids.
Status RequestQueue::check_request_time(TimestampMs time) const {
  const TimestampMs epoch_time = tail_.clock.get_timestamp();
  if (std::abs(time - epoch_time) > kRequestTimeToleranceMs) {
    return make_error(kInvalid, "\"request_time\" ({}) is over {} s from epoch time ({}); {}",
                      format_timestamp(time), kRequestTimeToleranceMs / 1000,
                      format_timestamp(epoch_time), kUnknownOutcome);
  }
  const std::optional<std::string_view> text = tail_.metadata.find_value(kBackupRequestTimeKey);
  if (TimestampMs backup_time = 0;
      text && absl::SimpleAtoi({text->data(), text->size()}, &backup_time) && time <= backup_time) {
    return make_error(kInvalid,
                      "\"request_time\" ({}) is not after the last request of the restored backup "
                      "({}); {}",
                      format_timestamp(time), format_timestamp(backup_time), kUnknownOutcome);
  }
  return {};
}

Status RequestQueue::check_new_events(const RequestHeader& header, std::string_view records,
                                      bool is_growth_throttled) const {
  if (history.get_state().request_ids.get_id_count() + uncommitted_ids_.size() >= kMaxIdCount)
    return make_error(ErrorCode::kThrottled, "the log already remembers {} request ids",
                      kMaxIdCount);
  const Catalog& catalog = tail_.get_open_catalog();
  RETURN_IF_ERROR(check_schema_is_current(records, header.catalog_version, catalog));
  RETURN_IF_ERROR(tail_.check_record_times(records, catalog.schema));
  RETURN_IF_ERROR(check_broadcast_size(records, catalog, settings));
  RETURN_IF_ERROR(check_node_delete_count(records, catalog, settings));
  return memory_checker_.check_split_deletes(records, is_growth_throttled);
}

RequestOutcome RequestQueue::admit_request(const RequestHeader& header, std::string_view records,
                                           bool is_growth_throttled, AdmittedBatch& batch) {
  if (const Status status = check_request_time(header.time); !status)
    return {.error = status.get_error()};
  const EventHash events_hash = compute_event_hash(records);
  const auto uncommitted = uncommitted_index_.find(header.key);
  if (const format::StoredRequestId* known =
          uncommitted != uncommitted_index_.end()
              ? uncommitted->second
              : history.get_request_index().find_id(header.key)) {
    if (known->events_hash == events_hash) return {known->position, true};
    Error error = make_error(ErrorCode::kSequenceConflict,
                             "this \"request_id\" was already used for other events, which end at "
                             "position {} of stream {}",
                             known->position, kRequestStream);
    error.fields.push_back({"seq", static_cast<std::int64_t>(known->position)});
    return {.error = std::move(error)};
  }
  if (const Status status = check_new_events(header, records, is_growth_throttled); !status)
    return {.error = status.get_error()};

  batch.records += records;
  batch.last_position += summarize_records(records).record_count;
  const format::StoredRequestId& id = uncommitted_ids_.emplace_back(
      format::StoredRequestId{header.key, events_hash, batch.last_position});
  uncommitted_index_[id.key] = &id;
  format::StoredRequestGroup& group = tail_.open.request_group;
  group.max_request_time_ms =
      group.ids.empty() ? header.time : std::max(group.max_request_time_ms, header.time);
  group.ids.push_back(id);
  return {id.position};
}

std::vector<RequestOutcome> RequestQueue::take_outcomes(const RequestOrigin& origin) {
  const std::uint64_t position = history.get_state().get_stream(kRequestStream).get_position();
  for (; !uncommitted_ids_.empty() && uncommitted_ids_.front().position <= position;
       uncommitted_ids_.pop_front()) {
    uncommitted_index_.erase(uncommitted_ids_.front().key);
  }
  auto node = outcomes_.extract(origin);
  GRAPH_CHECK(!node.empty(), "batch {} of requests was not admitted", origin.request_id);
  return std::move(node.mapped());
}

std::vector<RequestOrigin> RequestQueue::expire_batches(MonotonicTime now) {
  std::vector<RequestOrigin> origins;
  if (!has_held_batch() || now < next_expiry_time_) return origins;
  next_expiry_time_ = now + kExpiryInterval;
  std::erase_if(held_batches_, [&](const HeldBatch& held) {
    if (held.deadline > now) return false;
    origins.push_back(held.origin);
    outcomes_.erase(held.origin);
    held_bytes_ -= kBatchOverheadBytes + held.records.size();
    return true;
  });
  return origins;
}

std::vector<RequestOrigin> RequestQueue::list_held_requests() const {
  std::vector<RequestOrigin> origins;
  origins.reserve(held_batches_.size());
  for (const HeldBatch& held : held_batches_) origins.push_back(held.origin);
  return origins;
}

}  // namespace epochgraph
