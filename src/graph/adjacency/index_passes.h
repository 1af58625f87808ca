// Bounds the temporary memory with which the indexes of a long list are built. Their entries take
// several times the list's own size, so they are collected in passes, each for a range of codes.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "graph/adjacency/pair_set.h"

namespace epochgraph::graph_internal {

// A power of two.
std::size_t count_index_passes(std::uint64_t row_count);
// The temporary memory and the size of the indexes, unless most entries have one code.
std::uint64_t estimate_index_build_bytes(std::uint64_t row_count);

class IndexPasses {
 public:
  using EntryVisitor = absl::FunctionRef<void(const PairSet::Entry&)>;
  // Visits up to `row_count` entries. Those of one code have increasing values.
  using EntrySource = absl::FunctionRef<void(EntryVisitor)>;
  using PassVisitor = absl::FunctionRef<void(std::vector<PairSet::Entry>&)>;

  IndexPasses(std::uint64_t row_count, int code_bit_count)
      : row_count_(row_count), code_bit_count_(code_bit_count) {}

  // Both visit the sorted entries of increasing ranges of codes. In the first, the codes of a pass
  // share their leading bits. The second suits any distribution.
  void sort_hashes(EntrySource source, PassVisitor visitor) const;
  void sort_codes(EntrySource source, PassVisitor visitor) const;

 private:
  // `bounds` has the least code of each pass but the first.
  void run_passes(std::span<const std::int64_t> bounds, EntrySource source,
                  PassVisitor visitor) const;

  std::uint64_t row_count_;
  int code_bit_count_;
};

}  // namespace epochgraph::graph_internal
