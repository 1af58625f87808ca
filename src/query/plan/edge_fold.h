// Describes a stage whose last expansion is followed only by deterministic filters and assignments
// and by aggregates with a PartialAggregate. A storage server may then use the stored aggregates of
// a long list; see graph/partials/edge_folder.h. It is not part of the plan's hash.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "query/plan/plan_expression.h"

namespace epochgraph {

struct EdgeFold {
  // An assignment, or a filter if `slot` is kNoSlot.
  struct Step {
    Slot slot = kNoSlot;
    PlanExpression expression;
  };

  std::uint32_t stage_index = 0;
  std::uint32_t operator_index = 0;  // Of the expansion.
  std::vector<Step> row_steps;       // They are the same for all edges of an input row.
  std::vector<Step> edge_steps;
  // The right sides of the filters `edge.id <> value`, which `edge_steps` omits. Each is a slot or
  // a literal.
  std::vector<PlanExpression> excluded_ids;
  // The slots besides those of the edge that `edge_steps` or an aggregate reads.
  std::vector<Slot> input_slots;
  std::vector<Slot> key_slots;  // The grouping keys that depend on the edge.
  bool reads_target = false;
  // Of `edge_steps`, the keys and the aggregates. Queries that differ only in their ranges or their
  // start node share it.
  std::array<std::uint64_t, 2> digest{};
};

}  // namespace epochgraph
