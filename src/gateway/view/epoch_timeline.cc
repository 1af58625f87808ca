#include "gateway/view/epoch_timeline.h"

#include <algorithm>
#include <ranges>

#include "base/defect.h"
#include "gateway/scorer/query_set.h"
#include "rpc/metadata/restore_record.h"
#include "rpc/metadata/unconfirmed_time.h"

namespace epochgraph {

bool EpochTimeline::apply_update(FeedUpdate update, MonotonicTime now) {
  if (update.base && (!has_history() || update.base->epoch > get_newest_epoch())) {
    unrecorded_commands_.record_base(has_history() ? newest_catalog_.get() : nullptr, *update.base);
    entries_.clear();
    last_changes_.clear();
    // Views may still read the previous object.
    streams_ = writable_streams_ = std::make_shared<SharedStreams>();
    only_stream_.clear();
    metadata_ = {};
    query_sets_ = nullptr;
    changes_.clear();
    closed_index_ = 0;
    append_epoch(*update.base, now);
  }
  if (!has_history() || update.previous_epoch > get_newest_epoch()) return false;
  for (EpochSummary& summary : update.epochs) {
    if (summary.epoch <= get_newest_epoch()) continue;
    if (newest_catalog_) unrecorded_commands_.record_epoch(*newest_catalog_, summary);
    append_epoch(summary, now);
  }
  advance_durable_epoch(update.closed_epoch);
  const bool is_close_saved = is_defect_injected(Defect::kAcknowledgeUnrecordedClose);
  advance_closed_epoch(is_close_saved ? update.closed_epoch : update.saved_epoch);
  advance_horizon(update.horizon);
  discard_expired_changes();
  if (update.health) health_ = std::make_shared<ClusterHealth>(*std::move(update.health));
  return true;
}

TimelineChanges EpochTimeline::export_changes() {
  const std::size_t first_index = entries_.find_index_from(first_unexported_epoch_);
  first_unexported_epoch_ = get_newest_epoch() + 1;
  return {.new_entries = entries_.share_suffix(first_index),
          .closed_epoch = get_closed_epoch(),
          .horizon = get_horizon(),
          .streams = streams_,
          .only_stream = only_stream_,
          .restore_record = restore_record_,
          .health = health_,
          .query_sets = query_sets_};
}

void EpochTimeline::append_epoch(EpochSummary& summary, MonotonicTime now) {
  const bool is_empty = !summary.catalog && summary.metadata.empty() && summary.positions.empty();
  if (summary.catalog) newest_catalog_ = std::make_shared<Catalog>(*std::move(summary.catalog));
  auto watermarks = has_history() ? entries_.back().watermarks : nullptr;
  query_sets_ = apply_query_set_updates(std::move(query_sets_), summary.metadata);
  for (MetadataUpdate& update : summary.metadata) metadata_.apply_update(std::move(update));
  if (!watermarks || !summary.metadata.empty()) {
    watermarks = SourceWatermarks::read_metadata(metadata_, watermarks);
    restore_record_ = metadata_.find_value(kRestoreRecordKey);
  }
  const std::optional<std::string_view> time_mark = metadata_.find_value(kUnconfirmedTimeKey);
  entries_.push_back({summary.epoch, summary.timestamp, newest_catalog_, now, std::move(watermarks),
                      time_mark.has_value(), is_empty, parse_time_offset(time_mark)});
  if (summary.positions.empty()) return;
  const auto lock = writable_streams_->lock_for_writing();
  StreamHistories& histories = writable_streams_->histories;
  for (StreamPosition& position : summary.positions) {
    // A base is sorted, so the hint saves its searches.
    const auto stream = histories.try_emplace(histories.end(), std::move(position.stream));
    if (stream->second.empty()) writable_streams_->name_bytes += stream->first.size();
    changes_.emplace_back(summary.epoch, stream);
    if (!stream->second.empty()) last_changes_.erase({stream->second.back().epoch, stream->first});
    last_changes_.emplace(summary.epoch, stream->first);
    stream->second.push_back({summary.epoch, position.position, now});
  }
  only_stream_ = histories.size() == 1 ? std::string_view(histories.begin()->first) : "";
}

void EpochTimeline::discard_expired_changes() {
  const Epoch horizon = std::min(get_horizon(), view_horizon_.value_or(get_horizon()));
  if (changes_.empty() || changes_.front().first > horizon) return;
  const auto lock = writable_streams_->lock_for_writing();
  for (; !changes_.empty() && changes_.front().first <= horizon; changes_.pop_front()) {
    const auto& [epoch, stream] = changes_.front();
    if (stream->second.front().epoch < epoch) stream->second.pop_front();
  }
}

std::vector<const StreamHistories::value_type*> EpochTimeline::list_recent_streams(
    std::size_t max_count) const {
  std::vector<const StreamHistories::value_type*> streams;
  for (auto change = last_changes_.rbegin();
       change != last_changes_.rend() && streams.size() < max_count; ++change) {
    streams.push_back(&*get_streams().find(change->second));
  }
  std::ranges::sort(streams, {}, &StreamHistories::value_type::first);
  return streams;
}

}  // namespace epochgraph
