// How much faster several threads would replay a replica's recent epochs than one. Only one thread
// applies the updates of each node, and only one applies the replicated values.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "graph/partition.h"

namespace epochgraph::storage {

class ReplayEstimate {
 public:
  void record_epoch(std::size_t record_bytes, std::size_t replicated_bytes) {
    replicated_cost_ += kReplicatedByteCost * static_cast<double>(replicated_bytes);
    record_cost_ += static_cast<double>(record_bytes);
  }
  // Takes a result of Partition::take_hub_candidates.
  void record_updates(std::span<const HubCandidate> nodes) {
    if (nodes.empty()) return;
    const HubCandidate& busiest = *std::ranges::max_element(nodes, {}, &HubCandidate::update_count);
    busiest_update_count_ += static_cast<double>(busiest.update_count);
    update_count_ += static_cast<double>(busiest.update_count) / busiest.update_share;
  }
  void halve_counts() {
    for (double* count : {&record_cost_, &replicated_cost_, &update_count_, &busiest_update_count_})
      *count /= 2;
  }

  // At least 1.
  double compute_speedup(std::uint32_t thread_count) const {
    const double extra_cost = (kBusiestUpdateCost - 1) * busiest_update_count_;
    const double serial_share = std::max(
        (busiest_update_count_ + extra_cost) / (update_count_ + extra_cost + kPriorUpdateCount),
        replicated_cost_ / (replicated_cost_ + record_cost_ + 1));
    return 1 / (serial_share + (1 - serial_share) / (1 + kThreadEfficiency * (thread_count - 1)));
  }

 private:
  static constexpr double kReplicatedByteCost = 0.5;  // Relative to a byte of the records.
  static constexpr double kBusiestUpdateCost = 2;  // Its lists tend to be long, and have indexes.
  static constexpr double kThreadEfficiency = 0.7;
  // The updates are sampled, so the first few would all seem to be of one node.
  static constexpr double kPriorUpdateCount = 10'000;

  double record_cost_ = 0;
  double replicated_cost_ = 0;
  double update_count_ = 0;
  double busiest_update_count_ = 0;  // The sum over the busiest node of each interval.
};

}  // namespace epochgraph::storage
