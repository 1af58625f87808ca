// Divides the memory of one process among all of its roles (journal/design/memory-budget.md).
//
// The spare memory of a priority is the last measured available memory, less the priority's floor,
// all promised bytes, and what queues have gained since that measurement. Work is charged with an
// upper estimate of its allocations, and the budget measures again once the charges reach an eighth
// of the room. So a wrong estimate only delays a measurement, and other processes count too.
// Threads: any. No lock is held during a measurement.
// Ownership: `monitor` outlives the budget, and the budget outlives its reservations.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "io/memory_monitor.h"
#include "resources/memory_reservation.h"

namespace epochgraph {

// Leaves room for sums in a std::int64_t.
inline constexpr std::uint64_t kUnlimitedMemoryBytes = std::uint64_t{1} << 62;
// The reserve covers a smaller request, which therefore needs no promise.
inline constexpr std::uint64_t kMinReservedRequestBytes = std::uint64_t{256} << 10;

// The memory that growth must leave for queries, deletes, buffers and the garbage of a replay.
std::uint64_t compute_memory_reserve(std::uint64_t limit_bytes, std::uint64_t resident_bytes);
// The available memory that `priority` leaves unused. It also applies to another node's report.
std::uint64_t compute_memory_floor(MemoryPriority priority, std::uint64_t limit_bytes,
                                   std::uint64_t reserve_bytes);
// What retained epochs and their catalogs may take of the memory that is available without them.
constexpr std::uint64_t compute_history_limit(std::uint64_t available_bytes) {
  return available_bytes / 4;
}

struct ConsumerUsage {
  std::string_view name;
  std::uint64_t byte_count = 0;  // Held and promised.
  bool is_transient = false;     // It has no bytes while the process has no requests or recoveries.
};

class MemoryBudget {
 public:
  explicit MemoryBudget(const MemoryMonitor& monitor);
  ~MemoryBudget();

  // Blocks briefly. The available bytes of the result exclude the promised ones.
  MemoryUsage measure_usage();
  // `usage` is a result of the monitor.
  void record_usage(const MemoryUsage& usage);

  // Promises `byte_count` bytes, or fails with kThrottled if they exceed the spare bytes of a new
  // measurement. The error continues a sentence such as "this gateway is ".
  Result<MemoryReservation> reserve_bytes(MemoryPriority priority, MemoryConsumer consumer,
                                          std::uint64_t byte_count);
  // Records that up to `byte_count` bytes are about to be allocated, and measures if that uses up
  // the credit of `priority`.
  void charge_bytes(MemoryPriority priority, std::uint64_t byte_count);
  // The same for one step of work, which must not run if the result is false. A step of up to 1 MiB
  // runs whenever `priority` has any spare memory.
  bool try_charge_bytes(MemoryPriority priority, std::uint64_t byte_count);

  // These use the last measurement.
  std::uint64_t get_spare_bytes(MemoryPriority priority) const;
  // What all reservations of `consumer` may hold together: a sixth of the memory that would be
  // available without them. The rest is for their copies, and for the other consumers.
  std::uint64_t get_queue_limit(MemoryConsumer consumer) const;
  // The part of that limit which no reservation holds.
  std::uint64_t get_queue_room(MemoryConsumer consumer) const;
  // The lowest limit of the process.
  std::uint64_t get_limit_bytes() const { return limit_bytes_; }

  // Largest first.
  std::vector<ConsumerUsage> list_consumers() const;
  // A suffix for an error message, such as "; largest consumers: graph 410 MiB, queries 64 MiB".
  // It is empty if none has 1 MiB.
  std::string describe_largest_consumers() const;

 private:
  friend class MemoryReservation;

  struct PriorityState {
    std::atomic<std::int64_t> room_bytes = kUnlimitedMemoryBytes;  // Measured, above the floor.
    std::atomic<std::int64_t> credit_bytes = 0;  // May be charged before the next measurement.
  };

  // Ignores `usage` if a measurement with a higher `number` is already recorded.
  void record_measurement(const MemoryUsage& usage, std::uint64_t number);
  bool try_take_credit(MemoryPriority priority, std::uint64_t byte_count);
  bool try_promise_bytes(MemoryPriority priority, std::uint64_t byte_count);
  Status promise_bytes(MemoryPriority priority, MemoryConsumer consumer, std::uint64_t byte_count);
  void release_promise(MemoryConsumer consumer, std::uint64_t byte_count);
  void add_held_bytes(MemoryConsumer consumer, std::int64_t growth_bytes);

  const MemoryMonitor& monitor_;
  std::mutex mutex_;  // Serializes the recording of measurements, and new promises.
  std::atomic<std::uint64_t> started_measurement_count_ = 0;
  std::uint64_t recorded_measurement_number_ = 0;  // Guarded by mutex_.
  std::array<PriorityState, kMemoryPriorityCount> priorities_;
  std::atomic<std::uint64_t> limit_bytes_ = kUnlimitedMemoryBytes;
  std::atomic<std::int64_t> promised_bytes_ = 0;
  std::atomic<std::int64_t> queue_growth_bytes_ = 0;  // Since the last measurement.
  std::array<std::atomic<std::int64_t>, kMemoryConsumerCount> held_bytes_by_consumer_{};
  std::array<std::atomic<std::int64_t>, kMemoryConsumerCount> promised_bytes_by_consumer_{};
};

}  // namespace epochgraph
