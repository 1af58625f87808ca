// Probes the gateways and storage servers of this site in turn. The round trips are part of this
// server's delay, and each probe and reply carries its sender's. So all gateways know all delays,
// at a rate of messages that does not grow with the cluster. The delays decide which replicas are
// read, and whether this gateway withdraws. See journal/design/slow-machines.md.
// Threads: the event loop's.
#pragma once

#include <map>
#include <vector>

#include "gateway/query/server_delays.h"
#include "gateway/status/gateway_directory.h"
#include "gateway/status/overload_meter.h"
#include "gateway/status/withdrawal_suspension.h"
#include "rpc/delay_meter.h"

namespace epochgraph {

class DelayMonitor {
 public:
  // Passes the counts of all front ends to its argument, on the event loop.
  using RequestCountFetcher = absl::AnyInvocable<void(absl::AnyInvocable<void(RequestCounts)>)>;

  // The referenced arguments outlive this object.
  DelayMonitor(const ServerContext& context, ClusterView& view, const GatewayDirectory& directory,
               SharedServerDelays& shared_delays, RequestCountFetcher fetch_request_counts);

  std::optional<Duration> get_delay() const { return meter_.get_delay(); }
  // See withdrawal_rule.h.
  bool is_withdrawn() const { return is_withdrawn_; }
  // `handler` runs when the gateway withdraws, and then at growing intervals until it returns.
  // It also runs once in each round of a WithdrawalSuspension.
  void set_withdrawal_handler(Task handler) { withdrawal_handler_ = std::move(handler); }

 private:
  // The minimum of the recent round trips, which is no delay. It follows a change of the route.
  class PeerDistance {
   public:
    // Returns the distance.
    Duration record_round_trip(Duration round_trip, MonotonicTime now);

   private:
    Duration previous_minimum_ = Duration::max();
    // Of the current period.
    Duration minimum_ = Duration::max();
    MonotonicTime start_time_;
    int round_trip_count_ = 0;
  };
  struct Peer {
    bool is_gateway = false;  // And not draining.
    DelayReport report;
    MonotonicTime receive_time;
    std::optional<MonotonicTime> probe_time;  // Of the unanswered probe.
    PeerDistance distance;
  };

  DelayReport make_report() const;
  void update_peers();
  // Returns null if `sender` is no peer.
  Peer* record_report(ServerId sender, const DelayReport& report);
  void handle_reply(ServerId sender, const DelayProbeReply& reply);
  void run_tick();
  Duration compute_quiet_probe_interval() const;
  void send_probe(MonotonicTime now);
  void expire_reports(MonotonicTime now);
  void publish_delays();
  void measure_overload(MonotonicTime now);
  void update_withdrawal(MonotonicTime now);

  const ServerContext& context_;
  const ClusterView& view_;
  const GatewayDirectory& directory_;
  SharedServerDelays& shared_delays_;
  DelayMeter meter_{context_.loop};
  CatalogPtr catalog_;
  std::map<ServerId, Peer> peers_;
  ServerId last_probed_server_ = context_.server_id;
  Duration median_gateway_delay_ = Duration::max();
  Duration median_storage_delay_ = Duration::max();  // Of the other peers.
  bool is_site_quiet_ = true;  // No known delay is long enough to affect a decision.
  MonotonicTime last_probe_time_;
  MonotonicTime next_update_time_;
  bool is_withdrawn_ = false;
  WithdrawalSuspension suspension_;
  RequestCountFetcher fetch_request_counts_;
  OverloadMeter overload_meter_;
  MonotonicTime next_fetch_time_;  // The maximum during a fetch.
  Task withdrawal_handler_;
  MonotonicTime next_handler_time_;
  Duration handler_interval_{};
};

}  // namespace epochgraph
