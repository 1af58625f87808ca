#include "tools/import/key_layout.h"

#include <algorithm>

namespace epochgraph {
namespace {

bool has_same_property(const KeyLayoutEntry& entry, const KeyColumn& column) {
  return entry.property_hash == column.property_hash;
}

// Without a header, two properties in one position are different columns.
bool has_same_source(const KeyLayoutEntry& entry, const KeyColumn& column) {
  return entry.source_hash == column.source_hash &&
         (entry.name_hash == entry.source_hash || column.name_hash == column.source_hash);
}

}  // namespace

std::vector<std::size_t> match_key_layout(const KeyLayout& layout,
                                          std::span<const KeyColumn> columns) {
  if (layout.size() != columns.size()) return {};
  constexpr std::size_t kUnmatched = SIZE_MAX;
  std::vector<std::size_t> indexes(layout.size(), kUnmatched);
  for (const auto is_match : {has_same_property, has_same_source}) {
    for (std::size_t position = 0; position < layout.size(); ++position) {
      for (std::size_t index = 0; index < columns.size(); ++index) {
        if (indexes[position] == kUnmatched && is_match(layout[position], columns[index]) &&
            std::ranges::count(indexes, index) == 0) {
          indexes[position] = index;
        }
      }
    }
  }
  if (std::ranges::count(indexes, kUnmatched) > 0) return {};
  return indexes;
}

}  // namespace epochgraph
