#include "graph/adjacency/column_sample.h"

#include <algorithm>

#include "base/work_budget.h"

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kMaxSampleSize = 16;
constexpr std::size_t kMinSampleSize = 4;
constexpr WorkBudget kSampleCost = 60;

using Sample = absl::InlinedVector<std::int64_t, kMaxSampleSize>;

Sample sample_values(const EdgeBlock& block, std::size_t column) {
  Sample sample;
  const std::size_t size = std::min(kMaxSampleSize, block.get_row_count());
  for (std::size_t index = 0; index < size; ++index) {
    const Cell cell = block.get_cell(index * block.get_row_count() / size, column);
    if (!cell.is_null) sample.push_back(cell.value);
  }
  return sample;
}

}  // namespace

ValueDistribution sample_column(EdgeTree tree, std::uint64_t row_count, std::size_t column) {
  if (!tree.is_branch()) return {};
  record_work(kSampleCost);
  // The last block may have a single row.
  const EdgeKey& last_begin = *find_last_block(tree, kMinEdgeKey, kMaxEdgeKey, {}).begin_key;
  const EdgeBlock* late_block = find_last_block(tree, kMinEdgeKey, last_begin, {}).block;
  const EdgeBlock* first_block = find_block(tree, kMinEdgeKey).block;
  if (late_block == nullptr || late_block == first_block) return {};
  const Sample first_values = sample_values(*first_block, column);
  const Sample late_values = sample_values(*late_block, column);
  if (std::min(first_values.size(), late_values.size()) < kMinSampleSize) return {};
  std::size_t increasing_count = 0;
  for (const std::int64_t first : first_values) {
    for (const std::int64_t late : late_values) increasing_count += first < late ? 1 : 0;
  }
  // Of random values, half of the pairs increase, with a standard deviation of a tenth.
  if (5 * increasing_count >= 4 * first_values.size() * late_values.size()) return {};
  CellRange range;
  for (const Sample* sample : {&first_values, &late_values}) {
    for (const std::int64_t value : *sample) range.include_range({value, value});
  }
  const auto span = static_cast<std::uint64_t>(range.max) - static_cast<std::uint64_t>(range.min);
  return {.may_increase = false, .edges_per_value = row_count / (std::min(span, row_count) + 1)};
}

}  // namespace epochgraph::graph_internal
