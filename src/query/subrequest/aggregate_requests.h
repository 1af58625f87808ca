// Makes the sub-requests of a BackgroundBuild from a plan alone: each has one row, which enters an
// expansion that can use stored aggregates. Their values only select what is stored, so a wrong one
// cannot change an answer. See journal/design/aggregate-builds.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/node_key.h"
#include "query/plan/plan_cache.h"
#include "query/subrequest/fragment_execution.h"

namespace epochgraph {

// A list of an expansion that folds its edges or counts their distinct keys.
struct AggregateSite {
  std::uint32_t stage = 0;
  std::uint32_t operator_index = 0;
  std::uint32_t list_index = 0;
  LabelId source_label;
  AdjacencyKey list;
  bool has_tiles = false;  // Otherwise it has a sliding window.
  auto operator<=>(const AggregateSite&) const = default;
};

std::vector<AggregateSite> list_aggregate_sites(const QueryPlan& plan);

// `site` is of `plan`, and `plan` is for the catalog of target.epoch. `observed_request` is empty,
// or a sub-request of the same query, whose values stand in for the parameters. Nullopt if what is
// stored depends on a value that is unknown.
std::optional<std::string> make_aggregate_request(const QueryPlan& plan, const AggregateSite& site,
                                                  const NodeKey& node, const FragmentTarget& target,
                                                  std::string_view observed_request,
                                                  const QuerySettings& settings);

}  // namespace epochgraph
