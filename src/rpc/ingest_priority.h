// Live batches precede backfill; see sequencer/admission/backfill_limiter.h.
#pragma once

#include <cstddef>
#include <cstdint>

namespace epochgraph {

// The numeric values are part of the wire format.
enum class IngestPriority : std::uint8_t {
  kLive,
  kBackfill,  // The events of a StreamKind::kSequence batch may enter several epochs.
};

// The smallest amount of backfill that the leader admits at a time: about a millisecond of apply.
inline constexpr std::size_t kBackfillPartBytes = std::size_t{16} << 10;

}  // namespace epochgraph
