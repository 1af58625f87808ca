// Enables query isolation, and charges the growth of queries to the process's MemoryBudget.
// Threads: any. A process has at most one. Ownership: the arguments outlive it.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "base/query_isolation.h"
#include "io/event_loop.h"
#include "resources/memory_budget.h"

namespace epochgraph {

class QueryMemory final : private QueryMemoryBudget {
 public:
  // Call it on the thread of `loop`.
  QueryMemory(EventLoop& loop, MemoryBudget& budget);
  ~QueryMemory() override;

 private:
  // A growth that was accepted so recently that a measurement may not show it yet.
  struct Grant {
    MemoryReservation reservation;
    std::chrono::steady_clock::time_point expiry_time;
  };

  static std::uint64_t read_spare_bytes();
  bool try_reserve_growth(std::uint64_t byte_count) override;
  std::string describe_largest_consumers() const override;
  // Releases the expired grants and that of the calling thread, which has completed its growth.
  void release_grants();
  void start_expiry_timer();

  EventLoop& loop_;
  MemoryBudget& budget_;
  TimerId expiry_timer_;
  std::mutex mutex_;
  std::map<std::thread::id, Grant> grants_;  // Guarded by mutex_.
};

}  // namespace epochgraph
