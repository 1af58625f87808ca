// Builds the tiles and sliding windows of the stored query sets for all long lists of this server,
// and keeps them and those of recent other queries current without any read. The work runs on
// worker threads. See journal/design/aggregate-builds.md.
// Threads: the main loop's. The constructor's arguments outlive this object.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "storage/aggregates/aggregate_demand.h"
#include "storage/aggregates/aggregate_schedule.h"
#include "storage/hosting_catalog.h"
#include "storage/replica_set.h"
#include "storage/scheduling.h"

namespace epochgraph::storage {

class AggregateBuilder {
 public:
  AggregateBuilder(StorageContext& context, const HostingCatalog& hosting, ReplicaSet& replica_set);

  void start_service();
  void append_samples(MetricSamples& samples) const;
  // True if this server is about to take over the only replica of `partition`, and is still
  // building the aggregates of the stored query sets, for at most kMaxAggregateDelay.
  bool delays_move(PartitionId partition);

 private:
  struct ReplicaState {
    std::weak_ptr<Replica> replica;
    MonotonicTime creation_time;
    AggregateSchedule schedule;
    bool is_cold = true;  // See AggregateBuildState.
    bool is_searching = false;
    Epoch cold_build_epoch;           // The newest of the runs that ended while it was cold.
    std::uint64_t removal_count = 0;  // Of the demand, when the schedule last followed it.
    // As of the start of the last search for long lists.
    std::uint64_t searched_version = 0;  // Of the demand.
    std::uint64_t searched_record_count = 0;
    Epoch searched_catalog_version;
    MonotonicTime next_check_time;
    MonotonicTime next_search_time;  // For new records.
    std::optional<Epoch> next_pinned_epoch;
    MonotonicTime next_pin_time;
  };
  using StatePtr = std::shared_ptr<ReplicaState>;
  struct Job {
    StatePtr state;
    AggregateTaskPtr task;  // Null for a search.
  };
  // Runs one job at a time.
  struct Lane {
    explicit Lane(const QuerySettings& settings) : worker(settings) {}

    AggregateWorker worker;
    std::optional<Job> job;
    bool is_long = false;  // The job is no mere update.
    MonotonicTime start_time;
    std::uint64_t demand_version = 0;
    int run_count = 0;
    Epoch epoch;
    // The previous run's pin lasts until the next run has moved its result to a newer epoch.
    std::deque<EpochPin> pins;
  };

  void handle_request(ServerId sender, const AggregateRequest& request);
  void handle_use(const AggregateUse& use, std::string request);
  AggregateBuildState get_state(PartitionId partition, const AggregateRequest& request,
                                std::span<const QueryText> texts);
  bool is_built(const ReplicaState& state, std::span<const QueryText> texts) const;
  // Null unless the partition has a replica that serves reads.
  StatePtr find_state(PartitionId partition);
  AggregateSchedule::Clock read_clock(const Replica& replica) const;

  void schedule_jobs();
  static void pin_closed_epoch(ReplicaState& state, Replica& replica,
                               const AggregateSchedule::Clock& clock);
  void schedule_replica(const StatePtr& state, Replica& replica);
  // Returns true if the caller must start a search, which it records.
  bool begin_search(ReplicaState& state, const Replica& replica) const;
  void start_jobs();
  bool try_start_job(std::deque<Job>& queue, bool is_long);
  void start_run(Lane& lane, const ReplicaPtr& replica);
  void run_step(Lane& lane);
  void finish_step(Lane& lane, AggregateWorker::Progress progress);
  void finish_job(Lane& lane, const Replica& replica);

  StorageContext& context_;
  const HostingCatalog& hosting_;
  ReplicaSet& replica_set_;
  const MonotonicTime start_time_ = context_.loop.get_time();
  AggregateDemand demand_;
  std::map<PartitionId, StatePtr> states_;
  std::deque<Job> updates_;
  std::deque<Job> builds_;  // Searches first, then by descending length of the list.
  std::vector<std::unique_ptr<Lane>> lanes_;
  OwnedTimer timer_;
  MonotonicTime next_warning_time_;
};

}  // namespace epochgraph::storage
