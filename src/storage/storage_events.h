// What log following tells the rest of the storage role.
#pragma once

#include "model/catalog.h"
#include "storage/replica.h"

namespace epochgraph::storage {

// Threads: the event loop's. No handler destroys its caller.
class StorageEvents {
 public:
  virtual ~StorageEvents() = default;

  // A committed catalog, which may be older than one seen before.
  virtual void handle_catalog(const CatalogPtr& catalog) = 0;
  // `replica` has reached the epoch that commits a bulk load, and can apply no further epoch.
  virtual void handle_load_commit(const ReplicaPtr& replica, const DeliveredEpoch& epoch) = 0;
  // `replica` has applied an epoch whose digest the sequencers compare.
  virtual void handle_digest_epoch(Replica& replica) = 0;
  // Applied or durable epochs have advanced, or the set of subscriptions has changed.
  virtual void handle_progress() = 0;
};

}  // namespace epochgraph::storage
