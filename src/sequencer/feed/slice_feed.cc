#include "sequencer/feed/slice_feed.h"

#include <spdlog/spdlog.h>

#include <algorithm>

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
// With more storage servers, the members batch the reports for the leader. The epoch interval then
// exceeds the trip that this adds.
constexpr std::ptrdiff_t kMaxDirectReporterCount = 64;

}  // namespace

SliceFeed::SliceFeed(const ServerContext& context, const EpochHistory& history, SliceCache& cache,
                     const SequencerSettings& settings, SequencerCounters& counters)
    : context_(context),
      history_(history),
      cache_(cache),
      counters_(counters),
      max_epoch_bytes_(
          std::clamp<std::int64_t>(settings.max_delivery_bytes, 1, kMaxWholeEpochBytes)),
      schedule_(settings.delivery_spacing_us * 1us) {}

void SliceFeed::set_topology(const Topology& topology) {
  schedule_.set_topology(topology);
  allows_direct_reports_ =
      std::ranges::count(topology.servers, true, &ServerDescriptor::is_storage) <=
      kMaxDirectReporterCount;
}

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

void SliceFeed::remove_server(ServerId server) { record_report(server, {}); }

void SliceFeed::Subscription::record_delivery(const EpochPosition& last_position,
                                              std::uint64_t byte_count) {
  position = last_position;
  unconsumed_messages.emplace_back(position.epoch, byte_count);
  unconsumed_bytes += byte_count;
}

void SliceFeed::record_report(ServerId server, const ProgressReport& report) {
  if (report.direct_route) {
    direct_report_times_[server] = context_.loop.get_time();
  } else {
    direct_report_times_.erase(server);
  }
  const std::vector<SubscriptionProgress>& progress = report.subscriptions;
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

bool SliceFeed::has_subscription(ServerId server) const {
  const auto first = subscriptions_.lower_bound({server, 0});
  return first != subscriptions_.end() && first->first.first == server;
}

bool SliceFeed::contains_position(const EpochPosition& position) const {
  return history_.get_record(history_.find_index(position.epoch)).position == position;
}

bool SliceFeed::is_report_verified(ServerId server, const ProgressReport& report) const {
  if (report.direct_route && !has_subscription(server))
    return contains_position(report.direct_route->position);
  return std::none_of(subscriptions_.lower_bound({server, 0}),
                      subscriptions_.lower_bound({server + 1, 0}), [&](const auto& subscription) {
                        return subscription.second.position.epoch > history_.get_last_epoch();
                      });
}

MonotonicTime SliceFeed::send_epochs(Epoch closed_epoch) {
  const MonotonicTime now = context_.loop.get_time();
  const EpochPosition last_position = history_.get_state().position;
  MonotonicTime next_time = MonotonicTime::max();
  announce_commits(closed_epoch);
  for (auto current = subscriptions_.begin(); current != subscriptions_.end();) {
    auto& [key, subscription] = *current;
    next_time = std::min(next_time, update_previews(key, subscription, closed_epoch));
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
      if (subscription.position == last_position) {
        send_previews(key, subscription);
      } else {
        next_time = now;
      }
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
  if (!next.has_records || !history_.get_record(index).has_records ||
      next.position.epoch <= closed_epoch || subscription.partitions.empty()) {
    return next.commit_time;
  }
  return next.commit_time + schedule_.get_delay(std::ranges::min(subscription.partitions));
}

bool SliceFeed::verify_position(const Key& key, const Subscription& subscription) {
  const EpochPosition& position = subscription.position;
  if (contains_position(position)) return true;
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
                         .horizon = history_.get_state().horizon};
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
    DeliveredEpoch epoch{previous.position, record.position, record.timestamp,
                         is_digest_epoch(previous.timestamp, record.timestamp)};
    if (subscription.transfer) {
      delivery.part_count = subscription.transfer->part_count;
      byte_count += subscription.transfer->byte_count;
      subscription.transfer.reset();
    } else if (record.has_records) {
      const std::shared_ptr<const SliceCache::Slices> slices = cache_.find_slices(index + 1);
      if (slices == nullptr) break;
      if (slices->count_bytes(subscription.partitions) > max_epoch_bytes_) {
        if (!delivery.epochs.empty()) break;
        subscription.transfer = {slices};
        return send_part(key, subscription);
      }
      epoch.slices = slices->copy_slices(subscription.partitions, slice_buffers);
      for (const PartitionSlice& slice : epoch.slices) byte_count += slice.records.size();
    }
    if (record.catalog != previous.catalog) {
      epoch.catalog = *record.catalog;
      byte_count += kEpochOverheadBytes * record.catalog->topology.servers.size();
    }
    byte_count += kEpochOverheadBytes;
    delivery.epochs.push_back(std::move(epoch));
  }
  if (delivery.epochs.empty()) return false;
  delivery.leader = get_report_receiver();
  delivery.is_window_low = subscription.is_window_low(subscription.unconsumed_bytes + byte_count);
  context_.messenger.send_message(key.first, delivery);
  counters_.delivery_latency.record_duration(context_.loop.get_time() -
                                             history_.get_record(index).commit_time);
  subscription.record_delivery(delivery.epochs.back().position, byte_count);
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
