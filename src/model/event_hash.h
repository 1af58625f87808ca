// The hash by which the sequencers compare a replayed event with the accepted one. It is stored.
#pragma once

#include <cstdint>
#include <string_view>

namespace epochgraph {

using EventHash = std::uint32_t;

EventHash compute_event_hash(std::string_view record);

// Of the record that another schema makes of the replayed event `seq`. A name that was dropped and
// added again has had several ids.
struct AlternativeHash {
  std::uint64_t seq = 0;
  EventHash hash = 0;
  std::uint32_t min_drop_number = 0;  // The first schema with this record follows this drop.
};

}  // namespace epochgraph
