// A count of the distinct neighbors, or of the distinct values of a property, in one list. It uses
// the list's RepeatIndex, or else a SlidingWindow, or else a scan, which adds a SlidingWindow for
// later counts if it is long.
#pragma once

#include <optional>
#include <span>

#include "graph/distinct/key_multiset.h"

namespace epochgraph {

// The edges with `neighbor` and `id`. One of the two may be null, which matches every edge.
struct EdgeExclusion {
  std::optional<NodeKey> neighbor;
  Scalar id;
};

struct DistinctOptions {
  std::optional<PropertyId> property;  // Nullopt counts the neighbors.
  std::span<const EdgeExclusion> exclusions;
  // A scan fails once it holds more keys.
  std::size_t max_key_count = SIZE_MAX;
  const EdgeCondition* condition = nullptr;
};

// The progress of Snapshot::advance_distinct_count. It stays exact while later epochs are applied
// and maintenance runs, but unlike a ScanCursor it is too large to send to another replica.
struct DistinctCount {
  enum class Phase : std::uint8_t { kStart, kSliding, kScanning, kCounting, kDone };
  enum class Source : std::uint8_t { kScan, kRepeatIndex, kSlidingWindow };

  bool is_done() const { return phase == Phase::kDone; }

  Phase phase = Phase::kStart;
  // Stays nullopt after too many keys, or if the excluded edges take too long to find.
  std::optional<std::uint64_t> result;
  Source source = Source::kScan;  // Of `result`.
  std::uint64_t scanned_row_count = 0;

  // The rows that match the scan but are excluded, and their keys.
  std::vector<graph_internal::EdgeKey> excluded_rows;
  graph_internal::DistinctKeys excluded_keys;
  // For these two, see SlidingWindow::Request.
  int move_count = 0;
  std::uint64_t fork_distance = 0;
  graph_internal::EdgeKey position = graph_internal::kMinEdgeKey;
  WorkBudget scan_work = 0;
  graph_internal::DistinctCounter counter;
};

}  // namespace epochgraph
