#include "sequencer/log/epoch_history.h"

#include <algorithm>
#include <set>
#include <span>

#include "base/codec.h"
#include "format/convert_fields.h"
#include "format/sequencer_files.h"
#include "model/catalog_memory.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxTrimPointCount = 32;
// Bounds the time and the memory that encode_trimmed_epochs takes on the event loop.
constexpr std::size_t kMaxHistoryFileMemoryBytes = std::size_t{32} << 20;

std::vector<StreamPosition> list_positions(const std::map<std::string_view, std::uint64_t>& map) {
  std::vector<StreamPosition> positions;
  positions.reserve(map.size());
  for (const auto& [stream, position] : map) positions.push_back({std::string(stream), position});
  return positions;
}

std::vector<StreamEnd> list_stream_ends(const EpochEntry& entry,
                                        const std::vector<StreamPosition>& positions,
                                        const ReplicatedState& state) {
  std::vector<StreamEnd> ends;
  ends.reserve(positions.size());
  for (const auto& [name, position] : positions) {
    const StreamState& stream = state.get_stream(name);
    ends.push_back({stream.find_prefix_sum(position), stream.find_hash(position)});
  }
  for (const LoggedBatch& batch : entry.batches) {
    if (batch.restored_state.empty()) continue;
    const auto found =
        std::ranges::lower_bound(positions, batch.stream, {}, &StreamPosition::stream);
    ends[found - positions.begin()].is_restored = true;
  }
  return ends;
}

std::size_t estimate_memory_bytes(std::span<const format::StoredStreamPosition> positions,
                                  std::span<const format::StoredMetadataUpdate> metadata) {
  std::size_t byte_count = sizeof(EpochRecord);
  for (const auto& [stream, position] : positions)
    byte_count += sizeof(StreamPosition) + stream.size();
  for (const auto& [key, value] : metadata)
    byte_count += sizeof(MetadataUpdate) + key.size() + value.value_or("").size();
  return byte_count;
}

}  // namespace

EpochSummary StateAtEpoch::summarize_state() const {
  std::map<std::string_view, std::uint64_t> positions;
  std::map<std::string_view, std::string_view> metadata;
  base->streams.visit_entries([&](const std::string& name, const StreamState& stream) {
    positions.emplace_hint(positions.end(), name, stream.get_position());
  });
  base->metadata.visit_entries([&](const std::string& key, const raft::SharedBytes& value) {
    metadata.emplace_hint(metadata.end(), key, value.get_view());
  });
  for (const auto& [stream, position] : changes.positions) positions[stream] = position;
  for (const MetadataUpdate& update : changes.metadata) {
    metadata.erase(update.key);
    if (update.value) metadata[update.key] = *update.value;
  }
  // A restored prefix has the position 0 for each stream that began later.
  std::erase_if(positions, [](const auto& entry) { return entry.second == 0; });
  EpochSummary summary{changes.epoch, changes.timestamp, list_positions(positions),
                       changes.catalog};
  for (const auto& [key, value] : metadata) {
    summary.metadata.push_back({std::string(key), std::string(value)});
  }
  return summary;
}

void EpochHistory::reset_to(raft::LogIndex index, ReplicatedState state, MonotonicTime now) {
  GRAPH_CHECK(
      records_.empty() || (index > get_last_index() && state.position.epoch > get_last_epoch()),
      "the snapshot of epoch {} at index {} is not after epoch {} at index {}",
      state.position.epoch, index, get_last_epoch(), get_last_index());
  state_ = std::move(state);
  request_index_.update_from(state_.request_ids);
  base_ = {index, std::make_shared<const ReplicatedState>(state_)};
  records_ = {EpochRecord{.position = state_.position,
                          .timestamp = state_.timestamp,
                          .catalog = state_.catalog,
                          .end_offset = end_offset_,
                          .commit_time = now}};
  trim_points_.clear();
  prefix_ = {};
}

void EpochHistory::release_streams() {
  state_.streams = {};
  ReplicatedState base_state = *base_.state;
  base_state.streams = {};
  base_.state = std::make_shared<const ReplicatedState>(std::move(base_state));
  trim_points_.clear();
  prefix_ = {};
}

Status EpochHistory::apply_entry(std::string_view payload, MonotonicTime now) {
  Result<EpochEntry> entry = decode_from_string<EpochEntry>(payload);
  RETURN_IF_ERROR(entry);
  const TimestampMs previous_timestamp = state_.timestamp;
  const std::uint64_t previous_offset = records_.back().end_offset;
  const bool is_close_record = entry->is_close_record(get_last_epoch());
  state_.apply_entry(*entry, payload);
  end_offset_ += payload.size();
  if (is_close_record) {
    records_.push_back({.position = state_.position,
                        .timestamp = state_.timestamp,
                        .catalog = state_.catalog,
                        .end_offset = previous_offset,
                        .commit_time = records_.back().commit_time,
                        .is_close_record = true});
    return {};
  }
  request_index_.update_from(state_.request_ids);

  std::map<std::string_view, std::uint64_t> positions;
  bool has_records = false;
  for (const LoggedBatch& batch : entry->batches) {
    if (!batch.is_backfill()) positions[batch.stream] = batch.last_position;
    has_records = has_records || !batch.records.empty();
  }
  records_.push_back({state_.position, state_.timestamp, state_.catalog, has_records,
                      list_positions(positions), std::move(entry->metadata), end_offset_, now});
  records_.back().surcharge = entry->surcharge;
  records_.back().stream_ends = list_stream_ends(*entry, records_.back().positions, state_);
  if (previous_timestamp / trim_interval_ms_ != state_.timestamp / trim_interval_ms_ ||
      previous_offset / trim_interval_bytes_ != end_offset_ / trim_interval_bytes_) {
    add_trim_point();
  }
  discard_expired_prefix();
  return {};
}

void EpochHistory::discard_expired_prefix() {
  std::deque<EpochRecord>& records = prefix_.records;
  if (!records.empty() && get_first_epoch() <= state_.horizon) prefix_ = {};
  for (; records.size() > 1 && records[1].position.epoch <= state_.horizon; records.pop_front()) {
    for (const auto& [stream, position] : records[1].positions)
      prefix_.positions[stream] = position;
    for (const auto& [key, value] : records[1].metadata) prefix_.metadata[key] = value;
  }
}

void EpochHistory::add_trim_point() {
  // A log that cannot be trimmed would otherwise keep ids that no leader will look up again.
  for (TrimPoint& point : trim_points_) {
    if (point.state->timestamp >= state_.timestamp - RequestIdLog::kMaxRetentionMs) continue;
    // Below version 5, a snapshot has no forgotten times. The entry that raises the version derives
    // them from its own timestamp, which covers only the ids that had expired by then.
    if (point.state->catalog->cluster_version < kFifthClusterVersion &&
        state_.catalog->cluster_version >= kFifthClusterVersion) {
      continue;
    }
    std::optional<RequestIdLog> request_ids =
        point.state->request_ids.drop_groups_absent_from(state_.request_ids, state_.timestamp);
    if (!request_ids) continue;
    ReplicatedState state = *point.state;
    state.request_ids = *std::move(request_ids);
    point.state = std::make_shared<const ReplicatedState>(std::move(state));
  }
  if (trim_points_.size() == kMaxTrimPointCount) {
    // Dropping the point with the closest neighbors keeps the rest evenly spread.
    const auto get_span = [&](std::size_t middle) {
      return get_record(trim_points_[middle + 1].index).end_offset -
             get_record(trim_points_[middle - 1].index).end_offset;
    };
    std::size_t dropped = 1;
    for (std::size_t middle = 2; middle + 1 < trim_points_.size(); ++middle) {
      if (get_span(middle) < get_span(dropped)) dropped = middle;
    }
    trim_points_.erase(trim_points_.begin() + static_cast<std::ptrdiff_t>(dropped));
  }
  trim_points_.push_back({get_last_index(), std::make_shared<const ReplicatedState>(state_)});
}

const EpochRecord& EpochHistory::get_record(raft::LogIndex index) const {
  GRAPH_CHECK(index >= get_first_index() && index <= get_last_index(),
              "index {} is outside [{}, {}]", index, get_first_index(), get_last_index());
  return records_[index - base_.index];
}

const EpochRecord& EpochHistory::get_epoch_record(raft::LogIndex index) const {
  while (get_record(index).is_close_record) --index;
  return get_record(index);
}

raft::LogIndex EpochHistory::find_index(Epoch epoch) const {
  const auto next =
      std::ranges::upper_bound(records_.begin() + 1, records_.end(), epoch, {},
                               [](const EpochRecord& record) { return record.position.epoch; });
  return base_.index + static_cast<raft::LogIndex>(next - records_.begin()) - 1;
}

raft::LogIndex EpochHistory::find_index_at_time(TimestampMs timestamp) const {
  const auto next = std::ranges::upper_bound(records_.begin() + 1, records_.end(), timestamp, {},
                                             &EpochRecord::timestamp);
  return base_.index + static_cast<raft::LogIndex>(next - records_.begin()) - 1;
}

Epoch EpochHistory::find_epoch_at_time(TimestampMs timestamp) const {
  if (timestamp >= records_.front().timestamp) {
    return get_record(find_index_at_time(timestamp)).position.epoch;
  }
  const auto next = trimmed_epochs_.upper_bound(timestamp);
  return next == trimmed_epochs_.begin() ? Epoch() : std::prev(next)->second;
}

Epoch EpochHistory::get_first_retained_epoch() const {
  return get_retained_record(get_first_retained_index()).position.epoch;
}

const EpochRecord& EpochHistory::get_retained_record(raft::LogIndex index) const {
  const raft::LogIndex first_index = get_first_retained_index();
  return index >= first_index && index < base_.index ? prefix_.records[index - first_index]
                                                     : get_record(index);
}

raft::LogIndex EpochHistory::find_retained_index(Epoch epoch) const {
  const std::deque<EpochRecord>& records = prefix_.records;
  if (records.empty() || epoch >= get_first_epoch()) return find_index(epoch);
  const auto next =
      std::ranges::upper_bound(records.begin() + 1, records.end(), epoch, {},
                               [](const EpochRecord& record) { return record.position.epoch; });
  return get_first_retained_index() + static_cast<raft::LogIndex>(next - records.begin()) - 1;
}

EpochSummary EpochHistory::summarize_epoch(raft::LogIndex index) const {
  const EpochRecord& record = get_retained_record(index);
  EpochSummary summary{record.position.epoch, record.timestamp, record.positions, std::nullopt,
                       record.metadata};
  if (record.catalog != get_retained_record(index - 1).catalog) summary.catalog = *record.catalog;
  return summary;
}

StateAtEpoch EpochHistory::capture_state(raft::LogIndex index) const {
  TrimPoint point = find_trim_point(index).value_or(base_);
  const EpochRecord& last = get_retained_record(index);
  EpochSummary changes{last.position.epoch, last.timestamp, {}, *last.catalog};
  if (index < base_.index) {
    point = {get_first_retained_index(), prefix_.state};
    for (const auto& [stream, position] : prefix_.positions)
      changes.positions.push_back({stream, position});
    for (const auto& [key, value] : prefix_.metadata) changes.metadata.push_back({key, value});
  }
  for (raft::LogIndex next = point.index + 1; next <= index; ++next) {
    std::ranges::copy(get_retained_record(next).positions, std::back_inserter(changes.positions));
    std::ranges::copy(get_retained_record(next).metadata, std::back_inserter(changes.metadata));
  }
  return {point.state, std::move(changes)};
}

std::optional<TrimPoint> EpochHistory::find_trim_point(raft::LogIndex max_index) const {
  const auto next = std::ranges::upper_bound(trim_points_, max_index, {}, &TrimPoint::index);
  if (next == trim_points_.begin()) return std::nullopt;
  return *std::prev(next);
}

void EpochHistory::trim_to(const TrimPoint& point) {
  GRAPH_CHECK(get_record(point.index).position == point.state->position,
              "the trim point at index {} has the state of epoch {}", point.index,
              point.state->position.epoch);
  trimmed_epochs_.emplace(records_.front().timestamp, records_.front().position.epoch);
  while (!trimmed_epochs_.empty() && trimmed_epochs_.begin()->second <= state_.horizon) {
    trimmed_epochs_.erase(trimmed_epochs_.begin());
  }
  const auto end = records_.begin() + static_cast<std::ptrdiff_t>(point.index - base_.index);
  if (point.state->position.epoch > state_.horizon) {
    if (prefix_.records.empty()) prefix_.state = base_.state;
    std::move(records_.begin(), end, std::back_inserter(prefix_.records));
  }
  records_.erase(records_.begin(), end);
  base_ = point;
  discard_expired_prefix();
  std::erase_if(trim_points_, [&](const TrimPoint& other) { return other.index <= point.index; });
}

std::optional<std::string> EpochHistory::encode_trimmed_epochs(const TrimPoint& point) const {
  format::StoredHistoryFile file;
  std::set<std::string_view> streams;
  std::set<std::string_view> keys;
  std::size_t byte_count = 0;
  for (raft::LogIndex index = base_.index; index <= point.index; ++index) {
    const EpochRecord& record = get_record(index);
    if (record.is_close_record) continue;
    format::StoredTrimmedEpoch& stored = file.epochs.emplace_back(format::StoredTrimmedEpoch{
        record.position.epoch, record.position.chain_hash, record.timestamp});
    if (index == base_.index || record.catalog != get_record(index - 1).catalog) {
      stored.catalog.push_back(format::convert_fields<format::StoredCatalog>(*record.catalog));
      byte_count += estimate_catalog_bytes(*record.catalog);
    }
    if (index == base_.index) continue;
    for (const auto& [stream, position] : record.positions) {
      stored.positions.push_back({stream, position});
      if (streams.insert(stream).second)
        file.initial_positions.push_back({stream, base_.state->get_stream(stream).get_position()});
    }
    for (const auto& [key, value] : record.metadata) {
      stored.metadata.push_back({key, value});
      if (!keys.insert(key).second) continue;
      const raft::SharedBytes* initial_value = base_.state->metadata.find_value(key);
      file.initial_metadata.push_back({key});
      if (initial_value != nullptr) file.initial_metadata.back().value = initial_value->get_view();
    }
    byte_count += estimate_memory_bytes(stored.positions, stored.metadata);
    if (byte_count > kMaxHistoryFileMemoryBytes) return std::nullopt;
  }
  byte_count += estimate_memory_bytes(file.initial_positions, file.initial_metadata);
  if (byte_count > kMaxHistoryFileMemoryBytes) return std::nullopt;
  return encode_to_string(file);
}

Status EpochHistory::restore_trimmed_epochs(std::string_view bytes,
                                            std::uint64_t& remaining_bytes) {
  const auto file = decode_from_string<format::StoredHistoryFile>(bytes);
  RETURN_IF_ERROR(file);
  EpochRecord& first = prefix_.records.empty() ? records_.front() : prefix_.records.front();
  if (file->epochs.size() < 2 || file->epochs.front().catalog.empty() ||
      file->epochs.size() > get_first_retained_index() + 1 ||
      EpochPosition{file->epochs.back().epoch, file->epochs.back().chain_hash} != first.position) {
    return make_error(ErrorCode::kDataLoss, "its epochs do not precede this log's epoch {}",
                      first.position.epoch);
  }
  std::size_t byte_count = estimate_memory_bytes(file->initial_positions, file->initial_metadata);
  std::vector<EpochRecord> records;
  CatalogPtr catalog;
  for (const format::StoredTrimmedEpoch& stored : file->epochs) {
    for (const format::StoredCatalog& stored_catalog : stored.catalog) {
      // summarize_epoch compares the pointers.
      catalog =
          stored_catalog.epoch == first.catalog->version
              ? first.catalog
              : std::make_shared<const Catalog>(format::convert_fields<Catalog>(stored_catalog));
      if (catalog != first.catalog) byte_count += estimate_catalog_bytes(*catalog);
    }
    byte_count += estimate_memory_bytes(stored.positions, stored.metadata);
    if (byte_count > remaining_bytes) {
      return make_error(ErrorCode::kUnavailable,
                        "its epochs need more than the remaining {} bytes of memory",
                        remaining_bytes);
    }
    EpochRecord& record = records.emplace_back(
        EpochRecord{{stored.epoch, stored.chain_hash}, stored.timestamp_ms, catalog});
    for (const auto& [stream, position] : stored.positions)
      record.positions.push_back({std::string(stream), position});
    for (const auto& [key, value] : stored.metadata)
      record.metadata.push_back({std::string(key), std::optional<std::string>(value)});
  }
  remaining_bytes -= byte_count;
  first.positions = std::move(records.back().positions);
  first.metadata = std::move(records.back().metadata);
  records.pop_back();
  prefix_.records.insert(prefix_.records.begin(), std::make_move_iterator(records.begin()),
                         std::make_move_iterator(records.end()));
  prefix_.state = base_.state;
  for (const auto& [stream, position] : file->initial_positions)
    prefix_.positions[std::string(stream)] = position;
  for (const auto& [key, value] : file->initial_metadata)
    prefix_.metadata[std::string(key)] = std::optional<std::string>(value);
  // Without this, the horizon could not advance through the restored epochs.
  trimmed_epochs_.emplace(prefix_.records.front().timestamp,
                          prefix_.records.front().position.epoch);
  return {};
}

}  // namespace epochgraph
