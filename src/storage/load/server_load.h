// One storage server's work for one bulk load: it stores runs, repairs them once the load is
// sealed, builds its partitions, and gives each a checkpoint of the commit epoch.
//
// Until the commit epoch, the server's replicas are empty and follow the log, so an abort only has
// to destroy this object. A partition's runs are removed once its checkpoint is durable.
// Threads: the event loop's.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>

#include "rpc/log_messages.h"
#include "storage/load/run_repair.h"

namespace epochgraph::storage {

// The epoch that commits a load.
struct LoadCommitEpoch {
  EpochPosition position;
  TimestampMs timestamp = 0;
  CatalogPtr catalog;
};

// Receives a partition whose checkpoint of the commit epoch is durable, or null if the server
// cannot build the committed graph.
using InstallCallback = absl::AnyInvocable<void(std::unique_ptr<Partition>)>;

class ServerLoad {
 public:
  // `catalog` has a load, and `partitions` is not empty.
  ServerLoad(StorageContext& context, CatalogPtr catalog, std::span<const PartitionId> partitions);
  // Cancels a running build. Leaves the files.
  ~ServerLoad();

  Epoch get_begin_epoch() const { return catalog_->load->begin_epoch; }
  bool has_partition(PartitionId partition) const { return partitions_.contains(partition); }
  std::vector<PartitionId> list_partitions() const;
  std::vector<std::string> list_run_paths() const { return store_.list_paths(); }

  // `catalog` is newer, and has the same load.
  void set_catalog(CatalogPtr catalog);
  // Starts the work that has become possible. Also called periodically.
  void advance_load();
  // Requires has_partition. `callback` runs later.
  void install_partition(PartitionId partition, const LoadCommitEpoch& commit,
                         InstallCallback callback);
  // Frees the partition's memory and runs, unless its checkpoint is being written.
  void remove_partition(PartitionId partition);
  // True from a lack of memory or disk space until the next finished build or checkpoint.
  bool is_waiting() const { return waiting_work_.has_value(); }

  void handle_delivery(ServerId sender, const RunDelivery& delivery);
  void handle_repair_request(ServerId sender, RunRepairRequest request);
  void handle_repair_reply(const RunRepairReply& reply);
  LoadReport make_report(const LoadReportRequest& request) const;

 private:
  struct PartitionState {
    // Null before the build, and while a worker writes the checkpoint.
    std::unique_ptr<Partition> graph;
    std::optional<std::uint64_t> state_hash;
    std::uint64_t checkpoint_bytes = 0;  // An upper estimate.
    InstallCallback install_callback;
  };

  // These accept kReplicatedSliceId.
  bool has_all_runs(PartitionId partition) const;
  bool lacks_runs(PartitionId partition) const;
  void update_repair(PartitionId partition);
  Status check_repair(PartitionId partition) const;
  void discard_runs(PartitionId partition);
  BuildInput make_build_input(PartitionId partition) const;
  void handle_failure(PartitionId partition, const Error& error);

  std::size_t compute_thread_count(PartitionId partition) const;
  // Large partitions are built one at a time on all CPUs, and small ones side by side.
  void start_builds();
  // Returns false if the partition is being built, or if too few CPUs are free.
  bool reserve_build_threads(PartitionId partition);
  void start_replicated_build();
  void start_partition_build(PartitionId partition);
  std::uint64_t estimate_install_disk_bytes() const;
  void advance_install(PartitionId partition, PartitionState& state);
  void write_checkpoint(PartitionId partition, PartitionState& state);
  void finish_install(PartitionId partition, std::unique_ptr<Partition> graph);

  StorageContext& context_;
  CatalogPtr catalog_;  // The newest one up to the commit epoch, as far as it is known.
  std::optional<LoadCommitEpoch> commit_;
  RunStore store_;
  std::map<PartitionId, PartitionState> partitions_;
  std::map<PartitionId, RunRepair> repairs_;
  // Keeps the seal epoch, since a partition may be built after others have applied later epochs.
  std::shared_ptr<graph_internal::ReplicatedPin> replicated_pin_;
  // Of the running builds, by partition or kReplicatedSliceId.
  std::map<PartitionId, std::size_t> build_thread_counts_;
  std::size_t checkpoint_count_ = 0;  // Of those that are being written.
  std::uint64_t checkpoint_bytes_ = 0;
  // A lack of memory or disk space, which delays builds and checkpoints until `retry_time_`.
  Status resource_status_;
  Status input_status_;  // An error if the rows contradict what their loaders have declared.
  MonotonicTime retry_time_;
  std::optional<WaitingWork> waiting_work_;
  const std::shared_ptr<std::atomic<bool>> is_cancelled_ = std::make_shared<std::atomic<bool>>();
  TaskScope scope_;
};

}  // namespace epochgraph::storage
