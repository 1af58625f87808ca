// Moves predicates into the patterns that can express them: `type(r) = 'OWNS'` and `r:OWNS` into
// the edge's types, label tests into the node's labels, and `length(p) <= 3` into the variable
// length.
#pragma once

#include <cstdint>
#include <optional>

#include "cypher/binder/bound_query.h"
#include "query/optimizer/planner_rules.h"

namespace epochgraph {

// The length of an edge pattern, plus `other_length`, `comparison` `bound`.
struct LengthComparison {
  BinaryOperator comparison = BinaryOperator::kEqual;  // One of = < <= > >=.
  const Expression* bound = nullptr;                   // A literal or a parameter.
  std::int64_t other_length = 0;
  bool is_exact = true;  // Otherwise the rest of the path may be longer than `other_length`.

  bool sets_maximum() const { return comparison <= BinaryOperator::kLessOrEqual; }
  // The maximum is `bound` minus this.
  std::int64_t get_maximum_offset() const {
    return other_length + (comparison == BinaryOperator::kLess ? 1 : 0);
  }
};

// `edge` is a pattern of variable length in `path`.
std::optional<LengthComparison> match_length_comparison(const Expression& predicate,
                                                        const PathPattern& path,
                                                        const EdgePattern& edge);

// Rewrites every MATCH of `query` and of its subqueries, and narrows the types of their variables.
void move_predicates_into_patterns(BoundQuery& query, const Schema& schema,
                                   const PlannerRuleSet& disabled_rules);

}  // namespace epochgraph
