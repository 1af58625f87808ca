// Settings of jemalloc that depend on a node's roles. They have no effect without jemalloc, as in a
// sanitizer build.
#pragma once

#include <optional>

namespace epochgraph {

// Makes every arena unmap its free pages while the process has RLIMIT_DATA or RLIMIT_AS. By default
// jemalloc keeps them mapped, so they count against the limit although only that arena can use
// them. Call it once, before any other function of this file and before the first thread starts.
void install_extent_hooks();

// Returns a new arena of transparent huge pages, which can add a few megabytes to the
// process. A saturated gateway touches the state of hundreds
// of queries in turn, and waits for TLB misses. See journal/design/query-cpu-cost.md.
std::optional<unsigned> create_huge_page_arena();
// The calling thread then allocates from `arena`, if there is one.
void bind_thread_arena(std::optional<unsigned> arena);

// Returns free pages to the system within 1 s instead of 10 s. The buffers that a storage node
// frees during a load vary in size, so few are reused. See journal/design/resident-memory.md.
void shorten_free_page_retention();

// Makes the main thread's arena obey `oversize_threshold:0` in malloc_conf. jemalloc 5.3 leaves it
// at 8 MB, so a sequencer's cache would fault in new pages for all that it has just evicted.
void retain_large_free_extents();

}  // namespace epochgraph
