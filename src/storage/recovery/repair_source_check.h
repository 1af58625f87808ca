// Delays the discarding of an unreadable file until peers can replace it. The read may have failed
// in a brief outage of the device, which the peers' devices can share.
// A peer qualifies once its applied epoch has advanced: it follows the log, so its replica and the
// log have every committed epoch.
// Threads: the event loop's.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "rpc/transfer_messages.h"
#include "storage/hosting_catalog.h"
#include "storage/scheduling.h"

namespace epochgraph::storage {

class RepairSourceCheck {
 public:
  RepairSourceCheck(StorageContext& context, const HostingCatalog& hosting)
      : context_(context), hosting_(hosting), timer_(context.loop, [this] { request_offers(); }) {}

  // Runs `continuation` once each of `partitions` has such a peer; stops the server after a
  // timeout. Runs it at once unless `error` is an unreadable block and each partition has other
  // replicas.
  void wait_for_sources(const Error& error, const std::vector<PartitionId>& partitions,
                        Task continuation);
  void handle_pending(const TransferPending& pending);

 private:
  using Source = std::pair<PartitionId, ServerId>;

  void request_offers();

  StorageContext& context_;
  const HostingCatalog& hosting_;
  std::vector<Task> continuations_;
  std::set<PartitionId> unconfirmed_partitions_;  // Empty if and only if `continuations_` is.
  std::map<std::uint64_t, Source> requests_;      // By transfer id.
  std::map<Source, Epoch> first_applied_epochs_;
  std::string error_message_;  // The latest.
  MonotonicTime deadline_;
  OwnedTimer timer_;
};

}  // namespace epochgraph::storage
