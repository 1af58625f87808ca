// A read whose only purpose is to build or update tiles and sliding windows. It visits no edge and
// reports no aggregate, and it yields to the reads of queries.
// See journal/design/aggregate-builds.md.
#pragma once

#include <cstdint>

namespace epochgraph {

struct BackgroundBuild {
  bool may_create = true;  // It is for a query set. Otherwise it only updates what exists.

  // The reads set the following.
  bool is_stored = false;          // The list has tiles or a window for the read.
  bool lacks_memory = false;       // Some of what it should have created does not fit.
  bool needs_later_epoch = false;  // The list's log of changes starts after the read's epoch.
  std::uint64_t incarnation = 0;   // Of the list's node; see Partition::take_changed_incarnations.
};

// While it is set, all scans of this thread belong to it.
constinit inline thread_local BackgroundBuild* thread_background_build = nullptr;

// Null unless this thread's build is for a query set.
inline BackgroundBuild* get_query_set_build() {
  BackgroundBuild* const build = thread_background_build;
  return build != nullptr && build->may_create ? build : nullptr;
}

inline void report_cache_memory_shortage() {
  if (BackgroundBuild* const build = get_query_set_build()) build->lacks_memory = true;
}

}  // namespace epochgraph
