// The direct call by which a gateway reads the replicas of its own server.
// Threads: the event loop's, which both roles share.
#pragma once

#include <absl/functional/function_ref.h>

#include "rpc/read_messages.h"

namespace epochgraph {

using LocalResultHandler = absl::FunctionRef<void(const ReadReply&)>;

class LocalReader {
 public:
  virtual ~LocalReader() = default;
  // Handles `request` like a message from this server. If it succeeds in its first slice, and
  // forwards no rows, `on_result` gets the reply during this call. Any other outcome is a message.
  virtual void run_local_read(const ReadRequest& request, LocalResultHandler on_result) = 0;
};

}  // namespace epochgraph
