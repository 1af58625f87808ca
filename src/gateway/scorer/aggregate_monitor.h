// Has the storage servers build the aggregates of the stored query sets, and tells those who should
// wait for that: the readiness probe, a bulk load, and the command that stores a set. Every wait is
// bounded. See journal/design/aggregate-builds.md.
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

  // True while the checkouts would time out after a restart. That of one partition alone leaves a
  // serving gateway ready.
  bool is_delaying_readiness() const;
  // True while the replicas of the load that was committed at `commit_epoch` are building.
  bool is_delaying_load(Epoch commit_epoch) const;
  // Builds the aggregates of those queries of `set` that no stored set has. `callback` gets false
  // if a replica is still building at `deadline`; the builds then continue for a minute.
  void prepare_query_set(const QuerySet& set, MonotonicTime deadline,
                         absl::AnyInvocable<void(bool)> callback);

 private:
  struct Proposal {
    AggregatePoll poll;
    MonotonicTime deadline;
    absl::AnyInvocable<void(bool)> callback;
  };

  bool is_enabled() const;
  const Topology& get_topology() const;
  void handle_view();
  void handle_report(ServerId server, AggregateReport& report);
  void run_polls();
  void update_readiness();

  const ServerContext& context_;
  const ClusterView& view_;
  SharedColdReplicas& cold_replicas_;
  bool is_started_ = false;
  QuerySetTablePtr query_sets_;  // Those of `poll_`.
  AggregatePoll poll_{context_, false};
  AggregatePoll::Summary summary_;  // Of `poll_`.
  std::list<Proposal> proposals_;
  TimerId timer_;
  bool has_first_reports_ = false;  // Each server has answered this gateway, or timed out.
  bool was_warm_ = false;           // All partitions have once had a warm replica.
  std::optional<MonotonicTime> cold_start_time_;
  std::optional<MonotonicTime> load_start_time_;  // Until the last load's replicas are built.
};

}  // namespace epochgraph
