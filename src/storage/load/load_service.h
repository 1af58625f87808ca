// Keeps a ServerLoad while the catalog has a bulk load that a replica of this server lacks, routes
// messages to it, and removes the run files of loads that have ended.
// Threads: the event loop's.
#pragma once

#include <optional>

#include "storage/load/server_load.h"
#include "storage/replica_set.h"

namespace epochgraph::storage {

class LoadService {
 public:
  LoadService(StorageContext& context, const ReplicaSet& replica_set)
      : context_(context), replica_set_(replica_set) {}

  void register_handlers();
  // Called once the replicas have been recovered from the disk.
  void start_service();
  // See StorageEvents::handle_catalog.
  void handle_catalog(const CatalogPtr& catalog);
  // Called periodically.
  void reconcile_load();
  // `callback` runs later. The caller has dropped the partition's empty replica.
  void install_partition(PartitionId partition, const LoadCommitEpoch& commit,
                         InstallCallback callback);
  // See ServerLoad::is_waiting.
  bool is_waiting() const { return load_ && load_->is_waiting(); }

 private:
  ServerLoad* find_load(Epoch begin_epoch);
  bool needs_load(PartitionId partition) const;
  void open_load();
  void remove_obsolete_files();

  StorageContext& context_;
  const ReplicaSet& replica_set_;
  CatalogPtr catalog_ = context_.initial_catalog;  // The newest known.
  bool is_started_ = false;
  Epoch last_begin_epoch_;  // Of the last load that open_load has seen.
  bool may_have_obsolete_files_ = true;
  std::optional<ServerLoad> load_;
};

}  // namespace epochgraph::storage
