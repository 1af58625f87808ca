// Bounds the temporary memory with which the indexes of a long list are built. Their entries take
// several times the list's own size, so they are collected in passes, each for a range of codes.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <vector>

#include "graph/adjacency/pair_set.h"

namespace epochgraph::graph_internal {

// A power of two.
std::size_t count_index_passes(std::uint64_t row_count);
// The temporary memory and the size of the indexes.
std::uint64_t estimate_index_build_bytes(std::uint64_t row_count);

class IndexPasses {
 public:
  using EntryVisitor = absl::FunctionRef<void(const PairSet::Entry&)>;
  // Visits up to `row_count` entries. Those of one code have increasing values.
  using EntrySource = absl::FunctionRef<void(EntryVisitor)>;
  using PassVisitor = absl::FunctionRef<void(std::vector<PairSet::Entry>&)>;

  IndexPasses(std::uint64_t row_count, int code_bit_count)
      : row_count_(row_count), code_bit_count_(code_bit_count) {}

  // Visits all entries in sorted order, in chunks of bounded size. Only a code with at least
  // kChunkEntryCount entries is in several chunks, and those contain no other code.
  void sort_codes(EntrySource source, PassVisitor visitor) const;

  static constexpr std::size_t kChunkEntryCount = 1 << 14;

 private:
  // The least code of each pass but the first: the distinct quantiles of a sample.
  std::vector<std::int64_t> choose_bounds(EntrySource source) const;

  std::uint64_t row_count_;
  int code_bit_count_;
};

}  // namespace epochgraph::graph_internal
