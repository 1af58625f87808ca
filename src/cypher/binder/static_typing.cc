#include "cypher/binder/static_typing.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <set>

#include "cypher/functions/function_tables.h"

namespace epochgraph {
namespace {

using enum ValueType;
using MemberTypes = std::map<std::string, StaticType>;

// A type with more detail loses it, which bounds the time and the stack of each operation on types.
constexpr std::size_t kMaxNestedTypeCount = 64;
// A longer list of constants is not a tuple, so only the union of its elements' types is kept.
constexpr std::size_t kMaxTupleSize = 8;

template <typename Id>
std::optional<std::vector<Id>> unite_ids(const std::optional<std::vector<Id>>& left,
                                         const std::optional<std::vector<Id>>& right) {
  if (!left || !right) return std::nullopt;
  std::vector<Id> ids;
  std::ranges::set_union(*left, *right, std::back_inserter(ids));
  return ids;
}

// Clears the parts of `type` that its values cannot have, so that they do not widen a union.
StaticType normalize_type(StaticType type) {
  if (!type.types.intersects(kList)) type.element_types = {};
  const TypeSet reachable_types = type.types | type.element_types;
  if (!reachable_types.intersects(kNode | kPath)) {
    type.labels.emplace();
    type.written_labels.emplace();
  }
  if (!reachable_types.intersects(kEdge | kPath)) {
    type.edge_types.emplace();
    type.endpoint_labels.emplace();
    type.written_edge_types.emplace();
  }
  return type;
}

void copy_element_ids(const StaticType& source, StaticType& target) {
  target.labels = source.labels;
  target.edge_types = source.edge_types;
  target.endpoint_labels = source.endpoint_labels;
  target.written_labels = source.written_labels;
  target.written_edge_types = source.written_edge_types;
}

void set_element(StaticType& list, StaticType element) {
  const bool is_too_large =
      list.nested_type_count + element.nested_type_count >= kMaxNestedTypeCount;
  list.has_omitted_types |= is_too_large || element.has_omitted_types;
  if (is_too_large) return;
  list.nested_type_count += 1 + element.nested_type_count;
  element.defers_errors = true;
  list.element = std::make_shared<const StaticType>(std::move(element));
}

void set_members(StaticType& container, MemberTypes members) {
  std::size_t type_count = container.nested_type_count;
  for (auto& [key, member] : members) {
    type_count += 1 + member.nested_type_count;
    member.defers_errors = true;
    container.has_omitted_types |= member.has_omitted_types;
  }
  if (type_count > kMaxNestedTypeCount) {
    container.has_omitted_types = true;
    return;
  }
  container.nested_type_count = type_count;
  container.members = std::make_shared<const MemberTypes>(std::move(members));
}

StaticType unite_members(const MemberTypes& members) {
  StaticType type = make_empty_type();
  for (const auto& [key, member] : members) type = unite_types(type, member);
  return type;
}

TypeSet convert_scalar_type(ScalarType type) {
  return Value::from_scalar({.type = type}).get_type();
}

// Calls `visit` with the definition of each label and edge type that `subject` may have.
void visit_owners(const StaticType& subject, const Schema& schema, const auto& visit) {
  const auto visit_definitions = [&](const auto& definitions, const auto& ids) {
    for (std::size_t index = 0; index < (ids ? ids->size() : definitions.size()); ++index) {
      visit(definitions[ids ? (*ids)[index].value : index]);
    }
  };
  if (subject.types.intersects(kNode)) visit_definitions(schema.labels, subject.labels);
  if (subject.types.intersects(kEdge)) visit_definitions(schema.edge_types, subject.edge_types);
}

TypeSet infer_arithmetic_types(BinaryOperator binary_operator, TypeSet left, TypeSet right) {
  using enum BinaryOperator;
  TypeSet result;
  const auto add_rule = [&](TypeSet left_types, TypeSet right_types, TypeSet result_types) {
    if (left.intersects(left_types) && right.intersects(right_types))
      result = result | result_types;
  };
  const auto add_symmetric_rule = [&](TypeSet first, TypeSet second, TypeSet result_types) {
    add_rule(first, second, result_types);
    add_rule(second, first, result_types);
  };
  add_rule(kInt, kInt, binary_operator == kPower ? kFloat : kInt);
  add_symmetric_rule(kFloat, kNumberType, kFloat);
  if (binary_operator == kAdd) {
    add_symmetric_rule(kList, kAnyType, kList);
    add_symmetric_rule(kString, kPrintableType, kString);
    add_rule(kDuration, kTemporalType, right & kTemporalType);
  }
  if (binary_operator == kAdd || binary_operator == kSubtract) {
    add_rule(kTemporalType, kDuration, left & kTemporalType);
    add_rule(kDuration, kDuration, kDuration);
  }
  if (binary_operator == kMultiply) add_symmetric_rule(kDuration, kNumberType, kDuration);
  if (binary_operator == kDivide) add_rule(kDuration, kNumberType, kDuration);
  return result;
}

// The type of what an operand of `+` contributes to a list.
StaticType get_concatenated_type(const StaticType& operand) {
  return operand.types == kList ? get_element_type(operand)
                                : unite_types(operand, get_element_type(operand));
}

MemberTypes list_property_types(const StaticType& subject, const Schema& schema) {
  MemberTypes members;
  for (const auto& [name, types] : list_key_types(subject, schema)) {
    if (members.size() > kMaxNestedTypeCount) break;
    members[name] = {.types = types, .defers_errors = true, .source = subject.source};
  }
  return members;
}

StaticType infer_subscript_type(const StaticType& subject, const Expression& index) {
  const Value& key = index.literal;
  if (subject.types == kList) {
    const bool is_known_index = key.is_int() && key.get_int() >= 0 && subject.members;
    return is_known_index ? find_member_type(subject, std::to_string(key.get_int())).value()
                          : get_element_type(subject);
  }
  if (key.is_string()) {
    return find_member_type(subject, std::string(key.get_string()))
        .value_or(StaticType{.source = subject.source});
  }
  // Without a source, since the entries that a computed key selects may have any mix of types.
  return subject.members ? unite_members(*subject.members) : StaticType();
}

// The type of the body of a reduce(), given that of its accumulator.
StaticType infer_body_type(const Expression& body, VariableId accumulator,
                           const StaticType& accumulator_type) {
  const std::vector<Expression>& operands = body.operands;
  const auto infer_operand = [&](const Expression& operand) {
    return infer_body_type(operand, accumulator, accumulator_type);
  };
  if (body.kind == ExpressionKind::kVariable && body.variable == accumulator)
    return accumulator_type;
  if (body.kind == ExpressionKind::kBinary) {
    return infer_operator_type(body.binary_operator, infer_operand(operands[0]),
                               infer_operand(operands[1]))
        .value_or(body.type);
  }
  if (body.kind != ExpressionKind::kCase) return body.type;
  StaticType type = infer_operand(operands.back());
  for (std::size_t index = 1; index < operands.size(); index += 2)
    type = unite_types(type, infer_operand(operands[index]));
  return type;
}

}  // namespace

StaticType make_empty_type() { return normalize_type({.types = {}}); }

StaticType get_literal_type(const Value& value) {
  StaticType type{.types = value.get_type(), .element_types = {}};
  if (value.is_list()) {
    for (const Value& element : value.get_elements()) {
      type.element_types = type.element_types | element.get_type();
    }
  }
  return type;
}

StaticType unite_types(const StaticType& left, const StaticType& right) {
  if (left.types.is_empty()) return right;
  if (right.types.is_empty()) return left;
  const StaticType first = normalize_type(left);
  const StaticType second = normalize_type(right);
  StaticType type{
      .types = first.types | second.types,
      .element_types = first.element_types | second.element_types,
      .labels = unite_ids(first.labels, second.labels),
      .edge_types = unite_ids(first.edge_types, second.edge_types),
      .endpoint_labels = unite_ids(first.endpoint_labels, second.endpoint_labels),
      .written_labels = unite_ids(first.written_labels, second.written_labels),
      .written_edge_types = unite_ids(first.written_edge_types, second.written_edge_types),
      .defers_errors = first.defers_errors || second.defers_errors,
      .is_id = first.is_id && second.is_id,
      .has_stored_key = first.has_stored_key && second.has_stored_key,
      .is_property_map = first.is_property_map && second.is_property_map,
      .source = first.source.empty() ? second.source : first.source,
      .has_omitted_types = first.has_omitted_types || second.has_omitted_types};
  if (first.element == second.element && first.members == second.members) {
    type.element = first.element;
    type.members = first.members;
    type.nested_type_count = first.nested_type_count;
    return type;
  }
  if (first.element || second.element)
    set_element(type, unite_types(get_element_type(first), get_element_type(second)));
  if (first.members && second.members && first.types == second.types) {
    MemberTypes members = *first.members;
    for (const auto& [key, member] : *second.members) {
      const auto [entry, is_new] = members.emplace(key, member);
      if (!is_new) entry->second = unite_types(entry->second, member);
    }
    set_members(type, std::move(members));
  }
  return type;
}

StaticType make_list_type(const StaticType& element) {
  StaticType list{.types = kList,
                  .element_types = element.types,
                  .defers_errors = element.defers_errors,
                  .is_id = element.is_id,
                  .has_stored_key = element.has_stored_key,
                  .source = element.source};
  list.has_omitted_types = element.has_omitted_types;
  if (element.types.intersects(kList | kMap) && element.types != kAnyType)
    set_element(list, element);
  if (element.types.intersects(kList)) return list;
  copy_element_ids(element, list);
  return list;
}

StaticType get_element_type(const StaticType& list) {
  if (!list.types.intersects(kList)) return make_empty_type();
  if (list.element) return *list.element;
  StaticType element{.types = list.element_types,
                     .defers_errors = list.defers_errors,
                     .is_id = list.is_id,
                     .has_stored_key = list.has_stored_key,
                     .source = list.source};
  element.has_omitted_types = list.has_omitted_types && element.types.intersects(kList | kMap);
  if (element.types.intersects(kList)) return element;
  copy_element_ids(list, element);
  return element;
}

std::optional<StaticType> find_member_type(const StaticType& container, const std::string& key) {
  if (!container.members) return std::nullopt;
  const auto entry = container.members->find(key);
  return entry == container.members->end() ? make_empty_type() : entry->second;
}

TypeSet get_declared_types(const StaticType& subject, std::string_view name, const Schema& schema) {
  TypeSet types;
  visit_owners(subject, schema, [&](const auto& owner) {
    if (name == "id") {
      types = types | convert_scalar_type(owner.id_type);
    } else if (const auto property = find_property(owner.properties, name)) {
      types = types | convert_scalar_type(owner.properties[property->value].type);
    }
  });
  return types;
}

StaticType get_properties_type(const StaticType& subject, const Schema& schema) {
  if (subject.types == kMap) return subject;
  StaticType map{
      .types = kMap, .is_property_map = is_graph_element(subject.types), .source = subject.source};
  if (is_graph_element(subject.types)) set_members(map, list_property_types(subject, schema));
  return map;
}

std::map<std::string, TypeSet> list_key_types(const StaticType& subject, const Schema& schema) {
  std::map<std::string, TypeSet> key_types;
  const auto add_types = [&](const std::string& key, TypeSet types) {
    key_types[key] = key_types[key] | types;
  };
  if (is_graph_element(subject.types)) {
    visit_owners(subject, schema, [&](const auto& owner) {
      add_types("id", convert_scalar_type(owner.id_type));
      for (const PropertyDefinition& property : owner.properties)
        add_types(property.name, convert_scalar_type(property.type));
    });
  } else if (subject.types == kMap && subject.members) {
    for (const auto& [key, member] : *subject.members) add_types(key, member.types);
  }
  return key_types;
}

StaticType infer_keyed_type(const Expression& subscript, const Schema& schema) {
  const StaticType& subject = subscript.operands[0].type;
  const Expression& key = subscript.operands[1];
  TypeSet any_types;
  for (const auto& [name, types] : list_key_types(subject, schema)) any_types = any_types | types;
  if (key.kind == ExpressionKind::kLiteral) return subscript.type;
  // The key selects one type, which is known only at run time.
  const bool has_omitted_keys = subject.types == kMap && subject.has_omitted_types;
  if (key.type.source.empty() && (has_omitted_keys || std::popcount(any_types.get_bits()) > 1))
    return {.source = subject.source};
  if (any_types.is_empty()) return subscript.type;
  StaticType type = subscript.type;
  type.has_stored_key = !key.type.source.empty();
  if (type.has_stored_key && !is_graph_element(subject.types)) return type;
  type.types = any_types;
  type.defers_errors = true;
  type.source = subject.source;
  return type;
}

StaticType infer_endpoint_type(const StaticType& edge, bool is_start, const Schema& schema) {
  std::set<LabelId> labels;
  for (EdgeTypeId type; type.value < schema.edge_types.size(); ++type) {
    if (edge.edge_types && !std::ranges::binary_search(*edge.edge_types, type)) continue;
    for (const auto& [from, to] : schema.get_edge_type(type).endpoints) {
      if (!edge.endpoint_labels || (std::ranges::binary_search(*edge.endpoint_labels, from) &&
                                    std::ranges::binary_search(*edge.endpoint_labels, to))) {
        labels.insert(is_start ? from : to);
      }
    }
  }
  return {.types = kNode, .labels = std::vector(labels.begin(), labels.end())};
}

StaticType infer_path_type(const PathPattern& path, const Schema& schema) {
  std::set<LabelId> labels;
  std::set<EdgeTypeId> edge_types;
  for (const NodePattern& node : path.nodes) labels.insert(node.labels.begin(), node.labels.end());
  for (const EdgePattern& edge : path.edges) {
    edge_types.insert(edge.edge_types.begin(), edge.edge_types.end());
    if (!edge.variable_length) continue;
    for (const EdgeTypeId type : edge.edge_types) {
      for (const auto& [from, to] : schema.get_edge_type(type).endpoints) labels.insert({from, to});
    }
  }
  return {.types = kPath,
          .labels = std::vector(labels.begin(), labels.end()),
          .edge_types = std::vector(edge_types.begin(), edge_types.end())};
}

std::optional<StaticType> infer_operator_type(BinaryOperator binary_operator,
                                              const StaticType& left, const StaticType& right) {
  if (binary_operator == BinaryOperator::kIn && is_static_error(right, kList)) return std::nullopt;
  if (binary_operator < BinaryOperator::kAdd || binary_operator > BinaryOperator::kPower) {
    return StaticType{.types = kBool};
  }
  if (left.types.is_empty() || right.types.is_empty()) return make_empty_type();
  const TypeSet types = infer_arithmetic_types(binary_operator, left.types, right.types);
  const bool defers_errors = left.defers_errors || right.defers_errors;
  if (types.is_empty() && !defers_errors) return std::nullopt;
  if (types == kList) {
    return make_list_type(unite_types(get_concatenated_type(left), get_concatenated_type(right)));
  }
  // An unknown type stays unknown, so that a comparison with it is checked at run time.
  const bool is_unknown = left.types == kAnyType || right.types == kAnyType;
  return StaticType{.types = is_unknown ? kAnyType : types, .defers_errors = defers_errors};
}

StaticType infer_function_type(const FunctionDefinition& function,
                               std::span<const Expression> arguments) {
  const std::string_view name = function.name;
  if (name == "head" || name == "last") return get_element_type(arguments[0].type);
  if (name == kSubscriptFunction) return infer_subscript_type(arguments[0].type, arguments[1]);
  if (name == kConcatenateFunction) {
    StaticType type = make_list_type(
        unite_types(get_element_type(arguments[0].type), get_element_type(arguments[1].type)));
    type.types = function.result_type & arguments[0].type.types & arguments[1].type.types;
    return type;
  }
  if (name == kMergeMapsFunction && arguments[0].type.members && arguments[1].type.members) {
    MemberTypes members = *arguments[1].type.members;
    members.insert(arguments[0].type.members->begin(), arguments[0].type.members->end());
    StaticType map{.types = kMap, .is_property_map = arguments[0].type.is_property_map};
    set_members(map, std::move(members));
    return map;
  }
  if (name == kMergeMapsFunction) {
    return {.types = function.result_type,
            .has_omitted_types =
                arguments[0].type.has_omitted_types || arguments[1].type.has_omitted_types};
  }
  if (name == "tail" || name == kSliceFunction ||
      (name == "reverse" && arguments[0].type.types == kList)) {
    return make_list_type(get_element_type(arguments[0].type));
  }
  if (name == "reverse" || name == "nullIf" || name == kCheckedNullIfFunction || name == "abs")
    return arguments[0].type;
  if (name == "coalesce") {
    return std::accumulate(arguments.begin(), arguments.end(), make_empty_type(),
                           [](const StaticType& type, const Expression& argument) {
                             return unite_types(type, argument.type);
                           });
  }
  if (name == "nodes") return make_list_type({.types = kNode, .labels = arguments[0].type.labels});
  if (name == "relationships") {
    return make_list_type({.types = kEdge,
                           .edge_types = arguments[0].type.edge_types,
                           .endpoint_labels = arguments[0].type.labels});
  }
  if (name == "range" || name == "toIntegerList") return make_list_type({.types = kInt});
  if (name == "toFloatList") return make_list_type({.types = kFloat});
  if (name == "toBooleanList") return make_list_type({.types = kBool});
  if (name == "keys" || name == "labels" || name == "split" || name == "toStringList") {
    return make_list_type({.types = kString});
  }
  return {.types = function.result_type};
}

StaticType infer_aggregate_type(const AggregateCall& call) {
  using enum AggregateFunction;
  if (call.function == kCountRows || call.function == kCount) return {.types = kInt};
  const StaticType& argument = call.arguments[0].type;
  if ((call.function == kSum || call.function == kAvg) && argument.types == kDuration) {
    return {.types = kDuration, .defers_errors = true};
  }
  switch (call.function) {
    case kSum:
      return {.types = (argument.types & (kFloat | kDuration)) | kInt};
    case kAvg:
      return {.types = (argument.types & kDuration) | kFloat};
    case kMin:
    case kMax:
    case kPercentileDisc:
      return argument;
    case kCollect:
      return make_list_type(argument);
    default:
      return {.types = kFloat};
  }
}

StaticType infer_list_type(std::span<const Expression> elements) {
  StaticType element_type = make_empty_type();
  for (const Expression& element : elements) element_type = unite_types(element_type, element.type);
  StaticType list = make_list_type(element_type);
  if (list.source.empty() && elements.size() > kMaxTupleSize) return list;
  MemberTypes members;
  for (const Expression& element :
       elements.first(std::min(elements.size(), kMaxNestedTypeCount + 1)))
    members.emplace(std::to_string(members.size()), element.type);
  set_members(list, std::move(members));
  return list;
}

StaticType infer_map_type(std::span<const std::string> keys, std::span<const Expression> values) {
  MemberTypes members;
  for (std::size_t index = 0; index < keys.size(); ++index)
    members[keys[index]] = values[index].type;
  StaticType map{.types = kMap};
  set_members(map, std::move(members));
  return map;
}

// The body was bound with an accumulator of any type. A scalar type that one more iteration does
// not widen is a tighter bound.
StaticType infer_reduce_type(const Expression& reduce) {
  const auto widen_type = [&](const StaticType& type) {
    return unite_types(type, infer_body_type(reduce.operands[2], reduce.accumulator, type));
  };
  const TypeSet types = widen_type(reduce.operands[1].type).types;
  StaticType bound{.types = types, .defers_errors = true};
  if (types.is_subset_of(kPrintableType) && widen_type(bound).types == types) return bound;
  return unite_types(reduce.operands[1].type, reduce.operands[2].type);
}

}  // namespace epochgraph
