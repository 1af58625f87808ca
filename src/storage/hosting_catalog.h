// The newest topology that the server knows. It decides which partitions the server hosts and who
// its peers are. Its file may be missing, corrupt or old, so it never justifies deleting data
// before the server has caught up with the log.
// Threads: the event loop's.
#pragma once

#include <vector>

#include "resources/resource_sampler.h"
#include "storage/storage_context.h"

namespace epochgraph::storage {

class HostingCatalog {
 public:
  explicit HostingCatalog(StorageContext& context);

  // Blocks on the disk. Without a valid file, the initial catalog's topology stays in use.
  Status load_file();
  // Returns true if `catalog` is newer and has another topology.
  bool adopt_catalog(const Catalog& catalog);

  // The epoch of the newest catalog seen.
  Epoch get_version() const { return stored_.version; }
  ClusterVersion get_cluster_version() const { return cluster_version_; }
  const Topology& get_topology() const { return stored_.topology; }
  const std::vector<ServerId>& get_sequencers() const { return sequencers_; }
  const std::vector<PartitionId>& get_hosted_partitions() const { return hosted_partitions_; }
  bool is_hosted(PartitionId partition) const;
  // True if the server is a replica of `partition`, or a learner that would still know so after a
  // restart.
  bool is_durably_hosted(PartitionId partition) const;
  // True if another server is known to hold `partition`, even without a valid file.
  bool has_peer(PartitionId partition) const;
  // The other replicas of `partition`.
  std::vector<ServerId> get_peers(PartitionId partition) const;
  // In this server's site, if that has one. Different for the replicas of one partition, and evenly
  // spread over the servers.
  ServerId get_preferred_sequencer() const { return preferred_sequencer_; }
  // Those of this server's site come first in the cycle.
  ServerId get_next_sequencer(ServerId member) const;
  // False in a cluster without sites.
  bool is_in_own_site(ServerId server) const;
  const LogAmplification& get_amplification() const { return amplification_; }

 private:
  struct KnownTopology {
    Epoch version;
    Topology topology;
  };

  std::string get_path() const { return context_.directory + "/topology"; }
  void write_file();
  void derive_from_topology();
  void publish_addresses();

  StorageContext& context_;
  KnownTopology stored_;
  ClusterVersion cluster_version_ = kFirstClusterVersion;  // Until a catalog of the log is seen.
  bool has_loaded_file_ = false;
  bool is_file_corrupt_ = false;  // Until the next catalog replaces it.
  Epoch changed_version_;         // Of the last catalog that had to be written.
  Epoch written_version_;
  std::vector<ServerId> sequencers_;
  std::vector<PartitionId> hosted_partitions_;
  ServerId preferred_sequencer_;
  LogAmplification amplification_;
};

}  // namespace epochgraph::storage
