#include "api/kafka/message_paths.h"

#include "cypher/functions/function_tables.h"

namespace epochgraph {
namespace {

std::optional<MessagePath> convert_to_path(const Expression& expression) {
  if (expression.kind == ExpressionKind::kVariable) {
    if (expression.variable.value >= kMessageVariableCount) return std::nullopt;
    return MessagePath{static_cast<MessageVariable>(expression.variable.value)};
  }
  const bool is_constant_subscript = expression.function != nullptr &&
                                     expression.function->name == kSubscriptFunction &&
                                     expression.operands[1].kind == ExpressionKind::kLiteral;
  if (expression.kind != ExpressionKind::kProperty && !is_constant_subscript) return std::nullopt;
  std::optional<MessagePath> path = convert_to_path(expression.operands[0]);
  if (!path) return std::nullopt;
  if (!is_constant_subscript) {
    path->steps.emplace_back(expression.name);
  } else if (const Value& subscript = expression.operands[1].literal; subscript.is_string()) {
    path->steps.emplace_back(std::string(subscript.get_string()));
  } else if (subscript.is_int()) {
    path->steps.emplace_back(subscript.get_int());
  }
  return path;
}

void collect_inputs(const Expression& expression, ExpressionInputs& inputs) {
  if (std::optional<MessagePath> path = convert_to_path(expression))
    return inputs.paths.push_back(*std::move(path));
  inputs.has_own_null |=
      expression.kind == ExpressionKind::kLiteral
          ? expression.literal.is_null()
          : expression.function != nullptr && (expression.function->name == "nullIf" ||
                                               expression.function->name == kCheckedNullIfFunction);
  for (const Expression& operand : expression.operands) collect_inputs(operand, inputs);
}

// Of a repeated name, the last field counts, as in the message's value.
std::optional<simdjson::dom::element> find_child(simdjson::dom::element parent,
                                                 const std::string& name) {
  std::optional<simdjson::dom::element> child;
  if (simdjson::dom::object object; parent.get(object) == simdjson::SUCCESS) {
    for (const auto [key, value] : object) {
      if (key == name) child = value;
    }
  }
  return child;
}

std::optional<simdjson::dom::element> find_child(simdjson::dom::element parent,
                                                 std::int64_t index) {
  simdjson::dom::array array;
  if (parent.get(array) != simdjson::SUCCESS) return std::nullopt;
  if (index < 0) index += static_cast<std::int64_t>(array.size());
  simdjson::dom::element child;
  if (index < 0 || array.at(static_cast<std::size_t>(index)).get(child) != simdjson::SUCCESS)
    return std::nullopt;
  return child;
}

}  // namespace

ExpressionInputs list_expression_inputs(const Expression& expression) {
  ExpressionInputs inputs;
  collect_inputs(expression, inputs);
  return inputs;
}

PathState find_path_state(simdjson::dom::element root, const MessagePath& path) {
  for (const auto& step : path.steps) {
    const auto child = std::visit([&](const auto& key) { return find_child(root, key); }, step);
    if (!child) return PathState::kMissing;
    root = *child;
  }
  return root.is_null() ? PathState::kNull : PathState::kPresent;
}

}  // namespace epochgraph
