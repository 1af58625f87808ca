// Compares random reads with a reference graph, while apply, maintenance, checkpoints and the scans
// themselves advance in small, randomly interleaved steps. GRAPH_TEST_SEEDS sets the seed count,
// and --gtest_random_seed the first seed.
#include <gtest/gtest.h>

#include <cstdlib>
#include <deque>
#include <functional>
#include <list>

#include "base/defect.h"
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
  std::list<Task> tasks;
  std::vector<std::string> checkpoint;  // The last complete one.
  std::size_t checkpoint_index = 0;
};

struct Coverage {
  std::size_t edge_row_count = 0;
  std::size_t fragment_row_count = 0;
  std::size_t summed_edge_count = 0;
  std::size_t node_row_count = 0;
  std::size_t declined_scan_count = 0;
  std::size_t restart_count = 0;
  std::size_t compared_hash_count = 0;
};

template <typename Element>
std::string format_element(const NodeKey& key, const Scalar& id, const Element& element,
                           std::size_t property_count) {
  std::string row = format_key(key) + " " + format_scalar(id);
  for (PropertyId property; property.value < property_count; ++property) {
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

class ModelCheck {
 public:
  ModelCheck(std::uint64_t seed, Coverage& coverage, bool is_memory_short = false)
      : partition_count_(1 + seed % 3),
        workload_(seed, partition_count_),
        coverage_(coverage),
        min_retained_epoch_count_(seed % 4 == 0 ? 60 : 0),
        maintenance_period_(seed % 5 == 2 ? 20 : 1),
        is_memory_short_(is_memory_short) {
    const auto catalog = std::make_shared<const Catalog>(workload_.get_catalog());
    log_.push_back({Epoch(), 0, catalog, {}, std::make_shared<ReferenceGraph>()});
    replicas_.resize(2 * partition_count_);
    for (std::uint32_t index = 0; index < replicas_.size(); ++index) {
      replicas_[index].partition = std::make_unique<Partition>(PartitionId(index / 2), catalog);
      replicas_[index].partition->join_pool(pool_);
    }
  }

  ModelCheck& enable_split_removal() {
    removes_splits_ = true;
    return *this;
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
      }
    }
    for (Replica& replica : replicas_) {
      while (!replica.tasks.empty()) run_task_step(replica);
      if (failure_.empty()) check_garbage_collected(replica);
    }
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
    if (workload_.begin_epoch(next.epoch))
      next.catalog = std::make_shared<const Catalog>(workload_.get_catalog());
    next.timestamp = workload_.get_timestamp();
    ReferenceGraph graph = *log_.back().graph;
    graph.expire_edges(*next.catalog, next.timestamp);
    std::string records;
    for (auto count = workload_.choose_from<int>({0, 3, 30, 200}); count > 0; --count) {
      const Record record = workload_.make_record();
      graph.apply_record(record, *next.catalog, next.timestamp);
      append_record(record, records);
      // Half of the deletes keep the split, as below cluster version 3.
      if (removes_splits_ && workload_.choose_one_in(2) &&
          workload_.undo_split_if_deleted(record, next.epoch)) {
        next.catalog = std::make_shared<const Catalog>(workload_.get_catalog());
      }
    }
    next.slices = slice_records(std::array{std::string_view(records)}, *next.catalog);
    const SlicedRecords shared(std::array{std::string_view(records)}, *next.catalog,
                               SliceLayout::kShared);
    for (PartitionId id; id.value < partition_count_; ++id)
      next.shared_slices[id] = shared.copy_slice(id);
    next.shared_slices[kReplicatedSliceId] = shared.copy_slice(kReplicatedSliceId);
    next.graph = std::make_shared<const ReferenceGraph>(std::move(graph));
    log_.push_back(std::move(next));
  }

  void run_maintenance_step(Partition& partition) {
    MaintenanceLimits limits;
    if (is_memory_short_) {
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
    const std::uint64_t digest = partition.get_latest_snapshot().get_digest();
    check_equal(digest, next.digests.try_emplace(partition.get_id(), digest).first->second,
                "digest", ++replica.applied_index);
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
    replica.partition = *load_checkpoint(std::exchange(replica.checkpoint, {}));
    replica.partition->join_pool(pool_);
    replica.horizon_index = replica.applied_index = replica.checkpoint_index;
    replica.is_applying = false;
    ++coverage_.restart_count;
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
    const std::size_t count = properties.size();
    const PropertyId property = workload_.choose_property(count);
    const PropertyFilter filter{property, workload_.choose_range(properties[property.value].type)};
    const bool is_filtered = !workload_.choose_one_in(3);
    Rows expected;
    for (const auto& [key, node] : log_[index].graph->nodes) {
      if (key.label != label || catalog.get_owner(key) != replica.partition->get_id()) continue;
      if (is_filtered && !matches_range(node.get_property(property), filter.range)) continue;
      expected.push_back(format_element(key, node.id, node, count));
    }
    coverage_.node_row_count += expected.size();
    const Snapshot snapshot = *replica.partition->get_snapshot(log_[index].epoch);
    add_scan(replica, index, "node scan", std::move(expected),
             [=, this](ScanCursor& cursor, WorkBudget& budget, Rows& rows) {
               const auto visit_node = [&](const NodeView& node) {
                 rows.push_back(format_element(node.get_key(), node.get_id(), node, count));
                 return !workload_.choose_one_in(20);
               };
               if (is_filtered)
                 return snapshot.scan_index(label, filter, cursor, budget, visit_node);
               snapshot.scan_nodes(label, cursor, budget, visit_node);
             });
  }

  EdgeScan choose_edge_scan(const Catalog& catalog, std::vector<PropertyFilter>& filters) {
    const EdgeTypeId type_id(workload_.choose_index(catalog.schema.edge_types.size()));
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
      const std::size_t count = catalog.schema.get_edge_type(identity.type).properties.size();
      if (is_match) rows.push_back(format_element(neighbor, edge.id, edge, count));
    }
    return rows;
  }

  void check_edge_count(const Snapshot& snapshot, EdgeScan scan, std::size_t expected,
                        std::size_t index) {
    EdgeBatch batch{.accepts_totals = true};
    scan.batch = &batch;
    ScanCursor cursor;
    WorkBudget budget = kUnlimitedWork;
    snapshot.scan_edges(scan, cursor, budget,
                        [&](const EdgeView&) { return ++batch.edge_count > 0; });
    check_equal(batch.edge_count, expected, "edge count", index);
    coverage_.summed_edge_count += batch.summed_edge_count;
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
    const std::size_t count = catalog.schema.get_edge_type(scan.list.edge_type).properties.size();
    add_scan(
        replica, index, "edge scan", std::move(expected),
        [this, snapshot, scan, filters, count](ScanCursor& cursor, WorkBudget& budget, Rows& rows) {
          snapshot.scan_edges(scan, cursor, budget, [&](const EdgeView& edge) {
            rows.push_back(format_element(edge.get_neighbor(), edge.get_id(), edge, count));
            return !workload_.choose_one_in(40);
          });
        });
  }

  // Once the horizon has passed everything, exactly the live elements remain.
  void check_garbage_collected(Replica& replica) {
    Partition& partition = *replica.partition;
    const LoggedEpoch& last = log_.back();
    for (int round = 0; round < 4; ++round) {
      partition.apply_epoch(partition.get_applied_epoch() + 1, last.timestamp, nullptr, {});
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
  const std::size_t min_retained_epoch_count_;  // With many, undo chains become indexed.
  const std::size_t maintenance_period_;        // If it is long, reads meet pending maintenance.
  const bool is_memory_short_;
  bool removes_splits_ = false;
  std::deque<LoggedEpoch> log_;
  std::shared_ptr<ReplicatedStorePool> pool_ = std::make_shared<ReplicatedStorePool>();
  std::vector<Replica> replicas_;
  std::string failure_;
};

TEST(PartitionModelTest, ReadsEqualReferenceGraph) {
  const char* seed_count_text = std::getenv("GRAPH_TEST_SEEDS");
  const std::uint64_t seed_count = seed_count_text != nullptr ? std::stoull(seed_count_text) : 36;
  const auto first_seed = static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed));
  Coverage coverage;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    ASSERT_EQ(ModelCheck(seed, coverage).run_check(), "") << "seed " << seed;
  }
  EXPECT_GT(coverage.edge_row_count, 10'000U);
  EXPECT_GT(coverage.fragment_row_count, 1'000U);
  EXPECT_GT(coverage.summed_edge_count, 1'000U);
  EXPECT_GT(coverage.node_row_count, 10'000U);
  EXPECT_GT(coverage.declined_scan_count, 0U);
  EXPECT_GT(coverage.restart_count, 10U);
  EXPECT_GT(coverage.compared_hash_count, 500U);
}

TEST(PartitionModelTest, ReadsEqualReferenceGraphWhileMemoryIsShort) {
  Coverage coverage;
  for (std::uint64_t seed = 100; seed < 115; ++seed) {
    ASSERT_EQ(ModelCheck(seed, coverage, true).run_check(), "") << "seed " << seed;
  }
}

TEST(PartitionModelTest, ReadsEqualReferenceGraphIfDeletesUndoSplits) {
  Coverage coverage;
  for (std::uint64_t seed = 200; seed < 230; ++seed) {
    if (seed % 3 == 0) continue;  // One partition.
    ASSERT_EQ(ModelCheck(seed, coverage, seed % 7 == 0).enable_split_removal().run_check(), "")
        << "seed " << seed;
  }
  EXPECT_GT(coverage.fragment_row_count, 100U);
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
