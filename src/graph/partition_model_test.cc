// Compares random reads with a reference graph, while apply, maintenance, checkpoints and the scans
// themselves advance in small, randomly interleaved steps. GRAPH_TEST_SEEDS sets the seed count,
// and --gtest_random_seed the first seed.
#include <gtest/gtest.h>

#include <cstdlib>
#include <deque>
#include <functional>
#include <list>

#include "base/defect.h"
#include "graph/hubs/test_merge_driver.h"
#include "graph/replay/sharded_applier.h"
#include "graph/test_workload.h"
#include "model/slicer.h"

namespace epochgraph::graph_test {
namespace {

using Rows = std::vector<std::string>;

struct LoggedEpoch {
  Epoch epoch;
  TimestampMs timestamp;
  CatalogPtr catalog;
  std::vector<std::string> slices;
  std::shared_ptr<const ReferenceGraph> graph;
  std::map<PartitionId, std::uint64_t> digests;
  std::map<PartitionId, std::uint64_t> graph_hashes;
  std::map<PartitionId, std::string> shared_slices;  // In SliceLayout::kShared.
  std::map<PartitionId, std::uint64_t> suppressed_counts;
};

// A scan or checkpoint in progress, which pins its epoch.
struct Task {
  std::size_t log_index;
  std::function<bool()> run_step;  // Returns true when finished.
};

struct Replica {
  std::unique_ptr<Partition> partition;
  std::size_t horizon_index = 0;
  std::size_t applied_index = 0;
  bool is_applying = false;
  std::uint64_t suppressed_count = 0;  // Before the epoch that is being applied.
  std::list<Task> tasks;
  std::vector<std::string> checkpoint;  // The last complete one.
  std::size_t checkpoint_index = 0;
};

struct Coverage {
  std::size_t edge_row_count = 0;
  std::size_t fragment_row_count = 0;
  std::size_t node_row_count = 0;
  std::size_t declined_scan_count = 0;
  std::size_t declined_cursor_count = 0;
  std::size_t restart_count = 0;
  std::size_t sharded_epoch_count = 0;
  std::size_t division_count = 0;
  std::size_t compared_hash_count = 0;
  MergeCoverage merges;
};

template <typename Element>
std::string format_element(const NodeKey& key, const Scalar& id, const Element& element,
                           const std::vector<PropertyDefinition>& definitions) {
  std::string row = format_key(key) + " " + format_scalar(id);
  for (PropertyId property; property.value < definitions.size(); ++property) {
    if (definitions[property.value].is_hidden()) continue;
    const Scalar value = element.get_property(property);
    if (!value.is_null()) row += fmt::format(" {}={}", property, format_scalar(value));
  }
  return row;
}

std::uint64_t sum_replicated_bytes(Partition& partition) {
  std::uint64_t total = 0;
  for (const IndexStatistics& index : partition.take_index_statistics()) total += index.value_bytes;
  return total;
}

struct ModelOptions {
  bool has_schema_changes = false;
  bool is_memory_short = false;
  bool removes_splits = false;
  bool replays_in_shards = false;
};

class ModelCheck {
 public:
  ModelCheck(std::uint64_t seed, Coverage& coverage, const ModelOptions& options = {})
      : partition_count_(1 + seed % 3),
        workload_(seed, partition_count_),
        coverage_(coverage),
        min_retained_epoch_count_(seed % 4 == 0 ? 60 : 0),
        maintenance_period_(seed % 5 == 2 ? 20 : 1),
        options_(options) {
    if (options.has_schema_changes) workload_.enable_schema_changes();
    const auto catalog = std::make_shared<const Catalog>(workload_.get_catalog());
    log_.push_back({Epoch(), 0, catalog, {}, std::make_shared<ReferenceGraph>()});
    replicas_.resize(2 * partition_count_);
    for (std::uint32_t index = 0; index < replicas_.size(); ++index) {
      replicas_[index].partition = std::make_unique<Partition>(PartitionId(index / 2), catalog);
      replicas_[index].partition->join_pool(pool_);
      limit_widening(replicas_[index]);
    }
  }

  // Returns the first difference, or an empty string.
  std::string run_check() {
    while (log_.size() < 120 && failure_.empty()) {
      append_epoch();
      // Replicas that share replicated values overtake each other within an epoch.
      for (int round = 0; round < 10; ++round) {
        for (Replica& replica : replicas_) {
          if (replica.applied_index + 1 < log_.size()) run_random_step(replica);
        }
      }
      for (Replica& replica : replicas_) {
        while (replica.applied_index + 1 < log_.size()) run_random_step(replica);
        merges_.read_page(*replica.partition);
      }
    }
    for (Replica& replica : replicas_) {
      while (!replica.tasks.empty()) run_task_step(replica);
      if (failure_.empty()) check_garbage_collected(replica);
    }
    std::uint64_t suppressed_count = 0;
    for (const LoggedEpoch& logged : log_) {
      for (const auto& [partition, count] : logged.suppressed_counts) suppressed_count += count;
    }
    check_equal(suppressed_count, log_.back().graph->suppressed_count, "suppressed_event_count",
                log_.size() - 1);
    return failure_;
  }

 private:
  WorkBudget choose_budget() { return workload_.choose_from<WorkBudget>({1, 100, 1000, 5000}); }

  void check_equal(const auto& actual, const auto& expected, std::string_view subject,
                   std::size_t log_index) {
    if (actual == expected || !failure_.empty()) return;
    failure_ =
        fmt::format("{} at epoch {}: {:.2000} instead of {:.2000}", subject, log_[log_index].epoch,
                    testing::PrintToString(actual), testing::PrintToString(expected));
  }

  void append_epoch() {
    LoggedEpoch next{log_.back().epoch + (workload_.choose_one_in(10) ? 3 : 1), 0,
                     log_.back().catalog};
    const bool has_merge_change = merges_.change_catalog(next.epoch);
    if (workload_.begin_epoch(next.epoch) || has_merge_change)
      next.catalog = std::make_shared<const Catalog>(workload_.get_catalog());
    next.timestamp = workload_.get_timestamp();
    ReferenceGraph graph = *log_.back().graph;
    if (next.catalog != log_.back().catalog)
      graph.change_catalog(*log_.back().catalog, *next.catalog, next.timestamp);
    graph.expire_edges(*next.catalog, next.timestamp);
    std::string records;
    for (auto count = workload_.choose_from<int>({0, 3, 30, 200}); count > 0; --count) {
      const Record record = workload_.make_record();
      graph.apply_record(record, *next.catalog, next.timestamp);
      append_record(record, records);
      // Half of the deletes keep the split, as below cluster version 3.
      if (options_.removes_splits && workload_.choose_one_in(2) &&
          workload_.undo_split_if_deleted(record, next.epoch)) {
        next.catalog = std::make_shared<const Catalog>(workload_.get_catalog());
      }
    }
    const std::string copies = merges_.seal_epoch(next.epoch, records);
    const std::array sequences{std::string_view(records)};
    const SlicedRecords contained(sequences, *next.catalog, SliceLayout::kSelfContained, copies);
    const SlicedRecords shared(sequences, *next.catalog, SliceLayout::kShared, copies);
    for (PartitionId id; id.value < partition_count_; ++id) {
      next.slices.push_back(contained.copy_slice(id));
      next.shared_slices[id] = shared.copy_slice(id);
    }
    next.shared_slices[kReplicatedSliceId] = shared.copy_slice(kReplicatedSliceId);
    next.graph = std::make_shared<const ReferenceGraph>(std::move(graph));
    log_.push_back(std::move(next));
  }

  // The two replicas of a partition then differ in their blocks.
  void limit_widening(Replica& replica) {
    if (options_.is_memory_short && (&replica - replicas_.data()) % 2 == 0)
      replica.partition->set_widening_allowance(std::make_shared<WideningAllowance>(0));
  }

  void run_maintenance_step(Partition& partition) {
    MaintenanceLimits limits;
    if (options_.is_memory_short) {
      limits.may_purge_early = workload_.choose_one_in(4);
      if (workload_.choose_one_in(20)) limits.spare_bytes = 0;
      if (workload_.choose_one_in(50)) partition.request_immediate_sweep();
    }
    partition.run_maintenance_step(choose_budget(), limits);
    if (const auto step = partition.verify_indexes(1000); !step)
      ADD_FAILURE() << step.get_error().message;
  }

  void run_random_step(Replica& replica) {
    const std::size_t choice = workload_.choose_index(100);
    if (choice < 25) {
      run_apply_step(replica);
    } else if (choice < 45) {
      if (workload_.choose_one_in(maintenance_period_)) run_maintenance_step(*replica.partition);
    } else if (choice < 50) {
      advance_horizon(replica);
    } else if (choice < 85) {
      run_task_step(replica);
    } else if (choice == 85 && workload_.choose_one_in(4)) {
      restart_replica(replica);
    } else if (replica.tasks.size() < 4) {
      start_task(replica);
    }
  }

  void run_apply_step(Replica& replica) {
    LoggedEpoch& next = log_[replica.applied_index + 1];
    Partition& partition = *replica.partition;
    if (!replica.is_applying)
      replica.suppressed_count = partition.get_statistics().suppressed_event_count;
    if (!replica.is_applying && workload_.choose_one_in(3)) {
      partition.begin_epoch(next.epoch, next.timestamp, next.catalog,
                            next.slices[partition.get_id().value]);
    } else if (!replica.is_applying) {
      partition.begin_epoch(next.epoch, next.timestamp, next.catalog,
                            next.shared_slices[partition.get_id()],
                            next.shared_slices[kReplicatedSliceId]);
    }
    replica.is_applying = !partition.apply_step(choose_budget());
    if (replica.is_applying) return;
    next.suppressed_counts[partition.get_id()] =
        partition.get_statistics().suppressed_event_count - replica.suppressed_count;
    const std::uint64_t digest = partition.get_latest_snapshot().get_digest();
    ++replica.applied_index;
    if (!options_.replays_in_shards || partition.get_latest_snapshot().get_digest_version() != 0) {
      check_equal(digest, next.digests.try_emplace(partition.get_id(), digest).first->second,
                  "digest", replica.applied_index);
    }
    if (const auto hasher = create_hasher(replica, replica.applied_index)) {
      check_graph_hash(replica, replica.applied_index, finish_hash(std::move(*hasher)));
    }
  }

  // Null for two epochs in three, and if the replica lacks a fragment, which a server's never does.
  std::shared_ptr<GraphHasher> create_hasher(const Replica& replica, std::size_t index) const {
    const Snapshot snapshot = *replica.partition->get_snapshot(log_[index].epoch);
    const auto has_fragment = [&](const SplitNode& node) {
      return snapshot.can_scan_edges(node.key);
    };
    if (index % 3 != 0 || !std::ranges::all_of(log_[index].catalog->split_nodes, has_fragment))
      return nullptr;
    return std::make_shared<GraphHasher>(snapshot,
                                         GraphSample{index, index % 2 == 0 ? 100U : 1'000'000U});
  }

  void check_graph_hash(const Replica& replica, std::size_t index, std::uint64_t hash) {
    const auto [first, is_first] =
        log_[index].graph_hashes.try_emplace(replica.partition->get_id(), hash);
    coverage_.compared_hash_count += is_first ? 0 : 1;
    check_equal(hash, first->second, "graph hash", index);
  }

  void start_graph_hash(Replica& replica, std::size_t index) {
    const auto hasher = create_hasher(replica, index);
    if (hasher == nullptr) return;
    replica.tasks.push_back({index, [this, &replica, index, hasher] {
                               WorkBudget budget = choose_budget();
                               if (!hasher->run_step(budget)) return false;
                               check_graph_hash(replica, index, hasher->get_hash());
                               return true;
                             }});
  }

  void advance_horizon(Replica& replica) {
    std::size_t index =
        replica.applied_index -
        std::min(replica.applied_index, min_retained_epoch_count_ + workload_.choose_index(12));
    for (const Task& task : replica.tasks) index = std::min(index, task.log_index);
    replica.horizon_index = std::max(replica.horizon_index, index);
    replica.partition->advance_horizon(log_[index].epoch);
  }

  void run_task_step(Replica& replica) {
    if (replica.tasks.empty()) return;
    const auto task = std::next(replica.tasks.begin(),
                                static_cast<int>(workload_.choose_index(replica.tasks.size())));
    if (task->run_step()) replica.tasks.erase(task);
  }

  void restart_replica(Replica& replica) {
    if (replica.checkpoint.empty()) return;
    replica.tasks.clear();
    replica.partition = *load_checkpoint(replica.checkpoint);
    if (!options_.replays_in_shards) replica.checkpoint.clear();
    replica.partition->join_pool(pool_);
    limit_widening(replica);
    const std::size_t last_index = replica.applied_index;
    replica.horizon_index = replica.applied_index = replica.checkpoint_index;
    replica.is_applying = false;
    ++coverage_.restart_count;
    if (options_.replays_in_shards) replay_in_shards(replica, last_index);
  }

  // Starts from the loaded checkpoint, or sometimes from the empty graph.
  void replay_in_shards(Replica& replica, std::size_t last_index) {
    const PartitionId id = replica.partition->get_id();
    if (workload_.choose_one_in(4)) {
      replica.partition = std::make_unique<Partition>(id, log_[0].catalog);
      replica.partition->join_pool(pool_);
      replica.applied_index = 0;
    }
    ShardedApplier applier(
        *replica.partition,
        {.shard_count = workload_.choose_from<std::uint32_t>({2, 3, 7}),
         .min_bytes_per_thread = workload_.choose_from<std::uint64_t>({100, 1 << 30})});
    const bool is_shared = workload_.choose_one_in(2);
    std::vector<ReplayedEpoch> epochs;
    while (replica.applied_index < last_index) {
      const CatalogPtr& previous_catalog = log_[replica.applied_index].catalog;
      LoggedEpoch& next = log_[++replica.applied_index];
      epochs.push_back({next.epoch, next.timestamp,
                        next.catalog == previous_catalog ? nullptr : next.catalog,
                        is_shared ? next.shared_slices[id] : next.slices[id.value]});
      if (is_shared) epochs.back().replicated_records = next.shared_slices[kReplicatedSliceId];
      if (workload_.choose_one_in(12)) applier.apply_epochs(std::exchange(epochs, {}));
      ++coverage_.sharded_epoch_count;
    }
    applier.apply_epochs(epochs);
    applier.finish_replay();
    coverage_.division_count += applier.get_division_count();
    replica.horizon_index = last_index;
    const Snapshot snapshot = replica.partition->get_latest_snapshot();
    const auto restored =
        load_checkpoint(write_checkpoint(*replica.partition, snapshot.get_epoch()));
    check_equal(restored ? "" : restored.get_error().message, "", "checkpoint", last_index);
    for (const SplitNode& node : snapshot.get_catalog()->split_nodes)
      check_equal(snapshot.can_scan_edges(node.key), true, "can_scan_edges", last_index);
    if (const auto hasher = create_hasher(replica, last_index))
      check_graph_hash(replica, last_index, finish_hash(std::move(*hasher)));
  }

  void start_task(Replica& replica) {
    const std::size_t index =
        replica.horizon_index +
        workload_.choose_index(replica.applied_index - replica.horizon_index + 1);
    const std::size_t choice = workload_.choose_index(30);
    if (choice == 0) return start_checkpoint(replica, index);
    if (choice < 6) return start_node_scan(replica, index);
    if (choice < 10) return check_node(replica, index);
    if (choice == 10) return start_graph_hash(replica, index);
    start_edge_scan(replica, index);
  }

  void start_checkpoint(Replica& replica, std::size_t index) {
    const auto writer = std::make_shared<CheckpointWriter>(*replica.partition, log_[index].epoch);
    replica.tasks.push_back({index, [this, &replica, index, writer, chunks = Rows()]() mutable {
                               chunks.push_back(writer->write_chunk(choose_budget()));
                               if (!writer->is_done()) return false;
                               replica.checkpoint = std::move(chunks);
                               replica.checkpoint_index = index;
                               return true;
                             }});
  }

  void check_node(const Replica& replica, std::size_t index) {
    const Catalog& catalog = *log_[index].catalog;
    const Snapshot snapshot = *replica.partition->get_snapshot(log_[index].epoch);
    const NodeReference node =
        workload_.choose_node(LabelId(workload_.choose_index(catalog.schema.labels.size())));
    const NodeKey key = catalog.make_key(node.label, node.id);
    Snapshot::prefetch_keys(std::array{PrefetchKey{&snapshot, key}});
    const auto& nodes = log_[index].graph->nodes;
    const bool is_owned = catalog.get_owner(key) == replica.partition->get_id();
    check_equal(static_cast<bool>(snapshot.find_node(key)), is_owned && nodes.contains(key),
                "find_node", index);
    for (const auto& [label, property] : catalog.replicated_properties) {
      if (label != key.label) continue;
      const Scalar expected = nodes.contains(key) ? nodes.at(key).get_property(property) : Scalar{};
      check_equal(format_scalar(snapshot.get_replicated_property(key, property)),
                  format_scalar(expected), "replicated property", index);
    }
  }

  // `scan` runs one step and appends to its Rows argument.
  void add_scan(Replica& replica, std::size_t index, std::string_view subject, Rows expected,
                std::function<void(ScanCursor&, WorkBudget&, Rows&)> scan) {
    std::ranges::sort(expected);
    replica.tasks.push_back({index, [=, this, cursor = ScanCursor(), rows = Rows()]() mutable {
                               WorkBudget budget = choose_budget();
                               scan(cursor, budget, rows);
                               if (!cursor.is_done()) return false;
                               std::ranges::sort(rows);
                               check_equal(rows, expected, subject, index);
                               return true;
                             }});
  }

  void start_node_scan(Replica& replica, std::size_t index) {
    const Catalog& catalog = *log_[index].catalog;
    const LabelId label(workload_.choose_index(catalog.schema.labels.size()));
    const std::vector<PropertyDefinition>& properties = catalog.schema.get_label(label).properties;
    const PropertyId property = workload_.choose_property(properties.size());
    const PropertyFilter filter{property, workload_.choose_range(properties[property.value].type)};
    const bool is_filtered = !workload_.choose_one_in(3) && !properties[property.value].is_hidden();
    Rows expected;
    for (const auto& [key, node] : log_[index].graph->nodes) {
      if (key.label != label || catalog.get_owner(key) != replica.partition->get_id()) continue;
      if (is_filtered && !matches_range(node.get_property(property), filter.range)) continue;
      expected.push_back(format_element(key, node.id, node, properties));
    }
    coverage_.node_row_count += expected.size();
    const Snapshot snapshot = *replica.partition->get_snapshot(log_[index].epoch);
    add_scan(replica, index, "node scan", std::move(expected),
             [=, this, &properties](ScanCursor& cursor, WorkBudget& budget, Rows& rows) {
               const auto visit_node = [&](const NodeView& node) {
                 rows.push_back(format_element(node.get_key(), node.get_id(), node, properties));
                 return !workload_.choose_one_in(20);
               };
               if (is_filtered)
                 return snapshot.scan_index(label, filter, cursor, budget, visit_node);
               snapshot.scan_nodes(label, cursor, budget, visit_node);
             });
  }

  EdgeScan choose_edge_scan(const Catalog& catalog, std::vector<PropertyFilter>& filters) {
    const EdgeTypeId type_id = workload_.choose_edge_type(catalog.schema);
    const EdgeTypeDefinition& type = catalog.schema.get_edge_type(type_id);
    auto [label, neighbor_label] = workload_.choose_from(type.endpoints);
    const auto direction =
        workload_.choose_one_in(2) ? EdgeDirection::kOutgoing : EdgeDirection::kIncoming;
    if (direction == EdgeDirection::kIncoming) std::swap(label, neighbor_label);
    EdgeScan scan{catalog.make_key(label, workload_.choose_node(label).id),
                  {type_id, direction, neighbor_label}};
    if (workload_.choose_one_in(5))
      scan.neighbor = catalog.make_key(neighbor_label, workload_.choose_node(neighbor_label).id);
    if (workload_.choose_one_in(5)) {
      scan.edge_id = ValueRange::make_equal(workload_.choose_edge_id(type.id_type));
      if (workload_.choose_one_in(2))
        scan.edge_id = {scan.edge_id.lower, workload_.choose_edge_id(type.id_type), false, true};
    }
    while (workload_.choose_one_in(3)) {
      const PropertyId property = workload_.choose_property(type.properties.size());
      if (type.properties[property.value].is_hidden()) continue;
      filters.push_back({property, workload_.choose_range(type.properties[property.value].type)});
    }
    scan.filters = filters;
    scan.is_descending = workload_.choose_one_in(3);
    return scan;
  }

  Rows compute_edges(const EdgeScan& scan, PartitionId partition, std::size_t index) const {
    const Catalog& catalog = *log_[index].catalog;
    const bool is_outgoing = scan.list.direction == EdgeDirection::kOutgoing;
    Rows rows;
    for (const auto& entry : log_[index].graph->edges) {
      const ReferenceGraph::EdgeIdentity& identity = entry.first;
      const ReferenceGraph::Element& edge = entry.second;
      const NodeKey& neighbor = is_outgoing ? identity.to : identity.from;
      if (identity.type != scan.list.edge_type ||
          (is_outgoing ? identity.from : identity.to) != scan.node)
        continue;
      if (neighbor.label != scan.list.neighbor_label ||
          scan.neighbor.value_or(neighbor) != neighbor)
        continue;
      if (!scan.edge_id.lower.is_null() && !matches_range(edge.id, scan.edge_id)) continue;
      const EdgePlacement placement = get_edge_placement(catalog, identity.from, identity.to);
      if ((is_outgoing ? placement.outgoing_half : placement.incoming_half) != partition) continue;
      const bool is_match = std::ranges::all_of(scan.filters, [&](const PropertyFilter& filter) {
        return matches_range(edge.get_property(filter.property), filter.range);
      });
      const auto& properties = catalog.schema.get_edge_type(identity.type).properties;
      if (is_match) rows.push_back(format_element(neighbor, edge.id, edge, properties));
    }
    return rows;
  }

  void check_edge_count(const Snapshot& snapshot, EdgeScan scan, std::size_t expected,
                        std::size_t index) {
    EdgeBatch batch;
    scan.batch = &batch;
    ScanCursor cursor;
    WorkBudget budget = kUnlimitedWork;
    snapshot.scan_edges(scan, cursor, budget,
                        [&](const EdgeView&) { return ++batch.edge_count > 0; });
    check_equal(batch.edge_count, expected, "edge count", index);
  }

  // Sometimes the partition's other replica finishes a scan, with an unlimited `budget`.
  Snapshot choose_snapshot(const Replica& replica, std::size_t index, const EdgeScan& scan,
                           const ScanCursor& cursor, WorkBudget& budget) {
    const Result<Snapshot> other =
        replicas_[(&replica - replicas_.data()) ^ 1].partition->get_snapshot(log_[index].epoch);
    if (other && cursor.state != ScanCursor::State::kStart && other->can_scan_edges(scan.node)) {
      if (!other->can_resume_edge_scan(scan.list.edge_type, cursor)) {
        ++coverage_.declined_cursor_count;
      } else if (workload_.choose_one_in(8)) {
        budget = kUnlimitedWork;
        return *other;
      }
    }
    return *replica.partition->get_snapshot(log_[index].epoch);
  }

  void start_edge_scan(Replica& replica, std::size_t index) {
    const Catalog& catalog = *log_[index].catalog;
    const auto filters = std::make_shared<std::vector<PropertyFilter>>();
    const EdgeScan scan = choose_edge_scan(catalog, *filters);
    const Snapshot snapshot = *replica.partition->get_snapshot(log_[index].epoch);
    if (!snapshot.can_scan_edges(scan.node)) {
      ++coverage_.declined_scan_count;
      return;
    }
    Snapshot::prefetch_keys(std::array{PrefetchKey{&snapshot, scan.node, &scan.list}});
    Rows expected = compute_edges(scan, replica.partition->get_id(), index);
    const bool is_owned = catalog.get_owner(scan.node) == replica.partition->get_id();
    (is_owned ? coverage_.edge_row_count : coverage_.fragment_row_count) += expected.size();
    check_edge_count(snapshot, scan, expected.size(), index);
    const auto& properties = catalog.schema.get_edge_type(scan.list.edge_type).properties;
    add_scan(replica, index, "edge scan", std::move(expected),
             [this, &replica, index, scan, filters, &properties](ScanCursor& cursor,
                                                                 WorkBudget& budget, Rows& rows) {
               choose_snapshot(replica, index, scan, cursor, budget)
                   .scan_edges(scan, cursor, budget, [&](const EdgeView& edge) {
                     rows.push_back(
                         format_element(edge.get_neighbor(), edge.get_id(), edge, properties));
                     return budget > kUnlimitedWork / 2 || !workload_.choose_one_in(40);
                   });
             });
  }

  // Once the horizon has passed everything, exactly the live elements remain.
  void check_garbage_collected(Replica& replica) {
    Partition& partition = *replica.partition;
    const LoggedEpoch& last = log_.back();
    const auto apply_empty_epoch = [&](std::optional<NodeKey> merging_node) {
      const auto catalog = std::make_shared<Catalog>(*last.catalog);
      catalog->merging_node = merging_node;
      partition.apply_epoch(partition.get_applied_epoch() + 1, last.timestamp, catalog, {});
    };
    // After an abandoned merge, even a restarted owner has its optional fragment.
    for (const SplitNode& node : last.catalog->split_nodes) {
      if (node.cutover_epoch != Epoch()) apply_empty_epoch(node.key);
    }
    for (int round = 0; round < 4; ++round) {
      apply_empty_epoch(std::nullopt);
      partition.advance_horizon(partition.get_applied_epoch());
      finish_maintenance(partition);
    }
    const auto is_here = [&](PartitionId id) { return id == partition.get_id() ? 1 : 0; };
    std::uint64_t node_count = 0;
    std::uint64_t half_edge_count = 0;
    for (const auto& [key, node] : last.graph->nodes)
      node_count += is_here(last.catalog->get_owner(key));
    for (const auto& [identity, edge] : last.graph->edges) {
      const EdgePlacement placement = get_edge_placement(*last.catalog, identity.from, identity.to);
      const int stored_count = is_here(placement.outgoing_half) + is_here(placement.incoming_half);
      const NodeKey& neighbor = is_here(placement.outgoing_half) != 0 ? identity.to : identity.from;
      const bool is_mirrored =
          stored_count == 1 && last.catalog->find_split_node(neighbor) != nullptr;
      half_edge_count += stored_count + (is_mirrored ? 1 : 0);
      if (is_here(last.catalog->get_owner(identity.from)) +
              is_here(last.catalog->get_owner(identity.to)) <
          2)
        continue;
      for (const NodeKey& key : {identity.from, identity.to})
        half_edge_count += last.catalog->find_split_node(key) != nullptr ? 1 : 0;
    }
    const auto restored =
        *load_checkpoint(write_checkpoint(partition, partition.get_applied_epoch()));
    check_equal(sum_replicated_bytes(partition), sum_replicated_bytes(*restored),
                "replicated bytes", log_.size() - 1);
    const PartitionStatistics statistics = partition.get_statistics();
    check_equal(statistics.node_count, node_count, "node_count", log_.size() - 1);
    check_equal(statistics.half_edge_count, half_edge_count, "half_edge_count", log_.size() - 1);
    check_equal(statistics.tombstone_count, 0U, "tombstone_count", log_.size() - 1);
  }

  const std::uint32_t partition_count_;
  RandomWorkload workload_;
  Coverage& coverage_;
  MergeDriver merges_{workload_, coverage_.merges};
  const std::size_t min_retained_epoch_count_;  // With many, undo chains become indexed.
  const std::size_t maintenance_period_;        // If it is long, reads meet pending maintenance.
  const ModelOptions options_;
  std::deque<LoggedEpoch> log_;
  std::shared_ptr<ReplicatedStorePool> pool_ = std::make_shared<ReplicatedStorePool>();
  std::vector<Replica> replicas_;
  std::string failure_;
};

std::uint64_t get_seed_count(std::uint64_t default_seed_count) {
  const char* seed_count_text = std::getenv("GRAPH_TEST_SEEDS");
  return seed_count_text != nullptr ? std::stoull(seed_count_text) : default_seed_count;
}

// Few seeds replay a change during a merge, and which ones do depends on the allocator. So up to
// twice as many seeds run, until there are `min_replay_count` replays.
Coverage check_seeds(std::uint64_t default_seed_count, bool has_schema_changes,
                     std::size_t min_replay_count = 0) {
  const std::uint64_t seed_count = get_seed_count(default_seed_count);
  const auto first_seed = static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed));
  Coverage coverage;
  for (std::uint64_t seed = first_seed; seed < first_seed + 2 * seed_count; ++seed) {
    if (seed >= first_seed + seed_count && coverage.merges.replay_count >= min_replay_count) break;
    EXPECT_EQ(ModelCheck(seed, coverage, {has_schema_changes}).run_check(), "") << "seed " << seed;
  }
  return coverage;
}

TEST(PartitionModelTest, ReadsEqualReferenceGraphWithRulesSuppressionsAndSchemaChanges) {
  const Coverage coverage = check_seeds(20, true);
  EXPECT_GT(coverage.edge_row_count, 5'000U);
  EXPECT_GT(coverage.restart_count, 5U);
  EXPECT_GT(coverage.declined_cursor_count, 0U);
}

TEST(PartitionModelTest, ReadsEqualReferenceGraph) {
  constexpr std::size_t kMinReplayCount = 11;
  const Coverage coverage = check_seeds(36, false, kMinReplayCount);
  EXPECT_GT(coverage.edge_row_count, 10'000U);
  EXPECT_GT(coverage.fragment_row_count, 1'000U);
  EXPECT_GT(coverage.node_row_count, 10'000U);
  EXPECT_GT(coverage.declined_scan_count, 0U);
  EXPECT_GT(coverage.restart_count, 10U);
  EXPECT_GT(coverage.compared_hash_count, 500U);
  EXPECT_GT(coverage.merges.merge_count, 10U);
  EXPECT_GT(coverage.merges.copy_count, 1'000U);
  EXPECT_GE(coverage.merges.replay_count, kMinReplayCount);
}

TEST(PartitionModelTest, ReadsEqualReferenceGraphWhileMemoryIsShort) {
  Coverage coverage;
  for (std::uint64_t seed = 100; seed < 115; ++seed) {
    ASSERT_EQ(ModelCheck(seed, coverage, {.is_memory_short = true}).run_check(), "")
        << "seed " << seed;
  }
}

TEST(PartitionModelTest, ReadsEqualReferenceGraphIfDeletesUndoSplits) {
  Coverage coverage;
  for (std::uint64_t seed = 200; seed < 230; ++seed) {
    if (seed % 3 == 0) continue;  // One partition.
    const ModelOptions options{.is_memory_short = seed % 7 == 0, .removes_splits = true};
    ASSERT_EQ(ModelCheck(seed, coverage, options).run_check(), "") << "seed " << seed;
  }
  EXPECT_GT(coverage.fragment_row_count, 100U);
  EXPECT_GT(coverage.merges.deleted_hub_count, 0U);
}

TEST(PartitionModelTest, ReadsEqualReferenceGraphWithSchemaChangesSplitRemovalsAndShortMemory) {
  Coverage coverage;
  const ModelOptions options{
      .has_schema_changes = true, .is_memory_short = true, .removes_splits = true};
  for (std::uint64_t seed = 300; seed < 320; ++seed)
    ASSERT_EQ(ModelCheck(seed, coverage, options).run_check(), "") << "seed " << seed;
}

TEST(PartitionModelTest, ReadsEqualReferenceGraphAfterShardedReplays) {
  Coverage coverage;
  const std::uint64_t first_seed = 400 + GTEST_FLAG_GET(random_seed);
  for (std::uint64_t seed = first_seed; seed < first_seed + get_seed_count(24); ++seed) {
    const ModelOptions options{.has_schema_changes = seed / 2 % 2 == 0,
                               .is_memory_short = seed % 7 == 0,
                               .removes_splits = seed / 4 % 2 == 0,
                               .replays_in_shards = true};
    ASSERT_EQ(ModelCheck(seed, coverage, options).run_check(), "") << "seed " << seed;
  }
  EXPECT_GT(coverage.sharded_epoch_count, 3'000U);
  EXPECT_GT(coverage.division_count, 1'000U);
  EXPECT_GT(coverage.fragment_row_count, 100U);
  EXPECT_GT(coverage.merges.merge_count, 0U);
}

TEST(PartitionModelTest, DetectsSkippedReverseDelete) {
  Coverage coverage;
  injected_defect = Defect::kSkipReverseEdgeDelete;
  const std::string failure = ModelCheck(1, coverage).run_check();
  injected_defect = Defect::kNone;
  EXPECT_NE(failure, "");
}

}  // namespace
}  // namespace epochgraph::graph_test
