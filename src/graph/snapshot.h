// Reads of one partition at one epoch.
// Threads: the partition's.
// Ownership: a Snapshot is a cheap value, valid until the horizon passes its epoch. A NodeView and
// the text of every returned Scalar are valid until the next non-const call on the Partition. An
// EdgeView and the text of its id are valid during the visitor's call. Visitors may start other
// reads.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "graph/memory/prefetch.h"
#include "graph/scan.h"
#include "model/catalog.h"

namespace epochgraph {
namespace graph_internal {
class BlockVisitor;
struct EdgeRowView;
struct EpochState;
class NodeRecord;
struct Store;
}  // namespace graph_internal

struct DistinctCount;
struct DistinctOptions;
struct LongList;
struct LongListCursor;
class Snapshot;
struct Suppression;
struct SuppressionTime;

struct PrefetchKey {
  const Snapshot* snapshot = nullptr;
  NodeKey node;
  const AdjacencyKey* list = nullptr;  // If set, its first edges are loaded too.
  bool has_filters = false;            // The list's scan has property filters.
  // If set, it receives the range of those edges, which the caller prefetches shortly before the
  // scan. The blocks of many keys exceed the misses that a CPU overlaps, so it would stall.
  graph_internal::MemoryRange* postponed_edges = nullptr;
};

class NodeView {
 public:
  NodeView() = default;

  // False if the node was not found.
  explicit operator bool() const { return record_ != nullptr; }
  const NodeKey& get_key() const;
  Scalar get_id() const;
  // Calls with increasing `property` decode the record once in total.
  Scalar get_property(PropertyId property) const;

 private:
  friend class Snapshot;
  NodeView(const graph_internal::Store* store, const graph_internal::EpochState* state,
           const graph_internal::NodeRecord* record)
      : store_(store), state_(state), record_(record) {}

  const graph_internal::Store* store_ = nullptr;
  const graph_internal::EpochState* state_ = nullptr;
  const graph_internal::NodeRecord* record_ = nullptr;
  // The latest values of the properties from `first_unread_id_`.
  mutable std::string_view unread_properties_;
  mutable std::uint32_t first_unread_id_ = ~std::uint32_t{0};
};

// Decodes each field on demand.
class EdgeView {
 public:
  explicit EdgeView(const graph_internal::EdgeRowView& row) : row_(row) {}

  NodeKey get_neighbor() const;
  // Null if the edge type declares no id.
  Scalar get_id() const;
  Scalar get_property(PropertyId property) const;

  const graph_internal::EdgeRowView& get_row() const { return row_; }

 private:
  const graph_internal::EdgeRowView& row_;
};

// A visitor returns false to suspend the scan; the cursor is then after the visited element.
using NodeVisitor = absl::FunctionRef<bool(const NodeView&)>;
using EdgeVisitor = absl::FunctionRef<bool(const EdgeView&)>;

// Every scan runs until cursor.is_done(), the visitor returns false, or `budget` is not positive.
class Snapshot {
 public:
  Snapshot(const graph_internal::Store& store, const graph_internal::EpochState& state)
      : store_(&store), state_(&state) {}

  PartitionId get_partition_id() const;
  Epoch get_epoch() const;
  TimestampMs get_timestamp() const;
  const CatalogPtr& get_catalog() const;
  // A hash of the effects of the records of up to a minute before this epoch. Equal on all replicas
  // of a partition that have the same version, whatever their maintenance and checkpoints did.
  std::uint64_t get_digest() const;
  // 0 if the digest is not comparable, because it continues one of another version.
  std::uint32_t get_digest_version() const;

  // Finds a node that this partition owns.
  NodeView find_node(const NodeKey& key) const;
  // Reads a property in Catalog::replicated_properties of any node. Null if there is no such node.
  Scalar get_replicated_property(const NodeKey& key, PropertyId property) const;
  // As get_replicated_property and count_neighbor_read for up to 64 keys of one label, with their
  // cache misses overlapped. Calls `visitor(index, value)` for each value that is not null.
  void read_replicated_property(std::span<const NodeKey> keys, PropertyId property,
                                absl::FunctionRef<void(std::size_t, const Scalar&)> visitor) const;
  // One shard of the unexpired deadlines of the nodes of all partitions, in no specified order.
  static constexpr std::size_t kSuppressionShardCount = 512;
  std::vector<Suppression> read_suppressions(LabelId label, std::size_t shard_index) const;
  // True if the node with the suppression key `key` has a deadline after `time`.
  bool is_suppressed(const NodeKey& key, const SuppressionTime& time) const;
  // Prefetches that property of the neighbors of `edge` and of the next edges of its scan.
  // Returns the number of those edges.
  std::size_t prefetch_replicated_property(const EdgeView& edge, PropertyId property) const;
  // Adds a read of any property to IndexStatistics::read_count.
  void count_neighbor_read(const NodeKey& key, PropertyId property) const;

  // Visits the nodes of `label` that this partition owns.
  // While `*prefetched_list` is set, which the visitor may change, that list of the next nodes is
  // loaded into the CPU cache.
  void scan_nodes(LabelId label, ScanCursor& cursor, WorkBudget& budget, NodeVisitor visitor,
                  const std::optional<AdjacencyKey>* prefetched_list = nullptr,
                  const NodePrefilter* prefilter = nullptr) const;
  // Visits those of them that match `filter`, in no specified order. Exact for any property: it
  // filters a scan of the label if the property has no index, or if the index is being built.
  // Requires can_scan_index(label, filter.property, cursor). With IndexOrder::kAny it does the same
  // if many of the nodes match. The filter's far end may be narrowed between calls. A scan of
  // the label may skip the nodes that the result of `get_prefilter`, which may be null, rejects.
  void scan_index(
      LabelId label, const PropertyFilter& filter, ScanCursor& cursor, WorkBudget& budget,
      NodeVisitor visitor, IndexOrder order = IndexOrder::kAny,
      absl::FunctionRef<const NodePrefilter*()> get_prefilter = [] { return nullptr; }) const;
  // False if `cursor` is inside an index that this replica had not built by this epoch. The caller
  // must then decline the read, so that another replica serves it.
  bool can_scan_index(LabelId label, PropertyId property, const ScanCursor& cursor) const;

  // False if `key` is split at this epoch and this replica had not built its fragment by then.
  // The caller must then decline the read, so that another replica serves it.
  bool can_scan_edges(const NodeKey& key) const;
  // False if `cursor` is from a replica that orders the edges of `edge_type` differently.
  bool can_resume_edge_scan(EdgeTypeId edge_type, const ScanCursor& cursor) const;
  // False while this replica reorders them, when a cursor is valid only at its own epoch.
  bool has_stable_edge_order(EdgeTypeId edge_type) const;
  // Visits the edges of a node that this partition owns, or this partition's fragment of a split
  // node. A node that does not exist has no edges. Requires can_scan_edges(scan.node). Throws
  // kUnavailable unless can_resume_edge_scan, so that another replica serves the read. An
  // ascending scan offers `block_visitor` the blocks that scan.folder does not take.
  void scan_edges(const EdgeScan& scan, ScanCursor& cursor, WorkBudget& budget, EdgeVisitor visitor,
                  graph_internal::BlockVisitor* block_visitor = nullptr) const;

  // Counts the distinct neighbors or values of the edges that scan_edges would visit, until
  // count.is_done() or `budget` is not positive. The fragments of a split node have disjoint
  // neighbors. Ignores scan.batch.
  void advance_distinct_count(const EdgeScan& scan, const DistinctOptions& options,
                              DistinctCount& count, WorkBudget& budget) const;
  // All steps of advance_distinct_count, so it may overdraw `budget`.
  std::optional<std::uint64_t> count_neighbors(const EdgeScan& scan, std::size_t max_key_count,
                                               WorkBudget& budget) const;

  // A constant-time estimate, from the latest state and including entries that await their purge.
  std::uint64_t estimate_degree(const NodeKey& key, const AdjacencyKey& list) const;

  // Appends the lists of the nodes and fragments of `label` that have `min_block_count` full blocks
  // in the latest state, some of them possibly twice. Returns true once it has visited all nodes.
  bool find_long_lists(LabelId label, std::size_t min_block_count, LongListCursor& cursor,
                       WorkBudget& budget, std::vector<LongList>& lists) const;

  // From a sample of the latest values of `property`, which is no string, in the list of `scan`.
  ValueDistribution estimate_distribution(const EdgeScan& scan, PropertyId property) const;

  // Loads what later reads of `keys` need into the CPU cache, overlapping the cache misses. Best
  // with 4 to 64 keys. Keys that are not stored in their snapshot are ignored.
  static void prefetch_keys(std::span<const PrefetchKey> keys);

 private:
  friend class GraphHasher;

  // The record that has the lists of scan.node, or null.
  const graph_internal::NodeRecord* find_edge_record(const EdgeScan& scan) const;

  const graph_internal::Store* store_;
  const graph_internal::EpochState* state_;
};

}  // namespace epochgraph
