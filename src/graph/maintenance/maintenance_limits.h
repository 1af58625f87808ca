// The memory that one step of a partition's maintenance may take for work that can wait.
#pragma once

#include <cstdint>
#include <limits>

namespace epochgraph {

struct MaintenanceLimits {
  // The partition's share of the memory for indexes and fragments. At 0, a build of fragments
  // waits, and a build of indexes discards its entries.
  std::uint64_t spare_bytes = std::numeric_limits<std::uint64_t>::max();
  // The next epoch needs the fragments, so they are built whatever `spare_bytes` is.
  bool requires_fragments = false;
  // Whether the rows of a node delete above the horizon may move to the undo log, where they take
  // several times their size. Otherwise they and their tombstones stay until a later sweep.
  // The rows that move when their dropped time is cleared wait for this too.
  bool may_purge_early = true;
  // The moves of those rows are spread over retention periods, but not over more than this time.
  std::int64_t max_purge_duration_ms = std::numeric_limits<std::int64_t>::max();
  // The growth that recomputable caches may take, and that of the query sets' if it is more.
  std::uint64_t cache_bytes = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t query_set_cache_bytes = 0;
  // Once `spare_bytes` is 0, they are discarded; with this, except for those of the query sets.
  bool keeps_caches = false;

  bool discards_caches() const { return spare_bytes == 0 && !keeps_caches; }
};

// The work that MaintenanceLimits hold back.
struct DeferredMaintenance {
  bool has_indexes = false;
  bool has_fragments = false;
};

}  // namespace epochgraph
