// The unit in which every loop on a serving thread limits and accounts its work.
#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>

namespace epochgraph {

// Remaining work of a step. One unit is about 10 ns, the cost of visiting one edge. A step stops
// once its budget is not positive. It always makes progress, so it may overdraw the budget by one
// item of bounded cost.
using WorkBudget = std::int64_t;

inline constexpr WorkBudget kUnlimitedWork = std::numeric_limits<WorkBudget>::max();

// The sum of all work that this thread has charged. It only increases: the simulator reads it
// before and after a loop iteration.
constinit inline thread_local WorkBudget thread_charged_work = 0;

// The cost of copying, comparing or hashing `byte_count` bytes once.
constexpr WorkBudget compute_byte_cost(std::size_t byte_count) {
  constexpr std::size_t kBytesPerUnit = 32;
  return static_cast<WorkBudget>(byte_count / kBytesPerUnit);
}

// Accounts `cost` where no budget is in scope, because the work cannot be suspended.
inline void record_work(WorkBudget cost) { thread_charged_work += cost; }

inline void charge_work(WorkBudget& budget, WorkBudget cost) {
  budget -= cost;
  record_work(cost);
}

inline void charge_bytes(WorkBudget& budget, std::size_t byte_count) {
  charge_work(budget, compute_byte_cost(byte_count));
}

}  // namespace epochgraph
