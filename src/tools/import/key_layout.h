// The columns of --id-from in the order of their hash. That order follows the names of their
// properties, so it has to be recorded to outlive an addition or a drop of one.
#pragma once

#include <span>

#include "tools/import/event_mapping.h"

namespace epochgraph {

// The hashes of a KeyColumn.
struct KeyLayoutEntry {
  std::uint64_t source_hash = 0;
  std::uint64_t name_hash = 0;
  std::uint64_t property_hash = 0;
};

using KeyLayout = std::vector<KeyLayoutEntry>;

// For each entry of `layout`, the index of the column with its property's name, or else with its
// header or position. Empty unless that pairs all entries and columns.
std::vector<std::size_t> match_key_layout(const KeyLayout& layout,
                                          std::span<const KeyColumn> columns);

}  // namespace epochgraph
