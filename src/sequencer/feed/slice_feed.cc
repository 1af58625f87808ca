#include "sequencer/feed/slice_feed.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "format/position_slice.h"
#include "sequencer/feed/position_slicer.h"

namespace epochgraph {
namespace {

constexpr std::uint64_t kMaxDeliveryBytes = std::uint64_t{1} << 20;
constexpr std::int64_t kMaxWholeEpochBytes = kMaxMessageBytes / 4;
constexpr std::uint64_t kMaxWindowBytes = std::uint64_t{32} << 20;
// A server that subscribes again has a new window, while its old deliveries may still be queued.
constexpr std::size_t kMaxQueuedBytes = std::size_t{8} << 20;
// Less than this may be just the current iteration's messages.
constexpr std::size_t kMinBacklogBytes = std::size_t{16} << 10;
constexpr std::uint64_t kEpochOverheadBytes = 64;
// Bounds the slicing that one message can cause.
constexpr std::uint64_t kMaxDeliveryLogBytes = std::uint64_t{4} << 20;
// A silent server is paused or has moved to another member.
constexpr Duration kPauseTimeout = 4 * kMaxReportInterval;
constexpr Duration kExpiryTimeout = 60s;
constexpr Duration kKeepaliveInterval = kSubscriptionTimeout / 4;
// After this, the member's disk may be blocked, so the subscriber should try another member.
constexpr Duration kMaxSlicingTime = 5s;
constexpr TimestampMs kDigestIntervalMs = 1000;

}  // namespace

SliceFeed::SliceFeed(const ServerContext& context, const EpochHistory& history, SliceCache& cache,
                     const SequencerSettings& settings, LatencyHistogram& delivery_latency)
    : context_(context),
      history_(history),
      cache_(cache),
      delivery_latency_(delivery_latency),
      max_epoch_bytes_(
          std::clamp<std::int64_t>(settings.max_delivery_bytes, 1, kMaxWholeEpochBytes)),
      schedule_(settings.delivery_spacing_us * 1us) {}

void SliceFeed::add_subscription(ServerId server, Subscribe request) {
  if (!request.partitions.empty()) request.partitions.push_back(kReplicatedSliceId);
  subscriptions_[{server, request.subscription_id}] = {
      .partitions = std::move(request.partitions),
      .window_bytes = std::clamp<std::uint64_t>(request.window_bytes, 1, kMaxWindowBytes),
      .position = request.after,
      .report_time = context_.loop.get_time(),
      .keepalive_time = context_.loop.get_time()};
}

void SliceFeed::remove_subscription(ServerId server, std::uint64_t subscription_id) {
  subscriptions_.erase({server, subscription_id});
}

void SliceFeed::remove_server(ServerId server) { record_consumption(server, {}); }

void SliceFeed::record_consumption(ServerId server,
                                   const std::vector<SubscriptionProgress>& progress) {
  auto current = subscriptions_.lower_bound({server, 0});
  while (current != subscriptions_.end() && current->first.first == server) {
    const auto listed =
        std::ranges::find(progress, current->first.second, &SubscriptionProgress::subscription_id);
    if (listed == progress.end()) {
      current = subscriptions_.erase(current);
      continue;
    }
    Subscription& subscription = (current++)->second;
    subscription.report_time = context_.loop.get_time();
    auto& messages = subscription.unconsumed_messages;
    for (; !messages.empty() && messages.front().first <= listed->consumed_epoch;
         messages.pop_front()) {
      subscription.unconsumed_bytes -= messages.front().second;
    }
  }
}

bool SliceFeed::is_ahead(ServerId server) const {
  return std::any_of(subscriptions_.lower_bound({server, 0}),
                     subscriptions_.lower_bound({server + 1, 0}), [&](const auto& subscription) {
                       return subscription.second.position.epoch > history_.get_last_epoch();
                     });
}

bool SliceFeed::has_subscription(ServerId server) const {
  const auto next = subscriptions_.lower_bound({server, 0});
  return next != subscriptions_.end() && next->first.first == server;
}

MonotonicTime SliceFeed::send_epochs(Epoch closed_epoch) {
  const MonotonicTime now = context_.loop.get_time();
  const EpochPosition last_position = history_.get_state().position;
  MonotonicTime next_time = MonotonicTime::max();
  for (auto current = subscriptions_.begin(); current != subscriptions_.end();) {
    auto& [key, subscription] = *current;
    const Duration silence = now - subscription.report_time;
    const bool is_idle = subscription.position == last_position ||
                         subscription.position.epoch > last_position.epoch ||
                         subscription.unconsumed_bytes >= subscription.window_bytes ||
                         silence >= kPauseTimeout;
    if (silence >= kExpiryTimeout || (!is_idle && !verify_position(key, subscription))) {
      current = subscriptions_.erase(current);
      continue;
    }
    ++current;
    if (silence < kPauseTimeout) send_keepalive(key, subscription, now);
    if (is_idle ||
        context_.messenger.get_network().get_queued_bytes(key.first) >= kMaxQueuedBytes) {
      continue;
    }
    if (const MonotonicTime due_time = compute_due_time(subscription, closed_epoch);
        due_time > now) {
      next_time = std::min(next_time, due_time);
    } else if (send_delivery(key, subscription, closed_epoch)) {
      subscription.slicing_start_time.reset();
      if (subscription.position != last_position) next_time = now;
    } else if (!subscription.slicing_start_time) {
      subscription.slicing_start_time = now;
    }
  }
  return next_time;
}

void SliceFeed::send_keepalive(const Key& key, Subscription& subscription, MonotonicTime now) {
  if (now - subscription.keepalive_time < kKeepaliveInterval) return;
  subscription.keepalive_time = now;
  const bool is_slicing =
      subscription.slicing_start_time && now - *subscription.slicing_start_time < kMaxSlicingTime;
  const bool has_epochs = !subscription.unconsumed_messages.empty() ||
                          subscription.position.epoch < history_.get_last_epoch();
  if (is_slicing || (has_epochs && context_.messenger.get_network().get_queued_bytes(key.first) >=
                                       kMinBacklogBytes)) {
    context_.messenger.send_message(key.first, DeliveryPending{key.second});
  }
}

MonotonicTime SliceFeed::compute_due_time(const Subscription& subscription,
                                          Epoch closed_epoch) const {
  const raft::LogIndex index = history_.find_index(subscription.position.epoch);
  const EpochRecord& next = history_.get_record(index + 1);
  // A lone write is not delayed, and neither is an epoch that queries already read.
  if (!next.has_records || !history_.get_epoch_record(index).has_records ||
      next.position.epoch <= closed_epoch || subscription.partitions.empty()) {
    return next.commit_time;
  }
  return next.commit_time + schedule_.get_delay(std::ranges::min(subscription.partitions));
}

bool SliceFeed::verify_position(const Key& key, const Subscription& subscription) {
  const EpochPosition& position = subscription.position;
  if (history_.contains_position(position)) return true;
  const EpochPosition& oldest = history_.get_record(history_.get_first_index()).position;
  const bool is_trimmed = position.epoch < oldest.epoch;
  if (!is_trimmed) {
    spdlog::error("server {} has an epoch {} that is not in the log", key.first, position.epoch);
  }
  context_.messenger.send_message(
      key.first,
      SubscriptionRefusal{key.second,
                          is_trimmed ? SubscriptionFailure::kTrimmed : SubscriptionFailure::kForked,
                          oldest, history_.get_catalog()});
  return false;
}

bool SliceFeed::send_delivery(const Key& key, Subscription& subscription, Epoch closed_epoch) {
  if (subscription.transfer && send_part(key, subscription)) return true;
  EpochDelivery delivery{.subscription_id = key.second,
                         .committed_epoch = history_.get_last_epoch(),
                         .closed_epoch = closed_epoch,
                         .horizon = history_.get_state().horizon,
                         .leader = {report_target_}};
  const std::uint64_t max_bytes =
      std::min(kMaxDeliveryBytes, subscription.window_bytes - subscription.unconsumed_bytes);
  std::uint64_t byte_count = 0;
  std::deque<std::string> slice_buffers;  // `delivery` points into them.
  raft::LogIndex index = history_.find_index(subscription.position.epoch);
  const std::uint64_t end_offset = history_.get_record(index).end_offset + kMaxDeliveryLogBytes;
  for (; index < history_.get_last_index() && byte_count < max_bytes && delivery.part_count == 0;
       ++index) {
    const EpochRecord& previous = history_.get_record(index);
    if (previous.end_offset >= end_offset) break;
    const EpochRecord& record = history_.get_record(index + 1);
    if (record.is_close_record) continue;
    DeliveredEpoch epoch{
        previous.position, record.position, record.timestamp,
        previous.timestamp / kDigestIntervalMs != record.timestamp / kDigestIntervalMs};
    std::string position_slice;
    if (subscription.transfer) {
      position_slice = subscription.transfer->slices->position_slice;
      delivery.part_count = subscription.transfer->part_count;
      byte_count += subscription.transfer->byte_count;
      subscription.transfer.reset();
    } else if (record.has_records) {
      const std::shared_ptr<const SliceCache::Slices> slices = cache_.find_slices(index + 1);
      if (slices == nullptr) break;
      std::uint64_t epoch_bytes = 0;
      for (const PartitionId partition : subscription.partitions) {
        epoch_bytes += slices->records.get_max_slice_size(partition);
      }
      if (epoch_bytes > max_epoch_bytes_) {
        if (!delivery.epochs.empty()) break;
        subscription.transfer = {slices};
        return send_part(key, subscription);
      }
      for (const PartitionId partition : subscription.partitions) {
        std::string slice = slices->records.copy_slice(partition);
        if (slice.empty()) continue;
        epoch.slices.push_back({partition, slice_buffers.emplace_back(std::move(slice))});
        byte_count += epoch.slices.back().records.size();
      }
      position_slice = slices->position_slice;
    } else {
      position_slice = encode_position_slice(record, nullptr);
    }
    if (!position_slice.empty() && !subscription.partitions.empty()) {
      byte_count += position_slice.size();
      epoch.slices.push_back(
          {kPositionSliceId, slice_buffers.emplace_back(std::move(position_slice))});
    }
    if (record.catalog != previous.catalog) {
      epoch.catalog = *record.catalog;
      byte_count += encode_to_string(*record.catalog).size();
    }
    byte_count += kEpochOverheadBytes;
    delivery.epochs.push_back(std::move(epoch));
  }
  if (delivery.epochs.empty()) return false;
  context_.messenger.send_message(key.first, delivery);
  delivery_latency_.record_duration(context_.loop.get_time() -
                                    history_.get_record(index).commit_time);
  subscription.position = delivery.epochs.back().position;
  subscription.unconsumed_messages.emplace_back(subscription.position.epoch, byte_count);
  subscription.unconsumed_bytes += byte_count;
  return true;
}

bool SliceFeed::send_part(const Key& key, Subscription& subscription) {
  PartTransfer& transfer = *subscription.transfer;
  const raft::LogIndex index = history_.find_index(subscription.position.epoch) + 1;
  for (; transfer.partition_index < subscription.partitions.size(); ++transfer.partition_index) {
    const PartitionId partition = subscription.partitions[transfer.partition_index];
    const std::string records = transfer.slices->records.copy_slice_part(
        partition, transfer.cursor, std::min(kMaxDeliveryBytes, max_epoch_bytes_));
    if (records.empty()) {
      transfer.cursor = {};
      continue;
    }
    context_.messenger.send_message(key.first,
                                    SlicePart{key.second, history_.get_record(index).position.epoch,
                                              transfer.part_count++, partition, records});
    transfer.byte_count += records.size();
    return true;
  }
  return false;
}

}  // namespace epochgraph
