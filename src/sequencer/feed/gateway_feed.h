// Serves gateways' feed subscriptions (rpc/gateway_messages.h) from the history.
// Ownership: the constructor's arguments outlive the feed.
#pragma once

#include <map>
#include <optional>

#include "rpc/server_context.h"
#include "sequencer/log/epoch_history.h"

namespace epochgraph {

class GatewayFeed {
 public:
  // Calls `on_ready` when send_updates has a new base to send.
  GatewayFeed(const ServerContext& context, const EpochHistory& history, Task on_ready)
      : context_(context), history_(history), on_ready_(std::move(on_ready)) {}

  void add_subscription(ServerId gateway, const FeedSubscribe& request);
  void remove_subscription(ServerId gateway) { subscriptions_.erase(gateway); }
  bool has_subscriptions() const { return !subscriptions_.empty(); }
  void set_health(ClusterHealth health);
  // Sends an update to each gateway for which there is a change. If `is_save_pending`, a new epoch
  // or close briefly waits for the next change of the saved epoch, because no query reads it
  // before. A new catalog does not wait.
  void send_updates(Epoch closed_epoch, const LeaderHint& hint, bool is_save_pending);
  // A request at `gateway` waits for the epochs that are committed now. The history may lack some
  // until the next call of send_updates.
  void expedite_update(ServerId gateway);

 private:
  struct Subscription {
    std::uint64_t id = 0;
    // What the gateway has been sent.
    std::optional<Epoch> epoch;
    Epoch closed_epoch;
    Epoch saved_epoch;
    std::uint64_t health_version = 0;
    MonotonicTime send_time = MonotonicTime::min();  // Of the last update.
    Epoch awaited_epoch;                             // See expedite_update.
    bool is_expedited = false;                       // Since the last call of send_updates.
  };

  bool is_update_due(const Subscription& subscription, Epoch closed_epoch,
                     bool is_save_pending) const;
  bool needs_base(const Subscription& subscription) const;
  // Summarizes the state at the horizon on a worker.
  void prepare_base();
  void send_update(ServerId gateway, Subscription& subscription, Epoch closed_epoch,
                   const LeaderHint& hint);

  const ServerContext& context_;
  const EpochHistory& history_;
  Task on_ready_;
  // For the subscriptions that need the whole state. Those that start at about the same time share
  // it.
  std::optional<EpochSummary> base_;
  MonotonicTime base_expiry_time_;
  bool is_preparing_base_ = false;
  std::map<ServerId, Subscription> subscriptions_;
  ClusterHealth health_;
  std::uint64_t health_version_ = 1;
};

}  // namespace epochgraph
