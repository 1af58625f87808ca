// Finds a narrow time window among rows that are in key order although their keys do not follow
// their times: small random ids, no ids, or many times far from their neighbors'. It maps each time
// to the leading field of its row's key, so a scan still visits the matches in key order.
#pragma once

#include <optional>
#include <vector>

#include "graph/adjacency/pair_set.h"
#include "graph/adjacency/removal_log.h"

namespace epochgraph::graph_internal {

// True if the range of `time_column` of many blocks contains a typical time of `tree`.
bool has_overlapping_times(const EdgeBranch& tree, std::size_t time_column);

struct WindowIndex {
  static constexpr int kTimeBits = 49;

  // The edge id, or the neighbor if the type has no ids.
  static std::int64_t EdgeKey::* get_leading_field(const RowLayout& layout) {
    return layout.id_type == ScalarType::kNull ? &EdgeKey::neighbor_low : &EdgeKey::id;
  }
  // Nullopt if the row is not indexed, because `time` is null or part of `key`.
  static std::optional<PairSet::Entry> make_entry(const RowLayout& layout, const EdgeKey& key,
                                                  const Cell& time);

  // The increasing leading fields of all indexed rows in `window` at an epoch, among others.
  // Nullopt if the index cannot tell, or if there are more than `max_count`.
  std::optional<std::vector<std::int64_t>> find_fields(const CellRange& window,
                                                       UndoPosition epoch_end,
                                                       std::size_t max_count) const;

  PairSet entries;
  RemovalLog<PairSet::Entry> removals;
};

}  // namespace epochgraph::graph_internal
