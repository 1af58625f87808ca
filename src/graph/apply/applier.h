// Applies epochs: decodes the records, and decides from the catalog which parts of each one this
// partition stores. The digest covers each record and what it found in the owned nodes, which is
// logical state. It excludes fragments, whose contents depend on the progress of their build, and
// stored strings, so that a record costs no more than its own size.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <bitset>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "graph/adjacency/edge_writer.h"
#include "graph/apply/node_shard.h"
#include "graph/apply/prefetcher.h"
#include "graph/apply/suppression_filter.h"
#include "graph/hubs/stale_row_remover.h"
#include "graph/nodes/node_writer.h"
#include "graph/partition.h"
#include "graph/store.h"
#include "model/property_merger.h"

namespace epochgraph::graph_internal {

class Applier {
 public:
  // With one of several shards, `store` has the nodes and half-edges of `shard`, and no fragments.
  // The records then have no upsert_node of another shard, and no delete of a divided node.
  explicit Applier(Store& store, NodeShard shard = {})
      : store_(store), shard_(shard), edge_writer_(store), node_writer_(store) {}

  void begin_epoch(Epoch epoch, TimestampMs timestamp, CatalogPtr catalog, std::string_view records,
                   std::string_view replicated_records);
  // Every few records, it admits the readers of `latch`, unless that is null.
  bool apply_step(WorkBudget budget, SharedLatch* latch = nullptr);

  // The size of the records that apply_step(budget) would decode, or more.
  std::size_t count_step_record_bytes(WorkBudget budget) const;

  std::uint64_t get_record_count() const { return record_count_; }
  // Each suppressed event is counted by one partition.
  std::uint64_t get_suppressed_count() const { return suppressed_count_; }
  // The half-edges that had already expired when an upsert wrote them.
  std::uint64_t get_expired_half_count() const { return expired_half_count_; }
  // See Partition::take_hub_candidates.
  std::vector<HubCandidate> take_hub_candidates();

 private:
  // A step decodes this many records, follows the links to their rows together, and applies them.
  static constexpr std::size_t kGroupSize = 20;
  static constexpr std::size_t kMaxDeleteRunLength = 48;

  // The half of an edge that is listed under the owned node `node`.
  struct HalfEdge {
    NodeKey node;
    NodeKey neighbor;
    AdjacencyKey list;
    EdgeKey key;
    bool is_mirrored = false;  // The neighbor has a fragment here.
  };
  struct NodeActivity {
    std::uint64_t update_count = 0;
    std::uint64_t first_degree = 0;
    std::uint64_t degree = 0;  // At the last counted update, when the record was in the CPU cache.
  };
  struct DecodedRecord {
    static constexpr std::size_t kMaxTargetCount = 4;  // Each half may have a mirror.

    Record record;  // Of a keyed delete, only the operation is set.
    NodeKey node;
    // The owned endpoint of an upsert_edge that is suppressed or stored elsewhere; `node` is then
    // its key.
    const NodeReference* created_endpoint = nullptr;
    bool replaces_edge = false;  // The record is an EdgeCopyKind::kReplace.
    std::size_t half_count = 0;
    std::array<HalfEdge, 2> halves;
    // Empty unless an edge record has a string: then the hash_string of each such update.
    absl::InlinedVector<std::uint64_t, 16> text_hashes;
    std::size_t target_count = 0;
    std::array<PrefetchTarget, kMaxTargetCount> targets;
  };

  bool is_applied_here(const NodeKey& key) const {
    return store_.is_owner(key) && shard_.contains_node(key);
  }
  bool is_half_applied_here(const NodeKey& node, const NodeKey& neighbor) const {
    return store_.is_owner(node) && shard_.contains_half(node, neighbor);
  }
  // Derives the members that describe the schema from store_.catalog.
  void read_schema();
  // Applies up to kMaxDeleteRunLength consecutive node deletes, and returns their number.
  // `scratch` is overwritten.
  std::size_t apply_delete_run(Record& scratch);
  void apply_node_delete(const NodeKey& key);
  void decode_next_record(DecodedRecord& decoded, PrefetchBatch& batch);
  // If the decoded upsert is suppressed, reduces it to its remaining effect and returns true.
  bool suppress_upsert(DecodedRecord& decoded);
  // Sets DecodedRecord::text_hashes, and starts to prefetch from the dictionaries.
  void hash_strings(DecodedRecord& decoded, PrefetchBatch& batch) const;
  void prefetch_group(std::span<DecodedRecord> group, PrefetchBatch& batch) const;
  void apply_group(std::span<const DecodedRecord> group, SharedLatch* latch);
  void apply_record(const DecodedRecord& decoded);
  void upsert_owned_node(const Record& record, const NodeKey& key);
  void upsert_half(const DecodedRecord& decoded, const HalfEdge& half);
  bool is_half_live(const HalfEdge& half);
  void delete_half(const HalfEdge& half);
  NodeRecord* ensure_owned_node(const NodeKey& key, const Scalar& id);
  void count_update(const NodeRecord& node, const AdjacencyList& list);
  void add_to_digest(std::uint64_t value);
  // `text_hashes` is as in DecodedRecord, but may also be empty if there is a string.
  void add_to_digest(std::span<const PropertyUpdate> updates,
                     std::span<const std::uint64_t> text_hashes = {});
  void add_row_to_digest(RowSpan row, EdgeTypeId edge_type, bool skips_dropped);

  Store& store_;
  const NodeShard shard_;
  EdgeWriter edge_writer_;
  NodeWriter node_writer_;
  PropertyMerger merger_;
  SuppressionFilter suppressions_{store_.replicated};
  CatalogPtr catalog_;                         // The following three describe it.
  std::bitset<kMaxLabelCount> merged_labels_;  // See needs_merger.
  std::bitset<kMaxEdgeTypeCount> merged_types_;
  std::bitset<kMaxEdgeTypeCount> dropped_types_;
  std::optional<EpochState> next_;                    // The epoch that is being applied.
  std::optional<StaleRowRemover> stale_row_remover_;  // Precedes the first records of a merge.
  ByteReader records_{{}};
  WorkBudget budget_ = 0;  // Of the running step.
  std::uint64_t record_count_ = 0;
  std::uint64_t suppressed_count_ = 0;
  std::uint64_t expired_half_count_ = 0;
  // The half-edge updates of the live owned nodes, and of all; sampled for short lists.
  absl::flat_hash_map<NodeKey, NodeActivity> node_activities_;
  std::uint64_t total_update_count_ = 0;
};

}  // namespace epochgraph::graph_internal
