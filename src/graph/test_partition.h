// For tests: one partition with one label, and one edge type with a TTL.
#pragma once

#include <gtest/gtest.h>

#include "graph/test_support.h"

namespace epochgraph::graph_test::single_partition {

inline constexpr std::string_view kSchema = R"({
  "nodes": {"N": {"id": "int", "props": {"rank": "int"}, "index": ["rank"]}},
  "edges": {"E": {"endpoints": [["N", "N"]], "id": "int", "props": {"at": "timestamp", "amount": "int"},
                  "ttl": {"property": "at", "duration": "PT1000S"}}}})";
inline constexpr PropertyId kAt(0);
inline constexpr PropertyId kAmount(1);
inline constexpr TimestampMs kTtlMs = 1'000'000;
inline constexpr std::int64_t kHub = 0;
inline constexpr std::int64_t kHubDegree = 200'000;
// Once an epoch has this id, no insert of a smaller one is above EdgeIdHistory's maximum.
inline constexpr std::int64_t kLargeEdgeId = 1'000'000'000;
inline constexpr WorkBudget kLargeBudget = 1'000'000'000;

class PartitionTest : public testing::Test {
 protected:
  static NodeReference make_node(std::int64_t id) { return {LabelId(), Scalar::make_int(id)}; }
  NodeKey make_key(std::int64_t id) const {
    return catalog_->make_key(LabelId(), Scalar::make_int(id));
  }

  void upsert_edge(std::int64_t from, std::int64_t to, std::int64_t id, TimestampMs at,
                   std::optional<std::int64_t> amount = std::nullopt) {
    Record record{Operation::kUpsertEdge, make_node(from),
                  make_node(to),          EdgeTypeId(),
                  Scalar::make_int(id),   {{kAt, Scalar::make_timestamp(at)}}};
    if (amount) record.properties.push_back({kAmount, Scalar::make_int(*amount)});
    append_record(record, records_);
  }
  void delete_edge(std::int64_t from, std::int64_t to, std::int64_t id) {
    append_record({Operation::kDeleteEdge, make_node(from), make_node(to), EdgeTypeId(),
                   Scalar::make_int(id)},
                  records_);
  }
  void delete_node(std::int64_t id) {
    append_record({Operation::kDeleteNode, make_node(id)}, records_);
  }

  Epoch commit_epoch() {
    partition_.apply_epoch(partition_.get_applied_epoch() + 1, ++timestamp_, nullptr, records_);
    records_.clear();
    return partition_.get_applied_epoch();
  }
  void collect_garbage() {
    for (int round = 0; round < 3; ++round) {
      partition_.advance_horizon(commit_epoch());
      finish_maintenance(partition_);
    }
  }
  // Edge i has the id, the timestamp and the amount i.
  Epoch create_hub() {
    for (std::int64_t id = 0; id < kHubDegree; ++id) upsert_edge(1 + id % 5000, kHub, id, id, id);
    return commit_epoch();
  }

  EdgeScan make_incoming_scan(std::int64_t node) const {
    return {make_key(node), {EdgeTypeId(), EdgeDirection::kIncoming, LabelId()}};
  }
  // Returns the amounts, with -1 for null, and stores the cost in work_.
  std::vector<std::int64_t> read_amounts(Epoch epoch, const EdgeScan& scan) {
    std::vector<std::int64_t> amounts;
    ScanCursor cursor;
    WorkBudget budget = kLargeBudget;
    partition_.get_snapshot(epoch)->scan_edges(scan, cursor, budget, [&](const EdgeView& edge) {
      amounts.push_back(edge.get_property(kAmount).is_null() ? -1
                                                             : edge.get_property(kAmount).bits);
      return true;
    });
    work_ = kLargeBudget - budget;
    return amounts;
  }

  CatalogPtr catalog_ = std::make_shared<const Catalog>(make_catalog(kSchema, 1));
  Partition partition_{PartitionId(), catalog_};
  std::string records_;
  TimestampMs timestamp_ = 0;
  WorkBudget work_ = 0;
};

}  // namespace epochgraph::graph_test::single_partition
