// Labels, edge types and properties, which the schema must declare.
#include <algorithm>

#include "base/text.h"
#include "cypher/binder/query_binder.h"
#include "cypher/binder/static_typing.h"
#include "cypher/functions/function_tables.h"
#include "cypher/value/unicode.h"

namespace epochgraph {
namespace {

using enum ValueType;

// A node has one label and an edge one type, so a label expression selects a set of names.
bool accepts_name(const ExpressionSyntax& syntax, std::string_view name) {
  const auto accepts = [&](const ExpressionSyntax& operand) { return accepts_name(operand, name); };
  switch (syntax.kind) {
    case SyntaxKind::kVariable:
      return syntax.name == name;
    case SyntaxKind::kUnary:
      return !accepts(syntax.operands[0]);
    case SyntaxKind::kOr:
      return std::ranges::any_of(syntax.operands, accepts);
    default:
      return std::ranges::all_of(syntax.operands, accepts);
  }
}

template <typename Id, typename Definition>
std::vector<Id> select_ids(const std::vector<Definition>& definitions,
                           const ExpressionSyntax* syntax) {
  std::vector<Id> ids;
  for (std::size_t index = 0; index < definitions.size(); ++index) {
    if (syntax == nullptr || accepts_name(*syntax, definitions[index].name)) {
      ids.emplace_back(static_cast<std::uint16_t>(index));
    }
  }
  return ids;
}

std::string describe_owners(const StaticType& subject, const Schema& schema) {
  if (subject.types == kNode && subject.labels && subject.labels->size() == 1) {
    return "the label " + quote_text(schema.get_label(subject.labels->front()).name);
  }
  if (subject.types == kEdge && subject.edge_types && subject.edge_types->size() == 1) {
    return "the type " + quote_text(schema.get_edge_type(subject.edge_types->front()).name);
  }
  return subject.types == kNode ? "any label that the node can have"
                                : "any type that the relationship can have";
}

}  // namespace

std::vector<LabelId> QueryBinder::resolve_labels(
    const std::optional<ExpressionSyntax>& syntax) const {
  if (syntax) check_label_names(*syntax, kNode);
  return select_ids<LabelId>(schema_.labels, syntax ? &*syntax : nullptr);
}

std::vector<EdgeTypeId> QueryBinder::resolve_edge_types(
    const std::optional<ExpressionSyntax>& syntax) const {
  if (syntax) check_label_names(*syntax, kEdge);
  return select_ids<EdgeTypeId>(schema_.edge_types, syntax ? &*syntax : nullptr);
}

void QueryBinder::check_label_names(const ExpressionSyntax& syntax, TypeSet subject_types) const {
  for (const ExpressionSyntax& operand : syntax.operands) check_label_names(operand, subject_types);
  if (syntax.kind != SyntaxKind::kVariable) return;
  if (subject_types != kEdge && schema_.find_label(syntax.name)) return;
  if (subject_types != kNode && schema_.find_edge_type(syntax.name)) return;
  fail_at(syntax.offset, fmt::format("the {} {} is not declared in the schema",
                                     subject_types == kEdge ? "relationship type" : "label",
                                     quote_text(syntax.name)));
}

Expression QueryBinder::bind_label_test(const ExpressionSyntax& syntax) {
  Expression subject = bind_typed(syntax.operands[0], kNode | kEdge, "the subject of a label test");
  const ExpressionSyntax& labels = syntax.operands[1];
  check_label_names(labels, subject.type.types);
  return {.kind = ExpressionKind::kHasLabel,
          .type = {.types = kBool},
          .operands = make_operands(std::move(subject)),
          .labels = select_ids<LabelId>(schema_.labels, &labels),
          .edge_types = select_ids<EdgeTypeId>(schema_.edge_types, &labels)};
}

Expression QueryBinder::make_property(Expression subject, const std::string& name,
                                      std::uint32_t offset) {
  const TypeSet subject_types = subject.type.types;
  if (is_static_error(subject.type, kNode | kEdge | kMap | kTemporalType | kDuration)) {
    fail_at(offset, fmt::format("type error: cannot read the property {} of {}", quote_text(name),
                                subject_types.format_names()));
  }
  StaticType type;
  if (is_graph_element(subject_types)) {
    type = {.types = get_declared_types(subject.type, name, schema_),
            .defers_errors = true,
            .is_id = name == "id",
            .source = "the property " + quote_text(name)};
    // Judged by the labels as written: a property that only inference rules out is null.
    StaticType owners{.types = subject_types,
                      .labels = subject.type.written_labels,
                      .edge_types = subject.type.written_edge_types};
    if (owners.labels && owners.labels->empty()) owners.labels.reset();
    const bool is_node_id = name == "id" && subject_types.intersects(kNode);
    if (!is_node_id && get_declared_types(owners, name, schema_).is_empty()) {
      fail_at(offset, fmt::format("the property {} is not declared for {}", quote_text(name),
                                  describe_owners(owners, schema_)));
    }
  } else if (subject_types.is_subset_of(kTemporalType | kDuration)) {
    const bool is_text =
        are_equal_ignoring_case(name, "timezone") || are_equal_ignoring_case(name, "offset");
    type = {.types = is_text ? kString : kInt, .source = subject.type.source};
  } else {
    type = find_member_type(subject.type, name).value_or(StaticType{.source = subject.type.source});
    const auto is_undeclared = [&] {
      return name != "id" && !map_keys_.contains(name) &&
             get_declared_types({.types = kNode | kEdge}, name, schema_).is_empty();
    };
    if (subject.type.is_property_map && is_undeclared()) {
      fail_at(offset, fmt::format("the property {} is not declared for any label or type",
                                  quote_text(name)));
    }
    // Unless the name may be the key of a map, a subscript refuses it for a node or an edge.
    if (subject_types == kAnyType && !may_derive_from_parameter(subject) && is_undeclared()) {
      Expression subscript = make_call_expression(
          kSubscriptFunction,
          make_operands(std::move(subject), make_literal_expression(Value::make_string(name))));
      subscript.type = std::move(type);
      return subscript;
    }
  }
  if (subject_types.is_empty()) type = make_empty_type();
  if (type.types.is_empty()) query_.null_property_reads.emplace_back(offset, name);
  return {.kind = ExpressionKind::kProperty,
          .type = std::move(type),
          .operands = make_operands(std::move(subject)),
          .name = name};
}

}  // namespace epochgraph
