#include "sequencer/admission/batch_queue.h"

#include <algorithm>

#include "base/defect.h"
#include "model/record.h"
#include "resources/memory_budget.h"
#include "rpc/metadata/replay_guard.h"
#include "sequencer/admission/batch_checks.h"
#include "sequencer/admission/replay_check.h"
#include "sequencer/admission/write_preconditions.h"

namespace epochgraph {
namespace {

constexpr Duration kMaxHoldTime = 10min;
// For this long after a refusal for overload, a missing predecessor may be the refused batch.
constexpr Duration kThrottleMemory = 15s;
// From this cost on, a refusal tells the client that a smaller batch may fit.
constexpr std::uint64_t kMinReportedCostBytes = std::uint64_t{2} << 20;
// The reserve is this fraction of max_held_bytes, in addition to it.
constexpr std::uint64_t kReserveDivisor = 4;
// The received message, the held batch and the log entry.
constexpr std::uint64_t kCopiesPerBatch = 3;
constexpr std::string_view kYieldReason = "backfill gets only the capacity that live streams leave";

std::string format_reason(const std::string& reason) { return reason.empty() ? "" : ": " + reason; }

}  // namespace

AddressedReply make_refusal(const RequestOrigin& origin, Error error, std::uint64_t position) {
  return {origin.route,
          {.request_id = origin.request_id,
           .outcome = SubmitOutcome::kRefused,
           .position = position,
           .error = std::move(error)}};
}

void BatchQueue::add_batch(const GatewayRoute& route, SubmitBatch batch, MonotonicTime now,
                           const Status& catalog_status) {
  const RequestOrigin origin{route, batch.request_id};
  const BatchKey key{batch.previous_position, origin};
  const auto known = streams_.find(batch.stream);
  if (known != streams_.end() && known->second.batches.contains(key)) return;

  const RecordSummary summary = summarize_records(batch.records);
  std::uint64_t last_upsert_position = 0;
  if (summary.last_upsert_number > 0) {
    last_upsert_position = batch.kind == StreamKind::kSequence
                               ? batch.previous_position + summary.last_upsert_number
                               : batch.last_position;
  }
  const std::uint64_t position = get_position(batch.stream);
  const bool may_use_reserve = last_upsert_position <= position;
  Status status = validate_batch(batch, summary);
  const IngestPriority priority = batch.priority.value.value_or(IngestPriority::kLive);
  if (status)
    status = check_held_bytes(batch.previous_position > position, priority, may_use_reserve, now);
  if (status) status = check_broadcast_size(batch.records, *state_.catalog, settings_);
  // A source limits its own batches, since it cannot divide a message.
  if (status && batch.kind == StreamKind::kSequence) {
    const std::uint64_t replayed_count = position - std::min(position, batch.previous_position);
    status = check_node_delete_count(skip_records(batch.records, replayed_count), *state_.catalog,
                                     settings_);
  }
  if (status) status = check_batch_memory(batch.records.size(), now);
  if (status && batch.last_position > position) status = catalog_status;
  if (!status) return replies_.push_back(make_refusal(origin, status.get_error()));

  const MonotonicTime deadline = now + std::clamp(batch.timeout, Duration(), kMaxHoldTime);
  const std::uint64_t byte_count = get_held_size(batch);
  const bool uses_reserve = held_bytes_ >= get_max_held_bytes();
  (uses_reserve ? reserve_bytes_ : held_bytes_) += byte_count;
  reservation_.set_held_bytes(get_held_bytes());
  deadlines_.emplace(deadline, batch.stream, key);
  unchecked_streams_.insert(batch.stream);
  streams_[batch.stream].batches[key] = {
      {origin, batch.stream, batch.kind, batch.last_position, std::string(batch.records),
       std::move(batch.metadata), std::move(batch.condition)},
      deadline,
      last_upsert_position,
      byte_count,
      uses_reserve,
      state_.catalog->version};
  streams_[batch.stream].batches[key].batch.validation =
      std::move(batch.validation.value).value_or(BatchValidation());
  streams_[batch.stream].batches[key].batch.cost =
      cost_estimator_.estimate_cost(batch.records, state_.catalog);
  streams_[batch.stream].batches[key].batch.arrival_time = now;
  streams_[batch.stream].batches[key].batch.priority = priority;
}

std::uint64_t BatchQueue::get_max_held_bytes() const {
  return std::min(static_cast<std::uint64_t>(settings_.max_held_bytes),
                  std::max(reservation_.get_queue_limit(), kMinReservedRequestBytes));
}

Status BatchQueue::check_batch_memory(std::uint64_t byte_count, MonotonicTime now) {
  if (byte_count < kMinReservedRequestBytes) return {};
  const Status status =
      reservation_.reserve_bytes(MemoryPriority::kRequest, kCopiesPerBatch * byte_count);
  // The caller copies the batch at once, and the throttle admits its log entry.
  reservation_.release_promised_bytes();
  if (status) return {};
  Error error =
      make_error(ErrorCode::kThrottled, "the sequencer leader is {}; send fewer events per request",
                 status.get_error().message);
  error.fields.push_back({"charged_bytes", static_cast<std::int64_t>(byte_count)});
  last_throttle_time_ = now;
  last_refusal_reason_ = error.message;
  return error;
}

Status BatchQueue::check_held_bytes(bool is_early, IngestPriority priority, bool may_use_reserve,
                                    MonotonicTime now) {
  // Early batches leave half of the memory to the predecessors for which they wait.
  const std::uint64_t max_bytes = get_max_held_bytes();
  const std::uint64_t early_divisor =
      priority == IngestPriority::kBackfill && has_live_traffic_ ? 4 : 2;
  if (held_bytes_ < max_bytes / (is_early ? early_divisor : 1)) return {};
  if (may_use_reserve && !is_early && reserve_bytes_ < max_bytes / kReserveDivisor) return {};
  last_throttle_time_ = now;
  last_refusal_reason_ = throttle_reason_;
  return make_error(ErrorCode::kThrottled, "{} bytes of batches wait at the sequencer ({} {}){}",
                    get_held_bytes(),
                    std::cmp_less(max_bytes, settings_.max_held_bytes)
                        ? "its available memory allows"
                        : "max_held_bytes is",
                    max_bytes, format_reason(throttle_reason_));
}

std::uint64_t BatchQueue::get_position(const std::string& name) const {
  const auto stream = streams_.find(name);
  return std::max(state_.get_stream(name).get_position(),
                  stream == streams_.end() ? 0 : stream->second.admitted_position);
}

bool BatchQueue::ends_with_event(const std::string& name) const {
  const auto stream = streams_.find(name);
  return state_.get_stream(name).ends_with_event() ||
         (stream != streams_.end() && stream->second.has_admitted_event);
}

std::optional<std::string> BatchQueue::find_stream(
    const std::string& prefix, absl::FunctionRef<bool(const std::string&)> matches) const {
  for (auto stream = streams_.lower_bound(prefix);
       stream != streams_.end() && stream->first.starts_with(prefix); ++stream) {
    if (stream->second.admitted_position > 0 && matches(stream->first)) return stream->first;
  }
  std::optional<std::string> found;
  state_.streams.visit_entries_from(prefix, [&](const std::string& name, const StreamState&) {
    if (!name.starts_with(prefix)) return false;
    if (matches(name)) found = name;
    return !found;
  });
  return found;
}

void BatchQueue::check_batches() {
  for (const std::string& name : std::exchange(unchecked_streams_, {})) {
    if (const auto stream = streams_.find(name); stream != streams_.end()) check_stream(stream);
  }
}

void BatchQueue::queue_stream(StreamMap::iterator stream) {
  stream->second.is_queued = true;
  admissible_streams_[static_cast<std::size_t>(stream->second.priority)].push_back(stream->first);
}

void BatchQueue::check_stream(StreamMap::iterator stream) {
  auto& [name, entry] = *stream;
  const std::optional<BatchKey> next_key = answer_replayed_batches(stream);
  if (entry.is_queued) return;
  // Its next batch may have changed.
  blocked_streams_.erase(entry.block_number);
  if (next_key) {
    entry.priority = entry.batches.at(*next_key).batch.priority;
    queue_stream(stream);
  } else if (entry.batches.empty() &&
             entry.admitted_position <= state_.get_stream(name).get_position()) {
    streams_.erase(stream);
  }
}

std::optional<BatchQueue::BatchKey> BatchQueue::answer_replayed_batches(
    StreamMap::iterator stream) {
  const std::uint64_t committed_position = state_.get_stream(stream->first).get_position();
  const std::uint64_t position = get_position(stream->first);
  auto& batches = stream->second.batches;
  for (auto next = batches.begin(); next != batches.end() && next->first.first <= position;) {
    const BatchKey key = next->first;
    AdmittedBatch& batch = (next++)->second.batch;
    const auto& [previous_position, origin] = key;
    const bool has_new_events = batch.last_position > position;
    const bool is_exact_successor = previous_position == position && has_new_events;
    if (!is_exact_successor && committed_position < std::min(batch.last_position, position)) {
      // It waits for a commit, but the stream's exact successor does not wait with it.
      if (previous_position < position) next = batches.lower_bound({position, {}});
      continue;
    }
    if (std::optional<Error> error = find_refusal(batch, previous_position)) {
      replies_.push_back(make_refusal(origin, std::move(*error), committed_position));
    } else if (has_new_events || is_defect_injected(Defect::kApplyRepeatedBatch)) {
      return key;
    } else {
      replies_.push_back({origin.route,
                          {origin.request_id, SubmitOutcome::kAccepted, state_.position.epoch,
                           committed_position}});
      replies_.back().reply.skipped_count = batch.last_position - previous_position;
      if (batch.replay_sums) replies_.back().reply.details.value = BatchDetails{batch.replay_sums};
    }
    remove_batch(stream, key);
  }
  return std::nullopt;
}

Status BatchQueue::check_replay_guard(const AdmittedBatch& batch) const {
  if (batch.metadata.empty() || !batch.metadata.back().key.starts_with(kReplayGuardPrefix))
    return {};
  const MetadataUpdate& guard = batch.metadata.back();
  const std::string_view source = std::string_view(guard.key).substr(kReplayGuardPrefix.size());
  std::uint64_t sum = 0;
  state_.streams.visit_entries_from("", [&](const std::string& name, const StreamState& stream) {
    if (!is_stream_of_source(name, source)) sum += stream.get_position();
    return true;
  });
  for (const auto& [name, stream] : streams_) {
    if (!is_stream_of_source(name, source))
      sum += get_position(name) - state_.get_stream(name).get_position();
  }
  if (guard.value == std::to_string(sum)) return {};
  return make_error(ErrorCode::kSequenceConflict,
                    "another stream has advanced since source '{}' quarantined the message",
                    source);
}

Status BatchQueue::check_window_budget(const AdmittedBatch& batch) const {
  const std::uint64_t position = get_position(batch.stream);
  if (batch.kind != StreamKind::kSequence || batch.last_position <= position ||
      state_.catalog->cluster_version < kFourthClusterVersion) {
    return {};
  }
  const StreamState& committed = state_.get_stream(batch.stream);
  const std::uint64_t hash_count =
      count_required_hashes(committed.get_window_size() + position - committed.get_position(),
                            batch.last_position - position);
  if (hash_count == 0) return {};
  return state_.window_usage.check_growth(reserved_hash_count_ + hash_count,
                                          state_.get_window_budget());
}

void BatchQueue::update_reserved_hashes(StreamMap::iterator stream) {
  auto& [name, entry] = *stream;
  const StreamState& committed = state_.get_stream(name);
  const std::uint64_t event_count =
      entry.has_admitted_event ? get_position(name) - committed.get_position() : 0;
  reserved_hash_count_ -= entry.reserved_hash_count;
  entry.reserved_hash_count = count_required_hashes(committed.get_window_size(), event_count);
  reserved_hash_count_ += entry.reserved_hash_count;
}

std::optional<Error> BatchQueue::find_refusal(AdmittedBatch& batch,
                                              std::uint64_t previous_position) {
  RETURN_IF_ERROR(metadata_.check_condition(batch.condition));
  RETURN_IF_ERROR(WritePreconditions(*this, metadata_).check_batch(batch.stream, batch.kind));
  RETURN_IF_ERROR(check_replay_guard(batch));
  const StreamState& committed = state_.get_stream(batch.stream);
  const std::uint64_t position = get_position(batch.stream);
  if (batch.kind == StreamKind::kOffset && previous_position != position) {
    return make_error(ErrorCode::kSequenceConflict, "stream '{}' is at position {}, not {}",
                      batch.stream, committed.get_position(), previous_position);
  }
  if (previous_position < std::min(batch.last_position, committed.get_position())) {
    const Result<ReplaySums> sums = compare_replay(
        committed,
        {batch.stream, previous_position + 1, batch.records, batch.validation.alternative_hashes});
    // The gateway may not know yet that a name was added again, or of a restore.
    if (!sums || is_schema_replaced(batch.validation.catalog_version, *state_.catalog))
      RETURN_IF_ERROR(check_event_schema(batch, 0));
    // A restore's stream is named after its contents.
    if (!sums && !(is_uncompared_replay(sums.get_error()) && is_restore_stream(batch.stream)))
      return sums.get_error();
    if (sums && state_.catalog->cluster_version >= kFourthClusterVersion) batch.replay_sums = *sums;
  }
  RETURN_IF_ERROR(check_window_budget(batch));
  if (batch.last_position > position)
    RETURN_IF_ERROR(check_event_schema(batch, position - previous_position));
  if (position == 0 && !batch.stream.starts_with(kRestoreStreamPrefix) &&
      std::cmp_greater_equal(state_.streams.get_size() + new_stream_count_,
                             settings_.max_stream_count)) {
    return make_error(ErrorCode::kLimitExceeded, "stream '{}' would exceed max_stream_count ({})",
                      batch.stream, settings_.max_stream_count);
  }
  const Status status = check_metadata_size(batch.metadata, state_, settings_);
  return status ? std::nullopt : std::optional(status.get_error());
}

Status BatchQueue::check_event_schema(AdmittedBatch& batch, std::uint64_t skipped_count) {
  // The schema cannot change during a restore, whose records are no events.
  if (is_restore_stream(batch.stream)) return {};
  if (pending_catalog_ && pending_catalog_->version <= state_.catalog->version)
    pending_catalog_.reset();
  Epoch& version = batch.validation.catalog_version;
  RETURN_IF_ERROR(check_schema_is_current(skip_records(batch.records, skipped_count), version,
                                          pending_catalog_ ? *pending_catalog_ : *state_.catalog));
  version = std::max(version, state_.catalog->version);
  return {};
}

std::optional<AdmittedBatch> BatchQueue::admit_batch(const BatchRoom& room,
                                                     IngestPriority priority) {
  std::deque<std::string>& queue = admissible_streams_[static_cast<std::size_t>(priority)];
  while (!queue.empty()) {
    const auto stream = streams_.find(queue.front());
    GRAPH_CHECK(stream != streams_.end() && stream->second.is_queued,
                "stream '{}' is admissible but not marked as queued", queue.front());
    queue.pop_front();
    Stream& entry = stream->second;
    entry.is_queued = false;
    std::optional<AdmittedBatch> batch;
    if (const std::optional<BatchKey> key = answer_replayed_batches(stream)) {
      HeldBatch& held = entry.batches.at(*key);
      // The promotion of an index raises the cost of a batch that is already held.
      if (std::exchange(held.catalog_version, state_.catalog->version) != state_.catalog->version)
        held.batch.cost = cost_estimator_.estimate_cost(held.batch.records, state_.catalog);
      const bool adds_data = held.last_upsert_position > get_position(stream->first);
      if (!room.has_room_for(held.batch.cost, adds_data)) {
        if (entry.block_number == 0) entry.block_number = ++last_block_number_;
        blocked_streams_[entry.block_number] = {stream, {held.batch.cost, adds_data}};
        continue;
      }
      entry.block_number = 0;
      batch = take_new_events(stream, *key);
    }
    check_stream(stream);
    if (batch) return batch;
  }
  return std::nullopt;
}

void BatchQueue::unblock_streams(const BatchRoom& room) {
  std::erase_if(blocked_streams_, [&](const auto& numbered) {
    const auto& [stream, batch] = numbered.second;
    GRAPH_CHECK(!stream->second.is_queued, "stream '{}' is blocked and queued", stream->first);
    if (!room.has_room_for(batch.cost, batch.adds_data)) return false;
    queue_stream(stream);
    return true;
  });
}

AdmittedBatch BatchQueue::take_new_events(StreamMap::iterator stream, const BatchKey& key) {
  const std::uint64_t position = get_position(stream->first);
  AdmittedBatch batch = remove_batch(stream, key);
  if (!is_defect_injected(Defect::kApplyRepeatedBatch)) {
    GRAPH_CHECK(key.first <= position && position < batch.last_position,
                "the batch from position {} to {} does not continue stream '{}' at {}", key.first,
                batch.last_position, stream->first, position);
    batch.skipped_count = position - key.first;
    GRAPH_CHECK(
        batch.skipped_count == 0 || (batch.kind == StreamKind::kSequence &&
                                     state_.get_stream(stream->first).get_position() == position),
        "{} events of stream '{}' are skipped without a comparison", batch.skipped_count,
        stream->first);
    batch.records.erase(
        0, batch.records.size() - skip_records(batch.records, batch.skipped_count).size());
  }
  batch.last_position = std::max(batch.last_position, position);
  advance_stream(stream, batch.last_position);
  stream->second.has_admitted_event = batch.kind == StreamKind::kSequence;
  update_reserved_hashes(stream);
  return batch;
}

bool BatchQueue::admit_jump(const std::string& stream, std::uint64_t position) {
  if (position <= get_position(stream)) return false;
  advance_stream(streams_.try_emplace(stream).first, position);
  return true;
}

void BatchQueue::advance_stream(StreamMap::iterator stream, std::uint64_t position) {
  GRAPH_CHECK(position >= get_position(stream->first), "stream '{}' moves back from {} to {}",
              stream->first, get_position(stream->first), position);
  if (get_position(stream->first) == 0 && position > 0) {
    stream->second.is_new = true;
    ++new_stream_count_;
  }
  stream->second.admitted_position = position;
}

void BatchQueue::handle_commit(const std::string& stream) {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return;
  if (std::exchange(found->second.is_new, false)) {
    GRAPH_CHECK(new_stream_count_ > 0, "the new stream '{}' was not counted", stream);
    --new_stream_count_;
  }
  update_reserved_hashes(found);
  unchecked_streams_.insert(stream);
}

void BatchQueue::expire_batches(std::string_view limit_reason,
                                absl::FunctionRef<std::string(const BlockedBatch&)> describe_block,
                                MonotonicTime now) {
  while (!deadlines_.empty() && std::get<0>(*deadlines_.begin()) <= now) {
    const auto [deadline, name, key] = *deadlines_.begin();
    const auto stream = streams_.find(name);
    GRAPH_CHECK(stream != streams_.end(), "stream '{}' has a deadline but no batch", name);
    const std::uint64_t position = get_position(name);
    const bool is_blocked = blocked_streams_.contains(stream->second.block_number);
    const bool is_early = key.first > position;
    const Status precondition = WritePreconditions(*this, metadata_)
                                    .check_batch(name, stream->second.batches.at(key).batch.kind);
    Error error;
    if (!precondition) {
      error = precondition.get_error();
    } else if (stream->second.is_queued || is_blocked) {
      last_throttle_time_ = now;
      const bool is_yielding = stream->second.priority == IngestPriority::kBackfill &&
                               has_live_traffic_ && throttle_reason_.empty();
      last_refusal_reason_ =
          is_blocked ? describe_block(blocked_streams_.at(stream->second.block_number).next_batch)
                     : std::string(is_yielding ? kYieldReason : limit_reason);
      error = make_error(ErrorCode::kThrottled, "ingestion is throttled: {}", last_refusal_reason_);
      const BatchCost& cost = stream->second.batches.at(key).batch.cost;
      if (const std::uint64_t byte_count = std::max(cost.memory_bytes, cost.disk_bytes);
          is_blocked && !is_early && byte_count >= kMinReportedCostBytes) {
        error.fields.push_back({"charged_bytes", static_cast<std::int64_t>(byte_count)});
      }
    } else if (is_early && last_throttle_time_ && now - *last_throttle_time_ < kThrottleMemory) {
      error = make_error(ErrorCode::kThrottled,
                         "ingestion is throttled, and stream '{}' has not received seq {}{}", name,
                         position + 1, format_reason(last_refusal_reason_));
    } else if (is_early) {
      error = make_error(ErrorCode::kSequenceGap,
                         "stream '{}' expects seq {}, but the request starts at seq {}", name,
                         position + 1, key.first + 1);
      error.fields.push_back({"expected_seq", static_cast<std::int64_t>(position + 1)});
    } else {
      error = make_error(ErrorCode::kUnavailable,
                         "earlier events of stream '{}' are not yet committed", name);
    }
    replies_.push_back(
        make_refusal(key.second, std::move(error), state_.get_stream(name).get_position()));
    remove_batch(stream, key);
    unchecked_streams_.insert(name);
  }
}

AdmittedBatch BatchQueue::remove_batch(StreamMap::iterator stream, const BatchKey& key) {
  const auto found = stream->second.batches.find(key);
  GRAPH_CHECK(found != stream->second.batches.end(), "stream '{}' holds no batch after position {}",
              stream->first, key.first);
  HeldBatch held = std::move(found->second);
  const bool had_deadline = deadlines_.erase({held.deadline, stream->first, key}) == 1;
  GRAPH_CHECK(had_deadline, "a batch of stream '{}' has no deadline", stream->first);
  stream->second.batches.erase(found);
  (held.uses_reserve ? reserve_bytes_ : held_bytes_) -= held.byte_count;
  reservation_.set_held_bytes(get_held_bytes());
  GRAPH_CHECK(deadlines_.empty() == (held_bytes_ == 0 && reserve_bytes_ == 0),
              "{} batches are held, with {} bytes and {} of the reserve", deadlines_.size(),
              held_bytes_, reserve_bytes_);
  return std::move(held.batch);
}

std::vector<RequestOrigin> BatchQueue::list_held_requests() const {
  std::vector<RequestOrigin> origins;
  origins.reserve(deadlines_.size());
  for (const auto& [deadline, stream, key] : deadlines_) origins.push_back(key.second);
  return origins;
}

}  // namespace epochgraph
