// The storage role: hosts replicas of partitions, follows the sequencers' log and executes reads.
// Threads: the event loop's. Its files are in `context.data_directory`/storage.
#pragma once

#include <memory>
#include <vector>

#include "base/metrics.h"
#include "base/result.h"
#include "rpc/log_messages.h"
#include "rpc/server_context.h"
#include "storage/storage_settings.h"

namespace epochgraph {
namespace storage {
class SharedReplicas;
}  // namespace storage

class StorageServer {
 public:
  StorageServer(const ServerContext& context, const StorageSettings& settings);
  ~StorageServer();

  // Registers the message handlers and begins recovery from the disk, which continues on the loop.
  Status start();
  void collect_metrics(MetricSamples& samples) const;
  // What a ProgressReport would hold now.
  std::vector<ReplicaProgress> list_replica_progress() const;
  // Until then, the log may assign replicas that list_replica_progress lacks.
  bool has_read_log() const;
  // The part of the metrics that rpc/waiting_work.h describes.
  void collect_waiting_work(MetricSamples& samples) const;
  // For the StorageReaders of other threads.
  storage::SharedReplicas& get_shared_replicas();

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace epochgraph
