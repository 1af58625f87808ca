#include "sequencer/batch_queue.h"

#include <algorithm>
#include <map>

#include "base/defect.h"
#include "model/record.h"

namespace epochgraph {
namespace {

constexpr std::uint64_t kBatchOverheadBytes = 1024;
// A WAL record has at most 4 GiB, and a server may gain replicas before it receives the epoch.
constexpr std::int64_t kMaxBroadcastBytes = std::int64_t{1} << 30;
constexpr Duration kMaxHoldTime = 10min;
// For this long after a refusal for overload, a missing predecessor may be the refused batch.
constexpr Duration kThrottleMemory = 15s;

std::uint64_t get_held_size(std::string_view records, const std::vector<MetadataUpdate>& metadata) {
  std::uint64_t byte_count = kBatchOverheadBytes + records.size();
  for (const MetadataUpdate& update : metadata) {
    byte_count += update.key.size() + (update.value ? update.value->size() : 0);
  }
  return byte_count;
}

std::uint64_t count_broadcast_bytes(std::string_view records, const Catalog& catalog) {
  std::uint64_t byte_count = 0;
  Record record;
  const auto is_replicated = [&](const PropertyUpdate& update) {
    return catalog.is_replicated(record.node.label, update.property);
  };
  for (ByteReader reader(records); !reader.is_at_end();) {
    const std::string_view bytes = reader.read_string();
    const auto operation = static_cast<Operation>(ByteReader(bytes).read_byte());
    if (operation == Operation::kDeleteNode ||
        (operation == Operation::kUpsertNode && !catalog.replicated_properties.empty() &&
         decode_record(bytes, record) && std::ranges::any_of(record.properties, is_replicated))) {
      byte_count += bytes.size() + 1;
    }
  }
  return byte_count;
}

Status validate_batch(const SubmitBatch& batch) {
  if (batch.stream.empty() || batch.stream.size() > kMaxStreamNameBytes) {
    return make_error(ErrorCode::kInvalidRequest, "a stream name has 1 to {} bytes, not {}",
                      kMaxStreamNameBytes, batch.stream.size());
  }
  if (const auto size = get_held_size(batch.records, batch.metadata); size > kMaxBatchBytes) {
    return make_error(ErrorCode::kRequestTooLarge, "the batch has {} bytes; the limit is {}", size,
                      kMaxBatchBytes);
  }
  ByteReader reader(batch.records);
  std::uint64_t record_count = 0;
  for (; !reader.is_at_end(); ++record_count) reader.read_string();
  const bool has_valid_positions =
      batch.kind == StreamKind::kSequence
          ? batch.last_position >= batch.previous_position &&
                batch.last_position - batch.previous_position == record_count
          : batch.kind == StreamKind::kOffset && batch.last_position > batch.previous_position;
  if (!reader.is_ok() || !has_valid_positions) {
    return make_error(ErrorCode::kInvalidRequest,
                      "malformed batch of {} records from position {} to {}", record_count,
                      batch.previous_position, batch.last_position);
  }
  return {};
}

}  // namespace

AddressedReply make_refusal(const RequestOrigin& origin, Error error, std::uint64_t position) {
  return {origin.gateway,
          {.request_id = origin.request_id,
           .outcome = SubmitOutcome::kRefused,
           .position = position,
           .error = std::move(error)}};
}

Status check_metadata_size(const std::vector<MetadataUpdate>& updates, const ReplicatedState& state,
                           const SequencerSettings& settings) {
  std::uint64_t added_bytes = 0;
  for (const MetadataUpdate& update : updates) {
    if (update.value) added_bytes += update.key.size() + update.value->size();
  }
  if (added_bytes > 0 &&
      std::cmp_greater(state.metadata_bytes + added_bytes, settings.max_metadata_bytes)) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the metadata would exceed max_metadata_bytes ({})",
                      settings.max_metadata_bytes);
  }
  return {};
}

Status check_broadcast_size(std::string_view records, const Catalog& catalog,
                            const SequencerSettings& settings) {
  const std::int64_t limit = std::min(settings.max_broadcast_bytes, kMaxBroadcastBytes);
  if (std::cmp_less_equal(records.size() * catalog.get_partition_count(), limit)) return {};
  std::map<ServerId, std::uint64_t> replica_counts;
  std::uint64_t max_replica_count = 0;
  for (const PartitionPlacement& placement : catalog.topology.partitions) {
    for (const ServerId server : placement.replicas) {
      max_replica_count = std::max(max_replica_count, ++replica_counts[server]);
    }
  }
  if (std::cmp_less_equal(records.size() * max_replica_count, limit)) return {};
  const std::uint64_t byte_count = count_broadcast_bytes(records, catalog);
  if (std::cmp_less_equal(byte_count * max_replica_count, limit)) return {};
  return make_error(ErrorCode::kRequestTooLarge,
                    "{} bytes of node deletes and updates of replicated indexes, for each of {} "
                    "replicas on one storage server, exceed max_broadcast_bytes ({}); send fewer "
                    "events per request",
                    byte_count, max_replica_count, limit);
}

void BatchQueue::add_batch(ServerId gateway, SubmitBatch batch, MonotonicTime now) {
  const RequestOrigin origin{gateway, batch.request_id};
  if (const Status status = validate_batch(batch); !status) {
    replies_.push_back(make_refusal(origin, status.get_error()));
    return;
  }
  const BatchKey key{batch.previous_position, origin};
  const auto known = streams_.find(batch.stream);
  if (known != streams_.end() && known->second.batches.contains(key)) return;

  // Early batches leave half of the memory to the predecessors for which they wait.
  const bool is_early = batch.previous_position > get_position(batch.stream);
  if (std::cmp_greater_equal(held_bytes_, settings_.max_held_bytes / (is_early ? 2 : 1))) {
    last_throttle_time_ = now;
    replies_.push_back(make_refusal(
        origin, make_error(ErrorCode::kThrottled,
                           "{} bytes of batches wait at the sequencer (max_held_bytes is {})",
                           held_bytes_, settings_.max_held_bytes)));
    return;
  }
  const MonotonicTime deadline = now + std::clamp(batch.timeout, Duration(), kMaxHoldTime);
  held_bytes_ += get_held_size(batch.records, batch.metadata);
  deadlines_.emplace(deadline, batch.stream, key);
  unchecked_streams_.insert(batch.stream);
  streams_[batch.stream].batches[key] = {
      {origin, batch.stream, batch.kind, batch.last_position, std::string(batch.records),
       std::move(batch.metadata), std::move(batch.condition)},
      deadline};
}

std::uint64_t BatchQueue::get_position(const std::string& name) const {
  const auto stream = streams_.find(name);
  return std::max(state_.get_stream(name).get_position(),
                  stream == streams_.end() ? 0 : stream->second.admitted_position);
}

void BatchQueue::check_batches() {
  for (const std::string& name : std::exchange(unchecked_streams_, {})) {
    if (const auto stream = streams_.find(name); stream != streams_.end()) check_stream(stream);
  }
}

void BatchQueue::check_stream(StreamMap::iterator stream) {
  auto& [name, entry] = *stream;
  const bool is_admissible = answer_replayed_batches(stream).has_value();
  if (entry.is_queued) return;
  if (is_admissible) {
    entry.is_queued = true;
    admissible_streams_.push_back(name);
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
    const AdmittedBatch& batch = (next++)->second.batch;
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
      replies_.push_back({origin.gateway,
                          {origin.request_id, SubmitOutcome::kAccepted, state_.position.epoch,
                           committed_position}});
    }
    remove_batch(stream, key);
  }
  return std::nullopt;
}

std::optional<Error> BatchQueue::find_refusal(const AdmittedBatch& batch,
                                              std::uint64_t previous_position) {
  RETURN_IF_ERROR(metadata_.check_condition(batch.condition));
  const StreamState& committed = state_.get_stream(batch.stream);
  const std::uint64_t position = get_position(batch.stream);
  if (batch.kind == StreamKind::kOffset && previous_position != position) {
    return make_error(ErrorCode::kSequenceConflict, "stream '{}' is at position {}, not {}",
                      batch.stream, committed.get_position(), previous_position);
  }
  if (const auto seq = committed.find_conflict(previous_position + 1, batch.records)) {
    Error error = make_error(ErrorCode::kSequenceConflict,
                             "the event with seq {} differs from the one that stream '{}' accepted",
                             *seq, batch.stream);
    error.fields.push_back({"seq", static_cast<std::int64_t>(*seq)});
    return error;
  }
  if (position == 0 && std::cmp_greater_equal(state_.streams.size() + new_stream_count_,
                                              settings_.max_stream_count)) {
    return make_error(ErrorCode::kLimitExceeded, "stream '{}' would exceed max_stream_count ({})",
                      batch.stream, settings_.max_stream_count);
  }
  const Status status = check_metadata_size(batch.metadata, state_, settings_);
  return status ? std::nullopt : std::optional(status.get_error());
}

std::optional<AdmittedBatch> BatchQueue::admit_batch() {
  while (!admissible_streams_.empty()) {
    const auto stream = streams_.find(admissible_streams_.front());
    admissible_streams_.pop_front();
    stream->second.is_queued = false;
    std::optional<AdmittedBatch> batch;
    if (const std::optional<BatchKey> key = answer_replayed_batches(stream)) {
      const std::uint64_t position = get_position(stream->first);
      batch = remove_batch(stream, *key);
      if (!is_defect_injected(Defect::kApplyRepeatedBatch)) {
        ByteReader reader(batch->records);
        for (std::uint64_t seq = key->first; seq < position; ++seq) reader.read_string();
        batch->records.erase(0, batch->records.size() - reader.get_remaining().size());
      }
      batch->last_position = std::max(batch->last_position, position);
      advance_stream(stream, batch->last_position);
    }
    check_stream(stream);
    if (batch) return batch;
  }
  return std::nullopt;
}

bool BatchQueue::admit_jump(const std::string& stream, std::uint64_t position) {
  if (position <= get_position(stream)) return false;
  advance_stream(streams_.try_emplace(stream).first, position);
  return true;
}

void BatchQueue::advance_stream(StreamMap::iterator stream, std::uint64_t position) {
  if (get_position(stream->first) == 0 && position > 0) {
    stream->second.is_new = true;
    ++new_stream_count_;
  }
  stream->second.admitted_position = position;
}

void BatchQueue::handle_commit(const std::string& stream) {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return;
  if (std::exchange(found->second.is_new, false)) --new_stream_count_;
  unchecked_streams_.insert(stream);
}

void BatchQueue::expire_batches(std::string_view throttle_reason, MonotonicTime now) {
  while (!deadlines_.empty() && std::get<0>(*deadlines_.begin()) <= now) {
    const auto [deadline, name, key] = *deadlines_.begin();
    const auto stream = streams_.find(name);
    const std::uint64_t position = get_position(name);
    const bool is_early = key.first > position;
    Error error;
    if (stream->second.is_queued) {
      last_throttle_time_ = now;
      error = make_error(ErrorCode::kThrottled, "ingestion is throttled: {}", throttle_reason);
    } else if (is_early && last_throttle_time_ && now - *last_throttle_time_ < kThrottleMemory) {
      error = make_error(ErrorCode::kThrottled,
                         "ingestion is throttled, and stream '{}' has not received seq {}", name,
                         position + 1);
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
  HeldBatch held = std::move(found->second);
  deadlines_.erase({held.deadline, stream->first, key});
  stream->second.batches.erase(found);
  held_bytes_ -= get_held_size(held.batch.records, held.batch.metadata);
  return std::move(held.batch);
}

std::vector<RequestOrigin> BatchQueue::list_held_requests() const {
  std::vector<RequestOrigin> origins;
  origins.reserve(deadlines_.size());
  for (const auto& [deadline, stream, key] : deadlines_) origins.push_back(key.second);
  return origins;
}

}  // namespace epochgraph
