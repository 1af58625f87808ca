// The lists whose stored aggregates are worth keeping on a replica that no query reads.
#pragma once

#include <cstddef>
#include <cstdint>

#include "graph/scan.h"
#include "model/node_key.h"

namespace epochgraph {

// A shorter list is scanned in under half a millisecond.
inline constexpr std::size_t kLongListBlockCount = 128;

struct LongList {
  NodeKey node;
  AdjacencyKey key;
  std::uint64_t row_count = 0;
};

// Of Snapshot::find_long_lists.
struct LongListCursor {
  std::size_t role_index = 0;
  std::uint64_t hash = 0;
};

namespace graph_internal {

struct AdjacencyList;
struct Store;

bool is_long_list(const Store& store, const AdjacencyList& list,
                  std::size_t min_block_count = kLongListBlockCount);

}  // namespace graph_internal
}  // namespace epochgraph
