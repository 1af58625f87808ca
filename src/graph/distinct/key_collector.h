// Reads what a distinct count compares, a neighbor or a property, from rows of one list.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "graph/adjacency/edge_block.h"
#include "graph/snapshot.h"

namespace epochgraph {

// A filter of edges that the caller evaluates.
struct EdgeCondition {
  // Not empty. Conditions with equal keys accept the same edges, at any epoch.
  std::string_view key;
  // May throw ErrorException.
  absl::FunctionRef<bool(const EdgeView&)> accepts_edge;
  // What `accepts_edge` has used besides the edges; may be null. A SlidingWindow stores it, and
  // adds that of the earlier evaluations on which its count depends.
  std::set<std::uint16_t>* dependencies = nullptr;
};

}  // namespace epochgraph

namespace epochgraph::graph_internal {

struct EdgeRowView;

// A NodeKey without its label, a number, a string of up to 11 bytes, or the keyed 96-bit hash of a
// longer one, as for a node id.
struct [[gnu::packed, gnu::aligned(4)]] DistinctKey {
  std::uint64_t low;
  std::uint32_t high;

  static DistinctKey from_node(const NodeKey& node) { return {node.low, node.high}; }
  bool operator==(const DistinctKey&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const DistinctKey& key) {
    return Hash::combine(std::move(hash), std::uint64_t{key.low}, std::uint32_t{key.high});
  }
};
using DistinctKeys = std::vector<DistinctKey>;

// Ownership: the arguments of the constructor outlive the collector.
class KeyCollector {
 public:
  // Appends to `keys` the non-null values of `property`, or the neighbors if it is nullopt.
  // `condition` may be null.
  KeyCollector(const RowLayout& layout, std::optional<PropertyId> property,
               const EdgeCondition* condition, const IdHashKey& hash_key, DistinctKeys& keys)
      : layout_(layout),
        property_(property),
        condition_(condition),
        hash_key_(hash_key),
        keys_(keys) {}

  void add_row(const EdgeRowView& row, WorkBudget& budget);
  void add_rows(const EdgeBlock& block, const RowSelection& selection, WorkBudget& budget);

 private:
  // `value` is a non-null cell of `column`.
  DistinctKey make_value_key(std::size_t column, std::int64_t value, WorkBudget& budget) const;

  const RowLayout& layout_;
  const std::optional<PropertyId> property_;
  const EdgeCondition* const condition_;
  const IdHashKey& hash_key_;
  DistinctKeys& keys_;
};

}  // namespace epochgraph::graph_internal
