#include "query/plan/explain.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <iterator>

#include "cypher/value/value_json.h"
#include "query/plan/edge_condition.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxLiteralLength = 60;

// By Opcode, for those that are written as a call.
constexpr std::array<std::string_view, 28> kOpcodeNames{
    "",           "",       "",       "has_label", "list",     "map",  "",
    "",           "and",    "or",     "case",      "case",     "",     "comprehension",
    "quantifier", "reduce", "",       "in",        "distinct", "id",   "key",
    "keys",       "path",   "append", "endpoints", "seeded",   "load", "load_all"};
static_assert(kOpcodeNames.size() == static_cast<std::size_t>(Opcode::kSubquery));

template <typename Range, typename Formatter>
std::string join_formatted(const Range& items, Formatter format_item,
                           std::string_view separator = ", ") {
  std::string text;
  for (const auto& item : items) {
    if (!text.empty()) text += separator;
    text += format_item(item);
  }
  return text;
}

// Returns " `title` `text`", or nothing if `text` is empty.
std::string format_clause(std::string_view title, const std::string& text) {
  return text.empty() ? text : fmt::format(" {} {}", title, text);
}

class PlanPrinter {
 public:
  explicit PlanPrinter(const QueryPlan& plan) : plan_(plan), schema_(plan.catalog->schema) {}

  std::vector<std::string> print_plan() {
    for (const PlanConstant& constant : plan_.constants) {
      lines_.push_back("Constant " + format_assignment(constant.assignment));
    }
    for (std::uint32_t index = 0; index < plan_.subplans.size(); ++index) {
      const Subplan& subplan = plan_.subplans[index];
      // A subquery whose result is never read has not been analyzed.
      if (index == kLoadNodeSubplan || plan_.stages[subplan.stages[0]].row_slots.empty()) continue;
      lines_.push_back(
          index == kMainSubplan
              ? "Query"
              : fmt::format("Subquery {}{}", index,
                            format_clause("of", format_slots(subplan.argument_slots))));
      for (const std::uint32_t stage : subplan.stages) print_stage(plan_.stages[stage]);
    }
    return std::move(lines_);
  }

 private:
  void print_stage(const Stage& stage) {
    const auto format_any = [&](const auto& part) { return format_part(part); };
    for (std::size_t index = 0; index < stage.operators.size(); ++index) {
      const Operator& entry = stage.operators[index];
      const auto* assign = std::get_if<AssignOperator>(&entry.action);
      if (assign != nullptr && assign->assignments.empty()) continue;
      lines_.push_back(
          fmt::format("  {:2} {}{}", index, std::visit(format_any, entry.action),
                      entry.deduplication == Deduplication::kNone ? "" : ", for distinct rows"));
    }
    lines_.push_back(
        fmt::format("  {:2} => {}", stage.operators.size(), std::visit(format_any, stage.sink)));
    if (stage.local_next_stage) {
      lines_.back() +=
          stage.grouped_scan ? ", completed in each partition" : ", keeping the best groups";
    }
  }

  std::string format_slot(Slot slot) const {
    if (slot == kNoSlot) return {};
    const std::string& name = plan_.slots[slot].name;
    return name.empty() || name.front() == '.' ? fmt::format("#{}{}", slot, name) : name;
  }
  std::string format_slots(const std::vector<Slot>& slots) const {
    return join_formatted(slots, [&](Slot slot) { return format_slot(slot); });
  }
  std::string format_labels(const std::vector<LabelId>& labels) const {
    return join_formatted(labels, [&](LabelId id) { return schema_.get_label(id).name; }, "|");
  }
  std::string format_loads(const std::vector<FieldLoad>& loads) const {
    return join_formatted(loads, [&](const FieldLoad& load) { return format_slot(load.slot); });
  }
  std::string format_assignment(const SlotAssignment& assignment) const {
    return format_slot(assignment.slot) + " = " + format_expression(assignment.expression);
  }
  std::string format_ranges(const std::vector<RangePredicate>& ranges) const {
    return join_formatted(ranges, [&](const RangePredicate& range) {
      if (const PlanExpression* condition = find_edge_condition(range))
        return format_expression(*condition);
      if (range.kind == FieldAccess::Kind::kIsSoleMatch)
        return std::string("(counted if one row arrives)");
      return fmt::format("{} {} {}",
                         range.kind == FieldAccess::Kind::kTypeName ? "type()" : range.name,
                         get_operator_text(range.comparison), format_expression(range.bound));
    });
  }
  std::string format_lists(const std::vector<AdjacencyAccess>& lists) const {
    constexpr std::ptrdiff_t kMaxListCount = 64;
    if (std::ssize(lists) > kMaxListCount) {
      return fmt::format("{} and {} more",
                         format_lists({lists.begin(), lists.begin() + kMaxListCount}),
                         std::ssize(lists) - kMaxListCount);
    }
    return join_formatted(lists, [&](const AdjacencyAccess& list) {
      const bool is_outgoing = list.key.direction == EdgeDirection::kOutgoing;
      const bool loads_property = std::ranges::count(list.load_fields, FieldAccess::Kind::kNeighbor,
                                                     &FieldAccess::kind) == 0;
      return fmt::format("(:{}){}[:{}]{}(:{}){}", schema_.get_label(list.source_label).name,
                         is_outgoing ? "-" : "<-", schema_.get_edge_type(list.key.edge_type).name,
                         is_outgoing ? "->" : "-", schema_.get_label(list.key.neighbor_label).name,
                         !list.counts_neighbors ? ""
                         : loads_property       ? " by distinct value"
                                                : " by distinct neighbor");
    });
  }

  std::string format_literal(const Value& value) const {
    if (value.get_byte_size() > kMaxLiteralLength * sizeof(Value)) return "...";
    std::string text;
    JsonWriter writer(text);
    write_value_json(writer, value, schema_);
    return text;
  }

  std::string format_expression(const PlanExpression& expression) const {
    std::vector<std::string> operands;
    for (const PlanExpression& operand : expression.operands) {
      operands.push_back(format_expression(operand));
    }
    switch (expression.opcode) {
      case Opcode::kLiteral:
        return format_literal(expression.literal);
      case Opcode::kSlot:
      case Opcode::kConditionalConstant:
        return format_slot(expression.slot);
      case Opcode::kProperty:
        return operands[0] + "." + expression.name;
      case Opcode::kUnary:
        return fmt::format("{}({})", get_operator_text(expression.unary_operator), operands[0]);
      case Opcode::kBinary:
        return fmt::format("({} {} {})", operands[0], get_operator_text(expression.binary_operator),
                           operands[1]);
      case Opcode::kFunction:
        return fmt::format("{}({})", expression.function->name, fmt::join(operands, ", "));
      case Opcode::kSubquery:
        return fmt::format("subquery {}", expression.subplan);
      case Opcode::kShortestPaths:
        return fmt::format("shortest_paths({})", fmt::join(operands, ", "));
      case Opcode::kNearestPaths:
        return fmt::format("nearest_paths({})", fmt::join(operands, ", "));
      default:
        if (!expression.labels.empty()) operands.push_back(":" + format_labels(expression.labels));
        return fmt::format("{}({})", kOpcodeNames[static_cast<std::size_t>(expression.opcode)],
                           fmt::join(operands, ", "));
    }
  }

  std::string format_part(const FilterOperator& filter) const {
    return "Filter " + format_expression(filter.predicate);
  }
  std::string format_part(const AssignOperator& assign) const {
    return "Assign " + join_formatted(assign.assignments, [&](const SlotAssignment& assignment) {
             return format_assignment(assignment);
           });
  }
  std::string format_part(const NumberOperator& number) const {
    return "Number " + format_slot(number.slot);
  }
  std::string format_part(const JumpOperator& jump) const {
    return fmt::format("{} to {}{}", jump.copies_row ? "Copy" : "Jump", jump.target,
                       jump.condition ? " if " + format_expression(*jump.condition) : "");
  }
  std::string format_part(const UnwindOperator& unwind) const {
    return (unwind.optional_subplan ? "OptionalUnwind " : "Unwind ") +
           format_expression(unwind.list) + format_clause("as", format_slots(unwind.slots));
  }
  std::string format_part(const ScanNodesOperator& scan) const {
    return fmt::format("{} {}:{}{}{}{}{}{}", scan.index_property ? "IndexScan" : "LabelScan",
                       format_slot(scan.node), format_labels(scan.labels),
                       format_clause("on", scan.index_property.value_or("")),
                       format_clause("where", format_ranges(scan.ranges)),
                       format_clause("prefiltered by", format_ranges(scan.prefilter.ranges)),
                       scan.prefilter.lists.empty() ? "" : ", with matching edges",
                       scan.sort_key ? ", bounded by the limit" : "");
  }
  std::string format_part(const LoadNodeOperator& load) const {
    const bool needs_owner = std::ranges::any_of(
        load.labels, [](const auto& access) { return access.location == DataLocation::kOwner; });
    return (needs_owner ? "LoadNode " : "LoadReplicated ") + format_slot(load.node) +
           format_clause("loading", format_loads(load.loads));
  }
  std::string format_part(const ExpandOperator& expand) const {
    const bool checks_uniqueness =
        !expand.excluded_edges.empty() || !expand.excluded_values.empty();
    return fmt::format(
        "{} {} to {} over {}{}{}{}{}{}", expand.is_target_bound ? "ExpandInto" : "Expand",
        format_slot(expand.source), format_slot(expand.target), format_lists(expand.lists),
        format_clause("where", format_ranges(expand.ranges)),
        format_clause("loading", format_loads(expand.loads)),
        checks_uniqueness ? ", except matched edges" : "", expand.counts_edges ? ", counting" : "",
        !expand.sort_key ? ""
        : expand.sort_key->id_order == PushedSortKey::IdOrder::kNone
            ? ", bounded by the limit"
            : ", bounded by the limit, ties by id");
  }
  std::string format_part(const DegreeOperator& degree) const {
    return fmt::format("Degree of {} over {}", format_slot(degree.source),
                       format_lists(degree.lists));
  }
  std::string format_part(const SortSink& sort) const {
    const std::string keys = join_formatted(sort.keys, [&](const SortColumn& key) {
      return format_slot(key.slot) + (key.is_descending ? " DESC" : "");
    });
    return (sort.keeps_first_rows ? "FirstRows" : "Sort") + format_clause("by", keys) +
           format_clause("skip", format_slot(sort.skip)) +
           format_clause("limit", format_slot(sort.limit)) + (sort.keeps_ties ? " with ties" : "");
  }
  std::string format_part(const GroupSink& group) const {
    const std::string calls = join_formatted(group.aggregates, [&](const AggregateColumn& column) {
      return fmt::format("{} = {}({}{})", format_slot(column.result),
                         get_function_name(column.function), column.is_distinct ? "DISTINCT " : "",
                         column.argument == kNoSlot ? "*" : format_slot(column.argument));
    });
    return "Group" + format_clause("by", format_slots(group.keys)) + format_clause("with", calls) +
           format_clause("limit", format_slot(group.limit));
  }
  std::string format_part(const OutputSink& output) const {
    return "Output" + format_clause("of", format_slots(output.columns));
  }

  const QueryPlan& plan_;
  const Schema& schema_;
  std::vector<std::string> lines_;
};

}  // namespace

std::vector<std::string> explain_plan(const QueryPlan& plan) {
  return PlanPrinter(plan).print_plan();
}

}  // namespace epochgraph
