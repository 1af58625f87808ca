// For tests: a folder that sums the amounts of a PartitionTest's edges.
#pragma once

#include <functional>

#include "base/shared_latch.h"
#include "graph/adjacency/edge_rows.h"
#include "graph/partials/edge_folder.h"
#include "graph/test_partition.h"

namespace epochgraph::graph_test::single_partition {

struct AmountSum final : EdgeAggregate {
  void merge_aggregate(const EdgeAggregate& other) override {
    sum += static_cast<const AmountSum&>(other).sum;
  }
  std::size_t measure_bytes() const override { return sizeof(*this); }

  std::int64_t sum = 0;
};

class AmountFolder final : public EdgeFolder {
 public:
  AmountFolder(std::string key, bool adds_blocks)
      : key_(std::move(key)), adds_blocks_(adds_blocks) {}

  const FoldRequest* prepare_request() override { return &request; }
  std::unique_ptr<EdgeAggregate> create_aggregate() override {
    return std::make_unique<AmountSum>();
  }
  bool try_append_key(std::string& key) override {
    key += key_;
    return true;
  }
  bool try_add_rows(const graph_internal::EdgeRows& rows, EdgeAggregate& aggregate,
                    WorkBudget& /*budget*/) override {
    if (!adds_blocks_) return false;
    ++block_count;
    for (std::size_t index = 0; index < rows.get_row_count(); ++index) {
      evaluate_edge(EdgeView(rows.get_row(index)));
      add_edge(aggregate);
    }
    return true;
  }
  Verdict evaluate_edge(const EdgeView& edge) override {
    ++evaluation_count;
    if (on_evaluation) on_evaluation();
    amount_ = edge.get_property(kAmount).bits;
    return Verdict::kAccepted;
  }
  void add_edge(EdgeAggregate& aggregate) override {
    static_cast<AmountSum&>(aggregate).sum += amount_;
  }
  bool subtract_edge(EdgeAggregate& aggregate) override {
    static_cast<AmountSum&>(aggregate).sum -= amount_;
    return amount_ != irremovable_amount;
  }
  void exchange_dependencies(std::set<std::uint16_t>& /*dependencies*/) override {}
  void report_aggregate(const EdgeAggregate& aggregate) override {
    reported.merge_aggregate(aggregate);
  }

  AmountSum reported;
  FoldRequest request;
  int block_count = 0;
  int evaluation_count = 0;
  std::function<void()> on_evaluation;
  // Like the extreme of a maximum, an edge with this amount cannot be subtracted.
  std::optional<std::int64_t> irremovable_amount;

 private:
  const std::string key_;
  const bool adds_blocks_;
  std::int64_t amount_ = 0;
};

class FoldTest : public PartitionTest {
 protected:
  // Releases the latch between short steps.
  std::int64_t sum_visited_amounts(Epoch epoch, const EdgeScan& scan, WorkBudget step_budget = 1000,
                                   const Scalar& excluded_id = {}) {
    std::int64_t sum = 0;
    for (ScanCursor cursor; !cursor.is_done();) {
      const ReadLatchScope latch_scope;
      partition_.get_latch().hold_shared();
      WorkBudget budget = step_budget;
      partition_.get_snapshot(epoch)->scan_edges(scan, cursor, budget, [&](const EdgeView& edge) {
        if (edge.get_id() != excluded_id) sum += edge.get_property(kAmount).bits;
        return true;
      });
    }
    return sum;
  }
};

}  // namespace epochgraph::graph_test::single_partition
