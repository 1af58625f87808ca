#include "query/subrequest/aggregate_requests.h"

#include <algorithm>
#include <set>

#include "base/query_isolation.h"
#include "cypher/limits.h"
#include "query/execution/evaluator.h"
#include "query/optimizer/edge_fold_planner.h"
#include "query/plan/edge_condition.h"
#include "query/subrequest/wire_format.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;

constexpr std::uint32_t kPageBytes = 1 << 20;

const EdgeFold* find_fold(const QueryPlan& plan, std::uint32_t stage, std::uint32_t index) {
  const auto fold = std::ranges::find_if(plan.edge_folds, [&](const EdgeFold& candidate) {
    return candidate.stage_index == stage && candidate.operator_index == index;
  });
  return fold != plan.edge_folds.end() ? &*fold : nullptr;
}

// A slot without a known value holds the current time, since the parameters and rows that a stored
// aggregate tolerates are the bounds of its time window and the ids of excluded edges.
class RequestBuilder final : private SubqueryResolver {
 public:
  RequestBuilder(const QueryPlan& plan, const AggregateSite& site, const FragmentTarget& target,
                 const QuerySettings& settings)
      : plan_(plan),
        site_(site),
        target_(target),
        stage_(plan.stages[site.stage]),
        expand_(std::get<ExpandOperator>(stage_.operators[site.operator_index].action)),
        context_(settings),
        frame_(plan.slots.size(), Value::make_datetime(target.epoch_time)),
        is_known_(plan.slots.size()) {
    context_.plan = &plan;
    context_.functions = {&plan.catalog->schema, target.epoch, target.epoch_time};
    context_.begin_slice(0);
  }

  std::optional<std::string> make_request(const NodeKey& node, std::string_view observed_request) {
    evaluate_assignments();
    if (!observed_request.empty()) load_observed_values(observed_request);
    set_slot(expand_.source, Value::make_node(node));
    if (!try_set_bounds() || !try_set_fold_inputs()) return std::nullopt;
    for (const EdgeIdentity& edge : expand_.excluded_edges)
      set_slot(edge.orientation, Value::make_int(0));
    set_slot(plan_.subplans[stage_.subplan].argument_index, Value::make_int(0));

    std::string request;
    ByteWriter writer(request);
    encode_request_header(writer, {plan_.fingerprint, plan_.plan_hash, plan_.text, site_.stage,
                                   site_.operator_index, kPageBytes});
    encode_global_slots(writer, stage_.global_slots[site_.operator_index], frame_);
    if (has_next_stage_values(stage_, {.first_operator = site_.operator_index}))
      encode_global_slots(writer, plan_.stages[*stage_.local_next_stage].global_slots[0], frame_);
    if (plan_.is_volatile) writer.write_fixed(std::uint64_t{0});
    writer.write_varint(target_.partition.value);
    writer.write_string(
        RowEncoder(context_).encode_row(stage_, site_.operator_index, nullptr, frame_));
    return request;
  }

 private:
  std::optional<Value> resolve_subquery(std::uint32_t /*subplan*/) override { return std::nullopt; }

  void set_slot(Slot slot, Value value) {
    if (slot == kNoSlot) return;
    frame_[slot] = std::move(value);
    is_known_[slot] = true;
  }

  bool is_known(const PlanExpression& expression) const {
    std::set<Slot> slots;
    collect_slots(expression, slots);
    return std::ranges::all_of(slots, [&](Slot slot) { return is_known_[slot]; });
  }

  void evaluate_assignment(const SlotAssignment& assignment, bool is_constant) {
    const auto& [slot, expression] = assignment;
    // Other opcodes than those of constants assume the types of their operands.
    if (may_suspend(expression) || (!is_constant && !is_known(expression))) return;
    Result<Value> value = catch_error([&] { return evaluator_.evaluate_root(expression); });
    if (!value) return;
    frame_[slot] = *std::move(value);
    is_known_[slot] = is_known(expression);
  }

  void evaluate_assignments() {
    for (const PlanConstant& constant : plan_.constants)
      evaluate_assignment(constant.assignment, true);
    for (const Stage& stage : plan_.stages) {
      for (const Operator& entry : stage.operators) {
        if (&entry == &stage_.operators[site_.operator_index]) return;
        const auto* assign = std::get_if<AssignOperator>(&entry.action);
        if (assign == nullptr || assign->is_loop_update) continue;
        for (const SlotAssignment& assignment : assign->assignments)
          evaluate_assignment(assignment, false);
      }
    }
  }

  // A known value, such as a bound that follows the clock, is newer than the observed one.
  void load_observed_values(std::string_view request) {
    ByteReader reader(request);
    const RequestHeader header = decode_request_header(reader);
    if (header.plan_hash != plan_.plan_hash) return;
    const std::vector<Slot>& slots = plan_.stages[header.stage].global_slots[header.first_operator];
    Frame observed(frame_.size());
    decode_slots(reader, context_, slots, observed);
    for (const Slot slot : slots) {
      if (!is_known_[slot]) set_slot(slot, std::move(observed[slot]));
    }
  }

  // Returns false if `expression` is neither known nor a slot.
  bool try_substitute(const PlanExpression& expression, Value value) {
    if (is_known(expression)) return true;
    if (expression.opcode != Opcode::kSlot && expression.opcode != Opcode::kConditionalConstant)
      return false;
    frame_[expression.slot] = std::move(value);
    return true;
  }

  Value make_edge_id() const {
    const ScalarType type = plan_.catalog->schema.get_edge_type(site_.list.edge_type).id_type;
    return type == ScalarType::kString ? Value::make_string("0") : Value::make_int(0);
  }

  bool try_set_bound(const RangePredicate& range, const FieldAccess& field) {
    using enum BinaryOperator;
    if (find_edge_condition(range) != nullptr) return is_known(range.bound.operands[2]);
    if (field.kind == Kind::kUnused) return true;
    if (field.kind == Kind::kIsSoleMatch)
      return try_substitute(range.bound, Value::make_bool(true));
    if (field.kind == Kind::kId && range.comparison == kNotEqual)
      return try_substitute(range.bound, make_edge_id());
    const bool is_lower = range.comparison == kGreater || range.comparison == kGreaterOrEqual;
    const bool is_upper = range.comparison == kLess || range.comparison == kLessOrEqual;
    if (field.type != ScalarType::kTimestamp || !(is_lower || is_upper))
      return is_known(range.bound);
    // Tiles serve any window, so they are built for the widest.
    if (site_.has_tiles)
      try_substitute(range.bound, Value::make_datetime(is_lower ? 0 : kMaxTimestampMs));
    return true;
  }

  bool try_set_bounds() {
    const AdjacencyAccess& list = expand_.lists[site_.list_index];
    for (std::size_t index = 0; index < expand_.ranges.size(); ++index) {
      if (!try_set_bound(expand_.ranges[index], list.range_fields[index])) return false;
    }
    return true;
  }

  bool try_set_fold_inputs() {
    if (!site_.has_tiles) return true;
    const EdgeFold& fold = *find_fold(plan_, site_.stage, site_.operator_index);
    for (const auto& [slot, expression] : fold.row_steps) {
      if (slot != kNoSlot) is_known_[slot] = is_known(expression);
    }
    return std::ranges::all_of(fold.input_slots, [&](Slot slot) { return is_known_[slot]; }) &&
           std::ranges::all_of(fold.excluded_ids, [&](const PlanExpression& id) {
             return try_substitute(id, make_edge_id());
           });
  }

  const QueryPlan& plan_;
  const AggregateSite& site_;
  const FragmentTarget& target_;
  const Stage& stage_;
  const ExpandOperator& expand_;
  ExecutionContext context_;
  Frame frame_;
  std::vector<bool> is_known_;  // By slot.
  Evaluator evaluator_{context_, frame_, *this};
};

}  // namespace

std::vector<AggregateSite> list_aggregate_sites(const QueryPlan& plan) {
  std::vector<AggregateSite> sites;
  if (plan.query.mode == QueryMode::kExplain) return sites;
  for (std::uint32_t stage = 0; stage < plan.stages.size(); ++stage) {
    if (plan.stages[stage].row_slots.empty()) continue;
    for (std::uint32_t index = 0; index < plan.stages[stage].get_sink_index(); ++index) {
      const auto* expand = std::get_if<ExpandOperator>(&plan.stages[stage].operators[index].action);
      if (expand == nullptr || expand->is_target_bound) continue;
      for (std::uint32_t list_index = 0; list_index < expand->lists.size(); ++list_index) {
        const AdjacencyAccess& list = expand->lists[list_index];
        if (list.counts_neighbors ? expand->counts_edges
                                  : find_fold(plan, stage, index) != nullptr) {
          sites.push_back(
              {stage, index, list_index, list.source_label, list.key, !list.counts_neighbors});
        }
      }
    }
  }
  return sites;
}

std::optional<std::string> make_aggregate_request(const QueryPlan& plan, const AggregateSite& site,
                                                  const NodeKey& node, const FragmentTarget& target,
                                                  std::string_view observed_request,
                                                  const QuerySettings& settings) {
  const ValueLimitScope limit_scope(settings.get_value_limits());
  Result<std::optional<std::string>> request = catch_error([&] {
    return RequestBuilder(plan, site, target, settings).make_request(node, observed_request);
  });
  return request ? *std::move(request) : std::nullopt;
}

}  // namespace epochgraph
