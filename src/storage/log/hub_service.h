// The storage server's part in splitting and merging hubs: it reports the nodes that should be
// split and the load of those that are, and serves the pages of a merge.
// Threads: the event loop's.
#pragma once

#include "rpc/hub_messages.h"
#include "storage/hosting_catalog.h"
#include "storage/log/hub_detector.h"
#include "storage/replica_set.h"
#include "storage/scheduling.h"

namespace epochgraph::storage {

class HubService {
 public:
  // The arguments outlive the service.
  HubService(StorageContext& context, const HostingCatalog& hosting, const ReplicaSet& replica_set);

  void start_service();

 private:
  void handle_page_request(ServerId sender, const EdgePageRequest& request) const;
  void send_statistics();

  StorageContext& context_;
  const HostingCatalog& hosting_;
  const ReplicaSet& replica_set_;
  HubDetector detector_{context_.settings};
  OwnedTimer timer_;
  MonotonicTime last_statistics_time_;
  std::map<PartitionId, TimestampMs> applied_times_;  // Of the replicas, at that time.
};

}  // namespace epochgraph::storage
