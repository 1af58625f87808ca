// Builds a value of the temporal `type` from text, from fields or from another temporal value.
// `now` is the epoch's timestamp, which also gives a time in a named zone its offset. Errors are
// thrown as by an operator. Internal to this module.
#pragma once

#include <string_view>

#include "cypher/value/value.h"

namespace epochgraph {

// ISO 8601: a calendar, week, ordinal or quarter date, a time, an offset (default UTC) and a zone
// name in brackets. Digits below one millisecond are truncated, as in ingestion.
Value parse_temporal(ValueType type, std::string_view text, TimestampMs now);
// From a map such as {epochMillis: 0} or {year: 2027, month: 1}. {timezone: ...} alone gives `now`.
Value convert_map_to_temporal(ValueType type, const Value& map, TimestampMs now);
// `unit` is such as "day". `overrides` is null or a map of fields to set afterwards.
Value truncate_temporal(ValueType type, std::string_view unit, const Value& temporal,
                        const Value& overrides, TimestampMs now);

}  // namespace epochgraph
