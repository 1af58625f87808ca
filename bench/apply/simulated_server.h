// The replicas of one storage server in one thread, without network or disk. They take turns with
// each epoch, as on a server, so that none of them stays in the CPU cache.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "graph/partition.h"

namespace epochgraph::bench {

// The CPU time of the calling thread.
Duration get_thread_cpu_time();

class SimulatedServer {
 public:
  struct Costs {
    Duration apply_time{};
    Duration maintenance_time{};
  };

  SimulatedServer(CatalogPtr catalog, const std::vector<PartitionId>& partition_ids,
                  std::uint64_t retained_epoch_count);

  // The slices of the record sequence `records` for this server, as one string for apply_epoch.
  std::string encode_delivery(std::string_view records) const;
  // Also advances the horizon, and runs maintenance.
  void apply_epoch(TimestampMs timestamp, std::string_view delivery);
  Costs take_costs() { return std::exchange(costs_, {}); }

  // These run one pass over all replicas, and return its CPU time.
  Duration verify_indexes();
  Duration hash_graphs() const;
  Duration encode_checkpoints() const;

  void write_checkpoints(const std::filesystem::path& path) const;
  // Replaces the replicas with those of write_checkpoints.
  void load_checkpoints(const std::filesystem::path& path);

  // The sums over all replicas.
  PartitionStatistics get_statistics() const;
  std::uint64_t get_replicated_bytes() const { return pool_->get_statistics().byte_count; }
  // Depends on the effects of all records of the last minute.
  std::uint64_t get_digest() const;

 private:
  CatalogPtr catalog_;
  std::uint64_t retained_epoch_count_;
  std::shared_ptr<ReplicatedStorePool> pool_ = std::make_shared<ReplicatedStorePool>();
  std::vector<std::unique_ptr<Partition>> partitions_;
  Costs costs_;
};

// A file of strings, each with its length.
void write_strings(const std::filesystem::path& path, const std::vector<std::string>& strings);
std::vector<std::string> read_strings(const std::filesystem::path& path);

}  // namespace epochgraph::bench
