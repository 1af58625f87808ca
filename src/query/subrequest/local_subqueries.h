// Runs a subquery for one row on a storage server, in place, if it is short and reads only local
// partitions. A degree filter or an OPTIONAL MATCH on a scanned node then costs no round. Any other
// row returns to the coordinator, which runs the subquery for many rows at once.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "query/execution/pipeline.h"
#include "query/subrequest/output_collector.h"

namespace epochgraph {

class LocalSubqueries final : private PipelineHost {
 public:
  // The arguments outlive this object. A subplan writes only its own slots of `frame`.
  LocalSubqueries(ExecutionContext& context, Frame& frame)
      : context_(context), frame_(frame), pipeline_(context, frame, *this), output_(context) {}

  void clear();
  std::optional<Value> try_subquery(std::uint32_t subplan_index);

 private:
  void forward_row(Destination destination, std::string_view row) override;
  std::optional<Value> resolve_subquery(std::uint32_t subplan) override;

  ExecutionContext& context_;
  Frame& frame_;
  Pipeline pipeline_;
  OutputCollector output_;
  RowBuffer result_{context_};
  std::unique_ptr<LocalSubqueries> nested_;
  bool has_left_server_ = false;
  WorkBudget unused_budget_ = 0;
  std::vector<WorkBudget> wasted_work_;  // By subplan: abandoned work minus completed work.
};

}  // namespace epochgraph
