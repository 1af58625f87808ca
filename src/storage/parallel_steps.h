// Fork-join over independent items, such as partitions. The calling loop takes part and does not
// return while another thread works on an item, so its other tasks need no latch to read them.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>

#include "base/work_budget.h"
#include "io/event_loop.h"

namespace epochgraph::storage {

// Runs one step of an item, and returns true if the next step may follow at once.
using ItemStep = absl::FunctionRef<bool(std::size_t item_index)>;

// The budget of a round with helpers: about a millisecond, which pays for waking them.
inline constexpr WorkBudget kParallelRoundBudget = 40'000;

// Runs the items in order, on this thread and on up to `helper_count` compute threads, until all
// have run or this thread has charged `budget`. It does not wait for a helper to start, so it makes
// progress even if the compute threads are busy. Returns the number of items that were started.
std::size_t run_parallel_steps(EventLoop& loop, std::size_t item_count, std::size_t helper_count,
                               WorkBudget& budget, ItemStep run_step);

}  // namespace epochgraph::storage
