#include "query/subrequest/scan_prefilter.h"

#include <algorithm>

#include "query/planner/query_analysis.h"
#include "query/subrequest/value_ranges.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;

std::optional<RangePredicate> match_membership(PlanExpression predicate,
                                               const std::vector<FieldLoad>& loads) {
  predicate.opcode = Opcode::kBinary;
  predicate.binary_operator = BinaryOperator::kIn;
  return match_range(predicate, loads);
}

// `operators` follow the scan.
void plan_prefilter(const QueryPlan& plan, ScanNodesOperator& scan,
                    std::span<const Operator> operators, bool matches_membership) {
  const Slot node = scan.node;
  PrefilterPlan& prefilter = scan.prefilter;
  if (scan.sort_key) {
    prefilter.sorted_property =
        std::get<LoadNodeOperator>(operators[0].action).loads[scan.sort_key->load].name;
  }
  std::vector<FieldLoad> loads;
  for (const Operator& entry : operators) {
    const auto* load = std::get_if<LoadNodeOperator>(&entry.action);
    const auto* expand = std::get_if<ExpandOperator>(&entry.action);
    const auto* assign = std::get_if<AssignOperator>(&entry.action);
    if (const auto* filter = std::get_if<FilterOperator>(&entry.action)) {
      std::optional<RangePredicate> range =
          matches_membership && filter->predicate.opcode == Opcode::kMemberOf
              ? match_membership(filter->predicate, loads)
              : match_range(filter->predicate, loads);
      if (range && is_global_value(plan, range->bound))
        prefilter.ranges.push_back(*std::move(range));
    } else if (load != nullptr && load->node == node) {
      loads.insert(loads.end(), load->loads.begin(), load->loads.end());
    } else if (expand != nullptr && expand->source == node && !expand->is_in_loop) {
      prefilter.lists = expand->lists;
      if (expand->has_global_ranges) prefilter.edge_ranges = expand->ranges;
      if (expand->sort_key && !scan.index_property) scan.sort_key = expand->sort_key;
      break;
    } else if (assign == nullptr || assign->is_loop_update) {
      break;
    }
  }
}

}  // namespace

std::optional<RangePredicate> match_range(const PlanExpression& predicate,
                                          const std::vector<FieldLoad>& loads) {
  const auto find_load = [&](const PlanExpression& operand) -> const FieldLoad* {
    const auto load = std::ranges::find(loads, operand.slot, &FieldLoad::slot);
    const bool is_property =
        operand.opcode == Opcode::kSlot && load != loads.end() && load->kind == Kind::kProperty;
    return is_property ? &*load : nullptr;
  };
  const bool is_negated =
      predicate.opcode == Opcode::kUnary && predicate.unary_operator == UnaryOperator::kNot;
  if (const FieldLoad* flag = find_load(is_negated ? predicate.operands[0] : predicate)) {
    return RangePredicate{flag->name, BinaryOperator::kEqual,
                          make_literal(Value::make_bool(!is_negated))};
  }
  if (predicate.opcode != Opcode::kBinary) return std::nullopt;
  const bool is_on_left = find_load(predicate.operands[0]) != nullptr;
  const FieldLoad* load = find_load(predicate.operands[is_on_left ? 0 : 1]);
  const PlanExpression& bound = predicate.operands[is_on_left ? 1 : 0];
  const BinaryOperator comparison = predicate.binary_operator;
  const std::optional<BinaryOperator> mirrored =
      comparison == BinaryOperator::kNotEqual ? comparison : mirror_comparison(comparison);
  if (load == nullptr || (!mirrored && !(is_on_left && (comparison == BinaryOperator::kStartsWith ||
                                                        comparison == BinaryOperator::kIn)))) {
    return std::nullopt;
  }
  return RangePredicate{load->name, is_on_left ? comparison : *mirrored, bound};
}

bool is_global_value(const QueryPlan& plan, const PlanExpression& expression) {
  return expression.opcode == Opcode::kLiteral ||
         (expression.opcode == Opcode::kSlot && plan.slots[expression.slot].is_global);
}

void plan_scan_prefilters(const QueryPlan& plan, Stage& stage,
                          const PlannerRuleSet& disabled_rules) {
  const bool covers_indexes = !contains_rule(disabled_rules, PlannerRule::kIndexScanPrefilter);
  const bool matches_membership = !contains_rule(disabled_rules, PlannerRule::kMembershipPrefilter);
  for (std::size_t index = 0; index < stage.operators.size(); ++index) {
    auto* scan = std::get_if<ScanNodesOperator>(&stage.operators[index].action);
    // Replicas may skip different nodes, which would shift the chunks.
    if (scan == nullptr || stage.operators[index].chunk_index != kNoSlot) continue;
    // An ordered index scan reads the table only while its index is being built.
    if (scan->index_property && (!covers_indexes || scan->sort_key)) continue;
    plan_prefilter(plan, *scan, std::span(stage.operators).subspan(index + 1), matches_membership);
  }
}

PreparedPrefilter::PreparedPrefilter(const ScanNodesOperator& scan, const Schema& schema,
                                     LabelId label, const Frame& frame, const Value& sort_bound)
    : frame_(frame) {
  const PrefilterPlan& plan = scan.prefilter;
  const std::vector<PropertyDefinition>& properties = schema.get_label(label).properties;
  for (const RangePredicate& predicate : plan.ranges) {
    const std::optional<PropertyId> property = find_property(properties, predicate.name);
    if (!property) continue;
    const ScalarType type = properties[property->value].type;
    add_range(predicate, type, find_or_add_range(filter_.properties, *property));
    if (predicate.comparison == BinaryOperator::kIn) add_value_set(predicate, *property, type);
  }
  if (const auto property = find_property(properties, plan.sorted_property.value_or(""))) {
    add_sort_bound(filter_.properties, *property, properties[property->value].type,
                   scan.sort_key->is_descending, sort_bound);
  }
  for (const AdjacencyAccess& access : plan.lists) {
    if (access.source_label == label) add_list(scan, access, sort_bound);
  }
}

void PreparedPrefilter::add_list(const ScanNodesOperator& scan, const AdjacencyAccess& access,
                                 const Value& sort_bound) {
  const PrefilterPlan& plan = scan.prefilter;
  NodePrefilter::List& list = filter_.lists.emplace_back(access.key);
  for (std::size_t index = 0; index < plan.edge_ranges.size(); ++index) {
    const FieldAccess& field = access.range_fields[index];
    if (field.kind != Kind::kId && field.kind != Kind::kProperty) continue;
    add_range(
        plan.edge_ranges[index], field.type,
        field.kind == Kind::kId ? list.edge_id : find_or_add_range(list.filters, field.property));
  }
  if (scan.sort_key && !plan.sorted_property) {
    const FieldAccess& field = access.load_fields[scan.sort_key->load];
    if (field.kind == Kind::kProperty) {
      add_sort_bound(list.filters, field.property, field.type, scan.sort_key->is_descending,
                     sort_bound);
    }
  }
  for (const std::vector<FieldAccess>* fields : {&access.range_fields, &access.load_fields}) {
    for (const FieldAccess& field : *fields) {
      if (field.kind == Kind::kProperty && field.type == ScalarType::kString)
        list.text_properties.push_back(field.property);
    }
  }
}

// Where narrow_range is inexact or finds no match, the range stays wider, and the operator decides.
void PreparedPrefilter::add_range(const RangePredicate& predicate, ScalarType type,
                                  ValueRange& range) {
  const Value& bound = copy_bound(predicate);
  narrow_range(range, type, predicate.comparison, bound, bounds_.emplace_back());
}

void PreparedPrefilter::add_value_set(const RangePredicate& predicate, PropertyId property,
                                      ScalarType type) {
  const Value& list = copy_bound(predicate);
  if (!is_short_list(list) || (type != ScalarType::kString && type != ScalarType::kInt)) return;
  std::vector<Scalar>& values = value_sets_.emplace_back();
  for (const Value& element : list.get_elements()) {
    if (const std::optional<Scalar> value = convert_to_scalar(element, type))
      values.push_back(*value);
  }
  std::ranges::find(filter_.properties, property, &PropertyFilter::property)->values = values;
}

const Value& PreparedPrefilter::copy_bound(const RangePredicate& predicate) {
  const PlanExpression& source = predicate.bound;
  return bounds_.emplace_back(source.opcode == Opcode::kSlot ? frame_[source.slot]
                                                             : source.literal);
}

}  // namespace epochgraph
