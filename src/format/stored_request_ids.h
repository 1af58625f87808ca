// The ids of the query requests whose events one epoch applies. From cluster version 4 on.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace epochgraph::format {

// 96 bits of the XXH3 hash of a request_id.
using RequestKey = std::array<std::uint32_t, 3>;

struct StoredRequestId {
  RequestKey key{};
  std::uint32_t events_hash = 0;  // compute_event_hash of the request's record sequence.
  std::uint64_t position = 0;     // Of the request's last event, in kRequestStream.
};

struct StoredRequestGroup {
  std::int64_t max_request_time_ms = 0;
  std::vector<StoredRequestId> ids;
};

// From cluster version 5 on: the requests whose time follows the sequencers' wall clocks while
// those differ from epoch time.
struct StoredWallTimeRequests {
  StoredRequestGroup group;
  // The state forgets the earlier groups of this kind that end at or before this position.
  std::uint64_t forgotten_position = 0;
};

// Includes both ends.
struct StoredTimeRange {
  std::int64_t first_ms = 0;
  std::int64_t last_ms = 0;
};

}  // namespace epochgraph::format
