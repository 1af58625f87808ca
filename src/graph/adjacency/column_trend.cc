#include "graph/adjacency/column_trend.h"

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

bool may_increase_along_tree(EdgeTree tree, std::size_t column) {
  if (!tree.is_branch()) return true;
  record_work(kSampleCost);
  // The last block may have a single row.
  const EdgeKey& last_begin = *find_last_block(tree, kMinEdgeKey, kMaxEdgeKey, {}).begin_key;
  const EdgeBlock* late_block = find_last_block(tree, kMinEdgeKey, last_begin, {}).block;
  const EdgeBlock* first_block = find_block(tree, kMinEdgeKey).block;
  if (late_block == nullptr || late_block == first_block) return true;
  const Sample first_values = sample_values(*first_block, column);
  const Sample late_values = sample_values(*late_block, column);
  if (std::min(first_values.size(), late_values.size()) < kMinSampleSize) return true;
  std::size_t increasing_count = 0;
  for (const std::int64_t first : first_values) {
    for (const std::int64_t late : late_values) increasing_count += first < late ? 1 : 0;
  }
  // Of random values, half of the pairs increase, with a standard deviation of a tenth.
  return 5 * increasing_count >= 4 * first_values.size() * late_values.size();
}

}  // namespace epochgraph::graph_internal
