#include "sequencer/requests/request_queue.h"

#include <algorithm>

#include "sequencer/admission/batch_checks.h"
#include "sequencer/admission/write_preconditions.h"
#include "sequencer/clock/clock_filter.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
constexpr Duration kExpiryInterval = 2ms;
constexpr Duration kRescanInterval = 20ms;
constexpr std::uint64_t kBatchOverheadBytes = 1024;
// The held batches may take this fraction of max_held_bytes, in addition to it.
constexpr std::int64_t kHeldBytesDivisor = 4;
// A further fraction is reserved for batches with a request that adds no data.
constexpr std::int64_t kReserveDivisor = 16;
constexpr std::string_view kUnknownOutcome = "an earlier attempt may have applied its events";

bool are_headers_valid(const std::vector<RequestHeader>& headers, std::string_view records) {
  for (const RequestHeader& header : headers) {
    if (header.byte_count > records.size() || header.time < kMinTimestampMs ||
        header.time > kMaxTimestampMs ||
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

bool has_room_for(const std::optional<BatchRoom>& room, const BlockedBatch& size) {
  return room && room->has_room_for(size.cost, size.adds_data);
}

RequestOutcome make_conflict_outcome(const format::StoredRequestId& known) {
  Error error = make_error(ErrorCode::kSequenceConflict,
                           "this \"request_id\" was already used for other events, which end at "
                           "position {} of stream {}",
                           known.position, kRequestStream);
  error.fields.push_back({"seq", static_cast<std::int64_t>(known.position)});
  return {.error = std::move(error)};
}

}  // namespace

std::uint64_t RequestQueue::HeldBatch::count_bytes() const {
  return kBatchOverheadBytes + records.size() + lookup_hashes.size() * sizeof(AlternativeHash);
}

Status RequestQueue::add_batch(const RequestOrigin& origin, SubmitBatch batch, MonotonicTime now) {
  if (outcomes_.contains(origin)) return {};
  BatchValidation& validation = *batch.validation.value;
  if (!are_headers_valid(validation.requests, batch.records) ||
      !std::ranges::is_sorted(validation.alternative_hashes, {}, &AlternativeHash::seq)) {
    return make_error(kInvalid, "malformed batch of {} requests", validation.requests.size());
  }
  HeldBatch held{origin,
                 std::move(validation.requests),
                 std::string(batch.records),
                 std::move(validation.alternative_hashes),
                 estimate_size(batch.records),
                 now,
                 now + std::clamp<Duration>(batch.timeout, {}, kRequestTimeToleranceMs * 1ms)};
  const std::int64_t max_bytes = settings.max_held_bytes / kHeldBytesDivisor;
  if (std::cmp_greater(held_bytes_, max_bytes) &&
      (std::cmp_greater(held_bytes_, max_bytes + settings.max_held_bytes / kReserveDivisor) ||
       !has_answerable_request(held, BatchRoom{.growth = {}}))) {
    return make_error(ErrorCode::kThrottled, "{} bytes of requests' events wait at the sequencer",
                      held_bytes_);
  }
  held_bytes_ += held.count_bytes();
  outcomes_[origin];
  held_batches_.emplace_hint(held_batches_.end(), next_arrival_number_++, std::move(held));
  return {};
}

BlockedBatch RequestQueue::estimate_size(std::string_view records) {
  return {cost_estimator_.estimate_cost(records, history.get_state().catalog),
          summarize_records(records).last_upsert_number > 0};
}

const format::StoredRequestId* RequestQueue::find_id(const format::RequestKey& key) const {
  const auto uncommitted = uncommitted_index_.find(key);
  return uncommitted != uncommitted_index_.end() ? uncommitted->second
                                                 : history.get_request_index().find_id(key);
}

bool RequestQueue::needs_no_room(const RequestHeader& header) const {
  return header.is_lookup() || find_id(header.key) != nullptr;
}

bool RequestQueue::has_answerable_request(HeldBatch& held, const std::optional<BatchRoom>& room) {
  if (has_room_for(room, held.size)) return true;
  if (held.request_sizes.empty()) {
    std::string_view records = held.records;
    for (const RequestHeader& header : held.headers) {
      held.request_sizes.push_back(estimate_size(records.substr(0, header.byte_count)));
      records.remove_prefix(header.byte_count);
    }
  }
  for (std::size_t index = 0; index < held.headers.size(); ++index) {
    if (has_room_for(room, held.request_sizes[index]) || needs_no_room(held.headers[index]))
      return true;
  }
  return false;
}

// Beyond the oldest batch, it examines each one at most twice per kRescanInterval.
RequestQueue::HeldBatches::iterator RequestQueue::find_answerable_batch(
    const std::optional<BatchRoom>& room, MonotonicTime now) {
  if (!has_held_batch() || has_room_for(room, get_oldest_batch())) return held_batches_.begin();
  if (now >= next_rescan_time_) {
    scan_positions_ = {};
    next_rescan_time_ = now + kRescanInterval;
  }
  std::uint64_t& position = scan_positions_[room ? 1 : 0];
  auto held = held_batches_.lower_bound(position);
  while (held != held_batches_.end() && !has_answerable_request(held->second, room)) ++held;
  position = held != held_batches_.end() ? held->first : next_arrival_number_;
  return held;
}

std::optional<AdmittedBatch> RequestQueue::admit_batch(std::optional<BatchRoom> room,
                                                       const IngestLimits& limits,
                                                       bool is_growth_throttled,
                                                       MonotonicTime now) {
  const auto found = find_answerable_batch(room, now);
  if (found == held_batches_.end()) return std::nullopt;
  const HeldBatch held = std::move(held_batches_.extract(found).mapped());
  held_bytes_ -= held.count_bytes();
  const bool fits_whole = has_room_for(room, held.size);
  GRAPH_CHECK(fits_whole || held.request_sizes.size() == held.headers.size(),
              "a batch without room has the sizes of {} of its {} requests",
              held.request_sizes.size(), held.headers.size());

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
  std::string_view remaining_records = held.records;
  for (std::size_t index = 0; index < held.headers.size(); ++index) {
    const RequestHeader& header = held.headers[index];
    const std::string_view records = remaining_records.substr(0, header.byte_count);
    remaining_records.remove_prefix(header.byte_count);
    std::optional<RequestOutcome> outcome =
        status || find_id(header.key) != nullptr
            ? find_outcome(held, index, records, rules, is_growth_throttled)
            : RequestOutcome{.error = status.get_error()};
    if (!outcome && !fits_whole) {
      if (const BlockedBatch& size = held.request_sizes[index]; has_room_for(room, size)) {
        room = room->subtract_cost(size.cost);
      } else {
        outcome = RequestOutcome{
            .error = make_error(ErrorCode::kThrottled, "ingestion is throttled: {}",
                                room ? describe_limit(limits, size.cost, size.adds_data)
                                     : describe_limit(limits.any_batch))};
      }
    }
    outcomes.push_back(outcome ? *std::move(outcome)
                               : admit_request(header, records, rules, batch));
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

std::optional<RequestOutcome> RequestQueue::find_outcome(const HeldBatch& held, std::size_t index,
                                                         std::string_view records,
                                                         const TimeRules& rules,
                                                         bool is_growth_throttled) const {
  const RequestHeader& header = held.headers[index];
  if (const Result<RequestClock> clock = find_request_clock(header.time, rules.clocks); !clock)
    return RequestOutcome{.error = clock.get_error()};
  const format::StoredRequestId* const known = find_id(header.key);
  if (known == nullptr) {
    Status status = check_time_is_unused(header.time, rules);
    if (status && header.is_lookup()) return RequestOutcome{};
    if (status) status = check_new_events(header, records, is_growth_throttled);
    return status ? std::nullopt : std::optional(RequestOutcome{.error = status.get_error()});
  }
  if (header.is_lookup()) {
    const auto hashes =
        std::ranges::equal_range(held.lookup_hashes, index, {}, &AlternativeHash::seq);
    return RequestOutcome{known->position, std::ranges::count(hashes, known->events_hash,
                                                              &AlternativeHash::hash) > 0};
  }
  if (known->events_hash == compute_event_hash(records))
    return RequestOutcome{known->position, true};
  // The gateway may not know yet that a name was added again.
  const Status status =
      check_schema_is_current(records, header.catalog_version, tail_.get_open_catalog());
  return status ? make_conflict_outcome(*known) : RequestOutcome{.error = status.get_error()};
}

RequestOutcome RequestQueue::admit_request(const RequestHeader& header, std::string_view records,
                                           const TimeRules& rules, AdmittedBatch& batch) {
  const Result<RequestClock> clock = find_request_clock(header.time, rules.clocks);
  GRAPH_CHECK(clock && !header.is_lookup(), "a request of {} bytes at time {} cannot be admitted",
              header.byte_count, header.time);
  batch.records += records;
  batch.last_position += summarize_records(records).record_count;
  const format::StoredRequestId& id = uncommitted_ids_.emplace_back(
      format::StoredRequestId{header.key, compute_event_hash(records), batch.last_position});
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
  std::erase_if(held_batches_, [&](const auto& numbered) {
    const HeldBatch& held = numbered.second;
    if (held.deadline > now) return false;
    origins.push_back(held.origin);
    outcomes_.erase(held.origin);
    held_bytes_ -= held.count_bytes();
    return true;
  });
  return origins;
}

std::vector<RequestOrigin> RequestQueue::list_held_requests() const {
  std::vector<RequestOrigin> origins;
  origins.reserve(held_batches_.size());
  for (const auto& [number, held] : held_batches_) origins.push_back(held.origin);
  return origins;
}

}  // namespace epochgraph
