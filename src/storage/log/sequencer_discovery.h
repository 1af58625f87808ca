// Asks the gateways in turn for a newer catalog while no sequencer delivers, because all that this
// server knows may have been replaced.
// Threads: the event loop's. The constructor's arguments outlive the object.
#pragma once

#include "storage/hosting_catalog.h"
#include "storage/storage_events.h"

namespace epochgraph::storage {

class SequencerDiscovery {
 public:
  SequencerDiscovery(StorageContext& context, const HostingCatalog& hosting, StorageEvents& events);

  void record_delivery() { delivery_time_ = context_.loop.get_iteration_time(); }
  // Called every kDiscoveryInterval.
  void send_request_if_silent();

 private:
  StorageContext& context_;
  const HostingCatalog& hosting_;
  MonotonicTime delivery_time_;
  std::size_t request_count_ = 0;
};

}  // namespace epochgraph::storage
