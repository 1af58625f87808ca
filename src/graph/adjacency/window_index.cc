#include "graph/adjacency/window_index.h"

#include "base/time.h"
#include "graph/adjacency/edge_branch.h"

namespace epochgraph::graph_internal {
namespace {

static_assert((kMaxTimestampMs - kMinTimestampMs) >> WindowIndex::kTimeBits == 0);

std::int64_t encode_time(std::int64_t time) {
  return std::clamp(time, kMinTimestampMs, kMaxTimestampMs) - kMinTimestampMs;
}

void collect_block_ranges(const EdgeBranch& branch, std::size_t column,
                          std::vector<CellRange>& ranges) {
  for (std::size_t index = 0; index < branch.children.size(); ++index) {
    if (const EdgeTree child = branch.children[index].tree; child.is_branch()) {
      collect_block_ranges(*child.get_branch(), column, ranges);
    } else if (const CellRange range = branch.get_range(index, column); !range.is_empty()) {
      ranges.push_back({encode_time(range.min), encode_time(range.max)});
    }
  }
}

}  // namespace

bool has_overlapping_times(const EdgeBranch& tree, std::size_t time_column) {
  std::vector<CellRange> ranges;
  collect_block_ranges(tree, time_column, ranges);
  record_work(2 * std::ssize(ranges));
  if (ranges.empty()) return false;
  const auto get_middle = [](const CellRange& range) { return (range.min + range.max) / 2; };
  const auto median = ranges.begin() + std::ssize(ranges) / 2;
  std::ranges::nth_element(ranges, median, {}, get_middle);
  const std::int64_t time = get_middle(*median);
  const auto contains_time = [&](const CellRange& range) {
    return range.min < time && time < range.max;
  };
  return 4 * std::ranges::count_if(ranges, contains_time) > std::ssize(ranges);
}

std::optional<PairSet::Entry> WindowIndex::make_entry(const RowLayout& layout, const EdgeKey& key,
                                                      const Cell& time) {
  if (time.is_null || key.has_time()) return std::nullopt;
  return PairSet::Entry{encode_time(time.value), key.*get_leading_field(layout)};
}

std::optional<std::vector<std::int64_t>> WindowIndex::find_fields(const CellRange& window,
                                                                  UndoPosition epoch_end,
                                                                  std::size_t max_count) const {
  if (!removals.covers_epoch(epoch_end)) return std::nullopt;
  const CellRange times{encode_time(window.min), encode_time(window.max)};
  std::vector<std::int64_t> fields;
  const auto add_field = [&](std::int64_t field) {
    record_work(1);
    fields.push_back(field);
    return fields.size() <= max_count;
  };
  if (!entries.visit_values({times.min, kMinCell}, times.max, add_field)) return std::nullopt;
  for (const auto& [position, entry] : removals.find_removals(epoch_end)) {
    if (times.contains(entry.code) && !add_field(entry.value)) return std::nullopt;
  }
  std::ranges::sort(fields);
  fields.erase(std::ranges::unique(fields).begin(), fields.end());
  return fields;
}

}  // namespace epochgraph::graph_internal
