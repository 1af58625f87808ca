// The part of SliceFeed that sends epochs during their commit (rpc/preview_messages.h).
#include <algorithm>

#include "sequencer/feed/slice_feed.h"

namespace epochgraph {
namespace {

// The member's notice is only a fallback, so it waits this long to share a write with a preview.
constexpr Duration kMaxNoticeDelay = 20ms;
constexpr Duration kDirectReporterTimeout = 2 * kMaxReportInterval;

}  // namespace

CommitNotice SliceFeed::make_notice(const EpochPosition& position, Epoch closed_epoch) const {
  return {std::nullopt, position, closed_epoch, history_.get_state().horizon,
          get_report_receiver()};
}

void SliceFeed::announce_commits(Epoch closed_epoch) {
  const raft::LogIndex last_index = history_.get_last_index();
  const raft::LogIndex previous_index = std::exchange(announced_index_, last_index);
  if (previous_index == last_index) return;
  const MonotonicTime min_report_time = context_.loop.get_time() - kDirectReporterTimeout;
  std::erase_if(direct_report_times_,
                [&](const auto& entry) { return entry.second < min_report_time; });
  if (leader_ != context_.server_id) return;
  const raft::LogIndex new_count =
      last_index - std::max(previous_index, history_.get_first_index());
  for (raft::LogIndex index = last_index - std::min<raft::LogIndex>(new_count, kMaxPreviewCount);
       index < last_index; ++index) {
    const EpochRecord& record = history_.get_record(index + 1);
    if (!record.has_records) continue;
    const CommitNotice notice = make_notice(record.position, closed_epoch);
    for (const auto& [server, report_time] : direct_report_times_)
      context_.messenger.send_message(server, notice);
  }
}

MonotonicTime SliceFeed::update_previews(const Key& key, Subscription& subscription,
                                         Epoch closed_epoch) {
  const MonotonicTime now = context_.loop.get_iteration_time();
  auto& previews = subscription.previews;
  for (; !previews.empty() && contains_position(previews.front().position); previews.pop_front()) {
    subscription.record_delivery(previews.front().position, previews.front().byte_count);
    subscription.notice_time = std::min(subscription.notice_time, now + kMaxNoticeDelay);
  }
  // The notice must precede the EpochDelivery of the next epoch.
  const bool needs_delivery = subscription.position != history_.get_state().position;
  if (needs_delivery) previews.clear();
  const bool has_previewed = !needs_delivery && send_previews(key, subscription);
  if (subscription.notice_time != MonotonicTime::max() &&
      (needs_delivery || has_previewed || now >= subscription.notice_time)) {
    CommitNotice notice = make_notice(subscription.position, closed_epoch);
    notice.subscription_id = key.second;
    context_.messenger.send_message(key.first, notice);
    subscription.notice_time = MonotonicTime::max();
  }
  return subscription.notice_time;
}

bool SliceFeed::send_previews(const Key& key, Subscription& subscription) {
  if (!direct_report_times_.contains(key.first) || subscription.partitions.empty() ||
      schedule_.get_delay(std::ranges::min(subscription.partitions)) > Duration()) {
    return false;
  }
  auto& previews = subscription.previews;
  const std::size_t previous_count = previews.size();
  std::uint64_t used_bytes = subscription.unconsumed_bytes;
  for (const Preview& preview : previews) used_bytes += preview.byte_count;
  for (const SliceCache::UncommittedEpoch& epoch : cache_.get_uncommitted_epochs()) {
    if (epoch.header.previous !=
        (previews.empty() ? subscription.position : previews.back().position))
      continue;
    const auto slices = cache_.find_cached_slices(epoch.id);
    if (slices == nullptr) break;
    const std::uint64_t byte_count = slices->count_bytes(subscription.partitions);
    used_bytes += byte_count;
    if (byte_count > max_epoch_bytes_ || subscription.is_window_low(used_bytes)) break;
    EpochPreview preview{key.second, epoch.header};
    std::deque<std::string> slice_buffers;
    preview.epoch.slices = slices->copy_slices(subscription.partitions, slice_buffers);
    context_.messenger.send_message(key.first, preview);
    previews.push_back({epoch.header.position, byte_count});
  }
  return previews.size() > previous_count;
}

}  // namespace epochgraph
