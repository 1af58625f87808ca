// Chooses which indexes are replicated, from the sizes and rates that replicas report.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "rpc/log_messages.h"

namespace epochgraph {

class IndexSelector {
 public:
  void record_statistics(const IndexStatistics& statistics);
  // Returns `current` with one index demoted, or with one promotion started. `max_bytes` limits one
  // copy of all replicated indexes.
  std::optional<Catalog> propose_catalog(const Catalog& current, std::int64_t max_bytes,
                                         MonotonicTime now);
  // Returns `current` without the copied indexes that a conditional upsert in the record sequence
  // `records` updates, if there are any: a copy does not know whether a node exists. The result
  // must become the catalog of the epoch of `records`.
  std::optional<Catalog> demote_conditional_indexes(const Catalog& current,
                                                    std::string_view records, MonotonicTime now);

 private:
  struct Measurement {
    std::map<PartitionId, std::uint64_t> value_bytes;
    // Sums over all replicas, with exponential decay.
    double update_count = 0;
    double read_count = 0;
  };
  struct Estimate;

  void decay_counts(MonotonicTime now);
  // In ascending order of the gain per byte.
  std::vector<Estimate> compute_estimates(const Catalog& catalog) const;

  std::map<ReplicatedProperty, Measurement> measurements_;
  // The earliest promotion of each index that a conditional upsert has updated.
  std::map<ReplicatedProperty, MonotonicTime> min_promotion_times_;
  std::optional<MonotonicTime> decay_time_;
};

}  // namespace epochgraph
