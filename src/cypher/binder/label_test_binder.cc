// Labels outside the pattern that declares a variable. Those in its clause's conditions move into
// that pattern. Later ones change no type, but must declare the properties that the query reads.
#include "cypher/binder/label_inference.h"
#include "cypher/binder/query_binder.h"
#include "cypher/value/unicode.h"

namespace epochgraph {
namespace {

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

void QueryBinder::visit_label_tests(const ExpressionSyntax& condition,
                                    LabelTestVisitor visit) const {
  if (condition.kind == SyntaxKind::kAnd) {
    for (const ExpressionSyntax& operand : condition.operands) visit_label_tests(operand, visit);
  }
  const std::optional<LabelTest> test = match_label_test(condition, schema_);
  if (!test || test->subject->kind != SyntaxKind::kVariable) return;
  const auto entry = scope_.find(test->subject->name);
  if (entry != scope_.end()) visit(entry->second, test->labels);
}

void QueryBinder::move_label_tests(const ExpressionSyntax& condition, MatchClause& match) {
  visit_label_tests(condition, [&](VariableId variable, const ExpressionSyntax& labels) {
    const auto is_declaration = [&](const auto& element) {
      return element.variable == variable && !element.is_bound;
    };
    for (PathPattern& path : match.paths) {
      // narrow_patterns passes the labels on to the variable's other occurrences.
      const auto node = std::ranges::find_if(path.nodes, is_declaration);
      if (node != path.nodes.end()) return intersect_ids(node->labels, {resolve_labels(labels)});
      const auto edge = std::ranges::find_if(path.edges, is_declaration);
      if (edge != path.edges.end() && !edge->variable_length) {
        return intersect_ids(edge->edge_types, {resolve_edge_types(labels)});
      }
    }
  });
}

void QueryBinder::move_label_tests(const PathSyntax& syntax, MatchClause& match) {
  for (const ElementSyntax& node : syntax.nodes) {
    if (node.predicate) move_label_tests(*node.predicate, match);
  }
  for (const EdgeSyntax& edge : syntax.edges) {
    if (edge.element.predicate) move_label_tests(*edge.element.predicate, match);
  }
  for (const ExpressionSyntax& predicate : syntax.predicates) move_label_tests(predicate, match);
}

void QueryBinder::narrow_bound_variables(const MatchSyntax& syntax, const MatchClause& match) {
  for (std::size_t path_index = 0; path_index < match.paths.size(); ++path_index) {
    const PathSyntax& path_syntax = syntax.paths[path_index];
    const PathPattern& path = match.paths[path_index];
    for (std::size_t index = 0; index < path.nodes.size(); ++index) {
      const NodePattern& node = path.nodes[index];
      if (!node.is_bound || get_variable_type(node.variable).types != ValueType::kNode) continue;
      StaticType type = get_variable_type(node.variable);
      if (const auto& labels = path_syntax.nodes[index].labels) {
        narrow_ids(type.written_labels, resolve_labels(labels));
      }
      narrow_variable(node.variable, std::move(type));
    }
    for (std::size_t index = 0; index < path.edges.size(); ++index) {
      const EdgePattern& edge = path.edges[index];
      if (!edge.is_bound || get_variable_type(edge.variable).types != ValueType::kEdge) continue;
      StaticType type = get_variable_type(edge.variable);
      if (const auto& labels = path_syntax.edges[index].element.labels) {
        narrow_ids(type.written_edge_types, resolve_edge_types(labels));
      }
      narrow_variable(edge.variable, std::move(type));
    }
  }
}

void QueryBinder::narrow_by_label_tests(const ExpressionSyntax& condition) {
  visit_label_tests(condition, [&](VariableId variable, const ExpressionSyntax& labels) {
    StaticType type = get_variable_type(variable);
    if (type.types == ValueType::kNode) {
      narrow_ids(type.written_labels, resolve_labels(labels));
    } else if (type.types == ValueType::kEdge) {
      narrow_ids(type.written_edge_types, resolve_edge_types(labels));
    }
    narrow_variable(variable, std::move(type));
  });
}

void QueryBinder::check_filtered_properties(std::size_t first_record,
                                            std::span<const Expression> conjuncts,
                                            const std::optional<ExpressionSyntax>& predicate,
                                            std::uint32_t offset) {
  // A subquery does not remove the rows of the query that declares the variable.
  const auto is_local = [&](VariableId variable) {
    return notes_[variable.value].subquery_depth == subquery_depth_;
  };
  for (const Expression& conjunct : conjuncts) {
    if (conjunct.kind != ExpressionKind::kBinary) continue;
    for (const Expression& operand : conjunct.operands) {
      if (operand.kind != ExpressionKind::kProperty) continue;
      const Expression& subject = operand.operands[0];
      if (subject.kind == ExpressionKind::kVariable && is_local(subject.variable)) {
        notes_[subject.variable.value].filtered_properties.insert(operand.name);
      }
    }
  }
  const std::size_t first_test_record = narrowing_records_.size();
  if (predicate) narrow_by_label_tests(*predicate);
  for (const NarrowingRecord& record : std::span(narrowing_records_).subspan(first_record)) {
    if (!is_local(record.variable)) continue;
    for (const std::string& name : notes_[record.variable.value].filtered_properties) {
      make_property(make_variable_expression(record.variable), name, offset);
    }
  }
  revert_narrowing(first_test_record, get_next_variable());
}

}  // namespace epochgraph
