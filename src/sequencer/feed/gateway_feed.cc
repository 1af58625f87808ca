#include "sequencer/feed/gateway_feed.h"

#include <algorithm>

#include "rpc/feed_cancellation.h"
#include "sequencer/membership/identity_records.h"

namespace epochgraph {
namespace {

constexpr Duration kHeartbeatInterval = 90ms;
// An update that no query can read yet waits for one that it can: at least this long, and longer if
// it would go to many gateways.
constexpr Duration kMinUpdateDelay = 20ms;
constexpr Duration kUpdateDelayPerGateway = 500us;
constexpr std::size_t kMaxQueuedBytes = std::size_t{4} << 20;
// Of epochs and stream positions in one update.
constexpr std::size_t kMaxItemCount = 50'000;
// Of catalogs and metadata in one update. One epoch is always sent whole.
constexpr std::size_t kMaxUpdateBytes = std::size_t{1} << 20;
constexpr Duration kBaseLifetime = 2s;

std::size_t count_variable_bytes(const EpochSummary& summary) {
  std::size_t byte_count = summary.catalog ? encode_to_string(*summary.catalog).size() : 0;
  for (const auto& [key, value] : summary.metadata)
    byte_count += key.size() + (value ? value->size() : 0);
  return byte_count;
}

}  // namespace

void GatewayFeed::add_subscription(ServerId gateway, const FeedSubscribe& request) {
  if (request.after == kFeedCancellation.after) return remove_subscription(gateway);
  subscriptions_[gateway] = {.id = request.subscription_id,
                             .epoch = request.after,
                             .awaited_epoch = history_.get_last_epoch()};
}

void GatewayFeed::expedite_update(ServerId gateway) {
  const auto found = subscriptions_.find(gateway);
  if (found != subscriptions_.end()) found->second.is_expedited = true;
}

void GatewayFeed::set_health(ClusterHealth health) {
  if (health == health_) return;
  health_ = std::move(health);
  ++health_version_;
}

bool GatewayFeed::is_update_due(const Subscription& subscription, Epoch closed_epoch,
                                bool is_save_pending) const {
  if (subscription.saved_epoch != history_.get_state().closed_epoch ||
      subscription.epoch < std::max(subscription.awaited_epoch, history_.get_catalog().version) ||
      subscription.health_version != health_version_) {
    return true;
  }
  const bool has_change =
      subscription.epoch != history_.get_last_epoch() || subscription.closed_epoch != closed_epoch;
  const Duration max_delay =
      is_save_pending ? std::clamp<Duration>(kUpdateDelayPerGateway * std::ssize(subscriptions_),
                                             kMinUpdateDelay, kHeartbeatInterval)
                      : Duration();
  return context_.loop.get_time() >=
         subscription.send_time + (has_change ? max_delay : kHeartbeatInterval);
}

void GatewayFeed::send_updates(Epoch closed_epoch, const LeaderHint& hint, bool is_save_pending) {
  const MonotonicTime now = context_.loop.get_time();
  if (base_ && (now >= base_expiry_time_ || base_->epoch < history_.get_first_retained_epoch()))
    base_.reset();
  bool has_sent_base = false;
  for (auto& [gateway, subscription] : subscriptions_) {
    if (std::exchange(subscription.is_expedited, false))
      subscription.awaited_epoch = history_.get_last_epoch();
    if (subscription.epoch > history_.get_last_epoch()) continue;
    if (!is_update_due(subscription, closed_epoch, is_save_pending) ||
        context_.messenger.get_network().get_queued_bytes(gateway) >= kMaxQueuedBytes) {
      continue;
    }
    if (needs_base(subscription)) {
      if (!base_) prepare_base();
      // Encoding one base for each gateway in the same iteration could delay heartbeats.
      if (!base_ || std::exchange(has_sent_base, true)) continue;
    }
    send_update(gateway, subscription, closed_epoch, hint);
    subscription.send_time = now;
  }
}

bool GatewayFeed::needs_base(const Subscription& subscription) const {
  return subscription.epoch <
         std::max(history_.get_state().horizon, history_.get_first_retained_epoch());
}

void GatewayFeed::prepare_base() {
  if (std::exchange(is_preparing_base_, true)) return;
  const auto summary = std::make_shared<EpochSummary>();
  context_.loop.run_on_worker(
      WorkerQueue::kCompute,
      [summary, cluster_version = history_.get_catalog().cluster_version,
       state = history_.capture_state(history_.find_retained_index(history_.get_state().horizon))] {
        *summary = state.summarize_state();
        std::erase_if(summary->metadata, is_identity_update);
        // Epoch 0 has the configured catalog, whose version an older gateway cannot decode.
        Catalog& catalog = summary->catalog.value();
        catalog.cluster_version = std::min(catalog.cluster_version, cluster_version);
      },
      [this, summary] {
        is_preparing_base_ = false;
        base_ = std::move(*summary);
        base_expiry_time_ = context_.loop.get_time() + kBaseLifetime;
        on_ready_();
      });
}

void GatewayFeed::send_update(ServerId gateway, Subscription& subscription, Epoch closed_epoch,
                              const LeaderHint& hint) {
  const Epoch horizon = history_.get_state().horizon;
  FeedUpdate update{.subscription_id = subscription.id, .hint = hint};
  // The update borrows the base.
  if (needs_base(subscription)) update.base = std::move(base_);
  raft::LogIndex index =
      history_.find_retained_index(update.base ? update.base->epoch : *subscription.epoch);
  update.previous_epoch = history_.get_retained_record(index).position.epoch;
  for (std::size_t item_count = 0, byte_count = 0; index < history_.get_last_index() &&
                                                   item_count < kMaxItemCount &&
                                                   byte_count < kMaxUpdateBytes;) {
    if (history_.get_retained_record(++index).is_close_record) continue;
    update.epochs.push_back(history_.summarize_epoch(index));
    std::erase_if(update.epochs.back().metadata, is_identity_update);
    byte_count += count_variable_bytes(update.epochs.back());
    item_count += 1 + update.epochs.back().positions.size();
  }
  const Epoch last_epoch = history_.get_retained_record(index).position.epoch;
  update.closed_epoch = std::min(closed_epoch, last_epoch);
  update.saved_epoch = std::min(history_.get_state().closed_epoch, last_epoch);
  update.horizon = std::min(horizon, last_epoch);
  if (subscription.health_version != health_version_) update.health = health_;
  context_.messenger.send_message(gateway, update);
  if (update.base) base_ = std::move(update.base);
  subscription.epoch = last_epoch;
  subscription.closed_epoch = update.closed_epoch;
  subscription.saved_epoch = update.saved_epoch;
  subscription.health_version = health_version_;
}

}  // namespace epochgraph
