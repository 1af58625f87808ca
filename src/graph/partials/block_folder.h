// Collects what one call of a scan reports to its EdgeFolder: blocks, and stored aggregates.
#pragma once

#include "graph/adjacency/edge_rows.h"
#include "graph/partials/edge_folder.h"

namespace epochgraph::graph_internal {

class BlockFolder final : public BlockVisitor {
 public:
  // The arguments outlive this object. `fallback` may be null.
  BlockFolder(EdgeFolder& folder, const Catalog& catalog, BlockVisitor* fallback)
      : folder_(folder), catalog_(catalog), fallback_(fallback) {
    min_row_count =
        std::min(folder.min_row_count, fallback != nullptr ? fallback->min_row_count : SIZE_MAX);
  }

  // The result of EdgeFolder::prepare_request, which only the first call invokes.
  const FoldRequest* get_request();
  bool try_add_rows(EdgeRows& rows, WorkBudget& budget) override;
  // `aggregate` may be null.
  void add_aggregate(std::unique_ptr<EdgeAggregate> aggregate);
  // Passes on all that was added.
  void report_aggregate();

 private:
  bool try_fold_rows(EdgeRows& rows, WorkBudget& budget);

  EdgeFolder& folder_;
  const Catalog& catalog_;
  BlockVisitor* const fallback_;  // Is offered the blocks that `folder_` does not take.
  std::optional<const FoldRequest*> request_;
  // By excluded edge: a filter that it passes, and few other rows do.
  absl::InlinedVector<CellFilter, 2> exclusion_filters_;
  std::unique_ptr<EdgeAggregate> aggregate_;
};

}  // namespace epochgraph::graph_internal
