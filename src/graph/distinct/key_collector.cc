#include "graph/distinct/key_collector.h"

#include <bit>
#include <cmath>

#include "graph/adjacency/edge_scanner.h"

namespace epochgraph::graph_internal {

namespace {

constexpr WorkBudget kConditionCost = 5;

}  // namespace

DistinctKey KeyCollector::make_value_key(std::size_t column, std::int64_t value,
                                         WorkBudget& budget) const {
  const ScalarType type = layout_.column_types[column];
  if (type == ScalarType::kFloat) {
    // DISTINCT takes -0.0 for 0.0, and all NaNs for one value.
    const auto number = std::bit_cast<double>(reorder_float_bits(value));
    if (number == 0 || std::isnan(number)) return {0, number == 0 ? 0U : 1U};
  }
  if (type != ScalarType::kString) return {static_cast<std::uint64_t>(value), 0};
  const Scalar string = layout_.text_coder->decode_text(column, Cell::make_value(value));
  charge_work(budget, 3 + 2 * compute_byte_cost(string.text.size()));
  std::array<char, sizeof(DistinctKey)> bytes{};
  if (string.text.size() >= bytes.size())
    return DistinctKey::from_node(make_node_key(LabelId(), string, hash_key_));
  std::ranges::copy(string.text, bytes.begin());
  bytes.back() = static_cast<char>(string.text.size());
  return std::bit_cast<DistinctKey>(bytes);
}

void KeyCollector::add_row(const EdgeRowView& row, WorkBudget& budget) {
  if (condition_ != nullptr) {
    charge_work(budget, kConditionCost);
    if (!condition_->accepts_edge(EdgeView(row))) return;
  }
  if (!property_) return keys_.push_back(DistinctKey::from_node(EdgeView(row).get_neighbor()));
  const std::size_t column = layout_.get_column(*property_);
  if (const Cell cell = row.get_cell(column); !cell.is_null)
    keys_.push_back(make_value_key(column, cell.value, budget));
}

void KeyCollector::add_rows(const EdgeBlock& block, const RowSelection& selection,
                            WorkBudget& budget) {
  if (condition_ != nullptr) {
    EdgeRowView row{.layout = &layout_, .block = &block};
    for (const std::uint8_t index : selection.get_indexes()) {
      row.index = index;
      add_row(row, budget);
    }
    return;
  }
  charge_work(budget, static_cast<WorkBudget>(selection.count) / 2);
  std::array<DistinctKey, kMaxBlockRowCount> keys;
  DistinctKey* end = keys.data();
  if (property_) {
    const std::size_t column = layout_.get_column(*property_);
    if (layout_.column_types[column] == ScalarType::kString) block.prefetch_text(column, selection);
    std::array<std::int64_t, kMaxBlockRowCount> values;
    for (const auto value : std::span(values.data(), block.read_values(column, selection, values)))
      *end++ = make_value_key(column, value, budget);
  } else {
    std::array<std::int64_t, kMaxBlockRowCount> lows;
    std::array<std::int64_t, kMaxBlockRowCount> highs;
    std::array<bool, kMaxBlockRowCount> null_flags;
    block.read_cells(kNeighborLowColumn, selection, lows.data(), null_flags.data());
    block.read_cells(kNeighborHighColumn, selection, highs.data(), null_flags.data());
    for (std::size_t index = 0; index < selection.count; ++index)
      *end++ = {static_cast<std::uint64_t>(lows[index]), static_cast<std::uint32_t>(highs[index])};
  }
  keys_.insert(keys_.end(), keys.data(), end);
}

}  // namespace epochgraph::graph_internal
