// The leader's poll of the cluster versions that the servers support.
//
// Only the replies to one round count together, so a server that was upgraded and then rolled back
// prevents a raise, and so does a server that is down.
#pragma once

#include <map>

#include "rpc/server_context.h"
#include "rpc/version_messages.h"

namespace epochgraph {

class VersionPoll {
 public:
  // `context` outlives the poll.
  explicit VersionPoll(const ServerContext& context)
      : context_(context), next_round_time_(context.loop.get_time()) {}

  // Returns the newest version that every server of `catalog` is known to support, and starts a
  // round if one is due. A cluster at kNewestClusterVersion needs no rounds.
  ClusterVersion poll_servers(const Catalog& catalog);
  void record_reply(ServerId server, const VersionReply& reply);

 private:
  const ServerContext& context_;
  MonotonicTime next_round_time_;
  std::uint64_t request_id_ = 0;
  std::map<ServerId, ClusterVersion> newest_versions_;
};

}  // namespace epochgraph
