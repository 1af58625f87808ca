// What a distinct count reads of one list, apart from the bounds of its time window.
// Ownership: it copies all strings of the scan, and refers to no part of a Store.
#pragma once

#include <deque>
#include <string>

#include "graph/adjacency/edge_scanner.h"
#include "graph/distinct/key_collector.h"

namespace epochgraph::graph_internal {

// One step of a distinct count. The references are valid during that step.
struct DistinctRead {
  const RowLayout& get_layout() const { return store.layouts[scan.list.edge_type.value]; }
  std::string_view get_condition_key() const { return condition != nullptr ? condition->key : ""; }
  // As EdgeScanner::scan_tree, but appends the key of each row to `keys`.
  bool collect_keys(EdgeScanner& scanner, EdgeKey& position, WorkBudget& budget,
                    DistinctKeys& keys) const;

  const Store& store;
  const EpochState& state;
  const NodeRecord& record;
  const AdjacencyList& list;
  const EdgeScan& scan;
  std::optional<PropertyId> property;  // As for KeyCollector.
  CellFilter window;                   // EdgeScanner::get_time_filter.
  const EdgeCondition* condition;      // May be null.
};

class WindowShape {
 public:
  // False for the reads that no shape describes, such as those of a range of edge ids.
  static bool supports_read(const DistinctRead& read);

  explicit WindowShape(const DistinctRead& read);
  WindowShape(const WindowShape&) = delete;
  WindowShape& operator=(const WindowShape&) = delete;

  // `read` is of the same list.
  bool matches_read(const DistinctRead& read) const;
  // It has no filter of the time property.
  const EdgeScan& get_scan() const { return scan_; }

 private:
  Scalar copy_scalar(const Scalar& value);

  const std::optional<PropertyId> property_;
  const bool accepts_null_time_;
  const std::string condition_key_;
  std::deque<std::string> strings_;
  std::deque<std::vector<Scalar>> string_sets_;
  std::vector<PropertyFilter> filters_;
  EdgeScan scan_;
};

}  // namespace epochgraph::graph_internal
