// Writes the kCode items of a checkpoint. A dictionary also has the strings of removed edges, which
// must not reach a file, so only the codes that occur in the written blocks are included.
#pragma once

#include <cstdint>
#include <vector>

#include "graph/checkpoint/checkpoint_format.h"

namespace epochgraph::graph_internal {

class CodeWriter {
 public:
  explicit CodeWriter(const Store& store) : store_(store), used_codes_(store.layouts.size()) {}

  // The first `row_count` rows of `block` are visible at the checkpoint's epoch.
  void collect_codes(EdgeTypeId edge_type, const EdgeBlock& block, std::size_t row_count,
                     WorkBudget& budget);
  bool has_unwritten_codes() const { return !unwritten_codes_.empty(); }
  // Returns true once all collected codes are written.
  bool write_codes(ByteWriter& writer, WorkBudget& budget);

 private:
  using CodeFlags = std::vector<std::uint8_t>;  // Indexed by code.

  const Store& store_;
  std::vector<std::vector<CodeFlags>> used_codes_;  // Indexed by EdgeTypeId and column.
  std::vector<CheckpointCode> unwritten_codes_;     // Without their strings.
};

}  // namespace epochgraph::graph_internal
