// Opcode::kShortestPaths and kNearestPaths: a bidirectional breadth-first search over memoized
// adjacency subqueries. Many targets share the side of their source.
// A search outlives the evaluations of its row: it pauses when it needs the next level of the graph
// or when the slice's budget is spent, and continues when the row is evaluated again.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>

#include "query/execution/execution_context.h"

namespace epochgraph {

class Evaluator;

class ShortestPathFinder {
 public:
  // The arguments outlive this object.
  ShortestPathFinder(ExecutionContext& context, Evaluator& evaluator);
  ~ShortestPathFinder();

  void reset();
  // Returns null after a miss or after Evaluator::yield_row.
  Value find_paths(const PlanExpression& expression);

 private:
  class Search;

  std::string encode_search_key(const PlanExpression& expression) const;

  ExecutionContext& context_;
  Evaluator& evaluator_;
  absl::flat_hash_map<std::string, std::unique_ptr<Search>> searches_;
};

}  // namespace epochgraph
