// Keeps a confirmation of the time from shortening suppressions; see SuppressionTime.
#pragma once

#include <optional>

#include "model/catalog.h"
#include "sequencer/clock/epoch_clock.h"

namespace epochgraph {

// Returns the catalog of an epoch that advances epoch time by `step_ms` and then lags the clocks by
// `gap_ms`, if it differs from `catalog`.
std::optional<Catalog> adapt_catalog_to_time(const Catalog& catalog, std::int64_t gap_ms,
                                             std::int64_t step_ms);

// Returns `group` with no verified time after `max_time`.
GroupTime limit_group_time(GroupTime group, TimestampMs max_time);

}  // namespace epochgraph
