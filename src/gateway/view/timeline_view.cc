#include "gateway/view/timeline_view.h"

#include <algorithm>
#include <ranges>

namespace epochgraph {
namespace {

// Bounds the time for which list_positions blocks the main loop.
constexpr std::size_t kMaxStreamsPerLock = 256;
// Above the longest interval between two epochs. Time is part of an answer, through datetime() and
// the expiry of edges, so an epoch from before an outage is not equivalent to one from after it.
constexpr std::int64_t kMaxEquivalentTimeMs = 250;

}  // namespace

std::shared_lock<std::shared_mutex> SharedStreams::lock_for_reading() const {
  const std::lock_guard admission(admission_mutex_);
  return std::shared_lock(mutex_);
}

std::unique_lock<std::shared_mutex> SharedStreams::lock_for_writing() {
  const std::lock_guard admission(admission_mutex_);
  return std::unique_lock(mutex_);
}

std::uint64_t get_position_at(const StreamHistory& history, Epoch epoch) {
  if (history.back().epoch <= epoch) return history.back().position;
  const auto next = std::ranges::upper_bound(history, epoch, {}, &StreamChange::epoch);
  return next == history.begin() ? 0 : std::prev(next)->position;
}

void TimelineView::apply_changes(const TimelineChanges& changes) {
  if (streams_ != changes.streams) {
    streams_ = changes.streams;
    entries_.clear();
  }
  // The timeline may have dropped entries before it exported them.
  if (!entries_.append_suffix(changes.new_entries)) closed_index_ = 0;
  newest_catalog_ = entries_.back().catalog;
  advance_closed_epoch(changes.closed_epoch);
  advance_horizon(changes.horizon);
  only_stream_ = changes.only_stream;
  restore_record_ = changes.restore_record;
  health_ = changes.health;
  query_sets_ = changes.query_sets;
}

void TimelineView::advance_closed_epoch(Epoch epoch) {
  while (closed_index_ + 1 < entries_.size() && entries_[closed_index_ + 1].epoch <= epoch) {
    ++closed_index_;
  }
}

void TimelineView::advance_durable_epoch(Epoch epoch) {
  durable_epoch_ = std::max(durable_epoch_, std::min(epoch, get_newest_epoch()));
}

void TimelineView::advance_horizon(Epoch horizon) {
  for (; closed_index_ > 0 && entries_.front().epoch < horizon; --closed_index_) {
    entries_.pop_front();
  }
}

const TimelineEntry* TimelineView::find_entry_from(Epoch epoch) const {
  if (!has_history() || epoch > get_newest_epoch()) return nullptr;
  if (epoch == get_closed_epoch()) return &get_closed_entry();
  return &entries_[entries_.find_index_from(epoch)];
}

Epoch TimelineView::find_last_equivalent_epoch() const {
  std::size_t index = closed_index_;
  while (index + 1 < entries_.size() && entries_[index + 1].is_empty &&
         entries_[index + 1].epoch <= durable_epoch_ &&
         entries_[index + 1].timestamp - get_closed_entry().timestamp <= kMaxEquivalentTimeMs) {
    ++index;
  }
  return entries_[index].epoch;
}

bool TimelineView::is_closing_stalled(MonotonicTime now) const {
  const TimelineEntry* awaited = find_entry_from(get_durable_epoch() + 1);
  // The report of a partition that has caught up since arrives only with the next health update.
  const auto is_still_stalled = [&](const StalledPartition& stalled) {
    return stalled.newest_durable_epoch >= get_durable_epoch();
  };
  return awaited != nullptr &&
         (std::ranges::any_of(health_->stalled_partitions, is_still_stalled) ||
          now - awaited->receive_time >= kStallThreshold);
}

bool TimelineView::is_log_stalled(MonotonicTime now) const {
  return has_history() && now - entries_.back().receive_time >= 2 * kStallThreshold;
}

bool TimelineView::is_partition_stalled_below(PartitionId partition, Epoch epoch) const {
  if (epoch <= get_durable_epoch()) return false;
  // While one replica follows the log, each report lacks the epochs that it has applied since.
  const auto follows_log = [&](Epoch replica_epoch) {
    const TimelineEntry* awaited = find_entry_from(replica_epoch + 1);
    return replica_epoch > get_durable_epoch() && awaited != nullptr &&
           entries_.back().receive_time - awaited->receive_time < kStallThreshold;
  };
  return std::ranges::any_of(health_->stalled_partitions, [&](const StalledPartition& stalled) {
    return stalled.partition == partition && stalled.newest_durable_epoch < epoch &&
           !follows_log(stalled.newest_durable_epoch);
  });
}

std::uint64_t TimelineView::get_position(std::string_view stream, Epoch epoch) const {
  const auto lock = streams_->lock_for_reading();
  const auto entry = streams_->histories.find(stream);
  if (entry == streams_->histories.end()) return 0;
  return get_position_at(entry->second, std::min(epoch, get_newest_epoch()));
}

std::vector<StreamSeq> TimelineView::list_positions(Epoch epoch) const {
  std::vector<StreamSeq> positions;
  epoch = std::min(epoch, get_newest_epoch());
  auto lock = streams_->lock_for_reading();
  positions.reserve(streams_->histories.size());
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

std::pair<std::size_t, std::size_t> TimelineView::measure_streams() const {
  const auto lock = streams_->lock_for_reading();
  return {streams_->histories.size(), streams_->name_bytes};
}

std::optional<Epoch> TimelineView::find_epoch_with_position(std::string_view stream,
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
