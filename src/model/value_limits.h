// The sizes of the strings that an event may carry.
//
// A gateway does not know what an element already stores, so the size of an element is bounded
// through its properties: each has its own limit, and the limits add up to kMaxElementBytes. A
// limit depends only on the property's position among the string properties of its label or edge
// type. A dropped property keeps its position, so a limit never changes.
#pragma once

#include <cstddef>

#include "model/schema.h"

namespace epochgraph {

inline constexpr std::size_t kMaxIdBytes = std::size_t{1} << 20;

// `string_index` is the number of string properties that are declared before the property.
constexpr std::size_t get_max_string_bytes(std::size_t string_index) {
  if (string_index < 16) return std::size_t{8} << 20;
  return string_index < 64 ? std::size_t{1} << 20 : std::size_t{32} << 10;
}

// An upper bound of the ids and properties of one node or edge: 209 MiB.
inline constexpr std::size_t kMaxElementBytes = [] {
  std::size_t byte_count = 3 * kMaxIdBytes;
  for (std::size_t index = 0; index < kMaxPropertyCount; ++index) {
    byte_count += get_max_string_bytes(index);
  }
  return byte_count;
}();

}  // namespace epochgraph
