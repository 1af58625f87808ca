// The setting, common to sequencers and storage servers, that bounds how long deleted data stays in
// their files (journal/design/erasure.md).
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/settings.h"
#include "base/time.h"

namespace epochgraph {

struct ErasureSettings {
  std::int64_t erasure_delay_ms = 86'400'000;

  // The longest time for which a lagging server may keep a record in the sequencers' log.
  Duration get_interval() const { return std::max<Duration>(erasure_delay_ms * 1ms / 3, 1s); }

  // A record waits one such interval for WriteAheadLog::retire_segments, and a second one for the
  // checkpoint that releases its segment. A quarter of the delay is for retention_ms, and at least
  // 2.5 s are for timers, progress reports and the checkpoint itself.
  Duration get_retirement_interval() const {
    const Duration remaining_time = erasure_delay_ms * 1ms / 4 * 3 - 2500ms;
    return std::clamp<Duration>(remaining_time / 2, 250ms, get_interval());
  }

  // No checkpoint replaces the run files of a bulk load that makes no progress, so it is given up.
  Duration get_load_idle_timeout() const { return erasure_delay_ms / 2 * 1ms; }

  // The purge of a dropped property follows retention_ms, and precedes the wait for a checkpoint.
  std::int64_t get_max_purge_duration_ms() const { return erasure_delay_ms / 4; }

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("erasure_delay_ms", erasure_delay_ms,
                  "Deleted, overwritten and expired data leaves the files of running nodes within "
                  "this time. It must be at least 10000, and four times retention_ms.");
  }
};

}  // namespace epochgraph
