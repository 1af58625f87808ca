// The planner's optimizations. Each can be disabled through QuerySettings::disabled_rules, so that
// tests compare a query's result with and without it. docs/query-planning.md describes them.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <string_view>

namespace epochgraph {

enum class PlannerRule : std::uint8_t {
  kOrToIn,
  kPredicateMove,
  kMatchMerge,
  kLateProjection,
  kInlineOptionalMatch,
  kSizeToCount,
  kConstantFolding,
  kKeyComparison,
  kHashedMembership,
  kKeyStart,
  kGivenNodeStart,
  kIndexStart,
  kPatternPredicateStart,
  kGroupedStart,
  kHashJoin,
  kDegreeChoice,
  kLastHopPruning,
  kEdgeRangePushdown,
  kQuantifierPushdown,
  kWindowPushdown,
  kReachability,
  kBidirectionalReachability,
  kRowDeduplication,
  kEdgeCounting,
  kSortBound,
  kScanPrefilter,
  kEdgeTotals,
  kConditionalAggregates,
  kNeighborCounting,
  kDistinctToCount,
  kPatternNarrowing,
  kLengthBound,
  kTwoEndedLoop,
  kElementIdStart,
  kUnionStart,
  kCountBound,
  kDistinctLimit,
  kOptionalLimit,
  kOrdinalLimit,
  kChunkedSkip,
  kStringSetPushdown,
  kLocalNextStage,
  // From here on, a rule requires cluster version 4.
  kCountSpellings,
  kValueCounting,
  kOptionalCounting,
  kSoleMatchCounting,
  kConditionCounting,
  kDistinctBranch,
  kStatisticBatches,
  kEdgeIdSeeks,
  kTieBound,
  kIndexScanPrefilter,
  kMembershipPrefilter,
  kColumnBatches,
  kParallelCalls,
  kNearestPaths,
  kStagedEstimate,
  kEarlyConstantFilter,
  kCollectLimit,
};
inline constexpr PlannerRule kFirstVersion4Rule = PlannerRule::kCountSpellings;

// By PlannerRule.
inline constexpr auto kPlannerRuleNames = std::to_array<std::string_view>({
    "or_to_in",
    "predicate_move",
    "match_merge",
    "late_projection",
    "inline_optional_match",
    "size_to_count",
    "constant_folding",
    "key_comparison",
    "hashed_membership",
    "key_start",
    "given_node_start",
    "index_start",
    "pattern_predicate_start",
    "grouped_start",
    "hash_join",
    "degree_choice",
    "last_hop_pruning",
    "edge_range_pushdown",
    "quantifier_pushdown",
    "window_pushdown",
    "reachability",
    "bidirectional_reachability",
    "row_deduplication",
    "edge_counting",
    "sort_bound",
    "scan_prefilter",
    "edge_totals",
    "conditional_aggregates",
    "neighbor_counting",
    "distinct_to_count",
    "pattern_narrowing",
    "length_bound",
    "two_ended_loop",
    "element_id_start",
    "union_start",
    "count_bound",
    "distinct_limit",
    "optional_limit",
    "ordinal_limit",
    "chunked_skip",
    "string_set_pushdown",
    "local_next_stage",
    "count_spellings",
    "value_counting",
    "optional_counting",
    "sole_match_counting",
    "condition_counting",
    "distinct_branch",
    "statistic_batches",
    "edge_id_seeks",
    "tie_bound",
    "index_scan_prefilter",
    "membership_prefilter",
    "column_batches",
    "parallel_calls",
    "nearest_paths",
    "staged_estimate",
    "early_constant_filter",
    "collect_limit",
});
static_assert(kPlannerRuleNames.size() == static_cast<std::size_t>(PlannerRule::kCollectLimit) + 1);

// By PlannerRule.
using PlannerRuleSet = std::bitset<kPlannerRuleNames.size()>;

inline bool contains_rule(const PlannerRuleSet& rules, PlannerRule rule) {
  return rules[static_cast<std::size_t>(rule)];
}

}  // namespace epochgraph
