// Ingestion requests and their results, independent of the client's protocol.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "rpc/ingest_priority.h"
#include "rpc/replay_sums.h"

namespace epochgraph {

enum class IngestWait : std::uint8_t {
  kAcknowledged,  // Until the events are visible at a closed epoch.
  kAccepted,      // Until the events are durable on a majority of the sequencers.
};

struct IngestRequest {
  std::string stream;
  std::string body;  // JSON Lines.
  IngestWait wait = IngestWait::kAcknowledged;
  Duration timeout = 10s;
  std::optional<MonotonicTime> start_time;  // When the first byte arrived.
  IngestPriority priority = IngestPriority::kLive;
};

struct StreamProgress {
  std::uint64_t accepted_seq = 0;
  std::uint64_t acknowledged_seq = 0;
  Epoch epoch;                      // A closed epoch that includes `acknowledged_seq`.
  std::uint64_t skipped_count = 0;  // The request's events that the stream had already accepted.
  std::optional<ReplaySums> replay_sums;  // Of those events.
  // The request's new upserts that name a suppressed node. Absent if it is unknown.
  std::optional<std::uint64_t> suppressed_count;
  std::uint64_t expired_count = 0;  // See EventBatch.
};

using StreamCallback = absl::AnyInvocable<void(Result<StreamProgress>)>;

}  // namespace epochgraph
