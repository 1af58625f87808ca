// Splits the runs of a bulk load and delivers their parts to the replicas.
//
// A run succeeds once a majority of every partition has stored it. It also waits for the other
// servers, unless they have failed or are far behind, since a server that misses runs has to fetch
// them or the whole partition later.
// Threads: the event loop's.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "gateway/load/load_types.h"
#include "gateway/view/view_waiters.h"
#include "graph/bulk/build_memory.h"
#include "resources/memory_reservation.h"
#include "rpc/load_messages.h"

namespace epochgraph {

class RunSender {
 public:
  // Calls back once the view has the epoch of the command.
  using ChangeSubmitter = absl::AnyInvocable<void(ChangeLoad, MonotonicTime, StatusCallback)>;

  RunSender(const ServerContext& context, const GatewaySettings& settings, const ClusterView& view,
            ChangeSubmitter submit_change)
      : context_(context),
        settings_(settings),
        view_(view),
        submit_change_(std::move(submit_change)) {}

  void register_handlers();
  // `body` owns the records of `run`. `catalog` has the run's load.
  void send_run(LoadRun run, std::unique_ptr<std::string> body, const CatalogPtr& catalog,
                MonotonicTime deadline, StatusCallback callback);

 private:
  struct EncodedRun;
  struct Target {
    std::vector<PartitionId> partitions;
    MonotonicTime send_time;  // Of the next attempt.
    Duration timeout{};
    int failure_count = 0;
    Status status;  // Of the last attempt.
  };
  struct PendingRun {
    LoadRun input;
    std::shared_ptr<const std::string> body;  // Null once the delivery has started.
    CatalogPtr catalog;
    MonotonicTime deadline;
    StatusCallback callback;
    MemoryReservation reservation;  // Holds the size of the body.
    MemoryPriority priority{};      // Of the split.
    std::shared_ptr<const EncodedRun> encoded;
    std::map<ServerId, Target> targets;  // The servers that have not stored it.
    std::optional<MonotonicTime> majority_time;
  };

  static Status encode_run(const LoadRun& run, const Catalog& catalog, const BuildMemory& memory,
                           EncodedRun& encoded);
  Result<MemoryReservation> reserve_run_memory(MemoryPriority priority,
                                               std::size_t byte_count) const;
  CatalogPtr get_loaded_catalog(const CatalogPtr& catalog);
  void start_split(std::uint64_t id);
  // Splits the run again if the announcement demotes an index, whose values would otherwise go to
  // every server.
  void announce_run(std::uint64_t id);
  void start_delivery(std::uint64_t id);
  Status check_load_is_current(const PendingRun& run) const;
  void send_parts(std::uint64_t id, const PendingRun& run, ServerId server, Target& target);
  // Returns the outcome of the run, once it has one.
  std::optional<Status> find_outcome(PendingRun& run);
  void advance_run(std::uint64_t id);
  void finish_run(std::uint64_t id, Status status);
  void start_timer();
  void record_failure(ServerId server, Target& target, const Error& error);
  void handle_receipt(ServerId server, const RunReceipt& receipt);

  const ServerContext& context_;
  const GatewaySettings& settings_;
  const ClusterView& view_;
  ChangeSubmitter submit_change_;
  std::map<std::uint64_t, PendingRun> runs_;
  std::size_t pending_bytes_ = 0;
  CatalogPtr loaded_catalog_;  // The last result of make_loaded_catalog.
  // No run waits for these beyond its majorities, until they store a run again.
  std::set<ServerId> suspected_servers_;
  bool is_timer_running_ = false;
};

}  // namespace epochgraph
