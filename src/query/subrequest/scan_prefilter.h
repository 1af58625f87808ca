// Lets a label scan skip the nodes that the next operators would drop: those that fail a comparison
// with a constant or the sort bound, and those without an edge that the next expansion could match.
// The operators stay in the plan, so a prefilter only has to be conservative.
#pragma once

#include <deque>
#include <vector>

#include "query/optimizer/planner_rules.h"
#include "query/plan/plan.h"

namespace epochgraph {

// Matches `property`, `NOT property`, and a comparison of a property in `loads` with any value.
std::optional<RangePredicate> match_range(const PlanExpression& predicate,
                                          const std::vector<FieldLoad>& loads);
// True for a literal or a global slot.
bool is_global_value(const QueryPlan& plan, const PlanExpression& expression);

// Sets ScanNodesOperator::prefilter of the stage's scans.
void plan_scan_prefilters(const QueryPlan& plan, Stage& stage,
                          const PlannerRuleSet& disabled_rules);

// The prefilter of one label, for the constants in one frame.
class PreparedPrefilter {
 public:
  // `sort_bound` is Sink::find_sort_bound, or null.
  PreparedPrefilter(const ScanNodesOperator& scan, const Schema& schema, LabelId label,
                    const Frame& frame, const Value& sort_bound);
  PreparedPrefilter(const PreparedPrefilter&) = delete;
  PreparedPrefilter& operator=(const PreparedPrefilter&) = delete;

  // Null if it would skip no node.
  const NodePrefilter* get_filter() const {
    return filter_.properties.empty() && filter_.lists.empty() ? nullptr : &filter_;
  }

 private:
  void add_list(const ScanNodesOperator& scan, const AdjacencyAccess& access,
                const Value& sort_bound);
  void add_range(const RangePredicate& predicate, ScalarType type, ValueRange& range);
  void add_value_set(const RangePredicate& predicate, PropertyId property, ScalarType type);
  const Value& copy_bound(const RangePredicate& predicate);

  const Frame& frame_;
  std::deque<Value> bounds_;                     // The filter's text points into these.
  std::vector<std::vector<Scalar>> value_sets_;  // PropertyFilter::values of `filter_`.
  NodePrefilter filter_;
};

}  // namespace epochgraph
