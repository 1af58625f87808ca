#include "sequencer/log/replicated_state.h"

#include <xxhash.h>

#include <algorithm>

#include "base/defect.h"
#include "format/convert_fields.h"
#include "format/sequencer_files.h"
#include "sequencer/admission/replay_check.h"

namespace epochgraph {
namespace {

constexpr std::size_t kPartBytes = std::size_t{1} << 20;

bool has_fourth_version(const ReplicatedState& state) {
  return state.catalog && state.catalog->cluster_version >= kFourthClusterVersion;
}

bool has_fifth_version(const ReplicatedState& state) {
  return state.catalog && state.catalog->cluster_version >= kFifthClusterVersion;
}

void apply_catalog(const Catalog& catalog, bool is_first_entry, ReplicatedState& state) {
  GRAPH_CHECK(catalog.version == state.position.epoch, "epoch {} has the catalog of epoch {}",
              state.position.epoch, catalog.version);
  // The first entry replaces the catalog that the configuration file gave this member.
  if (!is_first_entry) {
    GRAPH_CHECK(catalog.cluster_version >= state.catalog->cluster_version,
                "epoch {} lowers the cluster version from {} to {}", catalog.version,
                state.catalog->cluster_version, catalog.cluster_version);
    GRAPH_CHECK(catalog.id_hash_key == state.catalog->id_hash_key &&
                    catalog.get_partition_count() == state.catalog->get_partition_count(),
                "epoch {} changes the partitioning", catalog.version);
  }
  state.catalog = std::make_shared<const Catalog>(catalog);
  state.drop_number = find_last_reverted_drop(catalog.schema);
}

void apply_metadata_update(const MetadataUpdate& update, ReplicatedState& state) {
  if (const raft::SharedBytes* old_value = state.metadata.find_value(update.key)) {
    const std::uint64_t byte_count = update.key.size() + old_value->get_size();
    GRAPH_CHECK(byte_count <= state.metadata_bytes, "key '{}' has {} of {} metadata bytes",
                update.key, byte_count, state.metadata_bytes);
    state.metadata_bytes -= byte_count;
  }
  if (!update.value) return state.metadata.erase_key(update.key);
  state.metadata_bytes += update.key.size() + update.value->size();
  state.metadata.edit_value(update.key) = raft::SharedBytes(*update.value);
}

std::uint64_t estimate_stream_bytes(std::string_view name, const StreamState& stream) {
  return stream.get_position() == 0 ? 0 : name.size() + stream.estimate_encoded_bytes();
}

// Keeps the totals of `state` current.
void change_stream(std::string_view name, ReplicatedState& state,
                   absl::FunctionRef<void(StreamState&)> change) {
  StreamState& stream = state.streams.edit_value(name);
  state.stream_bytes -= std::min(state.stream_bytes, estimate_stream_bytes(name, stream));
  state.window_usage.remove_stream(stream);
  change(stream);
  state.window_usage.add_stream(stream);
  state.stream_bytes += estimate_stream_bytes(name, stream);
}

// No window exceeds `limit`, except that of `changed_stream`. Returns the new limit.
std::size_t evict_hashes(std::size_t limit, std::string_view changed_stream,
                         ReplicatedState& state) {
  const std::size_t new_limit = state.compute_window_limit();
  const auto limit_window = [&](StreamState& stream) { stream.limit_window(new_limit); };
  const auto is_at_limit = [&](const StreamState& stream) {
    return stream.get_window_size() >= new_limit;
  };
  if (new_limit < limit) {
    std::vector<std::string> names;
    state.streams.visit_entries([&](const std::string& name, const StreamState& stream) {
      if (is_at_limit(stream)) names.push_back(name);
    });
    for (const std::string& name : names) change_stream(name, state, limit_window);
  } else if (is_at_limit(state.get_stream(changed_stream))) {
    change_stream(changed_stream, state, limit_window);
  }
  return new_limit;
}

void apply_batch(const LoggedBatch& batch, const ReplicatedState& state, StreamState& stream) {
  const bool may_repeat = is_defect_injected(Defect::kApplyRepeatedBatch);
  GRAPH_CHECK(batch.last_position > stream.get_position() || may_repeat,
              "a batch moves stream '{}' from position {} to {}", batch.stream,
              stream.get_position(), batch.last_position);
  if (batch.kind == StreamKind::kSequence && !may_repeat) {
    stream.append_records(batch.records, state.drop_number);
    if (!has_fourth_version(state)) stream.discard_unstored_sum();
  } else if (batch.restored_state.empty()) {
    stream.jump_to(batch.last_position);
  } else {
    // The leader has validated it.
    stream = *decode_from_string<StreamState>(batch.restored_state);
  }
  GRAPH_CHECK(stream.get_position() == batch.last_position,
              "stream '{}' is at position {} after a batch that ends at {}", batch.stream,
              stream.get_position(), batch.last_position);
}

void apply_close_record(const EpochEntry& entry, ReplicatedState& state) {
  GRAPH_CHECK(has_fourth_version(state) && entry.timestamp == state.timestamp &&
                  entry.closed_epoch <= entry.epoch && !entry.catalog && entry.metadata.empty() &&
                  entry.batches.empty(),
              "an entry repeats epoch {}, but is no close record", entry.epoch);
  state.closed_epoch = std::max(state.closed_epoch, entry.closed_epoch);
}

// Returns the number of streams.
std::uint64_t decode_header(ByteReader& reader, ReplicatedState& state) {
  format::read_format_version(reader, format::kNewestReplicatedFormat);
  format::StoredStateHeader header;
  decode_value(reader, header);
  state = {{header.epoch, header.chain_hash},
           header.timestamp_ms,
           header.closed_epoch,
           header.horizon,
           std::make_shared<const Catalog>(format::convert_fields<Catalog>(header.catalog))};
  state.drop_number = find_last_reverted_drop(state.catalog->schema);
  return reader.read_varint();
}

// Like decode_metadata, it changes `state` only if `reader` does not fail.
void decode_stream(ByteReader& reader, ReplicatedState& state) {
  const std::string_view name = reader.read_string();
  StreamState stream;
  stream.decode(reader);
  if (!reader.is_ok()) return;
  change_stream(name, state, [&](StreamState& target) { target = std::move(stream); });
}

void decode_metadata(ByteReader& reader, ReplicatedState& state) {
  format::StoredMetadata stored_metadata;
  decode_value(reader, stored_metadata);
  if (!reader.is_ok()) return;
  for (const auto& [key, value] : stored_metadata.entries) {
    state.metadata.edit_value(key) = raft::SharedBytes(std::string(value));
  }
  state.metadata_bytes = stored_metadata.byte_count;
}

void decode_forgotten_times(ByteReader& reader, ReplicatedState& state) {
  if (!has_fifth_version(state)) return;
  std::vector<format::StoredTimeRange> ranges;
  decode_value(reader, ranges);
  if (reader.is_ok()) state.request_ids.set_forgotten_times(RequestTimeSet(std::move(ranges)));
}

void decode_request_group(ByteReader& reader, ReplicatedState& state) {
  bool follows_wall_time = false;
  if (has_fifth_version(state)) decode_value(reader, follows_wall_time);
  format::StoredRequestGroup group;
  decode_value(reader, group);
  if (group.ids.empty() || !has_fourth_version(state)) reader.mark_failed();
  if (!reader.is_ok()) return;
  state.request_ids.append_group(
      std::move(group), follows_wall_time ? RequestClock::kWallTime : RequestClock::kEpochTime);
}

// `knows_forgotten_times` is false if the state before `entry` had a version that stores none.
void apply_requests(const EpochEntry& entry, bool knows_forgotten_times, ReplicatedState& state) {
  RequestIdLog& log = state.request_ids;
  log.discard_expired_groups(entry.timestamp, entry.wall_time_requests.forgotten_position);
  if (!knows_forgotten_times && state.get_stream(kRequestStream).get_position() > 0) {
    log.set_forgotten_times(
        RequestTimeSet({{kMinTimestampMs, entry.timestamp - kRequestTimeToleranceMs - 1}}));
  }
  log.append_group(entry.request_group, RequestClock::kEpochTime);
  log.append_group(entry.wall_time_requests.group, RequestClock::kWallTime);
}

}  // namespace

std::uint64_t compute_chain_hash(std::uint64_t previous_hash, std::string_view payload) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), previous_hash);
}

void ReplicatedState::apply_entry(const EpochEntry& entry, std::string_view payload) {
  if (entry.is_close_record(position.epoch)) return apply_close_record(entry, *this);
  GRAPH_CHECK(entry.epoch > position.epoch && entry.timestamp > timestamp,
              "epoch {} at {} ms does not follow epoch {} at {} ms", entry.epoch, entry.timestamp,
              position.epoch, timestamp);
  GRAPH_CHECK(std::max(entry.horizon, entry.closed_epoch) <= position.epoch,
              "the entry after epoch {} has the closed epoch {} and the horizon {}", position.epoch,
              entry.closed_epoch, entry.horizon);
  const bool is_first_entry = position.epoch == Epoch();
  const bool knows_forgotten_times = has_fifth_version(*this);
  position = {entry.epoch, compute_chain_hash(position.chain_hash, payload)};
  timestamp = entry.timestamp;
  closed_epoch = std::max(closed_epoch, entry.closed_epoch);
  horizon = std::max(horizon, entry.horizon);
  std::size_t window_limit = compute_window_limit();
  if (entry.catalog) apply_catalog(*entry.catalog, is_first_entry, *this);
  for (const MetadataUpdate& update : entry.metadata) apply_metadata_update(update, *this);
  window_limit = evict_hashes(window_limit, "", *this);
  for (const LoggedBatch& batch : entry.batches) {
    if (batch.is_backfill()) continue;
    change_stream(batch.stream, *this,
                  [&](StreamState& stream) { apply_batch(batch, *this, stream); });
    window_limit = evict_hashes(window_limit, batch.stream, *this);
  }
  apply_requests(entry, knows_forgotten_times, *this);
}

std::uint64_t ReplicatedState::get_window_budget() const {
  const raft::SharedBytes* value = metadata.find_value(kWindowBudgetKey);
  return parse_window_budget(value ? std::optional(value->get_view()) : std::nullopt);
}

std::size_t ReplicatedState::compute_window_limit() const {
  return has_fourth_version(*this) ? window_usage.compute_size_limit(get_window_budget())
                                   : StreamState::kMaxWindowSize;
}

std::optional<MetadataUpdate> ReplicatedState::make_backup_request_time() const {
  const std::string key(kBackupRequestTimeKey);
  const raft::SharedBytes* restored_times = metadata.find_value(key);
  if (has_fifth_version(*this)) {
    RequestTimeSet times = request_ids.collect_request_times(timestamp);
    if (restored_times != nullptr)
      times.add_set(RequestTimeSet::parse_ranges(restored_times->get_view()), timestamp);
    if (times.get_ranges().empty()) return std::nullopt;
    return MetadataUpdate{key, times.format_ranges()};
  }
  // After a restore, only later times are accepted.
  if (const std::optional<TimestampMs> time = request_ids.find_max_request_time())
    return MetadataUpdate{key, std::to_string(*time)};
  if (restored_times == nullptr) return std::nullopt;
  return MetadataUpdate{key, std::string(restored_times->get_view())};
}

const StreamState& ReplicatedState::get_stream(std::string_view name) const {
  static const StreamState kNewStream;
  const StreamState* stream = streams.find_value(name);
  return stream == nullptr ? kNewStream : *stream;
}

Status ReplicatedState::encode_in_parts(
    absl::FunctionRef<Status(std::string_view)> write_part) const {
  std::string part;
  ByteWriter writer(part);
  format::write_format_version(writer, format::select_replicated_format(catalog->cluster_version));
  encode_value(writer, format::StoredStateHeader{
                           format::convert_fields<format::StoredCatalog>(*catalog), position.epoch,
                           position.chain_hash, timestamp, closed_epoch, horizon});
  writer.write_varint(streams.get_size());
  Status status;
  streams.visit_entries_from("", [&](const std::string& name, const StreamState& stream) {
    encode_value(writer, name);
    stream.encode(writer, catalog->cluster_version);
    if (part.size() < kPartBytes) return true;
    status = write_part(part);
    part.clear();
    return status.is_ok();
  });
  RETURN_IF_ERROR(status);
  format::StoredMetadata stored_metadata{.byte_count = metadata_bytes};
  metadata.visit_entries([&](const std::string& key, const raft::SharedBytes& value) {
    stored_metadata.entries.emplace_back(key, value.get_view());
  });
  encode_value(writer, stored_metadata);
  if (has_fifth_version(*this))
    encode_value(writer, request_ids.get_forgotten_times().get_ranges());
  for (const RequestClock clock : kRequestClocks) {
    for (const RequestGroupPtr& group : request_ids.get_groups(clock)) {
      if (part.size() >= kPartBytes) {
        RETURN_IF_ERROR(write_part(part));
        part.clear();
      }
      if (has_fifth_version(*this)) encode_value(writer, clock == RequestClock::kWallTime);
      encode_value(writer, *group);
    }
  }
  return write_part(part);
}

void ReplicatedState::encode(ByteWriter& writer) const {
  std::ignore = encode_in_parts([&](std::string_view part) {
    writer.write_raw(part);
    return Status();
  });
}

void ReplicatedState::decode(ByteReader& reader) {
  for (std::uint64_t count = decode_header(reader, *this); count > 0 && reader.is_ok(); --count) {
    decode_stream(reader, *this);
  }
  decode_metadata(reader, *this);
  decode_forgotten_times(reader, *this);
  while (reader.is_ok() && !reader.is_at_end()) decode_request_group(reader, *this);
}

Result<ReplicatedState> ReplicatedState::decode_in_parts(
    absl::FunctionRef<Result<std::optional<std::string>>()> read_part) {
  std::string buffer;
  std::size_t offset = 0;
  bool is_at_end = false;
  const auto fill_buffer = [&](std::size_t min_bytes) -> Status {
    buffer.erase(0, std::exchange(offset, 0));
    while (buffer.size() < min_bytes && !is_at_end) {
      const Result<std::optional<std::string>> part = read_part();
      RETURN_IF_ERROR(part);
      is_at_end = !*part;
      if (*part) buffer += **part;
    }
    return {};
  };
  // Repeats `decode_item` with twice the bytes until they suffice.
  const auto decode_next = [&](absl::FunctionRef<void(ByteReader&)> decode_item) -> Status {
    while (true) {
      ByteReader reader(std::string_view(buffer).substr(offset));
      decode_item(reader);
      RETURN_IF_ERROR(check_format_supported(reader));
      if (reader.is_ok()) {
        offset = buffer.size() - reader.get_remaining().size();
        return {};
      }
      if (is_at_end) return make_error(ErrorCode::kDataLoss, "the snapshot is malformed");
      RETURN_IF_ERROR(fill_buffer(2 * (buffer.size() - offset) + 1));
    }
  };
  ReplicatedState state;
  std::uint64_t stream_count = 0;
  RETURN_IF_ERROR(fill_buffer(kPartBytes));
  RETURN_IF_ERROR(
      decode_next([&](ByteReader& reader) { stream_count = decode_header(reader, state); }));
  for (; stream_count > 0; --stream_count) {
    RETURN_IF_ERROR(decode_next([&](ByteReader& reader) { decode_stream(reader, state); }));
  }
  RETURN_IF_ERROR(decode_next([&](ByteReader& reader) { decode_metadata(reader, state); }));
  RETURN_IF_ERROR(decode_next([&](ByteReader& reader) { decode_forgotten_times(reader, state); }));
  while (true) {
    if (offset == buffer.size()) RETURN_IF_ERROR(fill_buffer(1));
    if (buffer.empty()) return state;
    RETURN_IF_ERROR(decode_next([&](ByteReader& reader) { decode_request_group(reader, state); }));
  }
}

}  // namespace epochgraph
