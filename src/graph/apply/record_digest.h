// A running hash of the effects of the records that a partition applies. It restarts once a minute,
// at the same epoch on all replicas. So after a change of the algorithm, replicas that load
// checkpoints of different epochs agree again from the next restart.
#pragma once

#include <bit>
#include <cstdint>

#include "base/hash.h"
#include "base/time.h"

namespace epochgraph::graph_internal {

struct RecordDigest {
  // Increase it with any change of what the Applier adds.
  static constexpr std::uint32_t kVersion = 2;
  static constexpr std::uint32_t kMixedVersion = 0;
  static constexpr TimestampMs kWindowMs = 60'000;

  // The initial digest of the epoch at `timestamp`, if this is that of `previous_timestamp`.
  RecordDigest start_next_epoch(TimestampMs previous_timestamp, TimestampMs timestamp) const {
    RecordDigest next = ends_window ? RecordDigest() : *this;
    if (next.version != kVersion) next.version = kMixedVersion;
    // Replicas report the digest of the first epoch of each second, so no record goes unreported.
    next.ends_window = previous_timestamp / kWindowMs != timestamp / kWindowMs;
    return next;
  }
  void add_value(std::uint64_t input) {
    value = (std::rotl(value, 29) ^ input) * kGoldenRatioBits + 1;
  }

  std::uint64_t value = 0;
  std::uint32_t version = kVersion;
  bool ends_window = false;
};

}  // namespace epochgraph::graph_internal
