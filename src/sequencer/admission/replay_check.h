// The rule for repeated events: one is skipped only if it was compared with the accepted event.
#pragma once

#include <span>
#include <string_view>

#include "base/result.h"
#include "model/event_hash.h"
#include "model/schema.h"
#include "rpc/replay_sums.h"
#include "sequencer/admission/stream_state.h"

namespace epochgraph {

// The greatest FormerName::drop_number of a name that `schema` declares again, or 0. Schemas with
// the same result give an event that is valid in both the same record.
std::uint32_t find_last_reverted_drop(const Schema& schema);

struct ReplayedBatch {
  std::string_view stream;
  std::uint64_t first_seq = 0;  // At most the stream's position.
  std::string_view records;     // Not empty. Those after the stream's position are ignored.
  std::span<const AlternativeHash> alternative_hashes;
};

// Fails with kSequenceConflict unless every repeated event is compared and equal. The error has the
// field `seq` if an event differs. Otherwise it has the fields of rpc/replay_sums.h.
Result<ReplaySums> compare_replay(const StreamState& stream, const ReplayedBatch& batch);
// True for an error of compare_replay that reports no difference.
bool is_uncompared_replay(const Error& error);

}  // namespace epochgraph
