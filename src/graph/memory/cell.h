// The 64-bit form in which edge blocks and indexes hold values. Integer order equals value order,
// except for a string, whose cell is the address of its 32-bit length and its bytes. Edges
// have two more kinds of text cell; see text_coder.h.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <limits>
#include <string_view>

#include "graph/memory/arena.h"
#include "graph/scan.h"
#include "model/scalar.h"

namespace epochgraph::graph_internal {

inline constexpr std::int64_t kMinCell = std::numeric_limits<std::int64_t>::min();
inline constexpr std::int64_t kMaxCell = std::numeric_limits<std::int64_t>::max();

struct Cell {
  std::int64_t value = 0;
  bool is_null = true;

  static Cell make_value(std::int64_t value) { return {value, false}; }
};

// An inclusive interval; empty by default.
struct CellRange {
  std::int64_t min = kMaxCell;
  std::int64_t max = kMinCell;

  bool is_empty() const { return min > max; }
  bool contains(std::int64_t value) const { return min <= value && value <= max; }
  bool intersects(const CellRange& other) const {
    return std::max(min, other.min) <= std::min(max, other.max);
  }
  void include_range(const CellRange& other) {
    min = std::min(min, other.min);
    max = std::max(max, other.max);
  }
  void include_cell(const Cell& cell) {
    if (!cell.is_null) include_range({cell.value, cell.value});
  }
};

// Maps a float's bits to an integer of the same order, and back.
constexpr std::int64_t reorder_float_bits(std::int64_t bits) {
  return bits < 0 ? bits ^ kMaxCell : bits;
}

// `value` is neither null nor a string.
inline std::int64_t encode_number(const Scalar& value) {
  return value.type == ScalarType::kFloat ? reorder_float_bits(value.bits) : value.bits;
}

inline std::string_view get_cell_text(std::int64_t value) {
  const auto* address = reinterpret_cast<const char*>(value);
  std::uint32_t size = 0;
  std::memcpy(&size, address, sizeof(size));
  return {address + sizeof(size), size};
}

inline Scalar decode_cell(const Cell& cell, ScalarType type) {
  if (cell.is_null) return {};
  if (type == ScalarType::kString) return Scalar::make_string(get_cell_text(cell.value));
  return {type, type == ScalarType::kFloat ? reorder_float_bits(cell.value) : cell.value, {}};
}

// A longer string is never copied after it is stored: its cell counts its references.
inline constexpr std::size_t kMaxCopiedTextBytes = 256;

// Copies a string into `arena`; free_text_cell releases the copy.
Cell encode_cell(const Scalar& value, Arena& arena);
// Returns a cell with the same string or null, which must be freed too.
Cell share_text_cell(const Cell& cell, Arena& arena);
void free_text_cell(const Cell& cell, Arena& arena);
// Applies Arena::compact_bytes to a text cell that is not shared.
Cell compact_text_cell(const Cell& cell, Arena& arena);
// The inverse of get_cell_text.
inline Cell get_text_cell(std::string_view text) {
  return Cell::make_value(reinterpret_cast<std::int64_t>(text.data() - sizeof(std::uint32_t)));
}

// The cells of the values in `range`, whose type is not string.
CellRange make_cell_range(const ValueRange& range);
bool is_in_range(const Scalar& value, const ValueRange& range);

}  // namespace epochgraph::graph_internal
