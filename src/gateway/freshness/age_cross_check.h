// Corrects age_ms after the gateway's monotonic clock has stood still, as in a paused virtual
// machine. The evidence is an epoch that is newer than the measured age allows. Its timestamp can
// only raise an age, so a wrong wall clock cannot make old data look fresh.
#pragma once

#include <optional>

#include "base/time.h"

namespace epochgraph {

// `elapsed` is the time since the query arrived. Returns nothing if `age_ms` is plausible.
inline std::optional<std::int64_t> find_corrected_age_ms(std::int64_t age_ms, Duration elapsed,
                                                         TimestampMs epoch_time,
                                                         TimestampMs newest_epoch_time) {
  // Exceeds the longest interval between epochs and the time of a commit.
  constexpr std::int64_t kMarginMs = 300;
  const std::int64_t lag_ms = newest_epoch_time - epoch_time;
  if (lag_ms <= age_ms + elapsed / 1ms + kMarginMs) return std::nullopt;
  return lag_ms + kMarginMs;
}

}  // namespace epochgraph
