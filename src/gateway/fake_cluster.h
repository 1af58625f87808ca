// For tests: scripted sequencers and storage servers around the process of one gateway.
#pragma once

#include <functional>
#include <limits>
#include <map>
#include <set>
#include <vector>

#include "gateway/gateway.h"
#include "rpc/feed_cancellation.h"
#include "rpc/gateway_messages.h"
#include "rpc/read_messages.h"
#include "rpc/status_messages.h"
#include "rpc/uptime_messages.h"
#include "simulator/simulator.h"

namespace epochgraph {

// Servers 1 to 3 are sequencers, 4 is the gateway, and 5 to 7 hold the replicas of one partition.
// The sequencers share one log, to which the leader appends an epoch every 10 ms.
class FakeCluster {
 public:
  static constexpr ServerId kGateway{4};
  static constexpr auto kReplicas = std::to_array({ServerId(5), ServerId(6), ServerId(7)});

  struct ReplicaBehavior {
    ReadStatus status = ReadStatus::kOk;
    std::optional<Error> error;
    Duration delay{};
    bool defers_reads = false;
    bool holds_reads = false;
    std::vector<Epoch> read_epochs;
    int cancel_count = 0;
    std::optional<Epoch> last_durable_epoch;
  };

  explicit FakeCluster(ClusterVersion cluster_version = kNewestClusterVersion) {
    Catalog catalog = *catalog_;
    catalog.cluster_version = cluster_version;
    catalog_ = std::make_shared<Catalog>(std::move(catalog));
    log_.push_back({Epoch(0), 0, {}, *catalog_, {}});
    for (const ServerDescriptor& server : catalog_->topology.servers) {
      ServerContext& context = simulator.add_server(server.id, catalog_).start_process();
      context.messenger.register_handler<ServerReportRequest>(
          [&context](ServerId sender, ServerReportRequest&& request) {
            context.messenger.send_message(sender, ServerReport{request.request_id, "9.9", {}});
          });
      serve_uptime_requests(context);
      if (server.is_sequencer) add_sequencer(context);
      if (server.is_storage) add_storage(context);
    }
    run_tick();
  }

  ServerContext& get_gateway_context() { return simulator.get_server(kGateway).get_context(); }
  SimulatedLoop& get_loop(ServerId id) { return simulator.get_server(id).get_loop(); }
  Gateway& start_gateway(const GatewaySettings& settings = {}) {
    Gateway& gateway = simulator.get_server(kGateway).add_role<Gateway>(settings);
    GRAPH_CHECK(gateway.start().is_ok(), "the gateway did not start");
    run_for(100ms);
    return gateway;
  }
  void run_for(Duration duration) { simulator.scheduler.run_for(duration); }
  Duration get_elapsed_time() const { return simulator.scheduler.get_elapsed_time(); }
  Epoch get_committed_epoch() const { return log_.back().epoch; }

  Epoch commit_epoch(std::vector<StreamPosition> positions = {},
                     std::optional<Catalog> catalog = std::nullopt) {
    const Epoch epoch = get_committed_epoch() + 1;
    log_.push_back({epoch,
                    SimulatedLoop::kStartWallTime + get_elapsed_time() / 1ms,
                    std::move(positions),
                    std::move(catalog),
                    {}});
    if (is_closing) closed_epoch = epoch;
    return epoch;
  }

  Epoch commit_schema(const Schema& schema) {
    Catalog catalog = *apply_schema(*catalog_, schema);
    catalog.version = get_committed_epoch() + 1;
    catalog_ = std::make_shared<Catalog>(catalog);
    return commit_epoch({}, std::move(catalog));
  }

  void commit_metadata(MetadataUpdate update) {
    commit_epoch();
    log_.back().metadata.push_back(std::move(update));
  }

  void elect_leader(ServerId member) { hint = {hint.term + 1, member}; }

  Simulator simulator{1};
  LeaderHint hint{1, ServerId(1)};
  bool is_closing = true;
  bool is_feeding = true;
  Epoch closed_epoch;
  Epoch max_saved_epoch{std::numeric_limits<std::uint64_t>::max()};
  Epoch horizon;
  ClusterHealth health;
  std::optional<Error> batch_refusal;
  std::vector<ServerId> batch_receivers;
  std::map<ServerId, ReplicaBehavior> replicas;

 private:
  struct Subscription {
    std::uint64_t id = 0;
    std::optional<Epoch> last_epoch;
  };

  bool can_run(ServerId id) {
    return simulator.get_server(id).has_process() && !get_loop(id).is_paused();
  }

  void run_tick() {
    if (hint.leader && can_run(*hint.leader)) commit_epoch();
    for (auto& [member, subscription] : subscriptions_) {
      if (!is_feeding || !can_run(member)) continue;
      FeedUpdate update{.subscription_id = subscription.id,
                        .previous_epoch = subscription.last_epoch.value_or(Epoch()),
                        .closed_epoch = closed_epoch,
                        .saved_epoch = std::min(closed_epoch, max_saved_epoch),
                        .horizon = horizon,
                        .hint = hint,
                        .health = health};
      if (!subscription.last_epoch) update.base = log_.front();
      update.epochs.assign(
          log_.begin() + static_cast<std::ptrdiff_t>(update.previous_epoch.value) + 1, log_.end());
      subscription.last_epoch = get_committed_epoch();
      simulator.get_server(member).get_context().messenger.send_message(kGateway, update);
    }
    simulator.scheduler.schedule_task(10ms, [this] { run_tick(); });
  }

  SubmitReply accept_batch(const SubmitBatch& batch) {
    if (batch_refusal)
      return {batch.request_id, SubmitOutcome::kRefused, {}, 0, batch_refusal, hint};
    std::uint64_t& position = positions_[batch.stream];
    if (batch.last_position > position) {
      position = batch.last_position;
      commit_epoch({{batch.stream, position}});
    }
    return {batch.request_id, SubmitOutcome::kAccepted, get_committed_epoch(), position, {}, hint};
  }

  void add_sequencer(ServerContext& context) {
    Messenger& messenger = context.messenger;
    const ServerId id = context.server_id;
    messenger.register_handler<FeedSubscribe>([this, id](ServerId, FeedSubscribe&& request) {
      subscriptions_[id] = {request.subscription_id, request.after};
      if (request.after == kFeedCancellation.after) subscriptions_.erase(id);
    });
    messenger.register_handler<FreshnessProbe>(
        [this, id, &messenger](ServerId sender, FreshnessProbe&& probe) {
          FreshnessReply reply{probe.probe_id, std::nullopt, closed_epoch, hint};
          if (hint.leader == id) reply.committed_epoch = get_committed_epoch();
          messenger.send_message(sender, reply);
        });
    messenger.register_handler<SubmitBatch>([this, id, &messenger](ServerId sender,
                                                                   SubmitBatch&& batch) {
      batch_receivers.push_back(id);
      messenger.send_message(
          sender, hint.leader == id ? accept_batch(batch)
                                    : SubmitReply{.request_id = batch.request_id, .hint = hint});
    });
    messenger.register_handler<SubmitCommand>(
        [this, &messenger](ServerId sender, SubmitCommand&& request) {
          const Epoch epoch = commit_schema(std::get<ExtendSchema>(request.command).schema);
          messenger.send_message(sender,
                                 SubmitReply{request.request_id, SubmitOutcome::kAccepted, epoch});
        });
    messenger.register_handler<ClusterStatusRequest>(
        [this, &messenger](ServerId sender, ClusterStatusRequest&& request) {
          ClusterStatusReply reply{request.request_id, hint, get_committed_epoch(), closed_epoch};
          if (!health.stalled_partitions.empty()) reply.blocking_partition = PartitionId(0);
          for (const ServerId member : catalog_->topology.get_sequencers()) {
            reply.sequencers.push_back({member, ReplicaState::kServing, get_committed_epoch()});
          }
          for (const ServerId server : kReplicas) {
            const Epoch epoch = replicas[server].last_durable_epoch.value_or(closed_epoch);
            reply.replicas.push_back(
                {server, false, {PartitionId(0), ReplicaState::kServing, epoch, epoch}});
          }
          messenger.send_message(sender, reply);
        });
  }

  // A reply's payload is the request's.
  void add_storage(ServerContext& context) {
    ReplicaBehavior& behavior = replicas[context.server_id];
    context.messenger.register_handler<ReadCancel>(
        [&behavior](ServerId, ReadCancel&&) { ++behavior.cancel_count; });
    context.messenger.register_handler<ReadRequest>(
        [&context, &behavior](ServerId sender, ReadRequest&& request) {
          behavior.read_epochs.push_back(request.epoch);
          const std::uint64_t id = request.request_id;
          if (behavior.defers_reads) context.messenger.send_message(sender, ReadDeferred{id});
          if (behavior.holds_reads) context.messenger.send_message(sender, ReadHeld{id});
          context.loop.start_timer(behavior.delay, [&context, &behavior, sender, id,
                                                    payload = std::string(request.payload)] {
            context.messenger.send_message(sender, ReadReply{.request_id = id,
                                                             .status = behavior.status,
                                                             .payload = payload,
                                                             .error = behavior.error});
          });
        });
  }

  CatalogPtr catalog_ = make_initial_catalog({.gateway_count = 1});
  std::vector<EpochSummary> log_;  // Indexed by epoch.
  std::map<std::string, std::uint64_t> positions_;
  std::map<ServerId, Subscription> subscriptions_;
};

// The outcome of an asynchronous call, and the simulated time that it took.
template <typename T>
struct Outcome {
  std::optional<Result<T>> result;
  Duration elapsed{};

  auto make_callback(FakeCluster& cluster) {
    return [this, &cluster, start_time = cluster.get_elapsed_time()](Result<T> value) {
      GRAPH_CHECK(!result, "a callback ran twice");
      result = std::move(value);
      elapsed = cluster.get_elapsed_time() - start_time;
    };
  }
  Result<T>& wait_for_result(FakeCluster& cluster) {
    const bool is_done =
        cluster.simulator.scheduler.run_until([this] { return result.has_value(); }, 60s);
    GRAPH_CHECK(is_done, "a callback did not run within 60 s");
    return *result;
  }
};

}  // namespace epochgraph
