// The sums with which a producer verifies a replay that is older than the stream's window of
// hashes. If its requests repeat the events from seq 1 on, each once, their `request_sum` values
// add up to the `stream_sum` of the last one.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace epochgraph {

// A client that reads JSON numbers as doubles can add two sums exactly.
inline constexpr std::uint64_t kReplaySumModulus = std::uint64_t{1} << 52;

// Fields of the refusal of events that cannot be compared. A reply that skips events has the sums.
inline constexpr std::string_view kAcceptedSeqField = "accepted_seq";
inline constexpr std::string_view kRequestSumField = "request_sum";
inline constexpr std::string_view kStreamSumField = "stream_sum";

struct ReplaySums {
  std::uint64_t request_sum = 0;  // Over the request's repeated events.
  // Over the accepted events from seq 1 to the last repeated one. Present if the stream has a sum,
  // the request starts before the window, and no event lies between its end and the window.
  std::optional<std::uint64_t> stream_sum;
};

}  // namespace epochgraph
