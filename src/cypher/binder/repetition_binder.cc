// Quantified path patterns. Each becomes one edge pattern of variable length: see Repetition.
#include <algorithm>
#include <set>

#include "base/text.h"
#include "cypher/binder/label_inference.h"
#include "cypher/binder/query_binder.h"
#include "cypher/binder/static_typing.h"
#include "cypher/functions/function_tables.h"
#include "cypher/syntax/lexer.h"

namespace epochgraph {
namespace {

struct SingletonName {
  std::string_view name;
  std::size_t index = 0;  // In Repetition::singletons.
  std::uint32_t offset = 0;
};

// The first occurrence of each name.
std::vector<SingletonName> list_singleton_names(const PathSyntax& path) {
  std::vector<SingletonName> names;
  std::set<std::string_view> seen_names;
  for (std::size_t index = 0; index <= path.edges.size() * 2; ++index) {
    const ElementSyntax& element =
        index % 2 == 0 ? path.nodes[index / 2] : path.edges[index / 2].element;
    if (element.variable && seen_names.insert(*element.variable).second) {
      names.push_back({*element.variable, index, element.offset});
    }
  }
  return names;
}

std::vector<VariableId> list_singletons(const PathPattern& path) {
  std::vector<VariableId> singletons{path.nodes[0].variable};
  for (std::size_t index = 0; index < path.edges.size(); ++index) {
    singletons.push_back(path.edges[index].variable);
    singletons.push_back(path.nodes[index + 1].variable);
  }
  return singletons;
}

// The types, the direction and the lengths that `repetition_counts` matches of `path` may have.
EdgePattern summarize_edges(const PathPattern& path, const VariableLength& repetition_counts) {
  const auto count_edges = [&](std::uint64_t repetition_count) {
    return static_cast<std::uint32_t>(
        std::min<std::uint64_t>(repetition_count * path.edges.size(), kMaxPathLength));
  };
  VariableLength length{.min_length = count_edges(repetition_counts.min_length)};
  if (repetition_counts.max_length) length.max_length = count_edges(*repetition_counts.max_length);
  PatternDirection direction = path.edges[0].direction;
  std::set<EdgeTypeId> types;
  for (const EdgePattern& edge : path.edges) {
    types.insert(edge.edge_types.begin(), edge.edge_types.end());
    if (edge.direction != direction) direction = PatternDirection::kBoth;
  }
  return {.direction = direction,
          .edge_types = std::vector(types.begin(), types.end()),
          .variable_length = std::move(length)};
}

}  // namespace

EdgePattern QueryBinder::declare_repetition(const EdgeSyntax& syntax, VariableId left_node) {
  const std::vector<SingletonName> names = list_singleton_names(*syntax.repeated_path);
  for (const auto& [name, index, offset] : names) {
    if (scope_.contains(name)) {
      fail_at(offset, fmt::format("the variable {} is already declared outside the quantified "
                                  "pattern; rename it, and compare the two in WHERE",
                                  quote_text(name)));
    }
    if (++group_variable_count_ <= kMaxGroupVariableCount) continue;
    throw_query_error(
        text_, offset,
        fmt::format("the query exceeds the limit of {} variables in quantified patterns",
                    kMaxGroupVariableCount),
        ErrorCode::kLimitExceeded);
  }
  MatchClause body;
  body.paths.push_back(declare_path(*syntax.repeated_path, get_next_variable(), body));
  move_label_tests(*syntax.repeated_path, body);
  narrow_patterns(body.paths, schema_);
  record_inferred_types(body);
  Repetition repetition{.path = body.paths[0],
                        .singletons = list_singletons(body.paths[0]),
                        .tuple_variable = add_variable("", {}, syntax.element.offset)};

  EdgePattern edge = summarize_edges(repetition.path, syntax.variable_length.value());
  VariableLength& length = edge.variable_length.value();
  const StaticType edge_type{.types = ValueType::kEdge, .edge_types = edge.edge_types};
  length.edge_variable = add_variable("", edge_type, syntax.element.offset);
  edge.variable = add_variable("", make_list_type(edge_type), syntax.element.offset);
  for (const auto& [name, index, offset] : names) {
    if (index == 1 && repetition.path.edges.size() == 1) {
      query_.variables[edge.variable.value].name = name;
      scope_[name] = edge.variable;
      continue;
    }
    const VariableId singleton = repetition.singletons[index];
    Expression list{.kind = ExpressionKind::kListComprehension,
                    .type = make_list_type(query_.variables[singleton.value].type),
                    .operands = make_operands(make_tuple_list(left_node, edge.variable, repetition),
                                              make_literal_expression(Value::make_bool(true)),
                                              make_tuple_element(repetition, index)),
                    .variable = repetition.tuple_variable};
    scope_[name] = add_variable(name, list.type, offset);
    repetition.group_variables.push_back({scope_[name], singleton, std::move(list)});
  }
  length.repetition = std::make_shared<const Repetition>(std::move(repetition));
  return edge;
}

void QueryBinder::bind_repetition_predicates(const EdgeSyntax& syntax, const EdgePattern& edge,
                                             VariableId left_node,
                                             std::vector<Expression>& predicates) {
  const Repetition& repetition = *edge.find_repetition();
  Scope group_scope;
  for (const auto& [name, index, offset] : list_singleton_names(*syntax.repeated_path)) {
    group_scope[name] = std::exchange(scope_[name], repetition.singletons[index]);
  }
  std::vector<Expression> conjuncts;
  PathPattern path = repetition.path;
  bind_path_predicates(*syntax.repeated_path, path, repetition.singletons[0], conjuncts);
  for (const auto& [name, variable] : group_scope) scope_[name] = variable;

  for (Expression& conjunct : conjuncts) {
    for (const std::uint32_t variable : list_free_variables(conjunct)) {
      const auto singleton = std::ranges::find(repetition.singletons, VariableId(variable));
      if (singleton == repetition.singletons.end()) continue;
      Expression list{
          .kind = ExpressionKind::kList,
          .operands = make_operands(make_tuple_element(
              repetition, static_cast<std::size_t>(singleton - repetition.singletons.begin())))};
      conjunct = make_all_predicate(*singleton, std::move(list), std::move(conjunct));
    }
    predicates.push_back(make_all_predicate(repetition.tuple_variable,
                                            make_tuple_list(left_node, edge.variable, repetition),
                                            std::move(conjunct)));
  }
}

Expression QueryBinder::make_tuple_list(VariableId left_node, VariableId edges,
                                        const Repetition& repetition) const {
  return make_call_expression(
      kRepetitionsFunction,
      make_operands(make_variable_expression(left_node), make_variable_expression(edges),
                    make_literal_expression(Value::make_int(std::ssize(repetition.path.edges)))));
}

Expression QueryBinder::make_tuple_element(const Repetition& repetition, std::size_t index) const {
  return make_call_expression(
      kSubscriptFunction,
      make_operands(make_variable_expression(repetition.tuple_variable),
                    make_literal_expression(Value::make_int(static_cast<std::int64_t>(index)))));
}

}  // namespace epochgraph
