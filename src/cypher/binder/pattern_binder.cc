// MATCH. All of a clause's variables are declared before any of its predicates is bound.
#include <algorithm>

#include "base/text.h"
#include "cypher/binder/label_inference.h"
#include "cypher/binder/query_binder.h"
#include "cypher/binder/static_typing.h"

namespace epochgraph {
namespace {

std::string describe_conflict(std::string_view name, std::string_view role, TypeSet types) {
  return fmt::format("the variable {} is used as {}, but is already declared as {}",
                     quote_text(name), role, types.format_names());
}

void flatten_conjunction(Expression condition, std::vector<Expression>& conjuncts) {
  if (condition.kind != ExpressionKind::kAnd) return conjuncts.push_back(std::move(condition));
  for (Expression& operand : condition.operands) flatten_conjunction(std::move(operand), conjuncts);
}

}  // namespace

MatchClause QueryBinder::bind_match(const MatchSyntax& syntax) {
  MatchClause match{.is_optional = syntax.is_optional};
  const VariableId first_variable = get_next_variable();
  std::vector<std::string_view> edge_names;
  const auto add_edge_name = [&](const EdgeSyntax& edge) {
    const std::optional<std::string>& name = edge.element.variable;
    if (!name) return;
    if (std::ranges::find(edge_names, *name) != edge_names.end()) {
      fail_at(
          edge.element.offset,
          fmt::format("the relationship variable {} occurs twice in one MATCH", quote_text(*name)));
    }
    edge_names.push_back(*name);
  };
  for (const PathSyntax& path : syntax.paths) {
    for (const EdgeSyntax& edge : path.edges) {
      add_edge_name(edge);
      if (edge.repeated_path) std::ranges::for_each(edge.repeated_path->edges, add_edge_name);
    }
    match.paths.push_back(declare_path(path, first_variable, match));
  }
  for (const PathSyntax& path : syntax.paths) move_label_tests(path, match);
  if (syntax.predicate) move_label_tests(*syntax.predicate, match);
  narrow_patterns(match.paths, schema_);
  record_inferred_types(match);
  const std::size_t first_record = narrowing_records_.size();
  narrow_bound_variables(syntax, match);
  has_pattern_ = true;
  for (VariableInfo& variable : std::span(query_.variables).subspan(first_variable.value)) {
    variable.type.source = kGraphSource;
  }

  for (std::size_t index = 0; index < match.paths.size(); ++index) {
    bind_path_predicates(syntax.paths[index], match.paths[index], first_variable, match.predicates);
  }
  match.where_index = match.predicates.size();
  if (syntax.predicate) append_conjuncts(*syntax.predicate, match.predicates);
  if (match.is_optional) {
    revert_narrowing(first_record, first_variable);
  } else {
    check_filtered_properties(first_record, match.predicates, syntax.predicate,
                              syntax.paths[0].offset);
  }
  return match;
}

void QueryBinder::bind_path_predicates(const PathSyntax& syntax, PathPattern& path,
                                       VariableId first_variable,
                                       std::vector<Expression>& predicates) {
  for (std::size_t index = 0; index < path.nodes.size(); ++index) {
    const VariableId node = path.nodes[index].variable;
    bind_element_predicates(syntax.nodes[index], node, predicates);
    if (index == path.edges.size()) break;
    const EdgeSyntax& edge = syntax.edges[index];
    if (edge.repeated_path) {
      bind_repetition_predicates(edge, path.edges[index], node, predicates);
    } else if (edge.variable_length) {
      bind_length_predicates(edge.element, path.edges[index], first_variable, predicates);
    } else {
      bind_element_predicates(edge.element, path.edges[index].variable, predicates);
    }
  }
  for (const ExpressionSyntax& predicate : syntax.predicates)
    append_conjuncts(predicate, predicates);
}

PathPattern QueryBinder::declare_path(const PathSyntax& syntax, VariableId first_variable,
                                      MatchClause& match) {
  PathPattern path{.selector = syntax.selector};
  for (std::size_t index = 0; index < syntax.nodes.size(); ++index) {
    path.nodes.push_back(declare_node(syntax.nodes[index], first_variable));
    if (index == syntax.edges.size()) break;
    const EdgeSyntax& edge = syntax.edges[index];
    path.edges.push_back(edge.repeated_path ? declare_repetition(edge, path.nodes.back().variable)
                                            : declare_edge(edge, match));
  }
  if (syntax.selector != PathSelector::kAll) check_shortest_path(syntax, path);
  if (syntax.variable) {
    path.path_variable =
        declare_variable(*syntax.variable, {.types = ValueType::kPath}, syntax.offset);
  }
  return path;
}

NodePattern QueryBinder::declare_node(const ElementSyntax& syntax, VariableId first_variable) {
  NodePattern node{.labels = resolve_labels(syntax.labels)};
  const std::optional<VariableId> existing =
      syntax.variable ? use_variable(*syntax.variable, syntax.offset) : std::nullopt;
  if (existing) {
    const StaticType& type = query_.variables[existing->value].type;
    if (is_mismatch(type.types, ValueType::kNode)) {
      fail_at(syntax.offset, describe_conflict(*syntax.variable, "a node", type.types));
    }
    node.variable = *existing;
    node.is_bound = *existing < first_variable;
    if (!node.is_bound && syntax.labels) {
      narrow_ids(query_.variables[existing->value].type.written_labels, node.labels);
    }
    intersect_ids(node.labels, type.labels);
    return node;
  }
  StaticType type{.types = ValueType::kNode, .labels = node.labels};
  if (syntax.labels) type.written_labels = node.labels;
  node.variable = syntax.variable ? declare_variable(*syntax.variable, type, syntax.offset)
                                  : add_variable("", type, syntax.offset);
  return node;
}

EdgePattern QueryBinder::declare_edge(const EdgeSyntax& syntax, MatchClause& match) {
  const ElementSyntax& element = syntax.element;
  EdgePattern edge{.direction = syntax.direction,
                   .edge_types = resolve_edge_types(element.labels),
                   .variable_length = syntax.variable_length};
  StaticType edge_type{.types = ValueType::kEdge, .edge_types = edge.edge_types};
  if (element.labels) edge_type.written_edge_types = edge.edge_types;
  const StaticType type = edge.variable_length ? make_list_type(edge_type) : edge_type;
  const std::optional<VariableId> existing =
      element.variable ? use_variable(*element.variable, element.offset) : std::nullopt;
  if (existing) {
    const StaticType& existing_type = query_.variables[existing->value].type;
    if (is_mismatch(existing_type.types, type.types) ||
        is_mismatch(get_element_type(existing_type).types, ValueType::kEdge)) {
      fail_at(element.offset,
              describe_conflict(*element.variable,
                                edge.variable_length ? "a list of relationships" : "a relationship",
                                existing_type.types));
    }
    intersect_ids(edge.edge_types, existing_type.edge_types);
    if (!edge.variable_length) {
      edge.variable = *existing;
      edge.is_bound = true;
      return edge;
    }
  }
  edge.variable = element.variable && !existing
                      ? declare_variable(*element.variable, type, element.offset)
                      : add_variable("", type, element.offset);
  if (!edge.variable_length) return edge;
  edge.variable_length->edge_variable = add_variable("", edge_type, element.offset);
  if (existing) {
    // The equality implies this test, which keeps the search within the edges of the list.
    edge.variable_length->edge_predicates.push_back(
        {.kind = ExpressionKind::kBinary,
         .type = {.types = ValueType::kBool},
         .operands = make_operands(make_variable_expression(edge.variable_length->edge_variable),
                                   make_variable_expression(*existing)),
         .binary_operator = BinaryOperator::kIn});
    match.predicates.push_back(make_binary(BinaryOperator::kEqual,
                                           make_variable_expression(edge.variable),
                                           make_variable_expression(*existing), element.offset));
  }
  return edge;
}

void QueryBinder::check_shortest_path(const PathSyntax& syntax, const PathPattern& path) const {
  if (path.edges.size() != 1) {
    fail_at(syntax.offset, "a shortest path pattern must have exactly one relationship");
  }
  const std::optional<VariableLength>& length = path.edges[0].variable_length;
  if (!length) {
    fail_at(syntax.offset,
            "a shortest path without a variable length is unsupported; write [*..1]");
  }
  if (length->repetition) {
    fail_at(syntax.offset, "a shortest path cannot have a quantifier; write [*min..max]");
  }
  if (length->min_length > 1) {
    fail_at(syntax.offset, "a shortest path with a minimum length above 1 is unsupported");
  }
}

void QueryBinder::record_inferred_types(const MatchClause& match) {
  for (const PathPattern& path : match.paths) {
    for (const NodePattern& node : path.nodes) {
      if (!node.is_bound) query_.variables[node.variable.value].type.labels = node.labels;
    }
    for (std::size_t index = 0; index < path.edges.size(); ++index) {
      const EdgePattern& edge = path.edges[index];
      if (edge.is_bound) continue;
      StaticType& type = query_.variables[edge.variable.value].type;
      type.edge_types = edge.edge_types;
      if (edge.variable_length) continue;
      std::ranges::set_union(path.nodes[index].labels, path.nodes[index + 1].labels,
                             std::back_inserter(type.endpoint_labels.emplace()));
    }
    if (path.path_variable)
      query_.variables[path.path_variable->value].type = infer_path_type(path, schema_);
  }
}

void QueryBinder::bind_element_predicates(const ElementSyntax& syntax, VariableId variable,
                                          std::vector<Expression>& predicates) {
  if (syntax.properties) {
    for (std::size_t index = 0; index < syntax.properties->names.size(); ++index) {
      const ExpressionSyntax& value = syntax.properties->operands[index];
      Expression property = make_property(make_variable_expression(variable),
                                          syntax.properties->names[index], syntax.offset);
      predicates.push_back(make_binary(BinaryOperator::kEqual, std::move(property),
                                       bind_expression(value), value.offset));
    }
  }
  if (syntax.predicate) append_conjuncts(*syntax.predicate, predicates);
}

// The property map of a variable-length pattern applies to each edge. If it reads a variable of
// the same clause, it can only be tested afterwards, as all(edge IN edges WHERE ...).
void QueryBinder::bind_length_predicates(const ElementSyntax& syntax, EdgePattern& edge,
                                         VariableId first_variable,
                                         std::vector<Expression>& predicates) {
  VariableLength& length = edge.variable_length.value();
  const VariableId end_variable = get_next_variable();
  const std::size_t first_reference = references_.size();
  bind_element_predicates(syntax, length.edge_variable, length.edge_predicates);
  const bool reads_clause = std::ranges::any_of(
      std::span(references_).subspan(first_reference), [&](const Reference& reference) {
        return reference.variable >= first_variable && reference.variable < end_variable;
      });
  if (!reads_clause) return;

  std::vector<Expression> conjuncts = std::exchange(length.edge_predicates, {});
  Expression condition = conjuncts.size() == 1 ? std::move(conjuncts[0])
                                               : Expression{.kind = ExpressionKind::kAnd,
                                                            .type = {.types = ValueType::kBool},
                                                            .operands = std::move(conjuncts)};
  predicates.push_back(make_all_predicate(
      length.edge_variable, make_variable_expression(edge.variable), std::move(condition)));
  length.edge_variable =
      add_variable("", query_.variables[length.edge_variable.value].type, syntax.offset);
}

void QueryBinder::append_conjuncts(const ExpressionSyntax& syntax,
                                   std::vector<Expression>& conjuncts) {
  flatten_conjunction(bind_condition(syntax), conjuncts);
}

}  // namespace epochgraph
