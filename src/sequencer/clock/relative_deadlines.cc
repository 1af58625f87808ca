#include "sequencer/clock/relative_deadlines.h"

#include <algorithm>

#include "sequencer/clock/clock_filter.h"

namespace epochgraph {

std::optional<Catalog> adapt_catalog_to_time(const Catalog& catalog, std::int64_t gap_ms,
                                             std::int64_t step_ms) {
  const std::int64_t pending_ms = catalog.pending_gap_ms;
  // The margins keep the jitter of `gap_ms` from changing the catalog.
  const bool is_current = pending_ms == 0
                              ? gap_ms <= kMaxHealthySkewMs
                              : gap_ms <= pending_ms && gap_ms >= pending_ms - kMaxHealthySkewMs;
  if (!catalog.has_suppressions || is_current) return std::nullopt;
  Catalog adapted = catalog;
  adapted.pending_gap_ms = gap_ms > kMaxHealthySkewMs ? gap_ms + kClockToleranceMs : 0;
  // After a correction of the clocks, `step_ms` is only the interval between two epochs.
  if (adapted.pending_gap_ms < pending_ms)
    adapted.confirmed_gap_ms += std::min(step_ms, pending_ms);
  return adapted;
}

GroupTime limit_group_time(GroupTime group, TimestampMs max_time) {
  if (group.majority_time) group.majority_time = std::min(*group.majority_time, max_time);
  if (group.latest_time) group.latest_time = std::min(*group.latest_time, max_time);
  return group;
}

}  // namespace epochgraph
