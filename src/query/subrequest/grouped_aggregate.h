// The EdgeAggregate of a stage: for each value of the grouping keys that depend on the edge, a
// PartialAggregate per column.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "cypher/functions/partial_aggregate.h"
#include "graph/partials/edge_folder.h"
#include "query/plan/plan.h"
#include "query/subrequest/value_vector.h"

namespace epochgraph {

class GroupedAggregate final : public EdgeAggregate {
 public:
  struct Group {
    std::string key;  // The encoded values.
    std::uint64_t edge_count = 0;
    std::vector<PartialAggregate> columns;
  };

  // These read the arguments of `columns` from `frame`; PartialAggregate supports them.
  void add_edge(std::string_view key, std::span<const AggregateColumn> columns, const Frame& frame);
  // Adds the edges `lanes`. `arguments` has one vector per column, or null for count(*). Requires
  // supports_lanes for each.
  void add_lanes(std::string_view key, std::span<const AggregateColumn> columns,
                 std::span<const ValueVector* const> arguments,
                 std::span<const std::uint8_t> lanes);
  static bool supports_lanes(const AggregateColumn& column, const ValueVector& argument,
                             std::span<const std::uint8_t> lanes);
  // Returns false as PartialAggregate::subtract_value does.
  bool subtract_edge(std::string_view key, std::span<const AggregateColumn> columns,
                     const Frame& frame);
  void merge_aggregate(const EdgeAggregate& other) override;
  std::size_t measure_bytes() const override;

  // By increasing key. None is empty.
  std::span<const Group> get_groups() const { return groups_; }

 private:
  using Groups = absl::InlinedVector<Group, 1>;

  // A new group has no columns.
  Group& find_or_add_group(std::string_view key);
  Group& count_edges(std::string_view key, std::span<const AggregateColumn> columns,
                     std::size_t edge_count);

  Groups groups_;
};

}  // namespace epochgraph
