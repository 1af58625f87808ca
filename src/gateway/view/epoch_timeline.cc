#include "gateway/view/epoch_timeline.h"

#include <algorithm>
#include <ranges>

#include "base/defect.h"
#include "rpc/metadata/restore_record.h"
#include "rpc/metadata/unconfirmed_time.h"

namespace epochgraph {
namespace {

// Bounds the time for which a mirror's list_positions blocks the primary.
constexpr std::size_t kMaxStreamsPerLock = 256;

}  // namespace

std::shared_lock<std::shared_mutex> EpochTimeline::SharedStreams::lock_for_reading() const {
  const std::lock_guard admission(admission_mutex_);
  return std::shared_lock(mutex_);
}

std::unique_lock<std::shared_mutex> EpochTimeline::SharedStreams::lock_for_writing() {
  const std::lock_guard admission(admission_mutex_);
  return std::unique_lock(mutex_);
}

std::uint64_t get_position_at(const EpochTimeline::StreamHistory& history, Epoch epoch) {
  if (history.back().epoch <= epoch) return history.back().position;
  const auto next = std::ranges::upper_bound(history, epoch, {}, &StreamChange::epoch);
  return next == history.begin() ? 0 : std::prev(next)->position;
}

bool EpochTimeline::apply_update(FeedUpdate update, MonotonicTime now) {
  if (update.base && (!has_history() || update.base->epoch > get_newest_epoch())) {
    entries_.clear();
    last_changes_.clear();
    streams_ = std::make_shared<SharedStreams>();  // Mirrors may still read the previous one.
    only_stream_.clear();
    metadata_ = {};
    changes_.clear();
    closed_index_ = 0;
    append_epoch(*update.base, now);
  }
  if (!has_history() || update.previous_epoch > get_newest_epoch()) return false;
  for (EpochSummary& summary : update.epochs) {
    if (summary.epoch > get_newest_epoch()) append_epoch(summary, now);
  }
  advance_durable_epoch(update.closed_epoch);
  const bool is_close_saved = is_defect_injected(Defect::kAcknowledgeUnrecordedClose);
  advance_closed_epoch(is_close_saved ? update.closed_epoch : update.saved_epoch);
  advance_horizon(update.horizon);
  discard_expired_changes();
  if (update.health) health_ = std::make_shared<ClusterHealth>(*std::move(update.health));
  return true;
}

EpochTimeline::MirrorChanges EpochTimeline::export_changes() {
  const auto first =
      std::ranges::lower_bound(entries_, first_unexported_epoch_, {}, &TimelineEntry::epoch);
  first_unexported_epoch_ = get_newest_epoch() + 1;
  return {.new_entries = {first, entries_.end()},
          .closed_epoch = get_closed_epoch(),
          .horizon = get_horizon(),
          .streams = streams_,
          .only_stream = only_stream_,
          .restore_record = std::optional<std::string>(metadata_.find_value(kRestoreRecordKey)),
          .health = health_};
}

void EpochTimeline::apply_mirror_changes(const MirrorChanges& changes, MonotonicTime now) {
  is_mirror_ = true;
  if (streams_ != changes.streams) {
    streams_ = changes.streams;
    entries_.clear();
    closed_index_ = 0;
  }
  for (const TimelineEntry& entry : changes.new_entries) {
    entries_.emplace_back(entry).receive_time = now;
  }
  newest_catalog_ = entries_.back().catalog;
  // If the primary dropped entries before it exported them, this drops all those before the gap.
  advance_closed_epoch(changes.closed_epoch);
  advance_horizon(changes.horizon);
  only_stream_ = changes.only_stream;
  if (metadata_.find_value(kRestoreRecordKey) != changes.restore_record)
    metadata_.apply_update({std::string(kRestoreRecordKey), changes.restore_record});
  health_ = changes.health;
}

void EpochTimeline::append_epoch(EpochSummary& summary, MonotonicTime now) {
  const bool is_empty = !summary.catalog && summary.metadata.empty() && summary.positions.empty();
  if (summary.catalog) newest_catalog_ = std::make_shared<Catalog>(*std::move(summary.catalog));
  auto watermarks = has_history() ? entries_.back().watermarks : nullptr;
  for (MetadataUpdate& update : summary.metadata) metadata_.apply_update(std::move(update));
  if (!watermarks || !summary.metadata.empty())
    watermarks = SourceWatermarks::read_metadata(metadata_, watermarks);
  const std::optional<std::string_view> time_mark = metadata_.find_value(kUnconfirmedTimeKey);
  entries_.push_back({summary.epoch, summary.timestamp, newest_catalog_, now, std::move(watermarks),
                      time_mark.has_value(), is_empty, parse_time_offset(time_mark)});
  if (summary.positions.empty()) return;
  const auto lock = streams_->lock_for_writing();
  StreamMap& histories = streams_->histories;
  for (StreamPosition& position : summary.positions) {
    // A base is sorted, so the hint saves its searches.
    const auto stream = histories.try_emplace(histories.end(), std::move(position.stream));
    changes_.emplace_back(summary.epoch, stream);
    if (!stream->second.empty()) last_changes_.erase({stream->second.back().epoch, stream->first});
    last_changes_.emplace(summary.epoch, stream->first);
    stream->second.push_back({summary.epoch, position.position, now});
  }
  only_stream_ = histories.size() == 1 ? std::string_view(histories.begin()->first) : "";
}

void EpochTimeline::advance_closed_epoch(Epoch epoch) {
  while (closed_index_ + 1 < entries_.size() && entries_[closed_index_ + 1].epoch <= epoch) {
    ++closed_index_;
  }
}

void EpochTimeline::advance_durable_epoch(Epoch epoch) {
  durable_epoch_ = std::max(durable_epoch_, std::min(epoch, get_newest_epoch()));
}

void EpochTimeline::advance_horizon(Epoch horizon) {
  for (; closed_index_ > 0 && entries_.front().epoch < horizon; --closed_index_) {
    entries_.pop_front();
  }
}

void EpochTimeline::discard_expired_changes() {
  const Epoch horizon = std::min(get_horizon(), mirror_horizon_.value_or(get_horizon()));
  if (changes_.empty() || changes_.front().first > horizon) return;
  const auto lock = streams_->lock_for_writing();
  for (; !changes_.empty() && changes_.front().first <= horizon; changes_.pop_front()) {
    const auto& [epoch, stream] = changes_.front();
    if (stream->second.front().epoch < epoch) stream->second.pop_front();
  }
}

const TimelineEntry* EpochTimeline::find_entry_from(Epoch epoch) const {
  if (!has_history() || epoch > get_newest_epoch()) return nullptr;
  if (epoch == get_closed_epoch()) return &get_closed_entry();
  return &*std::ranges::lower_bound(entries_, epoch, {}, &TimelineEntry::epoch);
}

Epoch EpochTimeline::find_last_equivalent_epoch() const {
  std::size_t index = closed_index_;
  while (index + 1 < entries_.size() && entries_[index + 1].is_empty &&
         entries_[index + 1].epoch <= durable_epoch_) {
    ++index;
  }
  return entries_[index].epoch;
}

bool EpochTimeline::is_closing_stalled(MonotonicTime now) const {
  const TimelineEntry* awaited = find_entry_from(get_durable_epoch() + 1);
  // The report of a partition that has caught up since arrives only with the next health update.
  const auto is_still_stalled = [&](const StalledPartition& stalled) {
    return stalled.newest_durable_epoch >= get_durable_epoch();
  };
  return awaited != nullptr &&
         (std::ranges::any_of(health_->stalled_partitions, is_still_stalled) ||
          now - awaited->receive_time >= kStallThreshold);
}

bool EpochTimeline::is_log_stalled(MonotonicTime now) const {
  return has_history() && now - entries_.back().receive_time >= 2 * kStallThreshold;
}

bool EpochTimeline::is_partition_stalled_below(PartitionId partition, Epoch epoch) const {
  if (epoch <= get_durable_epoch()) return false;
  return std::ranges::any_of(health_->stalled_partitions, [&](const StalledPartition& stalled) {
    return stalled.partition == partition && stalled.newest_durable_epoch < epoch;
  });
}

std::uint64_t EpochTimeline::get_position(std::string_view stream, Epoch epoch) const {
  const auto lock = streams_->lock_for_reading();
  const auto entry = streams_->histories.find(stream);
  if (entry == streams_->histories.end()) return 0;
  return get_position_at(entry->second, std::min(epoch, get_newest_epoch()));
}

std::vector<StreamSeq> EpochTimeline::list_positions(Epoch epoch) const {
  std::vector<StreamSeq> positions;
  epoch = std::min(epoch, get_newest_epoch());
  auto lock = streams_->lock_for_reading();
  std::size_t visited_count = 0;
  for (const auto& [stream, history] : streams_->histories) {
    const std::uint64_t position = get_position_at(history, epoch);
    if (position != 0 && !stream.starts_with(kRestoreStreamPrefix))
      positions.push_back({stream, position});
    if (++visited_count % kMaxStreamsPerLock == 0) {
      // The iterator stays valid, and a stream that is added meanwhile has no position at `epoch`.
      lock.unlock();
      lock = streams_->lock_for_reading();
    }
  }
  return positions;
}

const EpochTimeline::StreamMap& EpochTimeline::get_streams() const {
  GRAPH_CHECK(!is_mirror_, "a mirror at epoch {} reads the streams without a lock",
              get_newest_epoch());
  return streams_->histories;
}

std::vector<const EpochTimeline::StreamMap::value_type*> EpochTimeline::list_recent_streams(
    std::size_t max_count) const {
  std::vector<const StreamMap::value_type*> streams;
  for (auto change = last_changes_.rbegin();
       change != last_changes_.rend() && streams.size() < max_count; ++change) {
    streams.push_back(&*get_streams().find(change->second));
  }
  std::ranges::sort(streams, {}, &StreamMap::value_type::first);
  return streams;
}

std::optional<Epoch> EpochTimeline::find_epoch_with_position(std::string_view stream,
                                                             std::uint64_t position) const {
  if (position == 0) return Epoch();
  const auto lock = streams_->lock_for_reading();
  const auto entry = streams_->histories.find(stream);
  if (entry == streams_->histories.end() || entry->second.back().position < position)
    return std::nullopt;
  const Epoch epoch =
      std::ranges::lower_bound(entry->second, position, {}, &StreamChange::position)->epoch;
  return epoch <= get_newest_epoch() ? std::optional(epoch) : std::nullopt;
}

}  // namespace epochgraph
