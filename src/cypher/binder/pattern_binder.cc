// MATCH. All of a clause's variables are declared before any of its predicates is bound.
#include <algorithm>

#include "base/text.h"
#include "cypher/binder/label_inference.h"
#include "cypher/binder/query_binder.h"
#include "cypher/binder/static_typing.h"
#include "cypher/value/unicode.h"

namespace epochgraph {
namespace {

template <typename Id>
void intersect_ids(std::vector<Id>& ids, const std::optional<std::vector<Id>>& allowed_ids) {
  if (!allowed_ids) return;
  std::erase_if(ids, [&](Id id) { return !std::ranges::binary_search(*allowed_ids, id); });
}

template <typename Id>
void narrow_ids(std::optional<std::vector<Id>>& ids, std::vector<Id> allowed_ids) {
  intersect_ids(allowed_ids, ids);
  ids = std::move(allowed_ids);
}

std::string describe_conflict(std::string_view name, std::string_view role, TypeSet types) {
  return fmt::format("the variable {} is used as {}, but is already declared as {}",
                     quote_text(name), role, types.format_names());
}

void flatten_conjunction(Expression condition, std::vector<Expression>& conjuncts) {
  if (condition.kind != ExpressionKind::kAnd) return conjuncts.push_back(std::move(condition));
  for (Expression& operand : condition.operands) flatten_conjunction(std::move(operand), conjuncts);
}

struct LabelTest {
  const ExpressionSyntax* subject = nullptr;
  ExpressionSyntax labels;
};

// Matches `x:Name`, and for a declared name `'Name' IN labels(x)` and `type(x) = 'Name'`.
std::optional<LabelTest> match_label_test(const ExpressionSyntax& condition, const Schema& schema) {
  const std::vector<ExpressionSyntax>& operands = condition.operands;
  if (condition.kind == SyntaxKind::kLabelTest) return LabelTest{operands.data(), operands[1]};
  if (condition.kind != SyntaxKind::kBinary) return std::nullopt;
  const bool is_in = condition.operators[0] == BinaryOperator::kIn;
  if (!is_in && condition.operators[0] != BinaryOperator::kEqual) return std::nullopt;
  for (const std::size_t name_index : {0, is_in ? 0 : 1}) {
    const ExpressionSyntax& name = operands[name_index];
    const ExpressionSyntax& call = operands[1 - name_index];
    if (name.kind == SyntaxKind::kLiteral && name.literal.is_string() &&
        call.kind == SyntaxKind::kFunction && call.operands.size() == 1 &&
        are_equal_ignoring_case(call.name, is_in ? "labels" : "type") &&
        (is_in ? schema.find_label(name.literal.get_string()).has_value()
               : schema.find_edge_type(name.literal.get_string()).has_value())) {
      return LabelTest{call.operands.data(),
                       {.kind = SyntaxKind::kVariable,
                        .offset = name.offset,
                        .name = std::string(name.literal.get_string())}};
    }
  }
  return std::nullopt;
}

}  // namespace

MatchClause QueryBinder::bind_match(const MatchSyntax& syntax) {
  MatchClause match{.is_optional = syntax.is_optional};
  if (match.is_optional) guard_tracker_.begin_part();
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
    guard_tracker_.add_part_guards(match.predicates);
    guard_tracker_.end_part();
  } else {
    check_filtering_clause(first_record, match.predicates, syntax.predicate,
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

// The VariableInfo keeps its type, since it also describes the rows of the earlier clauses.
void QueryBinder::narrow_bound_variables(const MatchSyntax& syntax, const MatchClause& match) {
  for (std::size_t path_index = 0; path_index < match.paths.size(); ++path_index) {
    const PathSyntax& path_syntax = syntax.paths[path_index];
    const PathPattern& path = match.paths[path_index];
    for (std::size_t index = 0; index < path.nodes.size(); ++index) {
      const NodePattern& node = path.nodes[index];
      if (!node.is_bound || get_variable_type(node.variable).types != ValueType::kNode) continue;
      StaticType type = get_variable_type(node.variable);
      narrow_ids(type.labels, node.labels);
      if (const auto& labels = path_syntax.nodes[index].labels) {
        narrow_ids(type.written_labels, resolve_labels(labels));
      }
      narrow_variable(node.variable, std::move(type));
    }
    for (std::size_t index = 0; index < path.edges.size(); ++index) {
      const EdgePattern& edge = path.edges[index];
      if (!edge.is_bound || get_variable_type(edge.variable).types != ValueType::kEdge) continue;
      StaticType type = get_variable_type(edge.variable);
      narrow_ids(type.edge_types, edge.edge_types);
      if (const auto& labels = path_syntax.edges[index].element.labels) {
        narrow_ids(type.written_edge_types, resolve_edge_types(labels));
      }
      narrow_variable(edge.variable, std::move(type));
    }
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

void QueryBinder::narrow_by_label_tests(const ExpressionSyntax& condition, bool is_strict) {
  if (condition.kind == SyntaxKind::kAnd) {
    for (const ExpressionSyntax& operand : condition.operands)
      narrow_by_label_tests(operand, is_strict);
  }
  if (!is_strict && condition.kind != SyntaxKind::kLabelTest) return;
  const std::optional<LabelTest> test = match_label_test(condition, schema_);
  if (!test || test->subject->kind != SyntaxKind::kVariable) return;
  const auto entry = scope_.find(test->subject->name);
  if (entry == scope_.end()) return;
  StaticType type = get_variable_type(entry->second);
  if (type.types == ValueType::kNode) {
    const std::vector<LabelId> labels = resolve_labels(test->labels);
    narrow_ids(type.labels, labels);
    if (is_strict) narrow_ids(type.written_labels, labels);
  } else if (type.types == ValueType::kEdge) {
    const std::vector<EdgeTypeId> edge_types = resolve_edge_types(test->labels);
    narrow_ids(type.edge_types, edge_types);
    if (is_strict) narrow_ids(type.written_edge_types, edge_types);
  }
  narrow_variable(entry->second, std::move(type));
}

void QueryBinder::append_conjuncts(const ExpressionSyntax& syntax,
                                   std::vector<Expression>& conjuncts) {
  narrow_by_label_tests(syntax, false);
  flatten_conjunction(bind_condition(syntax), conjuncts);
}

}  // namespace epochgraph
