#include "graph/memory/cell.h"

#include <cmath>

namespace epochgraph::graph_internal {
namespace {

std::int64_t encode_float(double value) { return encode_number(Scalar::make_float(value)); }

// The cells that compare equal to `value`.
CellRange make_equal_range(const Scalar& value) {
  if (value.type == ScalarType::kFloat) {
    if (std::isnan(value.get_float())) return {};
    if (value.get_float() == 0) return {encode_float(-0.0), encode_float(0.0)};
  }
  return {encode_number(value), encode_number(value)};
}

// The reference count precedes the address in the cell.
std::size_t get_reference_count_bytes(std::size_t text_size) {
  return text_size > kMaxCopiedTextBytes ? sizeof(std::uint32_t) : 0;
}

std::uint32_t& get_reference_count(const Cell& cell) {
  return *(reinterpret_cast<std::uint32_t*>(cell.value) - 1);
}

}  // namespace

Cell encode_cell(const Scalar& value, Arena& arena) {
  if (value.is_null()) return {};
  if (value.type != ScalarType::kString) return Cell::make_value(encode_number(value));
  const auto size = static_cast<std::uint32_t>(value.text.size());
  const std::size_t offset = get_reference_count_bytes(size);
  auto* address = static_cast<char*>(arena.allocate_bytes(offset + sizeof(size) + size)) + offset;
  const TextHeader header = make_text_header(value.text);
  std::memcpy(address, &header, sizeof(header));
  value.text.copy(address + sizeof(size), size);
  const Cell cell = Cell::make_value(reinterpret_cast<std::int64_t>(address));
  if (offset != 0) get_reference_count(cell) = 1;
  return cell;
}

Cell share_text_cell(const Cell& cell, Arena& arena) {
  const Scalar value = decode_cell(cell, ScalarType::kString);
  if (value.text.size() <= kMaxCopiedTextBytes) return encode_cell(value, arena);
  ++get_reference_count(cell);
  return cell;
}

void free_text_cell(const Cell& cell, Arena& arena) {
  if (cell.is_null) return;
  const std::size_t size = get_cell_text(cell.value).size();
  const std::size_t offset = get_reference_count_bytes(size);
  if (offset != 0 && --get_reference_count(cell) > 0) return;
  arena.free_bytes(reinterpret_cast<char*>(cell.value) - offset,
                   offset + sizeof(std::uint32_t) + size);
}

Cell compact_text_cell(const Cell& cell, Arena& arena) {
  const std::size_t size = get_cell_text(cell.value).size();
  const std::size_t offset = get_reference_count_bytes(size);
  void* address = arena.compact_bytes(reinterpret_cast<char*>(cell.value) - offset,
                                      offset + sizeof(std::uint32_t) + size);
  return Cell::make_value(reinterpret_cast<std::int64_t>(static_cast<char*>(address) + offset));
}

CellRange make_cell_range(const ValueRange& range) {
  CellRange cells{kMinCell, kMaxCell};
  if (range.lower.type == ScalarType::kFloat || range.upper.type == ScalarType::kFloat) {
    cells = {encode_float(-HUGE_VAL), encode_float(HUGE_VAL)};
  }
  if (!range.lower.is_null()) {
    const CellRange bound = make_equal_range(range.lower);
    if (bound.is_empty() || (!range.includes_lower && bound.max == kMaxCell)) return {};
    cells.min = range.includes_lower ? bound.min : bound.max + 1;
  }
  if (!range.upper.is_null()) {
    const CellRange bound = make_equal_range(range.upper);
    if (bound.is_empty() || (!range.includes_upper && bound.min == kMinCell)) return {};
    cells.max = range.includes_upper ? bound.max : bound.min - 1;
  }
  return cells;
}

bool is_in_range(const Scalar& value, const ValueRange& range) {
  if (value.is_null()) return false;
  if (value.type != ScalarType::kString) {
    return make_cell_range(range).contains(encode_number(value));
  }
  const int lower_order = range.lower.is_null() ? 1 : value.text.compare(range.lower.text);
  const int upper_order = range.upper.is_null() ? -1 : value.text.compare(range.upper.text);
  return (lower_order > 0 || (lower_order == 0 && range.includes_lower)) &&
         (upper_order < 0 || (upper_order == 0 && range.includes_upper));
}

}  // namespace epochgraph::graph_internal
