// Only gateways of release 0.2.1 replay quarantined messages, during a rolling upgrade.
// A source may apply a quarantined message only while no other stream has advanced since it was
// quarantined, since the message would overwrite that stream's events. Positions never decrease, so
// their sum (modulo 2^64) tells. The batch stores the expected sum, in decimal, under the metadata
// key kReplayGuardPrefix + SOURCE, and the leader refuses it if the sum differs.
#pragma once

#include "rpc/metadata/source_streams.h"

namespace epochgraph {

inline constexpr std::string_view kReplayGuardPrefix = "source/replay-guard/";
inline constexpr std::string_view kReplayStreamSuffix = "/replayed-quarantine";

inline bool is_stream_of_source(std::string_view stream, std::string_view source) {
  const std::optional<SourceStream> parsed = parse_source_stream(stream);
  return parsed ? parsed->source == source
                : stream.starts_with(source) && stream.substr(source.size()) == kReplayStreamSuffix;
}

}  // namespace epochgraph
