// Keeps a confirmation of the time from shortening suppressions; see SuppressionTime.
#pragma once

#include <optional>

#include "model/catalog.h"
#include "sequencer/clock/epoch_clock.h"

namespace epochgraph {

// Returns the catalog of an epoch that has `state` and advances epoch time by `step_ms`, if it
// differs from `catalog`.
std::optional<Catalog> adapt_catalog_to_time(const Catalog& catalog, const TimeState& state,
                                             std::int64_t step_ms);

// Returns `group` with no verified time after `max_time`.
GroupTime limit_group_time(GroupTime group, TimestampMs max_time);

}  // namespace epochgraph
