#include "query/subrequest/local_subqueries.h"

#include <absl/cleanup/cleanup.h>

#include "query/subrequest/local_partitions.h"

namespace epochgraph {
namespace {

constexpr WorkBudget kMaxWork = 30'000;
// Attempts stop once abandoned ones have cost this many times kMaxWork more than completed ones.
constexpr WorkBudget kMaxWastedAttempts = 4;

}  // namespace

void LocalSubqueries::clear() {
  if (wasted_work_.empty()) return;
  wasted_work_.clear();
  pipeline_.clear();
  output_.clear();
  result_.reset();
  if (nested_) nested_->clear();
}

std::optional<Value> LocalSubqueries::try_subquery(std::uint32_t subplan_index) {
  const Subplan& subplan = context_.plan->subplans[subplan_index];
  if (!subplan.can_run_on_storage) return std::nullopt;
  wasted_work_.resize(context_.plan->subplans.size());
  const WorkBudget max_work = context_.settings.scale_threshold(kMaxWork);
  // The second test bounds the slice when one expression calls many subqueries.
  if (wasted_work_[subplan_index] > kMaxWastedAttempts * max_work || context_.budget < -max_work) {
    return std::nullopt;
  }

  const Stage& stage = context_.plan->stages[subplan.stages[0]];
  output_.start(subplan, 1, frame_);
  output_.begin_branch(std::get<OutputSink>(stage.sink));
  pipeline_.start(stage, &output_);
  if (subplan.argument_index != kNoSlot) frame_[subplan.argument_index] = Value::make_int(0);
  has_left_server_ = false;
  unused_budget_ = 0;
  bool is_finished = false;
  {
    const WorkBudget slice_budget = std::exchange(context_.budget, max_work);
    const absl::Cleanup restore_budget = [&] {
      const WorkBudget work = max_work - context_.budget - unused_budget_;
      context_.budget = slice_budget - work;
      wasted_work_[subplan_index] += is_finished ? -work : work;
    };
    pipeline_.push_row(0);
    is_finished = (pipeline_.run() && !has_left_server_) || output_.is_complete();
  }
  if (!is_finished) {
    // The subqueries of the following rows would probably meet the same writer.
    if (context_.partitions->is_blocked())
      context_.budget = std::min<WorkBudget>(context_.budget, 0);
    return std::nullopt;
  }
  result_.reset(1);
  while (!output_.build_results(result_)) {
    // kMaxWork has bounded the rows.
  }
  GRAPH_CHECK(result_.get_row_count() == 1, "subplan {} has {} results for one argument",
              subplan_index, result_.get_row_count());
  return result_.get_row(0)[0];
}

void LocalSubqueries::forward_row(Destination /*destination*/, std::string_view /*row*/) {
  has_left_server_ = true;
  unused_budget_ += std::exchange(context_.budget, 0);
}

std::optional<Value> LocalSubqueries::resolve_subquery(std::uint32_t subplan) {
  if (!nested_) nested_ = std::make_unique<LocalSubqueries>(context_, frame_);
  return nested_->try_subquery(subplan);
}

}  // namespace epochgraph
