// A read whose only purpose is to build or update tiles and sliding windows. It visits no edge and
// reports no aggregate, and it yields to the reads of queries.
// See journal/design/aggregate-builds.md.
#pragma once

#include <cstdint>

namespace epochgraph {

struct BackgroundBuild {
  bool may_create = true;  // Otherwise it only updates what exists.

  // The reads set the following.
  bool is_stored = false;          // The list has tiles or a window for the read.
  bool needs_later_epoch = false;  // The list's log of changes starts after the read's epoch.
  std::uint64_t incarnation = 0;   // Of the list's node; see Partition::take_changed_incarnations.
};

// While it is set, all scans of this thread belong to it.
constinit inline thread_local BackgroundBuild* thread_background_build = nullptr;

}  // namespace epochgraph
