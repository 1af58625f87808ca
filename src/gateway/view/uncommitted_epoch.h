// The newest unclosed epoch that a Bolt client may have read without getting a bookmark.
// Threads: any may read both fields and set `is_tracked`. Only the main loop raises `epoch`.
#pragma once

#include <algorithm>
#include <atomic>

#include "rpc/gateway_messages.h"

namespace epochgraph {

struct UncommittedEpoch {
  void raise_epoch(Epoch min_epoch) { epoch = std::max(epoch.load(), min_epoch); }

  std::atomic<Epoch> epoch;
  // True once a Bolt query on any gateway has had options that permit an unclosed epoch. From then
  // on, probes carry `epoch`.
  std::atomic<bool> is_tracked = false;
};

}  // namespace epochgraph
