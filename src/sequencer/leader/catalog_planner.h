// The changes that a leader adds to the open epoch by itself: voters, the cluster version, replica
// moves, hubs, indexes, and the limit on the streams' hashes.
#pragma once

#include <optional>

#include "sequencer/indexes/index_backfill.h"
#include "sequencer/leader/catalog_memory_checker.h"
#include "sequencer/leader/catalog_tuner.h"
#include "sequencer/membership/outage_monitor.h"
#include "sequencer/membership/version_poll.h"

namespace epochgraph {

class CatalogPlanner : private LeaderDependencies {
 public:
  // `tail` and `memory_checker` outlive this object.
  CatalogPlanner(const LeaderDependencies& dependencies, LogTail& tail,
                 const CatalogMemoryChecker& memory_checker)
      : LeaderDependencies(dependencies), tail_(tail), memory_checker_(memory_checker) {}

  void handle_version(ServerId server, const VersionReply& reply) {
    version_poll_.record_reply(server, reply);
  }
  void handle_index_page(IndexPage page) { backfill_.handle_page(std::move(page)); }
  void handle_edge_page(EdgePageReply reply) { tuner_.handle_page(std::move(reply)); }
  void handle_hub_statistics(const HubStatistics& statistics) {
    tuner_.record_statistics(statistics, history.get_catalog());
  }
  void handle_statistics(const ReplicaStatistics& statistics) {
    tuner_.record_statistics(statistics);
  }
  const Outages& get_outages() const { return outage_monitor_.get_outages(); }
  // See CatalogTuner.
  void set_spare_memory(std::uint64_t byte_count) { tuner_.set_spare_memory(byte_count); }

  // A ready leader calls both for each epoch: the first when the open epoch has all its requests,
  // and the second with its entry. That adds the next pages of a promotion and a merge, if there is
  // room.
  void plan_epoch(MonotonicTime now);
  void extend_entry(EpochEntry& entry, absl::FunctionRef<bool()> may_grow,
                    HubMerge::AdmissionCheck admit_records);

 private:
  void undo_splits_of_deleted_nodes();
  void plan_periodic_changes(MonotonicTime now);
  // Makes the open epoch set kWindowBudgetKey to what every sequencer can hold.
  void plan_window_budget();
  // Makes the catalog changes that the open epoch's records require.
  void adapt_catalog_to_records(MonotonicTime now);

  LogTail& tail_;
  const CatalogMemoryChecker& memory_checker_;
  CatalogTuner tuner_{context, settings};
  IndexBackfill backfill_{context};
  VersionPoll version_poll_{context};
  OutageMonitor outage_monitor_{std::chrono::milliseconds(settings.rebuild_delay_ms)};
  std::optional<MonotonicTime> rebalance_start_time_;
  MonotonicTime next_planning_time_ = context.loop.get_time();
  MonotonicTime next_voter_planning_time_;
};

}  // namespace epochgraph
