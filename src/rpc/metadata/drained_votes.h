// From cluster version 3 on, the replicated metadata has this key for each draining sequencer whose
// removal from the voters is committed.
#pragma once

#include <fmt/format.h>

#include <string>

#include "base/ids.h"

namespace epochgraph {

inline constexpr std::string_view kDrainedVotePrefix = "drained_vote/";

inline std::string make_drained_vote_key(ServerId member) {
  return fmt::format("{}{}", kDrainedVotePrefix, member);
}

}  // namespace epochgraph
