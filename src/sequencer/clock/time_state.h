// What the replicated metadata says about an epoch's time; see docs/sequencer.md#unconfirmed-time.
#pragma once

#include <cstdint>
#include <vector>

#include "sequencer/admission/pending_metadata.h"

namespace epochgraph {

struct TimeState {
  bool is_unconfirmed = false;
  // Queries read at epoch time plus this, the *read time*. If it is 0 while the time is
  // unconfirmed, those that use the current time fail.
  std::int64_t offset_ms = 0;
  // The last positive `offset_ms` since the time was confirmed. The next gap is measured from it.
  std::int64_t last_offset_ms = 0;
};

TimeState read_time_state(const PendingMetadata& metadata);

// Returns the updates that turn `previous` into `next`. If `is_previous_current` is false, an
// unconfirmed `next` is written even if it equals `previous`, and `last_offset_ms` is not.
std::vector<MetadataUpdate> make_time_updates(const TimeState& previous, const TimeState& next,
                                              bool is_previous_current);

}  // namespace epochgraph
