// Dates the epochs around an upgrade from release 0.3.0, also once the horizon has passed them.
// That release saves a source's watermark, but not the time at which the source caught up.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/codec.h"
#include "base/ids.h"
#include "base/time.h"

namespace epochgraph {

// Written once, by the first upgraded leader of a cluster with a source. It is not in backups.
inline constexpr std::string_view kUpgradeTimeKey = "clock/upgrade-time-v1";

// The oldest epoch that this leader retained. No later epoch has a lower timestamp.
struct UpgradeTime {
  Epoch epoch;
  TimestampMs timestamp = 0;
};

// Returns a lower bound on the timestamp of `epoch`, given the `value` of kUpgradeTimeKey.
inline std::optional<TimestampMs> find_min_timestamp(std::optional<std::string_view> value,
                                                     Epoch epoch) {
  if (!value) return std::nullopt;
  const Result<UpgradeTime> record = decode_from_string<UpgradeTime>(*value);
  if (!record || epoch < record->epoch) return std::nullopt;
  return record->timestamp;
}

}  // namespace epochgraph
