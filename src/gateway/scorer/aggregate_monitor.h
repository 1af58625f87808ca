// Has the storage servers build the aggregates of the stored query sets, and tells those who should
// wait for that: the readiness probe, the status, a bulk load, and the command that stores a set.
// Every wait is bounded. See journal/design/aggregate-builds.md.
// Threads: the main loop's. The constructor's arguments outlive this object.
#pragma once

#include <absl/functional/any_invocable.h>

#include <list>
#include <optional>

#include "gateway/scorer/aggregate_poll.h"
#include "gateway/scorer/cold_replicas.h"
#include "gateway/scorer/query_set.h"
#include "gateway/view/cluster_view.h"

namespace epochgraph {

class AggregateMonitor {
 public:
  AggregateMonitor(const ServerContext& context, ClusterView& view,
                   SharedColdReplicas& cold_replicas);

  // True while the checkouts of hubs would time out after this gateway's start, or after a load.
  // Cold replicas affect all gateways alike, so they never make one withdraw that has been serving.
  bool is_delaying_readiness() const;
  // True while the replicas of the load that was committed at `commit_epoch` are building. A
  // restore stores its sets after that commit, which makes this true again.
  bool is_delaying_load(Epoch commit_epoch) const;
  // See AggregatePoll. It includes the servers that are down.
  std::set<ServerId> list_cold_servers() const { return poll_.list_cold_servers(get_topology()); }
  // Builds the aggregates of those queries of `set` that no stored set has. `callback` gets
  // kBuilding if a replica is building or has not reported at `deadline`; the builds then last a
  // minute more. It gets kOversized if a replica lacks the memory, and otherwise kBuilt.
  void prepare_query_set(const QuerySet& set, MonotonicTime deadline,
                         absl::AnyInvocable<void(AggregateBuildState)> callback);

 private:
  struct Proposal {
    AggregatePoll poll;
    MonotonicTime deadline;
    absl::AnyInvocable<void(AggregateBuildState)> callback;
  };

  bool is_enabled() const;
  const Topology& get_topology() const;
  bool has_new_restored_sets() const;
  void handle_view();
  void handle_catalog();
  void handle_report(ServerId server, AggregateReport& report);
  void run_polls();
  void update_readiness();

  const ServerContext& context_;
  const ClusterView& view_;
  SharedColdReplicas& cold_replicas_;
  bool is_started_ = false;
  QuerySetTablePtr query_sets_;  // Those of `poll_`.
  CatalogPtr catalog_;           // Whose replicas `poll_` has been told of.
  AggregatePoll poll_{context_, false};
  AggregatePoll::Summary summary_;  // Of `poll_`.
  std::list<Proposal> proposals_;
  TimerId timer_;
  // Once, most partitions had a warm replica and no other was awaited, or the wait timed out.
  bool has_served_ = false;
  std::optional<MonotonicTime> cold_start_time_;  // Of the current wait before that.
  std::optional<MonotonicTime> load_start_time_;  // Until the last load's replicas are built.
};

}  // namespace epochgraph
