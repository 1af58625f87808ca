// The gateway's side of rpc/stream_state_messages.h. It asks the leader, once for each call.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <map>

#include "gateway/view/cluster_follower.h"
#include "rpc/stream_state_messages.h"

namespace epochgraph {

class StreamStateReader {
 public:
  using Callback = absl::AnyInvocable<void(Result<StreamStatePage>)>;

  StreamStateReader(const ServerContext& context, const ClusterFollower& follower);

  void start();
  // Fails with kUnavailable, after which the caller starts again at the first page.
  void read_page(StreamStateCursor cursor, MonotonicTime deadline, Callback callback);

 private:
  struct PendingRead {
    TimerId timer;
    Callback callback;
  };

  void finish_read(std::uint64_t id, std::optional<StreamStatePage> page);

  const ServerContext& context_;
  const ClusterFollower& follower_;
  std::map<std::uint64_t, PendingRead> reads_;
};

}  // namespace epochgraph
