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

GroupedAggregate::Group& GroupedAggregate::count_edges(std::string_view key,
                                                       std::span<const AggregateColumn> columns,
                                                       std::size_t edge_count) {
  Group& group = find_or_add_group(key);
  if (group.edge_count == 0) {
    group.columns.reserve(columns.size());
    for (const AggregateColumn& column : columns) group.columns.emplace_back(column.function);
  }
  group.edge_count += edge_count;
  return group;
}

bool GroupedAggregate::supports_lanes(const AggregateColumn& column, const ValueVector& argument,
                                      std::span<const std::uint8_t> lanes) {
  using enum ValueVector::Type;
  using enum AggregateFunction;
  const bool is_count = column.function <= kCount;
  const bool is_extreme = column.function == kMin || column.function == kMax;
  unsigned supported_types = kNull;
  if (!column.is_distinct) supported_types |= kInt | kFloat;
  if (!column.is_distinct && (is_count || is_extreme)) supported_types |= kBool | kDateTime;
  if (!column.is_distinct && is_count) supported_types |= kOpaque;
  const bool tests_floats = !is_count && (argument.types & kFloat) != 0;
  if ((argument.types & ~supported_types) == 0 && !tests_floats) return true;
  bool is_supported = true;
  for (const std::uint8_t lane : lanes) {
    const std::uint8_t type = argument.lane_types[lane];
    is_supported &= (type & ~supported_types) == 0;
    is_supported &= static_cast<int>(!tests_floats || type != kFloat) |
                    static_cast<int>(PartialAggregate::supports_float(
                        std::bit_cast<double>(argument.bits[lane])));
  }
  return is_supported;
}

void GroupedAggregate::add_lanes(std::string_view key, std::span<const AggregateColumn> columns,
                                 std::span<const ValueVector* const> arguments,
                                 std::span<const std::uint8_t> lanes) {
  Group& group = count_edges(key, columns, lanes.size());
  std::array<std::int64_t, kMaxLaneCount> values;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    PartialAggregate& state = group.columns[index];
    const ValueVector* argument = arguments[index];
    if (argument == nullptr) {
      state.add_scalars(ScalarType::kNull, std::span(values).first(lanes.size()));
      continue;
    }
    for (unsigned types = argument->get_value_types(); types != 0; types &= types - 1) {
      const unsigned type = types & -types;
      const ScalarType scalar_type = ValueVector::Lane::get_scalar_type(type);
      if (argument->types == type && lanes.size() == argument->size) {
        state.add_scalars(scalar_type, std::span(argument->bits).first(lanes.size()));
        continue;
      }
      std::size_t count = 0;
      for (const std::uint8_t lane : lanes) {
        values[count] = argument->bits[lane];
        count += argument->lane_types[lane] == type ? 1 : 0;
      }
      state.add_scalars(scalar_type, std::span(values).first(count));
    }
  }
}

void GroupedAggregate::add_edge(std::string_view key, std::span<const AggregateColumn> columns,
                                const Frame& frame) {
  Group& group = count_edges(key, columns, 1);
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
