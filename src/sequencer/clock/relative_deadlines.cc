#include "sequencer/clock/relative_deadlines.h"

#include <algorithm>

#include "sequencer/clock/clock_filter.h"

namespace epochgraph {

std::optional<Catalog> adapt_catalog_to_time(const Catalog& catalog, const TimeState& state,
                                             std::int64_t step_ms) {
  if (!catalog.has_suppressions || catalog.are_new_deadlines_relative == state.is_unconfirmed)
    return std::nullopt;
  Catalog adapted = catalog;
  adapted.are_new_deadlines_relative = state.is_unconfirmed;
  // A correction of the clocks ends the gap without a step.
  if (!state.is_unconfirmed && step_ms > kMaxHealthySkewMs) adapted.confirmed_gap_ms += step_ms;
  return adapted;
}

GroupTime limit_group_time(GroupTime group, TimestampMs max_time) {
  if (group.majority_time) group.majority_time = std::min(*group.majority_time, max_time);
  if (group.latest_time) group.latest_time = std::min(*group.latest_time, max_time);
  return group;
}

}  // namespace epochgraph
