// Lets a label scan skip the nodes that the next operators would drop: those that fail a comparison
// with a constant, and those without an edge that the next expansion could match. The operators
// stay in the plan, so a prefilter only has to be conservative.
#pragma once

#include <deque>
#include <vector>

#include "query/plan.h"

namespace epochgraph {

// Sets ScanNodesOperator::prefilter of the stage's label scans.
void plan_scan_prefilters(const QueryPlan& plan, Stage& stage);

// The prefilter of one label, for the constants in one frame.
class PreparedPrefilter {
 public:
  PreparedPrefilter(const PrefilterPlan& plan, const Schema& schema, LabelId label,
                    const Frame& frame);
  PreparedPrefilter(const PreparedPrefilter&) = delete;
  PreparedPrefilter& operator=(const PreparedPrefilter&) = delete;

  // Null if it would skip no node.
  const NodePrefilter* get_filter() const {
    return filter_.properties.empty() && filter_.lists.empty() ? nullptr : &filter_;
  }

 private:
  void add_range(const RangePredicate& predicate, const FieldAccess& field, const Frame& frame,
                 std::vector<PropertyFilter>& filters);

  std::deque<Value> bounds_;  // The filter's text points into these.
  NodePrefilter filter_;
};

}  // namespace epochgraph
