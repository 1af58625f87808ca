// Lets a scan report aggregates instead of visiting edges: of whole blocks, and stored ones of the
// key ranges of a long list. The caller defines what is aggregated. See
// journal/design/partial-aggregates.md.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/work_budget.h"
#include "model/node_key.h"
#include "model/scalar.h"

namespace epochgraph {

namespace graph_internal {
struct EdgeRows;
}
class EdgeView;

// The aggregate of some edges.
// Threads: any one at a time. It shares no memory with another object, and outlives its folder.
class EdgeAggregate {
 public:
  virtual ~EdgeAggregate() = default;
  // `other` is of a folder with the same key.
  virtual void merge_aggregate(const EdgeAggregate& other) = 0;
  virtual std::size_t measure_bytes() const = 0;
};

struct FoldRequest {
  struct ExcludedEdge {
    Scalar id;                        // Null if the edge type declares no id.
    std::optional<NodeKey> neighbor;  // Without it, all edges with `id`.
  };

  // No reported aggregate includes these. The scan may still visit them.
  std::vector<ExcludedEdge> excluded_edges;
};

class EdgeFolder {
 public:
  enum class Verdict : std::uint8_t {
    kRejected,
    kAccepted,
    kUnsupported,  // No aggregate can include the edge, so the scan must visit it.
  };

  virtual ~EdgeFolder() = default;

  // Precedes the other calls of one Snapshot::scan_edges. Null if all edges must be visited.
  virtual const FoldRequest* prepare_request() = 0;
  // Folders with equal keys give every edge the same verdict and the same values, at any epoch.
  // Returns false if there is no short key, so that no aggregate can be stored.
  virtual bool try_append_key(std::string& key) = 0;
  virtual std::unique_ptr<EdgeAggregate> create_aggregate() = 0;
  // Does what evaluate_edge and add_edge do for each of `rows`, or returns false and adds none.
  virtual bool try_add_rows(const graph_internal::EdgeRows& rows, EdgeAggregate& aggregate,
                            WorkBudget& budget) = 0;
  virtual Verdict evaluate_edge(const EdgeView& edge) = 0;
  // These two apply to the edge that evaluate_edge has just accepted.
  virtual void add_edge(EdgeAggregate& aggregate) = 0;
  // Returns false, and leaves `aggregate` invalid, if the result depends on its other edges.
  virtual bool subtract_edge(EdgeAggregate& aggregate) = 0;
  // Follows the evaluations of a step. `dependencies` is stored with the aggregates: the folder
  // adds what its evaluations have used besides the edges, and learns that of all earlier ones.
  virtual void exchange_dependencies(std::set<std::uint16_t>& dependencies) = 0;
  // Receives edges that the scan matches and does not visit.
  virtual void report_aggregate(const EdgeAggregate& aggregate) = 0;

  std::size_t min_row_count = 1;  // Fewer matches of a block are visited.
  // Aggregates are stored once a recent scan with the same key has taken this much work, and only
  // for scans of this many blocks.
  WorkBudget min_scan_work = 1;
  std::size_t min_block_count = 1;
};

}  // namespace epochgraph
