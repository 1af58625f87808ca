// The 64-bit form in which edge blocks and indexes hold values. Integer order equals value order,
// except for a string, whose cell is the address of its TextHeader and its bytes. Edges
// have two more kinds of text cell; see text_coder.h.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <limits>
#include <string_view>

#include "graph/memory/arena.h"
#include "graph/memory/checksum.h"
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

// A longer string is never copied after it is stored: its cell counts its references.
inline constexpr std::size_t kMaxCopiedTextBytes = 256;

// The length of a string. With kTextChecksumFlag, only the bits of kShortTextSizeMask are the
// length, and the others are a checksum. Long strings and those in undo records have no checksum.
using TextHeader = std::uint32_t;
inline constexpr TextHeader kTextChecksumFlag = TextHeader{1} << 31;
inline constexpr TextHeader kShortTextSizeMask = 511;
static_assert(kMaxCopiedTextBytes <= kShortTextSizeMask);

inline TextHeader make_text_header(std::string_view text) {
  const auto size = static_cast<TextHeader>(text.size());
  if (size > kMaxCopiedTextBytes) return size;
  return kTextChecksumFlag | (static_cast<TextHeader>(hash_string(text)) & ~kShortTextSizeMask) |
         size;
}

// Aborts the process if the string does not match its checksum.
inline std::string_view get_cell_text(std::int64_t value) {
  const auto* address = reinterpret_cast<const char*>(value);
  TextHeader header = 0;
  std::memcpy(&header, address, sizeof(header));
  if ((header & kTextChecksumFlag) == 0) return {address + sizeof(header), header};
  const std::string_view text(address + sizeof(header), header & kShortTextSizeMask);
  if (make_text_header(text) != header) [[unlikely]]
    abort_on_checksum_mismatch("a string cell");
  return text;
}

inline Scalar decode_cell(const Cell& cell, ScalarType type) {
  if (cell.is_null) return {};
  if (type == ScalarType::kString) return Scalar::make_string(get_cell_text(cell.value));
  return {type, type == ScalarType::kFloat ? reorder_float_bits(cell.value) : cell.value, {}};
}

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
