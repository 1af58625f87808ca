#include "query/subrequest/grouped_aggregate.h"

#include <algorithm>

namespace epochgraph {
namespace {

// Calls `update(state, value)` for each column whose aggregate does not ignore the frame's row.
template <typename Update>
bool update_columns(std::span<PartialAggregate> states, std::span<const AggregateColumn> columns,
                    const Frame& frame, Update update) {
  const Value no_argument;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const Slot argument = columns[index].argument;
    if (argument != kNoSlot && frame[argument].is_null()) continue;
    if (!update(states[index], argument != kNoSlot ? frame[argument] : no_argument)) return false;
  }
  return true;
}

}  // namespace

GroupedAggregate::Group& GroupedAggregate::find_or_add_group(std::string_view key) {
  if (key.empty() && !groups_.empty()) return groups_.front();
  auto* const group = std::ranges::lower_bound(groups_, key, std::less<>(), &Group::key);
  if (group != groups_.end() && group->key == key) return *group;
  return *groups_.insert(group, Group{std::string(key)});
}

void GroupedAggregate::add_edge(std::string_view key, std::span<const AggregateColumn> columns,
                                const Frame& frame) {
  Group& group = find_or_add_group(key);
  if (group.edge_count++ == 0) {
    group.columns.reserve(columns.size());
    for (const AggregateColumn& column : columns) group.columns.emplace_back(column.function);
  }
  update_columns(group.columns, columns, frame, [](PartialAggregate& state, const Value& value) {
    state.add_value(value);
    return true;
  });
}

bool GroupedAggregate::subtract_edge(std::string_view key, std::span<const AggregateColumn> columns,
                                     const Frame& frame) {
  Group& group = find_or_add_group(key);
  GRAPH_CHECK(group.edge_count > 0, "an aggregate of {} groups lacks a subtracted edge",
              groups_.size() - 1);
  if (--group.edge_count == 0) {
    groups_.erase(&group);
    return true;
  }
  return update_columns(
      group.columns, columns, frame,
      [](PartialAggregate& state, const Value& value) { return state.subtract_value(value); });
}

void GroupedAggregate::merge_aggregate(const EdgeAggregate& other) {
  for (const Group& addend : static_cast<const GroupedAggregate&>(other).groups_) {
    Group& group = find_or_add_group(addend.key);
    if (group.edge_count == 0) {
      group.columns.reserve(addend.columns.size());
      for (const PartialAggregate& column : addend.columns)
        group.columns.emplace_back(column.get_function());
    }
    group.edge_count += addend.edge_count;
    for (std::size_t index = 0; index < addend.columns.size(); ++index)
      group.columns[index].merge_aggregate(addend.columns[index]);
  }
}

std::size_t GroupedAggregate::measure_bytes() const {
  std::size_t byte_count = sizeof(*this) + (groups_.capacity() - 1) * sizeof(Group);
  for (const Group& group : groups_) {
    byte_count += group.key.size() + group.columns.size() * sizeof(PartialAggregate);
    for (const PartialAggregate& column : group.columns) byte_count += column.measure_heap();
  }
  return byte_count;
}

}  // namespace epochgraph
