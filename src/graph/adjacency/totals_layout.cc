#include "graph/adjacency/totals_layout.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kGroupCount = 2;  // The distance between the elements of one group.
constexpr int kDigitBits = 32;
constexpr std::int64_t kDigitMask = (std::int64_t{1} << kDigitBits) - 1;
// These digits hold every float from 2^-44 to 2^84. One more element counts the other floats.
constexpr int kFloatDigitCount = 6;
constexpr int kMinFloatExponent = -96;

std::size_t count_elements(ScalarType type) {
  switch (type) {
    case ScalarType::kFloat:
      return 2 + kFloatDigitCount;
    case ScalarType::kInt:
      return 3;
    case ScalarType::kBool:
      return 2;
    default:
      return 1;
  }
}

void add_float(std::int64_t bits, std::int64_t sign, std::int64_t* digits) {
  constexpr int kFractionBits = 52;
  constexpr int kExponentBias = 1023;
  constexpr int kSpannedDigitCount = 3;
  constexpr std::uint64_t kLeadingBit = std::uint64_t{1} << kFractionBits;
  if ((bits & kMaxCell) == 0) return;
  const int shift = static_cast<int>(bits >> kFractionBits & 0x7ff) - kExponentBias -
                    kFractionBits - kMinFloatExponent;
  if (shift < 0 || shift / kDigitBits + kSpannedDigitCount > kFloatDigitCount) {
    digits[kGroupCount * kFloatDigitCount] += sign;
    return;
  }
  const std::uint64_t mantissa =
      (static_cast<std::uint64_t>(bits) & (kLeadingBit - 1)) | kLeadingBit;
  __uint128_t magnitude = __uint128_t{mantissa} << (shift % kDigitBits);
  const std::int64_t factor = bits < 0 ? -sign : sign;
  digits += kGroupCount * (shift / kDigitBits);
  for (int index = 0; index < kSpannedDigitCount; ++index, magnitude >>= kDigitBits) {
    digits[kGroupCount * index] += factor * static_cast<std::int64_t>(magnitude & kDigitMask);
  }
}

}  // namespace

TotalsLayout::TotalsLayout(const RowLayout& layout) : word_count_(kGroupCount) {
  const auto add_column = [&](std::size_t column) {
    columns_.push_back({column, layout.column_types[column], word_count_});
    word_count_ += kGroupCount * count_elements(columns_.back().type);
  };
  add_column(layout.time_column);
  for (std::size_t column = layout.first_property_column;
       column < layout.get_column_count() && columns_.size() < kMaxColumnCount; ++column) {
    const ScalarType type = layout.column_types[column];
    if (type == ScalarType::kBool && flag_index_ == 0) flag_index_ = columns_.size();
    if (count_elements(type) > 1) add_column(column);
  }
}

const TotalsLayout::Column* TotalsLayout::find_column(std::size_t column) const {
  const auto* const found = std::ranges::find(columns_, column, &Column::column);
  return found != columns_.end() ? found : nullptr;
}

void TotalsLayout::erase_column(std::size_t column, std::span<std::int64_t> totals) const {
  const Column* found = find_column(column);
  if (found == nullptr) return;
  std::ranges::fill(totals.subspan(found->offset, kGroupCount * count_elements(found->type)), 0);
  if (!is_flag_column(column)) return;
  for (std::size_t index = 0; index < word_count_; index += kGroupCount)
    totals[index] += std::exchange(totals[index + 1], 0);
}

void TotalsLayout::add_row(const Cells& cells, std::int64_t sign,
                           std::span<std::int64_t> totals) const {
  const Cell& flag = cells[flag_index_];
  std::int64_t* group = &totals[flag_index_ != 0 && !flag.is_null && flag.value != 0 ? 1 : 0];
  group[0] += sign;
  const Cell* cell = cells.data();
  for (const Column& column : columns_) {
    const auto [value, is_null] = *cell++;
    if (is_null) continue;
    group[column.offset] += sign;
    const std::size_t digit_offset = column.offset + kGroupCount;
    if (column.type == ScalarType::kFloat) {
      add_float(reorder_float_bits(value), sign, group + digit_offset);
    } else if (column.type != ScalarType::kTimestamp) {
      group[digit_offset] += sign * (value & kDigitMask);
      if (column.type == ScalarType::kInt)
        group[digit_offset + kGroupCount] += sign * (value >> kDigitBits);
    }
  }
}

void TotalsLayout::add_rows(const EdgeBlock& block, const RowSelection& selection,
                            std::int64_t sign, std::span<std::int64_t> totals) const {
  for (const std::uint8_t index : selection.get_indexes()) {
    add_row(select_cells([&](std::size_t column) { return block.get_cell(index, column); }), sign,
            totals);
  }
}

bool TotalsLayout::has_null_times(std::span<const std::int64_t> totals) const {
  return get_row_count(totals) != get_row_count(totals.subspan(columns_[0].offset));
}

bool TotalsLayout::apply_flag_filter(const CellFilter& filter,
                                     std::span<std::int64_t> totals) const {
  const std::int64_t false_count = totals[columns_[flag_index_].offset];
  const std::int64_t accepted_count = (filter.range.contains(0) ? false_count : 0) +
                                      (filter.accepts_null ? totals[0] - false_count : 0);
  if (accepted_count != 0 && accepted_count != totals[0]) return false;
  const std::array is_accepted{accepted_count != 0, filter.range.contains(1)};
  for (std::size_t index = 0; index < totals.size(); ++index) {
    if (!is_accepted[index % kGroupCount]) totals[index] = 0;
  }
  return true;
}

std::optional<ValueTotal> TotalsLayout::read_total(std::size_t column,
                                                   std::span<const std::int64_t> totals) const {
  const Column& found = *find_column(column);
  const auto get_digit = [&](int index) {
    const std::size_t offset = found.offset + kGroupCount * (1 + index);
    return totals[offset] + totals[offset + 1];
  };
  ValueTotal total{static_cast<std::uint64_t>(get_row_count(totals.subspan(found.offset)))};
  if (found.type == ScalarType::kBool) total.integer_sum = get_digit(0);
  if (found.type == ScalarType::kInt)
    total.integer_sum = get_digit(0) + (static_cast<__int128>(get_digit(1)) << kDigitBits);
  if (found.type != ScalarType::kFloat) return total;
  if (get_digit(kFloatDigitCount) != 0) return std::nullopt;
  for (int index = 0; index < kFloatDigitCount; ++index) {
    // Each part has at most 32 significant bits, so its conversion is exact.
    for (const std::int64_t part :
         {get_digit(index) & kDigitMask, get_digit(index) & ~kDigitMask}) {
      if (part == 0) continue;
      total.float_terms.push_back(
          std::ldexp(static_cast<double>(part), kMinFloatExponent + kDigitBits * index));
    }
  }
  return total;
}

}  // namespace epochgraph::graph_internal
