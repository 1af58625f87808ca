// Keeps the failure of one query from ending the server: an exception, a failed allocation, a
// failed check of its own state, or a growth that the process's memory cannot hold.
// Threads: any.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/result.h"

namespace epochgraph {

// Returns the bytes that queries may still allocate in this process.
using SpareMemoryReader = std::uint64_t (*)();

// Connects queries to the process's memory budget, which is in a higher layer.
class QueryMemoryBudget {
 public:
  virtual ~QueryMemoryBudget() = default;
  // Promises `byte_count` to the calling thread, which is about to allocate it.
  virtual bool try_reserve_growth(std::uint64_t byte_count) = 0;
  virtual std::string describe_largest_consumers() const = 0;
};

// Called once by a server. Without it, as in tests and fuzzers, require_spare_memory accepts
// everything, and a failed check or a standard exception other than std::bad_alloc ends the
// process also inside run_isolated.
void enable_query_isolation(SpareMemoryReader read_spare_bytes,
                            QueryMemoryBudget* budget = nullptr);

// Call before or just after a query grows by `growth_bytes`. Throws kThrottled unless
// `headroom_bytes` then remain. A thread reads the process's memory once per few MiB of growth.
// Does nothing outside run_isolated: a mapping evaluates expressions too, and must not take a
// shortage of memory for an invalid message.
void require_spare_memory(std::size_t growth_bytes, std::size_t headroom_bytes = 0);

// Fails with kThrottled unless a buffer of `buffered_bytes` can take a query's message of
// `message_bytes`, for which it may double. Accepts every small message.
Status check_message_memory(std::size_t message_bytes, std::size_t buffered_bytes = 0);

namespace isolation_internal {

constinit inline thread_local int scope_depth = 0;

// Only inside a handler.
Error describe_current_exception();
// Throws if a failed check with `message` should fail only the current query.
void throw_if_isolated(std::string_view message);

}  // namespace isolation_internal

// Calls `function`, and returns any exception as an error. The state that `function` changes may
// then be inconsistent: the caller must destroy it instead of reusing it.
template <typename Function>
Status run_isolated(Function&& function) {
  ++isolation_internal::scope_depth;
  try {
    function();
  } catch (...) {
    --isolation_internal::scope_depth;
    return isolation_internal::describe_current_exception();
  }
  --isolation_internal::scope_depth;
  return {};
}

}  // namespace epochgraph
