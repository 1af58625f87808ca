// What a batch takes of the servers' memory and disks, which may be far more than its size: every
// replica stores a tombstone for a node delete, and an edge has a column for each declared
// property.
//
// Servers report their room in log bytes, at a fixed amplification (resources/resource_sampler.h).
// So a cost is the size of an ordinary batch that would take as much.
#pragma once

#include <cstdint>
#include <deque>
#include <string_view>
#include <vector>

#include "model/catalog.h"
#include "resources/resource_headroom.h"
#include "sequencer/log/epoch_entry.h"

namespace epochgraph {

struct BatchCost {
  // True if each field is below that of `room`.
  bool fits_in(const BatchCost& room) const {
    return log_bytes < room.log_bytes && memory_bytes < room.memory_bytes &&
           disk_bytes < room.disk_bytes;
  }

  Surcharge get_surcharge() const { return {memory_bytes - log_bytes, disk_bytes - log_bytes}; }

  std::uint64_t log_bytes = 0;  // On a sequencer.
  // On a storage server; each is at least `log_bytes`.
  std::uint64_t memory_bytes = 0;
  std::uint64_t disk_bytes = 0;
};

inline constexpr BatchCost kUnlimitedCost{kUnlimitedLogBytes, kUnlimitedLogBytes,
                                          kUnlimitedLogBytes};

// The cost below which a batch is admitted.
struct BatchRoom {
  bool has_room_for(const BatchCost& cost, bool adds_data) const {
    return cost.fits_in(any_batch) && (!adds_data || cost.fits_in(growth));
  }
  // The room that remains after a batch of `cost`.
  BatchRoom subtract_cost(const BatchCost& cost) const;

  BatchCost growth = kUnlimitedCost;  // For a batch with an upsert.
  BatchCost any_batch = kUnlimitedCost;
};

class BatchCostEstimator {
 public:
  // An upper estimate for the record sequence `records`, which may be malformed.
  BatchCost estimate_cost(std::string_view records, const CatalogPtr& catalog);

 private:
  void adopt_catalog(const CatalogPtr& catalog);

  CatalogPtr catalog_;
  // How many times a record for all partitions counts, and one for all servers.
  std::uint64_t broadcast_memory_factor_ = 1;
  std::uint64_t broadcast_disk_factor_ = 1;
  std::uint64_t server_factor_ = 1;
  std::vector<std::uint64_t> index_counts_;  // By LabelId.
  std::vector<bool> timed_edge_types_;       // By EdgeTypeId.
};

// The surcharges of the batches in the log and in the open epoch.
class CostLedger {
 public:
  // `offset` is that of the start of the epoch.
  void record_surcharge(std::uint64_t offset, const Surcharge& surcharge);
  // Of the batches at or after `offset`.
  Surcharge compute_surcharge(std::uint64_t offset) const;
  // Forgets the batches before `offset`.
  void trim_to(std::uint64_t offset);

 private:
  struct Entry {
    std::uint64_t offset = 0;
    Surcharge preceding_total;
  };

  std::deque<Entry> entries_;
  Surcharge total_;
};

}  // namespace epochgraph
