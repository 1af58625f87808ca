// Opens the gateway's connections to all storage servers before it reports readiness. Otherwise its
// first queries, and its first hedges after a failure, wait for hundreds of TLS handshakes.
// Threads: the event loop's.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "gateway/view/cluster_view.h"

namespace epochgraph {

class StorageConnector {
 public:
  // Begins once an epoch has closed, because most storage servers are then running.
  StorageConnector(const ServerContext& context, ClusterView& view);

  // `server` has answered a ServerReportRequest, or its connection has failed.
  void finish_attempt(ServerId server);
  // True once every server has answered, refused or timed out. It never becomes false again.
  bool is_finished() const { return has_started_ && waiting_servers_.empty() && timers_.empty(); }

 private:
  void start_attempts();

  const ServerContext& context_;
  bool has_started_ = false;
  std::vector<ServerId> waiting_servers_;
  absl::flat_hash_map<ServerId, TimerId> timers_;  // Of the attempts in progress.
};

}  // namespace epochgraph
