// The events of query requests, from cluster version 4 on. A gateway sends those of many requests
// in one SubmitBatch for kRequestStream. The leader assigns their positions, and applies each
// request at most once, by its id.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "format/stored_request_ids.h"

namespace epochgraph {

inline constexpr std::string_view kRequestStream = "epochgraph-requests";
// A request_time is refused if it is further from both epoch time and the sequencers' wall clocks.
inline constexpr std::int64_t kRequestTimeToleranceMs = 30'000;
// A backup has no request ids. It holds the times of its requests under this metadata key, and the
// restored cluster refuses those. The value is their maximum in decimal or, from cluster version 5
// on, a list of ranges: "FIRST:LAST,FIRST:LAST".
inline constexpr std::string_view kBackupRequestTimeKey = "backup-request-time";

// Describes the next `byte_count` bytes of a SubmitBatch's records.
//
// From cluster version 5 on, a request without bytes is a lookup, which applies nothing. It counts
// as repeated if its id was applied with one of the BatchValidation::alternative_hashes whose `seq`
// is the request's index in the batch.
struct RequestHeader {
  bool is_lookup() const { return byte_count == 0; }

  format::RequestKey key{};
  TimestampMs time = 0;
  Epoch catalog_version;  // Under which the events were validated.
  std::uint32_t byte_count = 0;
};

struct RequestOutcome {
  std::uint64_t position = 0;  // Of the request's last event.
  bool is_repeated = false;    // An earlier attempt has applied the events.
  std::optional<Error> error;
};

}  // namespace epochgraph
