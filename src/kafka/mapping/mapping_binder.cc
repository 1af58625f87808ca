#include "kafka/mapping/mapping_binder.h"

#include <absl/strings/match.h>

#include "cypher/binder/binder.h"
#include "cypher/syntax/parser.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
// MessageMapper limits the size of a mapping, but its migration may be many times longer.
constexpr SyntaxLimits kSyntaxLimits{.max_query_bytes = std::size_t{64} << 20};

// Text such as "1) AS a, (2" would otherwise continue the query that encloses it.
void check_brackets(std::string_view text) {
  int depth = 0;
  for (const Token& token : split_into_tokens(text, kSyntaxLimits.max_query_bytes)) {
    if (token.kind != TokenKind::kSymbol) continue;
    if (token.text == "(") ++depth;
    if (token.text == ")" && --depth < 0)
      throw_query_error(text, token.start_offset, "\")\" has no opening parenthesis");
  }
}

std::string format_enclosing_query(std::string_view text) {
  check_brackets(text);
  return fmt::format(
      "UNWIND $keys AS key UNWIND $values AS value "
      "UNWIND [datetime($time)] AS timestamp UNWIND $headers AS headers RETURN (\n{}\n) AS result",
      text);
}

BoundQuery bind_enclosing_query(std::string_view text, const Schema& schema) {
  Result<BoundQuery> query =
      bind_query(format_enclosing_query(text), schema, kSyntaxLimits, list_mapping_functions());
  if (query) return *std::move(query);
  const Error& error = query.get_error();
  if (error.fields.size() != 2) throw ErrorException(error);
  const std::string cause = error.message.substr(0, error.message.rfind(" (line "));
  const std::int64_t line = error.fields[0].value - 1;
  if (line < 1) throw_error(kInvalid, "{}", cause);
  if (line > std::ranges::count(text, '\n') + 1)
    throw_error(kInvalid, "the expression is incomplete");
  throw_error(kInvalid, "{} (line {}, column {})", cause, line, error.fields[1].value);
}

bool has_only_time_zone(const Expression& map) {
  std::vector<std::string> keys = map.keys;
  if (map.kind == ExpressionKind::kLiteral && map.literal.is_map()) {
    for (const MapEntry& entry : map.literal.get_entries()) keys.push_back(entry.key);
  }
  return keys.size() == 1 && absl::EqualsIgnoreCase(keys[0], "timezone");
}

bool reads_clock(const Expression& call) {
  const std::string_view name = call.function->name;
  if (call.operands.empty()) return name != "pi" && name != "e";
  if (!call.function->result_type.is_subset_of(kTemporalType) || call.operands.size() > 1)
    return false;
  return name.ends_with(".statement") || name.ends_with(".transaction") ||
         name.ends_with(".truncate") || has_only_time_zone(call.operands[0]);
}

void check_determinism(const Expression& expression) {
  if (expression.subquery) throw_error(kInvalid, "a mapping cannot read the graph");
  if (expression.kind == ExpressionKind::kParameter)
    throw_error(kInvalid,
                "a mapping has no parameters; use key, value, timestamp and headers without $");
  if (const FunctionDefinition* function = expression.function) {
    if (function->is_volatile)
      throw_error(kInvalid, "a mapping cannot call the random function {}()", function->name);
    if (reads_clock(expression)) {
      throw_error(kInvalid, "a mapping cannot read the clock with {}(); use the variable timestamp",
                  function->name);
    }
  }
  for (const Expression& operand : expression.operands) check_determinism(operand);
}

}  // namespace

ParsedMappingExpression parse_mapping_expression(std::string_view text) {
  const std::string query_text = format_enclosing_query(text);
  Parser parser(query_text, kSyntaxLimits);
  QuerySyntax query = parser.parse_statement();
  auto& projection = std::get<ProjectionSyntax>(query.branches.at(0).clauses.back());
  return {std::move(projection.items.at(0).expression), parser.get_extended_syntax()};
}

BoundMappingExpression bind_mapping_expression(std::string_view text, const Schema& schema) {
  BoundMappingExpression bound{bind_enclosing_query(text, schema)};
  const SingleQuery& query = bound.query.query.branches.at(0);
  for (std::uint32_t index = 0; index < kMessageVariableCount; ++index) {
    const VariableId variable = std::get<UnwindClause>(query.clauses.at(index)).variable;
    GRAPH_CHECK(variable.value == index, "message variable {} has id {}", index, variable.value);
  }
  for (const Clause& clause : query.clauses) {
    if (std::holds_alternative<AggregateClause>(clause))
      throw_error(kInvalid, "a mapping cannot call an aggregate function");
  }
  // The binder assigns nothing for an expression that is only a variable.
  const VariableId result = query.result_variables.at(0);
  bound.expression =
      result.value < kMessageVariableCount
          ? Expression{.kind = ExpressionKind::kVariable,
                       .type = bound.query.variables[result.value].type,
                       .variable = result}
          : std::get<ProjectClause>(query.clauses.back()).assignments.at(0).expression;
  check_determinism(bound.expression);
  return bound;
}

}  // namespace epochgraph
