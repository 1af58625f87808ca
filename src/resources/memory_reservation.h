// The consumers of a process's MemoryBudget, and their reservations.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/result.h"

namespace epochgraph {

class MemoryBudget;

// Each priority leaves a floor of the available memory unused, so earlier ones are refused first.
// R is the reserve (compute_memory_reserve).
enum class MemoryPriority : std::uint8_t {
  kCache,           // 5/4 R: recomputable caches of short lists
  kMaintenance,     // 9/8 R: builds of indexes and fragments, early purges
  kUpsert,          // R: upserts that the sequencers admit
  kColocatedEpoch,  // 7/8 R: kDeferrable epochs beside a sequencer, caches of long lists
  kLogCache,        // 3/4 R: the sequencer's caches at their full size, any cache of a list
  kDeferrable,      // R/2: indexes at a restart, and upserts that can close without this replica
  kQuery,           // An eighth of the limit, at most 128 MiB, so queries continue on a full node
  kDelete,          // R/4: deletes that the sequencers admit
  kClosingEpoch,    // R/8, up to 3/16 of a small R: committed epochs, loads and replica copies
  kPurge,           // R/16: the purge of tombstones for which an epoch waits
  kRequest,         // 0: buffers of a request, which may be the delete that frees memory
};
inline constexpr std::size_t kMemoryPriorityCount =
    static_cast<std::size_t>(MemoryPriority::kRequest) + 1;

enum class MemoryConsumer : std::uint8_t {
  kHttpRequests,
  kHttpResponses,
  kBoltRequests,
  kBoltResults,
  kIngestRequests,
  kBulkLoads,
  kKafkaSources,
  kQueries,
  kLeaderBatches,
  kRelayedBatches,
  kSequencerCaches,
  kStreamStates,
  kGraph,
  kAggregates,
  kReplicaLoads,
};
inline constexpr std::size_t kMemoryConsumerCount =
    static_cast<std::size_t>(MemoryConsumer::kReplicaLoads) + 1;

// One owner's bytes in a MemoryBudget, which it releases on destruction. Promised bytes are not
// allocated yet, so the budget subtracts them from its measurements. Held bytes are allocated.
// Threads: one at a time. Ownership: the budget outlives the reservation.
class MemoryReservation {
 public:
  // Belongs to no budget: it has no limit, and every promise succeeds.
  MemoryReservation() = default;
  MemoryReservation(MemoryBudget& budget, MemoryConsumer consumer)
      : budget_(&budget), consumer_(consumer) {}
  MemoryReservation(MemoryReservation&& other) noexcept;
  MemoryReservation& operator=(MemoryReservation&& other) noexcept;
  ~MemoryReservation();

  // Adds `byte_count` promised bytes. Fails with kThrottled unless they fit above the floor.
  Status reserve_bytes(MemoryPriority priority, std::uint64_t byte_count);
  // Call once the promised bytes are allocated, or are no longer needed.
  void release_promised_bytes();
  // Touches no shared state if `byte_count` is unchanged.
  void set_held_bytes(std::uint64_t byte_count);
  std::uint64_t get_held_bytes() const { return held_bytes_; }
  // MemoryBudget::get_queue_limit of this reservation's consumer.
  std::uint64_t get_queue_limit() const;
  // MemoryBudget::describe_largest_consumers.
  std::string describe_largest_consumers() const;

 private:
  MemoryBudget* budget_ = nullptr;
  MemoryConsumer consumer_{};
  std::uint64_t promised_bytes_ = 0;
  std::uint64_t held_bytes_ = 0;
};

}  // namespace epochgraph
