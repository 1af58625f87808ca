#include "query/planner/property_reads.h"

#include <algorithm>

#include "cypher/functions/function_tables.h"
#include "query/planner/query_analysis.h"

namespace epochgraph {
namespace {

bool is_call(const Expression& expression, std::string_view function_name) {
  return expression.kind == ExpressionKind::kFunction && expression.function->name == function_name;
}

// Matches `subject.name` and `subject['name']`.
std::optional<std::string> match_read_name(const Expression& expression) {
  if (expression.kind == ExpressionKind::kProperty) return expression.name;
  if (!is_call(expression, kSubscriptFunction)) return std::nullopt;
  const Expression& key = expression.operands[1];
  if (key.kind != ExpressionKind::kLiteral || !key.literal.is_string()) return std::nullopt;
  return std::string(key.literal.get_string());
}

// Whether `expression` can depend on any key of its operands: `subject[key]`, `keys(subject)` or a
// comparison of maps.
bool has_computed_key(const Expression& expression) {
  if (is_call(expression, kSubscriptFunction)) {
    const Expression& key = expression.operands[1];
    return key.kind != ExpressionKind::kLiteral && key.type.types.intersects(ValueType::kString);
  }
  if (expression.kind != ExpressionKind::kBinary) return is_call(expression, "keys");
  return std::ranges::all_of(expression.operands, [](const Expression& operand) {
    return operand.type.types.intersects(ValueType::kMap);
  });
}

template <typename Id>
bool allows_id(const std::optional<std::vector<Id>>& ids, Id id) {
  return !ids || std::ranges::binary_search(*ids, id);
}

class ReadCollector {
 public:
  explicit ReadCollector(const Schema& schema) : schema_(schema) {}

  std::set<DeclaredProperty> collect_properties(const UnionQuery& query) && {
    visit_query(query);
    // A computed key may be any string or map key of the query.
    for (const StaticType* subject : computed_key_subjects_) {
      for (const std::string& name : written_names_) add_properties(*subject, name);
      if (subject->types.intersects(ValueType::kMap))
        map_keys_.insert(written_names_.begin(), written_names_.end());
    }
    // A map's type does not tell whose properties it has, so each map may be any of these copies.
    for (const StaticType* subject : copied_subjects_) {
      for (const std::string& key : map_keys_) add_properties(*subject, key);
    }
    return std::move(properties_);
  }

 private:
  void visit_query(const UnionQuery& query) {
    for (const SingleQuery& branch : query.branches) {
      for (const Clause& clause : branch.clauses) {
        visit_expressions(clause, [&](const Expression& root) { visit_expression(root); });
        if (const auto* unwind = std::get_if<UnwindClause>(&clause)) {
          record_assignment(unwind->variable, unwind->list);
        } else if (const auto* project = std::get_if<ProjectClause>(&clause)) {
          for (const Assignment& entry : project->assignments)
            record_assignment(entry.variable, entry.expression);
        }
      }
    }
  }

  void visit_expression(const Expression& expression) {
    using enum ExpressionKind;
    const ExpressionKind kind = expression.kind;
    if (kind == kListComprehension || kind == kQuantifier || kind == kReduce)
      record_assignment(expression.variable, expression.operands[0]);
    for (const Expression& operand : expression.operands) visit_expression(operand);
    if (expression.subquery) visit_query(expression.subquery->query);

    written_names_.insert(expression.keys.begin(), expression.keys.end());
    if (kind == kLiteral) add_written_names(expression.literal);
    if (has_computed_key(expression)) {
      for (const Expression& operand : expression.operands) {
        const bool is_subject = kind == kBinary || &operand == expression.operands.data();
        if (is_subject && !is_graph_independent(operand))
          computed_key_subjects_.push_back(&operand.type);
      }
    }

    const std::optional<std::string> name = match_read_name(expression);
    if (!name && !is_call(expression, "properties")) return;
    const Expression& subject = expression.operands[0];
    if (is_graph_independent(subject)) return;
    if (!name) return copied_subjects_.push_back(&subject.type);
    add_properties(subject.type, *name);
    if (subject.type.types.intersects(ValueType::kMap)) map_keys_.insert(*name);
  }

  // The binder folds constant lists and maps into literals.
  void add_written_names(const Value& literal) {
    if (literal.is_string()) {
      written_names_.emplace(literal.get_string());
    } else if (literal.is_list()) {
      for (const Value& element : literal.get_elements()) add_written_names(element);
    } else if (literal.is_map()) {
      for (const auto& [key, value] : literal.get_entries()) {
        written_names_.insert(key);
        add_written_names(value);
      }
    }
  }

  // A parameter has any static type, but never contains a node or an edge.
  bool is_graph_independent(const Expression& expression) const {
    return !contains_subquery(expression) &&
           std::ranges::all_of(list_free_variables(expression), [&](std::uint32_t variable) {
             return graph_independent_variables_.contains(variable);
           });
  }

  void record_assignment(VariableId variable, const Expression& source) {
    if (is_graph_independent(source)) graph_independent_variables_.insert(variable.value);
  }

  void add_properties(const StaticType& subject, const std::string& name) {
    const auto add_owners = [&]<typename Id>(bool is_of_edge, const auto& definitions,
                                             const std::optional<std::vector<Id>>& inferred_ids,
                                             const std::optional<std::vector<Id>>& written_ids) {
      for (Id id; id.value < definitions.size(); ++id) {
        const auto& owner = definitions[id.value];
        if (allows_id(inferred_ids, id) && allows_id(written_ids, id) &&
            find_property(owner.properties, name)) {
          properties_.insert({is_of_edge, owner.name, name});
        }
      }
    };
    if (subject.types.intersects(ValueType::kNode))
      add_owners(false, schema_.labels, subject.labels, subject.written_labels);
    if (subject.types.intersects(ValueType::kEdge))
      add_owners(true, schema_.edge_types, subject.edge_types, subject.written_edge_types);
  }

  const Schema& schema_;
  std::set<std::uint32_t> graph_independent_variables_;
  std::vector<const StaticType*> copied_subjects_;  // The arguments of properties() and {.*}.
  std::set<std::string> map_keys_;                  // The names that are read from maps.
  std::vector<const StaticType*> computed_key_subjects_;
  std::set<std::string> written_names_;  // String literals and the keys of map literals.
  std::set<DeclaredProperty> properties_;
};

}  // namespace

std::set<DeclaredProperty> list_read_properties(const BoundQuery& query, const Schema& schema) {
  return ReadCollector(schema).collect_properties(query.query);
}

bool is_declared(const DeclaredProperty& property, const Schema& schema) {
  if (property.is_of_edge) {
    const std::optional<EdgeTypeId> type = schema.find_edge_type(property.owner_name);
    return type && find_property(schema.get_edge_type(*type).properties, property.name);
  }
  const std::optional<LabelId> label = schema.find_label(property.owner_name);
  return label && find_property(schema.get_label(*label).properties, property.name);
}

}  // namespace epochgraph
