// Appends the blocks of one call of a scan to a ColumnBatch. It pauses the scan by withholding its
// budget, so the scan resumes at the next block, and not at all if the list ends there.
#pragma once

#include "graph/adjacency/edge_rows.h"
#include "query/subrequest/graph_reader.h"

namespace epochgraph {

class GraphReader::BatchAppender final : public graph_internal::BlockVisitor {
 public:
  BatchAppender(GraphReader& reader, const ExpandOperator& expand, const AdjacencyAccess& list,
                const BatchTarget& target)
      : reader_(reader), expand_(expand), list_(list), target_(target) {
    min_row_count = target.min_block_rows;
  }

  bool try_add_rows(graph_internal::EdgeRows& rows, WorkBudget& budget) override {
    ColumnBatch& batch = *target_.batch;
    if (has_failed_ || batch.get_row_count() >= ColumnBatch::kFullRowCount ||
        std::cmp_greater(
            rows.get_row_count(),
            static_cast<std::int64_t>(reader_.context_.edge_count) - target_.first_needed_edge)) {
      return false;
    }
    has_failed_ = !reader_.try_append_edges(expand_, list_, rows, batch);
    if (batch.get_row_count() >= target_.pause_row_count || reader_.context_.budget <= 0)
      withheld_budget_ += std::exchange(budget, 0);
    return !has_failed_;
  }
  WorkBudget get_withheld_budget() const { return withheld_budget_; }

 private:
  GraphReader& reader_;
  const ExpandOperator& expand_;
  const AdjacencyAccess& list_;
  const BatchTarget& target_;
  bool has_failed_ = false;
  WorkBudget withheld_budget_ = 0;
};

}  // namespace epochgraph
