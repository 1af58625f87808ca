#include "sequencer/requests/request_queue.h"

#include <algorithm>

#include "sequencer/admission/batch_checks.h"
#include "sequencer/admission/write_preconditions.h"
#include "sequencer/clock/clock_filter.h"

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

Result<RequestClock> find_request_clock(TimestampMs time, const RequestClocks& clocks) {
  if (clocks.wall_time && is_request_time_near(time, *clocks.wall_time))
    return RequestClock::kWallTime;
  if (is_request_time_near(time, clocks.epoch_time)) return RequestClock::kEpochTime;
  const std::string wall_time_text = clocks.wall_time
                                         ? fmt::format(" and from the sequencers' clocks ({})",
                                                       format_timestamp(*clocks.wall_time))
                                         : "";
  return make_error(kInvalid, "\"request_time\" ({}) is over {} s from epoch time ({}){}; {}",
                    format_timestamp(time), kRequestTimeToleranceMs / 1000,
                    format_timestamp(clocks.epoch_time), wall_time_text, kUnknownOutcome);
}

std::string format_range_end(const format::StoredTimeRange& range) {
  return format_timestamp(std::min(range.last_ms, kMaxTimestampMs));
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
  TimeRules rules{read_clocks()};
  if (const std::optional<std::string_view> text = tail_.metadata.find_value(kBackupRequestTimeKey))
    rules.restored_times = RequestTimeSet::parse_ranges(*text);
  std::string_view records = held.records;
  for (const RequestHeader& header : held.headers) {
    outcomes.push_back(status ? admit_request(header, records.substr(0, header.byte_count), rules,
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

RequestClocks RequestQueue::read_clocks() const {
  RequestClocks clocks{tail_.clock.get_timestamp()};
  // The committed version determines the encoding of the entry.
  if (std::abs(tail_.clock.get_gap_ms()) > kMaxHealthySkewMs &&
      history.get_catalog().cluster_version >= kFifthClusterVersion) {
    clocks.wall_time = clocks.epoch_time + tail_.clock.get_gap_ms();
  }
  return clocks;
}

// The index of the ids and the forgotten times are both those of the committed state.
Status RequestQueue::check_time_is_unused(TimestampMs time, const TimeRules& rules) const {
  if (const auto range = rules.restored_times.find_range(time)) {
    return make_error(kInvalid,
                      "\"request_time\" ({}) is not after the last request of the restored backup "
                      "({}); {}",
                      format_timestamp(time), format_range_end(*range), kUnknownOutcome);
  }
  if (const auto range = history.get_state().request_ids.get_forgotten_times().find_range(time)) {
    return make_error(kInvalid,
                      "\"request_time\" ({}) is among the times, up to {}, of requests from before "
                      "a step of the clocks, whose ids the log has forgotten; {}",
                      format_timestamp(time), format_range_end(*range), kUnknownOutcome);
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
                                           const TimeRules& rules, bool is_growth_throttled,
                                           AdmittedBatch& batch) {
  const Result<RequestClock> clock = find_request_clock(header.time, rules.clocks);
  if (!clock) return {.error = clock.get_error()};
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
  if (const Status status = check_time_is_unused(header.time, rules); !status)
    return {.error = status.get_error()};
  if (const Status status = check_new_events(header, records, is_growth_throttled); !status)
    return {.error = status.get_error()};

  batch.records += records;
  batch.last_position += summarize_records(records).record_count;
  const format::StoredRequestId& id = uncommitted_ids_.emplace_back(
      format::StoredRequestId{header.key, events_hash, batch.last_position});
  uncommitted_index_[id.key] = &id;
  format::StoredRequestGroup& group = *clock == RequestClock::kWallTime
                                          ? tail_.open.wall_time_request_group
                                          : tail_.open.request_group;
  group.max_request_time_ms =
      group.ids.empty() ? header.time : std::max(group.max_request_time_ms, header.time);
  group.ids.push_back(id);
  return {id.position};
}

void RequestQueue::move_ids_to(EpochEntry& entry) {
  entry.request_group = std::move(tail_.open.request_group);
  entry.wall_time_requests = {
      std::move(tail_.open.wall_time_request_group),
      history.get_state().request_ids.find_forgettable_position(read_clocks())};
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
