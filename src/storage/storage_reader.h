// Serves ReadRequests on one event loop, from all replicas of a StorageServer in this process.
// Threads: that of `context.loop`. Each worker thread has its own reader.
// Ownership: the StorageServer and its event loop outlive the reader.
#pragma once

#include <memory>

#include "base/metrics.h"
#include "rpc/server_context.h"
#include "storage/storage_settings.h"

namespace epochgraph {
namespace storage {
class ReadService;
class SharedReplicas;
}  // namespace storage

class StorageReader {
 public:
  // Registers the message handlers.
  StorageReader(const ServerContext& context, const StorageSettings& settings,
                storage::SharedReplicas& replicas);
  ~StorageReader();

  // A server's values are the sums over its readers.
  void collect_metrics(MetricSamples& samples) const;

 private:
  std::unique_ptr<storage::ReadService> service_;
};

}  // namespace epochgraph
