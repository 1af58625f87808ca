// Asks the process's memory budget for a value, or an index of one, that no MemoryAccount has.
#pragma once

#include "base/query_isolation.h"
#include "query/execution/execution_context.h"

namespace epochgraph {

// Throws kThrottled unless `byte_count` is within a query's grant or the spare memory. Each
// execution has its own copy of a parameter, so their number multiplies its size.
inline void require_value_memory(std::size_t byte_count) {
  if (byte_count > kMemoryGrantBytes) [[unlikely]]
    require_spare_memory(byte_count);
}

}  // namespace epochgraph
