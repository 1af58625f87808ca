// Checksums that detect corruption of stored values in memory. They are in no file or message.
#pragma once

#include <cstdint>
#include <string_view>

namespace epochgraph::graph_internal {

// Equal on all machines.
std::uint64_t hash_string(std::string_view text);

// Depends on the CPU, so it is valid only within one process. See journal/design/apply-cost.md.
std::uint64_t compute_memory_checksum(std::string_view bytes);

// Aborts the process. GRAPH_CHECK would fail only the current query, and the replica would stay in
// service.
[[noreturn]] void abort_on_checksum_mismatch(std::string_view object_name);

}  // namespace epochgraph::graph_internal
