// Path patterns and label expressions.
#include <algorithm>

#include "cypher/syntax/parser.h"

namespace epochgraph {
namespace {

// True at the IS of `IS Label`, and not at a variable of that name.
bool is_at_label_keyword(const TokenCursor& cursor, std::size_t distance) {
  const std::size_t next = distance + 1;
  return cursor.is_at("IS", distance) && !cursor.is_at("WHERE", next) &&
         !cursor.is_at("IS", next) &&
         (cursor.is_at_name(next) || cursor.is_at("!", next) || cursor.is_at("%", next) ||
          cursor.is_at("(", next));
}

}  // namespace

// True at a node pattern that an edge pattern and another node pattern follow.
bool Parser::is_at_path_pattern(std::size_t distance) const {
  if (!cursor_.is_at("(", distance)) return false;
  const std::size_t content = distance + (cursor_.is_at_name(distance + 1) ? 2 : 1);
  if (!cursor_.is_at(")", content) && !cursor_.is_at(":", content) &&
      !cursor_.is_at("{", content) && !cursor_.is_at("WHERE", content) &&
      !is_at_label_keyword(cursor_, content) && !is_at_label_keyword(cursor_, distance + 1)) {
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
  const std::uint32_t offset = cursor_.get_offset();
  std::optional<std::string> variable;
  if (cursor_.is_at_name() && cursor_.is_at("=", 1)) {
    variable = cursor_.take_token().text;
    cursor_.take_token();
  }
  PathSelector selector = PathSelector::kAll;
  if (cursor_.accept_token("shortestPath")) {
    selector = PathSelector::kShortest;
  } else if (cursor_.accept_token("allShortestPaths")) {
    selector = PathSelector::kAllShortest;
  } else if (cursor_.is_at("SHORTEST") || cursor_.is_at("ANY") || cursor_.is_at("ALL")) {
    cursor_.fail_unsupported("a path selector other than shortestPath() and allShortestPaths()");
  }
  if (selector != PathSelector::kAll) cursor_.expect_token("(");
  PathSyntax path = parse_juxtaposition();
  if (selector != PathSelector::kAll) cursor_.expect_token(")");
  path.offset = offset;
  path.variable = std::move(variable);
  path.selector = selector;
  return path;
}

// Adjacent factors share a node. One of them is quantified, so its end is an anonymous node.
PathSyntax Parser::parse_juxtaposition() {
  bool is_quantified = false;
  PathSyntax path = parse_path_factor(is_quantified);
  const auto is_optional = [&] {
    return is_quantified && path.edges.back().variable_length.value().min_length == 0;
  };
  bool may_be_empty = is_optional();
  while (cursor_.is_at("(")) {
    const bool follows_quantifier = is_quantified;
    PathSyntax factor = parse_path_factor(is_quantified);
    if (follows_quantifier) {
      path.nodes.back() = std::move(factor.nodes.front());
    } else if (!is_quantified) {
      cursor_.fail_at(factor.offset,
                      "of two adjacent patterns, one must be a quantified path pattern");
    }
    std::move(factor.nodes.begin() + 1, factor.nodes.end(), std::back_inserter(path.nodes));
    std::ranges::move(factor.edges, std::back_inserter(path.edges));
    std::ranges::move(factor.predicates, std::back_inserter(path.predicates));
    may_be_empty &= is_optional();
  }
  if (may_be_empty) {
    cursor_.fail_at(path.offset,
                    "with zero repetitions the pattern has no node; add one beside it");
  }
  return path;
}

PathSyntax Parser::parse_path_factor(bool& is_quantified) {
  PathSyntax path{.offset = cursor_.get_offset()};
  is_quantified = false;
  if (cursor_.is_at("(") && cursor_.is_at_name(1) && cursor_.is_at("=", 2)) {
    cursor_.fail_unsupported("a path variable inside parentheses");
  }
  if (!cursor_.is_at("(", 1)) {
    path.nodes.push_back(parse_node());
    while (cursor_.is_at("-") || (cursor_.is_at("<") && cursor_.is_at("-", 1))) {
      path.edges.push_back(parse_edge());
      path.nodes.push_back(parse_node());
    }
    return path;
  }
  const NestingGuard guard(*this);
  cursor_.expect_token("(");
  PathSyntax inner = parse_juxtaposition();
  if (std::optional<ExpressionSyntax> predicate = parse_optional_part("WHERE")) {
    inner.predicates.push_back(std::move(*predicate));
  }
  cursor_.expect_token(")");
  is_quantified = is_at_path_quantifier();
  if (!is_quantified) return inner;
  path.nodes = {make_anonymous_node(), make_anonymous_node()};
  path.edges = {parse_path_quantifier(std::move(inner))};
  return path;
}

bool Parser::is_at_path_quantifier() const {
  return cursor_.is_at("{") || cursor_.is_at("+") || cursor_.is_at("*");
}

EdgeSyntax Parser::parse_path_quantifier(PathSyntax repeated_path) {
  const std::uint32_t offset = cursor_.get_offset();
  if (repeated_path.edges.empty()) {
    cursor_.fail_at(offset, "a quantified path pattern must have at least one relationship");
  }
  for (const EdgeSyntax& edge : repeated_path.edges) {
    if (!edge.variable_length) continue;
    cursor_.fail_at(offset,
                    "a quantified pattern cannot contain a quantifier or a variable length");
  }
  VariableLength bounds;
  if (cursor_.accept_token("*")) {
    bounds.min_length = 0;
  } else if (!cursor_.accept_token("+")) {
    cursor_.expect_token("{");
    const std::optional<std::uint32_t> first_bound = parse_length();
    if (!first_bound && !cursor_.is_at(",")) cursor_.fail_expecting("a non-negative integer");
    bounds = {.min_length = first_bound.value_or(0),
              .max_length = cursor_.accept_token(",") ? parse_length() : first_bound};
    cursor_.expect_token("}");
  }
  if (const std::uint32_t lowest = std::max(bounds.min_length, 1U);
      bounds.max_length && *bounds.max_length < lowest) {
    cursor_.fail_at(
        offset, fmt::format("the quantifier's upper bound must be at least {}, but is {}", lowest,
                            *bounds.max_length));
  }
  return {.element = {.offset = offset},
          .variable_length = std::move(bounds),
          .repeated_path = std::make_shared<const PathSyntax>(std::move(repeated_path))};
}

ElementSyntax Parser::make_anonymous_node() {
  if (++node_pattern_count_ > kMaxNodePatternCount) {
    cursor_.fail_at(
        cursor_.get_offset(),
        fmt::format("the query exceeds the limit of {} node patterns", kMaxNodePatternCount),
        ErrorCode::kLimitExceeded);
  }
  return {.offset = cursor_.get_offset()};
}

ElementSyntax Parser::parse_node() {
  ElementSyntax node = make_anonymous_node();
  cursor_.expect_token("(");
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
  if (!is_at_path_quantifier()) return edge;
  PathSyntax hop{.offset = edge.element.offset,
                 .nodes = {make_anonymous_node(), make_anonymous_node()}};
  hop.edges.push_back(std::move(edge));
  return parse_path_quantifier(std::move(hop));
}

void Parser::parse_element_start(ElementSyntax& element) {
  if (cursor_.is_at_name() && !cursor_.is_at("WHERE") && !is_at_label_keyword(cursor_, 0))
    element.variable = cursor_.take_token().text;
  if (cursor_.accept_token(":") || cursor_.accept_token("IS"))
    element.labels = parse_label_operation(SyntaxKind::kOr);
}

void Parser::parse_element_end(ElementSyntax& element) {
  if (cursor_.peek_token().kind == TokenKind::kParameter) {
    cursor_.fail_at(cursor_.get_offset(),
                    "a parameter cannot be a pattern's property map; write {key: $name.key}");
  }
  if (cursor_.is_at("{")) element.properties = parse_map();
  element.predicate = parse_optional_part("WHERE");
}

std::optional<std::uint32_t> Parser::parse_length() {
  if (cursor_.peek_token().kind != TokenKind::kInteger) return std::nullopt;
  return static_cast<std::uint32_t>(
      std::min<std::int64_t>(parse_number(false).literal.get_int(), kMaxPathLength));
}

VariableLength Parser::parse_variable_length() {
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
