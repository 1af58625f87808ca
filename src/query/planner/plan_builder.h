// Appends operators and stages to a plan, and tracks what is known about the rows at its end.
//
// A property is read where the row is anyway. Whenever a row visits a node's owner, the plan has a
// LoadNodeOperator there, at first without loads; a later clause that needs a property adds it to
// that operator, and liveness analysis carries the slot along or removes the unused operator.
#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "query/plan/plan.h"
#include "query/planner/query_analysis.h"

namespace epochgraph {

struct OperatorReference {
  std::uint32_t stage = 0;
  std::uint32_t index = 0;
  auto operator<=>(const OperatorReference&) const = default;
};

// The operators that can load a variable's fields. Every row has passed exactly one of each list.
struct FieldSources {
  using OperatorsBySlot = std::map<Slot, std::set<OperatorReference>>;

  std::map<std::tuple<Slot, FieldAccess::Kind, std::string>, Slot> loaded_fields;
  OperatorsBySlot owner_loads;
  OperatorsBySlot replica_loads;  // For replicated properties only.
  OperatorsBySlot expansions;     // By edge variable.
};

struct RowState {
  std::uint32_t subplan = 0;
  std::uint32_t stage = 0;
  bool allows_globals = true;
  bool is_single_row = true;  // At most one row per argument.
  bool has_moved = false;     // In this stage, rows may be on storage servers.
  // The rows flow in a defined order. Otherwise `ordinal` gives their order, if they have any.
  bool is_in_order = true;
  Slot ordinal = kNoSlot;
  bool may_have_duplicates = false;
  bool ignores_multiplicity = false;  // Later clauses do not count equal rows.
  Slot location = kNoSlot;            // The node at whose owner the rows are.
  std::set<Slot> expanded_nodes;      // Bound in this stage without a visit to their owners.
  std::set<Slot> expression_locals;   // Variables of enclosing comprehensions: not part of the row.
  FieldSources sources;
};

// Keeps what holds after either of two alternatives that both started from `before`.
RowState merge_states(const RowState& before, RowState first, const RowState& second);

struct SubplanScope {
  RowState outer;
  RowState entry;  // At the start of each UNION branch.
};

class PlanBuilder {
 public:
  // Allocates the slots of the variables and parameters of plan.query.
  PlanBuilder(QueryPlan& plan, const QuerySettings& settings);

  const QuerySettings& get_settings() const { return settings_; }
  bool is_enabled(PlannerRule rule) const { return !contains_rule(settings_.disabled_rules, rule); }

  QueryPlan& get_plan() { return plan_; }
  const Catalog& get_catalog() const { return *plan_.catalog; }
  const Schema& get_schema() const { return plan_.catalog->schema; }
  RowState& get_state() { return state_; }
  ReferenceCounts get_references(Slot variable) const { return reference_counts_[variable]; }

  Slot add_slot(std::string name);
  bool is_global(Slot slot) const { return plan_.slots[slot].is_global; }
  bool can_assign_globals() const {
    return state_.allows_globals && state_.is_single_row && state_.is_in_order;
  }
  // `expression` reads only parameters and earlier constants. Equal ones may share a slot.
  Slot add_constant(PlanExpression expression, bool is_conditional);
  bool is_constant(Slot slot) const { return constant_slots_.contains(slot); }
  // Positive inside an expression that a row may not evaluate, such as a branch of CASE.
  int conditional_depth = 0;

  // `imported` are the outer variables that the subplan reads.
  SubplanScope begin_subplan(SubplanResult result, const std::vector<Slot>& imported);
  // For a subplan that may read any slot of the row.
  SubplanScope begin_correlated_subplan(SubplanResult result);
  // For a subplan that calls rand(), and so runs once for each call.
  SubplanScope begin_volatile_subplan(SubplanResult result);
  void begin_branch(const SubplanScope& scope);
  // Returns the subquery's expression.
  PlanExpression end_subplan(const SubplanScope& scope);
  // Any sink but an OutputSink starts the next stage.
  void finish_stage(decltype(Stage::sink) sink);

  std::uint32_t get_next_index() const;
  std::size_t get_operator_count() const { return operator_count_; }
  template <typename Action>
  Action& get_action(OperatorReference reference) {
    return std::get<Action>(plan_.stages[reference.stage].operators[reference.index].action);
  }
  OperatorReference add_operator(OperatorAction action);
  // For an operator that runs on storage servers.
  OperatorReference add_remote_operator(OperatorAction action);
  void set_deduplication(OperatorReference reference, Deduplication deduplication) {
    plan_.stages[reference.stage].operators[reference.index].deduplication = deduplication;
  }
  void add_filter(PlanExpression predicate);
  // The slots become global if there is exactly one row.
  void add_assignments(std::vector<SlotAssignment> assignments);
  Slot store_in_slot(PlanExpression expression);
  // Returns an equivalent expression that cannot suspend its row.
  PlanExpression make_immediate(PlanExpression expression);
  // As make_immediate, and the result cannot run long either.
  PlanExpression make_scan_bound(PlanExpression expression);
  // Returns an equivalent expression whose random values are the same if its row is suspended.
  PlanExpression make_repeatable(PlanExpression expression);
  void add_unwind(UnwindOperator unwind);
  // For a list whose order depends on the plan or on the layout, and so must not order the rows.
  void add_unordered_unwind(UnwindOperator unwind);

  // Call before an operator that reorders rows.
  void save_order();
  // Gives unordered rows an ordinal if one scan or expansion of this stage yields them all; see
  // Operator::chunk_index.
  void order_by_chunk();
  // Makes the rows flow in a defined order on the coordinator, sorting them if necessary. See
  // SortSink::tie_breakers.
  void restore_order(std::vector<Slot> tie_breakers);

  // The labels that the node variable may have.
  std::vector<LabelId> get_labels(Slot node) const;
  // Moves the rows to the owner of `node`, unless they have been there.
  void visit_owner(Slot node, bool verifies_existence = false);
  // Lets later stages read the replicated properties of this stage's nodes without a round.
  void offer_replicated_properties();
  bool is_property_available(Slot node, const std::string& name) const;
  PlanExpression load_node_property(Slot node, const std::string& name);
  Slot load_whole_node(Slot node);
  // Returns kNoSlot if no ExpandOperator binds `edge`.
  Slot load_edge_field(Slot edge, FieldAccess::Kind kind, const std::string& name = {});

 private:
  void begin_stage(bool starts_branch);
  DataLocation locate_property(Slot node, const std::string& name) const;
  OperatorReference add_node_load(Slot node);
  template <typename Action>
  Slot attach_load(const std::set<OperatorReference>& operators, Slot element,
                   FieldAccess::Kind kind, const std::string& name);

  QueryPlan& plan_;
  const QuerySettings& settings_;
  RowState state_;
  std::vector<ReferenceCounts> reference_counts_;
  std::set<Slot> constant_slots_;
  std::map<std::string, Slot> slots_by_constant_;  // By the arguments of add_constant, encoded.
  std::size_t operator_count_ = 0;
};

}  // namespace epochgraph
