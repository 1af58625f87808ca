// The in-memory, multi-version store of one partition. It reads no clock and does no I/O, and
// all long work runs in steps with a WorkBudget.
// Threads: one writer at a time. If other threads read, the writer holds get_latch() for each
// non-const call but the take_ functions, and readers hold it for each const call and Snapshot
// read. Invariant: a Snapshot of an epoch from the horizon to the applied epoch is a pure function
// of the epochs up to it. Steps of apply, maintenance, checkpoints and scans interleave freely.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/shared_latch.h"
#include "base/time.h"
#include "graph/hubs/fragment_load.h"
#include "graph/maintenance/maintenance_limits.h"
#include "graph/memory/memory_region.h"
#include "graph/memory/widening_allowance.h"
#include "graph/nodes/replicated_store_pool.h"
#include "graph/scan.h"
#include "graph/snapshot.h"
#include "model/catalog.h"
#include "model/index_statistics.h"

namespace epochgraph {

// Counts include elements that await their purge.
struct PartitionStatistics {
  std::uint64_t node_count = 0;
  std::uint64_t half_edge_count = 0;
  std::uint64_t tombstone_count = 0;
  std::uint64_t applied_record_count = 0;    // Since this object was created.
  std::uint64_t suppressed_event_count = 0;  // Likewise. Only one partition counts an event.
  std::uint64_t expired_half_count = 0;      // Likewise. Already expired when an upsert wrote them.
  std::uint64_t graph_bytes = 0;             // Reserved for nodes and edges, free space included.
  std::uint64_t graph_used_bytes = 0;
  std::uint64_t version_bytes = 0;
  std::uint64_t index_bytes = 0;
  std::uint64_t partial_aggregate_bytes = 0;
  std::uint64_t sliding_window_bytes = 0;
};

// An unsplit node that this partition owns, and its edge updates since the previous
// take_hub_candidates. They are estimated from a sample unless the node has thousands of edges.
struct HubCandidate {
  NodeKey key;
  std::uint64_t degree = 0;  // Over all its lists.
  std::uint64_t update_count = 0;
  double update_share = 0;          // Of the updates of all owned nodes.
  std::uint64_t degree_growth = 0;  // 0 if the degree has fallen.
};

struct IndexVerification {
  std::uint64_t element_count = 0;  // Nodes and half-edges.
  bool is_pass_complete = false;
};

class Partition {
 public:
  // The empty graph at epoch 0.
  Partition(PartitionId id, CatalogPtr initial_catalog);
  ~Partition();
  Partition(const Partition&) = delete;
  Partition& operator=(const Partition&) = delete;

  SharedLatch& get_latch() const { return *latch_; }
  // Needs no latch.
  PartitionId get_id() const;
  // The last completely applied epoch.
  Epoch get_applied_epoch() const;
  Epoch get_horizon() const;

  // Shares a copy of the replicated properties with the other partitions of `pool`, now if one has
  // the retained epochs, or else from a later epoch on. Repeatable. Requires that no reader runs.
  void join_pool(std::shared_ptr<ReplicatedStorePool> pool);
  // Without this call, edge blocks widen without a limit.
  void set_widening_allowance(std::shared_ptr<WideningAllowance> allowance);

  // Starts the successor of the applied epoch. `catalog` is null if it is unchanged. `records` is
  // this partition's slice and `replicated_records` the replicated one, in either SliceLayout. Both
  // must stay valid until apply_step returns true.
  void begin_epoch(Epoch epoch, TimestampMs timestamp, CatalogPtr catalog, std::string_view records,
                   std::string_view replicated_records = {});
  // True if the copy of the replicated properties lacks the epoch of begin_epoch.
  bool has_replicated_work() const;
  // Optional: does that part of apply_step, which may wait for the readers of other partitions,
  // without the latch.
  void apply_replicated_step(WorkBudget budget);
  // Returns true once the epoch is applied. A record costs about 50 units of `budget`, plus its
  // bytes.
  bool apply_step(WorkBudget budget);
  // The size of the records that apply_step(budget) would apply, or more.
  std::size_t count_step_record_bytes(WorkBudget budget) const;
  // begin_epoch and all its steps.
  void apply_epoch(Epoch epoch, TimestampMs timestamp, CatalogPtr catalog,
                   std::string_view records);

  // Fails with kSnapshotExpired below the horizon, and with kUnavailable above the applied epoch
  // or for a number that was never an epoch.
  Result<Snapshot> get_snapshot(Epoch epoch) const;
  Snapshot get_latest_snapshot() const;

  // Releases the epochs below `epoch`, but never the applied epoch. A lower value than before is
  // ignored. The caller keeps it at or below the epoch of every running scan and CheckpointWriter.
  void advance_horizon(Epoch epoch);
  // Maintenance purges dead and expired edges, compacts memory, and builds indexes and fragments.
  // Work appears only through apply, advance_horizon, other `limits` and the functions below.
  bool has_maintenance_work(const MaintenanceLimits& limits = {}) const;
  void run_maintenance_step(WorkBudget budget, const MaintenanceLimits& limits = {});
  DeferredMaintenance get_deferred_maintenance(const MaintenanceLimits& limits) const;
  // Makes maintenance sweep the tombstones without waiting for the horizon or for further epochs.
  void request_immediate_sweep();
  // Frees all indexes; maintenance builds them again once they fit. Requires that no scan is open.
  void discard_indexes();
  // One step of a pass that checks the indexes against the nodes and edges; kDataLoss if they
  // differ. The next call after a complete pass starts another. The writer needs no latch for it.
  Result<IndexVerification> verify_indexes(WorkBudget budget);

  // Only frees the versions below the horizon, which is a small part of maintenance.
  void release_expired_versions();
  // True if the partition may soon stall to create a region, unless add_region gives it one.
  bool needs_region() const;
  // Like needs_region, but also true before the first region, which add_region does not supply.
  bool may_create_region() const;
  void add_region(MemoryRegion resident_region);
  // True once this replica has built its fragment of a node in Catalog::split_nodes.
  bool is_fragment_ready(const NodeKey& key) const;
  // The newest applied epoch whose split nodes all have their fragments.
  Epoch get_prepared_epoch() const;
  // Returns the updated nodes with thousands of edges, and a sample of the other updated nodes,
  // in no specified order. The caller calls it periodically, since the sample grows until then.
  std::vector<HubCandidate> take_hub_candidates();
  // See FragmentLoadSampler.
  std::vector<FragmentLoad> take_fragment_loads(std::size_t max_count);

  PartitionStatistics get_statistics() const;
  // Bounds the further memory of partial aggregates. It needs no latch.
  void limit_cache_growth(std::uint64_t byte_count, std::uint64_t query_set_byte_count = 0);
  // The partial aggregates and sliding windows stay usable at `epoch`, a recently closed one, while
  // later epochs are applied. It replaces the previous pin, and needs no latch.
  void pin_cache_epoch(Epoch epoch);
  // The size of the partial aggregates and sliding windows. It needs no latch.
  std::uint64_t get_cache_bytes() const;
  // In ascending order, each BackgroundBuild::incarnation with a list whose log has received many
  // changes since the last call. Any thread may call it, without the latch.
  std::vector<std::uint64_t> take_changed_incarnations();
  // PartitionStatistics::graph_used_bytes, in constant time.
  std::uint64_t get_graph_used_bytes() const;
  // That without the branches and indexes of lists, which bounds the graph's part of a checkpoint.
  std::uint64_t estimate_checkpoint_bytes() const;
  // Omits the indexes that are being built.
  std::vector<IndexStatistics> take_index_statistics();

 private:
  friend class BulkBuilder;
  friend class CheckpointWriter;
  friend class CheckpointLoader;
  friend class ShardedApplier;
  struct Components;

  std::unique_ptr<Components> components_;
  std::unique_ptr<SharedLatch> latch_ = std::make_unique<SharedLatch>();
};

}  // namespace epochgraph
