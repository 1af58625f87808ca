// The setting, common to sequencers and storage servers, that bounds how long deleted data stays in
// their files (journal/erasure.md).
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/settings.h"
#include "base/time.h"

namespace epochgraph {

struct ErasureSettings {
  std::int64_t erasure_delay_ms = 86'400'000;

  // A record waits one interval for WriteAheadLog::retire_segments, and a second one for the
  // checkpoint that releases its segment. The third is for retention_ms and the checkpoint itself.
  Duration get_interval() const { return std::max<Duration>(erasure_delay_ms * 1ms / 3, 1s); }

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("erasure_delay_ms", erasure_delay_ms,
                  "Deleted, overwritten and expired data leaves the files of running nodes within "
                  "this time. It must be at least four times retention_ms.");
  }
};

}  // namespace epochgraph
