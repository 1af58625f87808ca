// Lets a scan of a long list report whole key ranges as stored aggregates, instead of visiting
// their edges. The caller defines what is aggregated. See journal/design/partial-aggregates.md.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "model/node_key.h"
#include "model/scalar.h"

namespace epochgraph {

class EdgeView;

// The aggregate of some edges.
// Threads: any one at a time. It shares no memory with another object, and outlives its folder.
class EdgeAggregate {
 public:
  virtual ~EdgeAggregate() = default;
  // `other` is of a folder with the same FoldRequest::key.
  virtual void merge_aggregate(const EdgeAggregate& other) = 0;
  virtual std::size_t measure_bytes() const = 0;
};

struct FoldRequest {
  struct ExcludedEdge {
    Scalar id;                        // Null if the edge type declares no id.
    std::optional<NodeKey> neighbor;  // Without it, all edges with `id`.
  };

  // Folders with equal keys give every edge the same verdict and the same values, at any epoch.
  std::string key;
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
  virtual std::unique_ptr<EdgeAggregate> create_aggregate() = 0;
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

  // A scan visits all of its edges if its list, or the part that it may match, has fewer blocks.
  std::size_t min_list_block_count = 1;  // Half-full ones.
  std::size_t min_scanned_block_count = 1;
  // Aggregates are stored once a list has had this many recent scans with the same key.
  std::size_t min_scan_count = 1;
};

}  // namespace epochgraph
