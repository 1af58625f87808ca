// The spellings of timestamps in CSV cells. An ambiguous one is an error that names the option
// which resolves it.
#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>
#include <vector>

#include "tools/csv/csv_timestamp_format.h"

namespace epochgraph {

struct TimestampOptions {
  std::optional<absl::TimeZone> time_zone;  // Of timestamps without an offset.
  // Text that has the form of none of these is ISO 8601, or milliseconds since 1970.
  std::vector<TimestampFormat> formats;
};

Result<TimestampMs> parse_csv_timestamp(std::string_view text, const TimestampOptions& options);

// `reading` is a time without a zone, as if it were in UTC. Returns nullopt where its text would be
// an error.
std::optional<TimestampMs> resolve_local_timestamp(TimestampMs reading,
                                                   const TimestampOptions& options);

// Accepts "UTC", an offset such as "+01:00", or a name of the tz database.
Result<absl::TimeZone> parse_time_zone(const std::string& name);

}  // namespace epochgraph
