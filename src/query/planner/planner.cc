#include "query/planner/planner.h"

#include <algorithm>
#include <map>

#include "base/compilation_memory.h"
#include "base/query_isolation.h"
#include "cypher/binder/binder.h"
#include "query/execution/execution_context.h"
#include "query/optimizer/edge_fold_planner.h"
#include "query/optimizer/guarded_plan.h"
#include "query/optimizer/liveness.h"
#include "query/optimizer/pattern_narrowing.h"
#include "query/optimizer/sink_pushdown.h"
#include "query/plan/plan_hash.h"
#include "query/plan/plan_size.h"
#include "query/planner/clause_planner.h"
#include "query/planner/expression_planner.h"
#include "query/planner/plan_builder.h"
#include "query/subrequest/shared_values.h"

namespace epochgraph {
namespace {

std::vector<PartitionId> group_partitions(const Topology& topology) {
  std::map<std::vector<ServerId>, PartitionId> first_partitions;
  std::vector<PartitionId> groups;
  for (PartitionId id; id.value < topology.partitions.size(); ++id) {
    std::vector<ServerId> replicas = topology.partitions[id.value].replicas;
    std::ranges::sort(replicas);
    groups.push_back(first_partitions.try_emplace(std::move(replicas), id).first->second);
  }
  return groups;
}

// A server declines a plan that it would compile differently, so a rule waits until all have it.
QuerySettings disable_newer_rules(QuerySettings settings, ClusterVersion version) {
  if (version < kFourthClusterVersion)
    settings.disabled_rules |= PlannerRuleSet().set()
                               << static_cast<std::size_t>(kFirstVersion4Rule);
  return settings;
}

void plan_node_loading(PlanBuilder& builder) {
  const Slot node = builder.add_slot("node");
  const SubplanScope scope = builder.begin_correlated_subplan(SubplanResult::kValues);
  builder.begin_branch(scope);
  builder.finish_stage(OutputSink{{builder.load_whole_node(node)}});
  builder.end_subplan(scope);
}

}  // namespace

Result<QueryPlanPtr> compile_plan(std::string_view query_text, const CatalogPtr& catalog,
                                  const QuerySettings& server_settings, bool has_memory_grant) {
  const QuerySettings settings = disable_newer_rules(server_settings, catalog->cluster_version);
  const ValueLimitScope limit_scope(settings.get_value_limits());
  const auto plan = std::make_shared<QueryPlan>();
  RETURN_IF_ERROR(run_isolated([&] {
    const CompilationMemoryScope memory_scope(static_cast<std::size_t>(settings.max_memory_bytes),
                                              has_memory_grant ? kMemoryGrantBytes : 0);
    std::string_view statement = query_text;
    const GuardLevel guard_level = remove_guard_suffixes(statement);
    plan->query =
        get_or_throw(bind_query(statement, catalog->schema, settings.get_syntax_limits()));
    plan->text = query_text;
    plan->fingerprint = compute_digest(query_text);
    plan->catalog = catalog;
    plan->partition_groups = group_partitions(catalog->topology);

    plan->has_guarded_plan = has_further_guards(plan->query, guard_level);
    if (guard_level != GuardLevel::kInlined) apply_guards(plan->query, guard_level);
    move_predicates_into_patterns(plan->query, catalog->schema, settings.disabled_rules);
    PlanBuilder builder(*plan, settings);
    const SubplanScope main_scope = builder.begin_subplan(SubplanResult::kRows, {});
    plan_node_loading(builder);
    plan_union(builder, main_scope, plan->query.query);
    analyze_liveness(*plan);
    push_down_sinks(*plan, settings.disabled_rules);
    if (!contains_rule(settings.disabled_rules, PlannerRule::kEdgeCounting) &&
        !contains_rule(settings.disabled_rules, PlannerRule::kEdgeTotals)) {
      plan_edge_folds(*plan);
    }
    check_compilation_memory();
    plan->plan_hash = compute_plan_hash(*plan);
    plan->byte_size = measure_plan_bytes(*plan);
  }));
  return QueryPlanPtr(plan);
}

}  // namespace epochgraph
