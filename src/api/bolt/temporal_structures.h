// Dates, times and durations as the structures of PackStream.
#pragma once

#include <span>

#include "api/bolt/packstream.h"

namespace epochgraph::bolt {

// Truncates a date or a time to milliseconds. Throws ErrorException for any other structure.
Value read_temporal_structure(Tag tag, std::span<const Value> fields);

// `value` is temporal or a duration. Without `has_utc_datetimes`, a datetime counts local seconds.
void write_temporal_structure(PackStreamWriter& writer, const Value& value, bool has_utc_datetimes);

}  // namespace epochgraph::bolt
