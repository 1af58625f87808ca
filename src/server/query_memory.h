// The share of a node's memory that its queries may use. Threads: any.
#pragma once

#include <cstdint>

namespace epochgraph {

// A SpareMemoryReader for this process.
std::uint64_t read_spare_query_bytes();

}  // namespace epochgraph
