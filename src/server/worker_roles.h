// What a worker runs: a front end for its clients' queries, and a reader of the server's replicas.
// They share the worker's messenger, so a read of a local partition never leaves the thread.
// Threads: constructed before the main loop and the worker's loop run; then the worker's.
#pragma once

#include <optional>

#include "gateway/gateway.h"
#include "gateway/view/cluster_view.h"
#include "storage/storage_reader.h"
#include "storage/storage_server.h"

namespace epochgraph {

// The roles on the main loop, which outlive the workers'. Null if the server lacks the role.
struct MainRoles {
  Gateway* gateway = nullptr;
  StorageServer* storage = nullptr;
};

class WorkerRoles {
 public:
  // The arguments outlive this object.
  WorkerRoles(const ServerContext& context, MainRoles main_roles,
              const GatewaySettings& gateway_settings, const StorageSettings& storage_settings);

  QueryFrontend& get_frontend() { return *frontend_; }
  std::uint64_t get_query_count() const { return frontend_ ? frontend_->get_query_count() : 0; }
  void collect_metrics(MetricSamples& samples) const;

 private:
  std::optional<StorageReader> reader_;
  std::optional<ClusterView> view_;
  std::optional<QueryFrontend> frontend_;
};

}  // namespace epochgraph
