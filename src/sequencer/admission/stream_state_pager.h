// The sequencer's side of rpc/stream_state_messages.h. Between pages it keeps a copy of the state.
#pragma once

#include <map>
#include <optional>

#include "rpc/stream_state_messages.h"
#include "sequencer/log/replicated_state.h"

namespace epochgraph {

class StreamStatePager {
 public:
  std::optional<StreamStatePage> read_page(const ReplicatedState& current,
                                           const StreamStateCursor& cursor);

 private:
  std::map<Epoch, ReplicatedState> held_states_;
};

}  // namespace epochgraph
