// The operands of operators: literals, variables, calls, CASE, collections and subqueries.
#include <algorithm>
#include <utility>

#include "cypher/syntax/parser.h"
#include "cypher/value/unicode.h"

namespace epochgraph {
namespace {

// The depth of the deepest expression in `query`.
std::uint32_t measure_depth(const QuerySyntax& query) {
  std::uint32_t depth = 0;
  const auto add_optional = [&](const std::optional<ExpressionSyntax>& expression) {
    if (expression) depth = std::max(depth, expression->depth);
  };
  const auto add_element = [&](const ElementSyntax& element) {
    add_optional(element.properties);
    add_optional(element.predicate);
  };
  for (const BranchSyntax& branch : query.branches) {
    for (const ClauseSyntax& clause : branch.clauses) {
      if (const auto* match = std::get_if<MatchSyntax>(&clause)) {
        add_optional(match->predicate);
        for (const PathSyntax& path : match->paths) {
          std::ranges::for_each(path.nodes, add_element);
          std::ranges::for_each(path.edges, add_element, &EdgeSyntax::element);
        }
      } else if (const auto* projection = std::get_if<ProjectionSyntax>(&clause)) {
        for (const auto& item : projection->items) depth = std::max(depth, item.expression.depth);
        for (const auto& key : projection->sort_keys) depth = std::max(depth, key.expression.depth);
        add_optional(projection->skip);
        add_optional(projection->limit);
        add_optional(projection->predicate);
      } else if (const auto* call = std::get_if<CallSyntax>(&clause)) {
        depth = std::max(depth, call->body.depth);
      } else {
        depth = std::max(depth, std::get<UnwindSyntax>(clause).list.depth);
      }
    }
  }
  return depth;
}

// True at a token that starts an operand and cannot continue one. The name before it is then a
// keyword, and no variable.
bool is_at_operand(const TokenCursor& cursor, std::size_t distance) {
  if (cursor.peek_token(distance).kind == TokenKind::kSymbol) return false;
  constexpr auto kInfixKeywords =
      std::to_array<std::string_view>({"AND", "OR", "XOR", "IN", "IS", "STARTS", "ENDS", "CONTAINS",
                                       "WHEN", "THEN", "ELSE", "END"});
  return std::ranges::none_of(
      kInfixKeywords, [&](std::string_view keyword) { return cursor.is_at(keyword, distance); });
}

// False at a variable named all, and at the quantifier `all(x IN list WHERE ...)`.
bool is_at_all_keyword(const TokenCursor& cursor) {
  return cursor.is_at("ALL") &&
         (is_at_operand(cursor, 1) || (cursor.is_at("(", 1) && !cursor.is_at("IN", 3)));
}

// True at a token that ends an operand, so that no variable can follow it.
bool is_at_operand_end(const TokenCursor& cursor, std::size_t distance) {
  if (cursor.peek_token(distance).kind == TokenKind::kSymbol)
    return cursor.is_at(")", distance) || cursor.is_at("]", distance);
  return cursor.is_at("END", distance) ||
         (is_at_operand(cursor, distance) && !cursor.is_at("CASE", distance) &&
          !cursor.is_at("NOT", distance) && !cursor.is_at("WITH", distance));
}

// Searches the rest of the current parentheses, outside nested brackets.
bool has_from_keyword(const TokenCursor& cursor) {
  for (std::size_t distance = 0;
       !cursor.is_at(")", distance) && cursor.peek_token(distance).kind != TokenKind::kEnd;) {
    if (cursor.is_at("FROM", distance) &&
        (is_at_operand(cursor, distance + 1) || cursor.is_at("(", distance + 1) ||
         (distance > 0 && is_at_operand_end(cursor, distance - 1)))) {
      return true;
    }
    const bool is_bracket =
        cursor.peek_token(distance).closing_index > cursor.get_index() + distance;
    distance = is_bracket ? cursor.skip_brackets(distance) : distance + 1;
  }
  return false;
}

}  // namespace

ExpressionSyntax Parser::parse_atom() {
  const Token& token = cursor_.peek_token();
  if (token.kind == TokenKind::kInteger || token.kind == TokenKind::kFloat) {
    return parse_number(false);
  }
  if (token.kind == TokenKind::kString || token.kind == TokenKind::kParameter) {
    ExpressionSyntax atom = token.kind == TokenKind::kString
                                ? make_literal(Value::make_string(token.text))
                                : finish_expression({.kind = SyntaxKind::kParameter,
                                                     .offset = token.start_offset,
                                                     .name = token.text});
    cursor_.take_token();
    return atom;
  }
  if (cursor_.is_at_name()) return parse_named_atom();
  if (cursor_.is_at("[")) return parse_brackets();
  if (cursor_.is_at("{")) return parse_map();
  if (is_at_path_pattern(0)) return parse_pattern_predicate();
  if (!cursor_.accept_token("(")) cursor_.fail_expecting("an expression");
  ExpressionSyntax inner = parse_expression();
  cursor_.expect_token(")");
  return inner;
}

ExpressionSyntax Parser::parse_named_atom() {
  if (cursor_.is_at("NULL") || cursor_.is_at("TRUE") || cursor_.is_at("FALSE")) {
    ExpressionSyntax literal =
        make_literal(cursor_.is_at("NULL") ? Value() : Value::make_bool(cursor_.is_at("TRUE")));
    cursor_.take_token();
    return literal;
  }
  if (cursor_.is_at("CASE")) return parse_case();
  if (cursor_.is_at("{", 1)) {
    if (cursor_.is_at("EXISTS")) return parse_subquery(SyntaxKind::kExists);
    if (cursor_.is_at("COUNT")) return parse_subquery(SyntaxKind::kCount);
    if (cursor_.is_at("COLLECT")) return parse_subquery(SyntaxKind::kCollect);
  }
  if (cursor_.is_at("(", 1)) {
    if (cursor_.is_at("all")) return parse_quantifier(Quantifier::kAll);
    if (cursor_.is_at("any")) return parse_quantifier(Quantifier::kAny);
    if (cursor_.is_at("none")) return parse_quantifier(Quantifier::kNone);
    if (cursor_.is_at("single")) return parse_quantifier(Quantifier::kSingle);
    if (cursor_.is_at("reduce")) return parse_reduce();
    if (cursor_.is_at("shortestPath") || cursor_.is_at("allShortestPaths")) {
      return parse_shortest_path_call();
    }
    if (cursor_.is_at("exists")) {
      if (!is_at_path_pattern(2)) cursor_.fail_unsupported("exists() of a value (use IS NOT NULL)");
      cursor_.take_token();
      cursor_.take_token();
      ExpressionSyntax predicate = parse_pattern_predicate();
      cursor_.expect_token(")");
      predicate.kind = SyntaxKind::kExists;
      return predicate;
    }
  }
  std::size_t distance = 1;
  while (cursor_.is_at(".", distance) && cursor_.is_at_name(distance + 1)) distance += 2;
  if (cursor_.is_at("(", distance)) return parse_call();
  const Token& token = cursor_.take_token();
  ExpressionSyntax variable = make_variable(token.text, token.start_offset);
  if (cursor_.is_at("{")) return parse_map_projection(std::move(variable));
  return variable;
}

ExpressionSyntax Parser::parse_call() {
  ExpressionSyntax call = start_expression(SyntaxKind::kFunction);
  while (!cursor_.accept_token("(")) call.name += cursor_.take_token().text;
  if (call.name.starts_with('<'))
    cursor_.fail_at(call.offset, "a function name cannot start with <");
  call.is_distinct = cursor_.accept_token("DISTINCT");
  if (!call.is_distinct && is_at_all_keyword(cursor_)) {
    extended_syntax_ = "ALL before an argument";
    cursor_.take_token();
  }
  call.has_star = cursor_.accept_token("*");
  if (are_equal_ignoring_case(call.name, "trim") && has_from_keyword(cursor_)) {
    parse_trim_arguments(call);
  } else if (!call.has_star && !cursor_.is_at(")")) {
    do {
      call.operands.push_back(parse_expression());
    } while (cursor_.accept_token(","));
  }
  cursor_.expect_token(")");
  return finish_expression(std::move(call));
}

// trim([LEADING | TRAILING | BOTH] [characters] FROM text)
void Parser::parse_trim_arguments(ExpressionSyntax& call) {
  extended_syntax_ = "trim() with FROM";
  call.name = "btrim";
  if (cursor_.accept_token("LEADING")) {
    call.name = "ltrim";
  } else if (cursor_.accept_token("TRAILING")) {
    call.name = "rtrim";
  } else {
    cursor_.accept_token("BOTH");
  }
  if (!cursor_.is_at("FROM")) call.operands.push_back(parse_expression());
  cursor_.expect_token("FROM");
  call.operands.insert(call.operands.begin(), parse_expression());
}

ExpressionSyntax Parser::parse_map() {
  ExpressionSyntax map = start_expression(SyntaxKind::kMap);
  cursor_.expect_token("{");
  if (!cursor_.is_at("}")) {
    do {
      map.names.push_back(cursor_.expect_name("a map key"));
      cursor_.expect_token(":");
      map.operands.push_back(parse_expression());
    } while (cursor_.accept_token(","));
  }
  cursor_.expect_token("}");
  return finish_expression(std::move(map));
}

ExpressionSyntax Parser::parse_map_projection(ExpressionSyntax subject) {
  ExpressionSyntax projection = wrap_expression(SyntaxKind::kMapProjection, subject);
  ExpressionSyntax map = start_expression(SyntaxKind::kMap);
  cursor_.expect_token("{");
  for (bool is_first = true; !cursor_.accept_token("}"); is_first = false) {
    if (!is_first) cursor_.expect_token(",");
    const std::uint32_t offset = cursor_.get_offset();
    const bool is_property = cursor_.accept_token(".");
    if (is_property && cursor_.accept_token("*")) {
      projection.has_star = true;
      continue;
    }
    const std::string& key = map.names.emplace_back(cursor_.expect_name("a map key"));
    if (is_property) {
      ExpressionSyntax property = wrap_expression(SyntaxKind::kProperty, subject);
      property.name = key;
      map.operands.push_back(finish_expression(std::move(property)));
    } else {
      map.operands.push_back(cursor_.accept_token(":") ? parse_expression()
                                                       : make_variable(key, offset));
    }
  }
  projection.operands.push_back(finish_expression(std::move(map)));
  return finish_expression(std::move(projection));
}

ExpressionSyntax Parser::parse_brackets() {
  if (!cursor_.find_last_in_brackets(",")) {
    const std::optional<std::size_t> separator_index = cursor_.find_last_in_brackets("|");
    const bool is_at_variable = cursor_.is_at_name(1) && !cursor_.is_at("NULL", 1) &&
                                !cursor_.is_at("TRUE", 1) && !cursor_.is_at("FALSE", 1);
    if (is_at_variable && cursor_.is_at("IN", 2)) return parse_list_comprehension(separator_index);
    if (separator_index && is_at_path_pattern(is_at_variable && cursor_.is_at("=", 2) ? 3 : 1)) {
      return parse_pattern_comprehension(*separator_index);
    }
  }
  ExpressionSyntax list = start_expression(SyntaxKind::kList);
  cursor_.take_token();
  if (!cursor_.is_at("]")) {
    do {
      list.operands.push_back(parse_expression());
    } while (cursor_.accept_token(","));
  }
  cursor_.expect_token("]");
  return finish_expression(std::move(list));
}

// Parses `variable IN list` into `expression`.
void Parser::parse_iteration(ExpressionSyntax& expression) {
  expression.name = cursor_.expect_name("a variable");
  cursor_.expect_token("IN");
  expression.operands.push_back(parse_expression());
}

ExpressionSyntax Parser::parse_list_comprehension(std::optional<std::size_t> separator_index) {
  ExpressionSyntax comprehension = start_expression(SyntaxKind::kListComprehension);
  cursor_.take_token();
  separator_indexes_.push_back(separator_index.value_or(0));
  parse_iteration(comprehension);
  comprehension.operands.push_back(
      cursor_.accept_token("WHERE") ? parse_expression() : make_literal(Value::make_bool(true)));
  separator_indexes_.pop_back();
  comprehension.operands.push_back(cursor_.accept_token("|")
                                       ? parse_expression()
                                       : make_variable(comprehension.name, comprehension.offset));
  cursor_.expect_token("]");
  return finish_expression(std::move(comprehension));
}

ExpressionSyntax Parser::parse_quantifier(Quantifier quantifier) {
  ExpressionSyntax expression = start_expression(SyntaxKind::kQuantifier);
  expression.quantifier = quantifier;
  cursor_.take_token();
  cursor_.expect_token("(");
  parse_iteration(expression);
  cursor_.expect_token("WHERE");
  expression.operands.push_back(parse_expression());
  cursor_.expect_token(")");
  return finish_expression(std::move(expression));
}

ExpressionSyntax Parser::parse_reduce() {
  ExpressionSyntax expression = start_expression(SyntaxKind::kReduce);
  cursor_.take_token();
  cursor_.expect_token("(");
  expression.names = {cursor_.expect_name("an accumulator variable")};
  cursor_.expect_token("=");
  ExpressionSyntax initial_value = parse_expression();
  cursor_.expect_token(",");
  parse_iteration(expression);
  expression.operands.push_back(std::move(initial_value));
  cursor_.expect_token("|");
  expression.operands.push_back(parse_expression());
  cursor_.expect_token(")");
  return finish_expression(std::move(expression));
}

ExpressionSyntax Parser::parse_subquery(SyntaxKind kind) {
  const std::uint32_t offset = cursor_.take_token().start_offset;
  cursor_.expect_token("{");
  const bool is_at_pattern = cursor_.is_at("(") || cursor_.is_at("=", 1) ||
                             cursor_.is_at("shortestPath") || cursor_.is_at("allShortestPaths");
  if (is_at_pattern && kind != SyntaxKind::kCollect) {
    MatchSyntax match = parse_match_body();
    cursor_.expect_token("}");
    return make_match_subquery(kind, offset, std::move(match), std::nullopt);
  }
  QuerySyntax query = parse_union(kind == SyntaxKind::kCollect);
  cursor_.expect_token("}");
  return finish_subquery(kind, offset, std::move(query));
}

ExpressionSyntax Parser::parse_pattern_predicate() {
  count_clause();
  const std::uint32_t offset = cursor_.get_offset();
  MatchSyntax match;
  match.paths.push_back(parse_path());
  return make_match_subquery(SyntaxKind::kPatternPredicate, offset, std::move(match), std::nullopt);
}

ExpressionSyntax Parser::parse_pattern_comprehension(std::size_t separator_index) {
  const std::uint32_t offset = cursor_.take_token().start_offset;
  separator_indexes_.push_back(separator_index);
  MatchSyntax match = parse_match_body();
  separator_indexes_.pop_back();
  cursor_.expect_token("|");
  ExpressionSyntax result = parse_expression();
  if (result.has_aggregate) {
    cursor_.fail_at(result.offset, "an aggregate function is not allowed in a comprehension");
  }
  cursor_.expect_token("]");
  return make_match_subquery(SyntaxKind::kCollect, offset, std::move(match), std::move(result));
}

// allShortestPaths(...) is the list of the pattern's paths, and shortestPath(...) the first of
// them.
ExpressionSyntax Parser::parse_shortest_path_call() {
  count_clause();
  const std::uint32_t offset = cursor_.get_offset();
  const std::string variable = fmt::format("<path at {}>", offset);
  MatchSyntax match;
  match.paths.emplace_back(parse_path()).variable = variable;
  const bool is_single = match.paths[0].selector == PathSelector::kShortest;
  ExpressionSyntax paths = make_match_subquery(SyntaxKind::kCollect, offset, std::move(match),
                                               make_variable(variable, offset));
  if (!is_single) return paths;
  ExpressionSyntax call = wrap_expression(SyntaxKind::kFunction, std::move(paths));
  call.name = "head";
  return finish_expression(std::move(call));
}

ExpressionSyntax Parser::make_match_subquery(SyntaxKind kind, std::uint32_t offset,
                                             MatchSyntax match,
                                             std::optional<ExpressionSyntax> result) {
  QuerySyntax query;
  BranchSyntax& branch = query.branches.emplace_back(BranchSyntax{.offset = offset});
  branch.clauses.emplace_back(std::move(match));
  if (result) {
    ProjectionSyntax projection{.offset = result->offset, .is_return = true};
    projection.items.push_back({*std::move(result), "<result>"});
    branch.clauses.emplace_back(std::move(projection));
  }
  return finish_subquery(kind, offset, std::move(query));
}

ExpressionSyntax Parser::finish_subquery(SyntaxKind kind, std::uint32_t offset, QuerySyntax query) {
  const std::uint32_t depth = measure_depth(query) + 1;
  return finish_expression({.kind = kind,
                            .offset = offset,
                            .subquery = std::make_shared<const QuerySyntax>(std::move(query)),
                            .depth = depth},
                           cursor_.get_text_since(offset));
}

}  // namespace epochgraph
