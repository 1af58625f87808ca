// The replicated metadata of a cluster that descends from a `backup recover` whose files did not
// prove every stream's position. A stream whose position may be behind the graph accepts no events,
// since they might be applied a second time, until the operator confirms a position.
//
// The keys are among those of sources, so backups and restores carry them.
#pragma once

#include <string>
#include <string_view>

namespace epochgraph {

inline constexpr std::string_view kRecoveryPrefix = "source/recovery/";
// Present, with an empty value, until the operator declares the positions complete.
inline constexpr std::string_view kUnprovenPositionsKey = "source/recovery/unproven";
// Followed by a stream whose position the files have proved or the operator has confirmed.
inline constexpr std::string_view kProvenStreamPrefix = "source/recovery/stream/";
// Only in the manifest of the recovered backup: why it may lack acknowledged events.
inline constexpr std::string_view kLossCausesKey = "source/recovery/loss-causes";

inline constexpr std::string_view kConfirmationRemedy =
    "run `epochgraph backup confirm --position STREAM=SEQ` with its last acknowledged seq or 0, or "
    "`epochgraph backup confirm --positions-complete` if every position is right";

inline std::string make_proven_stream_key(std::string_view stream) {
  return std::string(kProvenStreamPrefix).append(stream);
}

// `metadata` has a method find_value(key).
bool is_position_unproven(const auto& metadata, std::string_view stream) {
  return metadata.find_value(kUnprovenPositionsKey) &&
         !metadata.find_value(make_proven_stream_key(stream));
}

}  // namespace epochgraph
