// Path patterns and label expressions.
#include <algorithm>
#include <limits>

#include "cypher/syntax/parser.h"

namespace epochgraph {

// True at a node pattern that an edge pattern and another node pattern follow.
bool Parser::is_at_path_pattern(std::size_t distance) const {
  if (!cursor_.is_at("(", distance)) return false;
  const std::size_t content = distance + (cursor_.is_at_name(distance + 1) ? 2 : 1);
  if (!cursor_.is_at(")", content) && !cursor_.is_at(":", content) &&
      !cursor_.is_at("{", content) && !cursor_.is_at("WHERE", content)) {
    return false;
  }
  distance = cursor_.skip_brackets(distance);
  const auto skip_symbol = [&](std::string_view symbol) {
    const bool is_present = cursor_.is_at(symbol, distance);
    distance += is_present ? 1 : 0;
    return is_present;
  };
  skip_symbol("<");
  if (!skip_symbol("-")) return false;
  if (cursor_.is_at("[", distance)) distance = cursor_.skip_brackets(distance);
  if (!skip_symbol("-")) return false;
  skip_symbol(">");
  return skip_symbol("(");
}

PathSyntax Parser::parse_path() {
  PathSyntax path{.offset = cursor_.get_offset()};
  if (cursor_.is_at_name() && cursor_.is_at("=", 1)) {
    path.variable = cursor_.take_token().text;
    cursor_.take_token();
  }
  if (cursor_.accept_token("shortestPath")) {
    path.selector = PathSelector::kShortest;
  } else if (cursor_.accept_token("allShortestPaths")) {
    path.selector = PathSelector::kAllShortest;
  } else if (cursor_.is_at("SHORTEST") || cursor_.is_at("ANY") || cursor_.is_at("ALL")) {
    cursor_.fail_unsupported("a path selector other than shortestPath() and allShortestPaths()");
  }
  if (path.selector != PathSelector::kAll) cursor_.expect_token("(");
  path.nodes.push_back(parse_node());
  while (cursor_.is_at("-") || (cursor_.is_at("<") && cursor_.is_at("-", 1))) {
    path.edges.push_back(parse_edge());
    path.nodes.push_back(parse_node());
  }
  if (path.selector != PathSelector::kAll) cursor_.expect_token(")");
  return path;
}

ElementSyntax Parser::parse_node() {
  if (++node_pattern_count_ > kMaxNodePatternCount) {
    cursor_.fail_at(
        cursor_.get_offset(),
        fmt::format("the query exceeds the limit of {} node patterns", kMaxNodePatternCount),
        ErrorCode::kLimitExceeded);
  }
  ElementSyntax node{.offset = cursor_.get_offset()};
  cursor_.expect_token("(");
  if (cursor_.is_at("(")) cursor_.fail_unsupported("a parenthesized or quantified path pattern");
  parse_element_start(node);
  parse_element_end(node);
  cursor_.expect_token(")");
  return node;
}

EdgeSyntax Parser::parse_edge() {
  EdgeSyntax edge{.element = {.offset = cursor_.get_offset()}};
  const bool points_left = cursor_.accept_token("<");
  cursor_.expect_token("-");
  if (cursor_.accept_token("[")) {
    parse_element_start(edge.element);
    if (cursor_.accept_token("*")) edge.variable_length = parse_variable_length();
    if (edge.variable_length && cursor_.is_at("WHERE")) {
      cursor_.fail_unsupported("WHERE inside a variable-length relationship pattern");
    }
    parse_element_end(edge.element);
    cursor_.expect_token("]");
  }
  cursor_.expect_token("-");
  if (points_left != cursor_.accept_token(">")) {
    edge.direction = points_left ? PatternDirection::kIncoming : PatternDirection::kOutgoing;
  }
  if (cursor_.is_at("{") || cursor_.is_at("+") || cursor_.is_at("*")) {
    cursor_.fail_unsupported("a quantified relationship (use [*min..max])");
  }
  return edge;
}

void Parser::parse_element_start(ElementSyntax& element) {
  if (cursor_.is_at_name() && !cursor_.is_at("WHERE")) element.variable = cursor_.take_token().text;
  if (cursor_.is_at(":")) element.labels = parse_labels();
}

void Parser::parse_element_end(ElementSyntax& element) {
  if (cursor_.peek_token().kind == TokenKind::kParameter) {
    cursor_.fail_at(cursor_.get_offset(),
                    "a parameter cannot be a pattern's property map; write {key: $name.key}");
  }
  if (cursor_.is_at("{")) element.properties = parse_map();
  element.predicate = parse_optional_part("WHERE");
}

VariableLength Parser::parse_variable_length() {
  const auto parse_length = [&]() -> std::optional<std::uint32_t> {
    if (cursor_.peek_token().kind != TokenKind::kInteger) return std::nullopt;
    return static_cast<std::uint32_t>(std::min<std::int64_t>(
        parse_number(false).literal.get_int(), std::numeric_limits<std::int32_t>::max()));
  };
  const std::optional<std::uint32_t> first_length = parse_length();
  return {.min_length = first_length.value_or(1),
          .max_length = cursor_.accept_token("..") ? parse_length() : first_length};
}

ExpressionSyntax Parser::parse_labels() {
  cursor_.expect_token(":");
  return parse_label_operation(SyntaxKind::kOr);
}

// `kind` is kOr or kAnd.
ExpressionSyntax Parser::parse_label_operation(SyntaxKind kind) {
  const auto accept_operator = [&] {
    if (kind == SyntaxKind::kAnd) return cursor_.accept_token("&") || cursor_.accept_token(":");
    const bool is_separator =
        !separator_indexes_.empty() && separator_indexes_.back() == cursor_.get_index();
    if (is_separator || !cursor_.accept_token("|")) return false;
    cursor_.accept_token(":");
    return true;
  };
  ExpressionSyntax operation = start_expression(kind);
  do {
    operation.operands.push_back(kind == SyntaxKind::kOr ? parse_label_operation(SyntaxKind::kAnd)
                                                         : parse_label_term());
  } while (accept_operator());
  if (operation.operands.size() == 1) return std::move(operation.operands[0]);
  return finish_expression(std::move(operation));
}

ExpressionSyntax Parser::parse_label_term() {
  const NestingGuard guard(*this);
  if (cursor_.accept_token("!")) {
    return finish_expression(wrap_expression(SyntaxKind::kUnary, parse_label_term()));
  }
  if (cursor_.accept_token("%")) return make_literal(Value::make_bool(true));
  if (cursor_.accept_token("(")) {
    ExpressionSyntax inner = parse_label_operation(SyntaxKind::kOr);
    cursor_.expect_token(")");
    return inner;
  }
  const std::uint32_t offset = cursor_.get_offset();
  return make_variable(cursor_.expect_name("a label or a relationship type"), offset);
}

}  // namespace epochgraph
