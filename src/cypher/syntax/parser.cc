// Statements and clauses.
#include "cypher/syntax/parser.h"

namespace epochgraph {

Parser::NestingGuard::NestingGuard(Parser& parser) : parser_(parser) {
  parser_.check_depth(++parser_.nesting_depth_);
}

QuerySyntax Parser::parse_statement() {
  QueryMode mode = QueryMode::kExecute;
  skip_query_options();
  if (cursor_.accept_token("EXPLAIN")) {
    mode = QueryMode::kExplain;
  } else if (cursor_.accept_token("PROFILE")) {
    mode = QueryMode::kProfile;
  }
  skip_query_options();
  QuerySyntax query = parse_union(true);
  query.mode = mode;
  const bool has_terminator = cursor_.accept_token(";");
  if (cursor_.peek_token().kind != TokenKind::kEnd) {
    if (has_terminator) cursor_.fail_unsupported("more than one statement in a query");
    reject_unsupported_clause();
    cursor_.fail_expecting("the end of the query");
  }
  return query;
}

// CYPHER [5] [name=value ...]. The options select Neo4j's planner and runtime, and change no
// result.
void Parser::skip_query_options() {
  if (!cursor_.accept_token("CYPHER")) return;
  const Token& version = cursor_.peek_token();
  if (version.kind == TokenKind::kInteger || version.kind == TokenKind::kFloat) {
    if (version.text != "5") cursor_.fail_unsupported("a Cypher version other than 5");
    cursor_.take_token();
  }
  while (cursor_.is_at_name() && cursor_.is_at("=", 1)) {
    cursor_.take_token();
    cursor_.take_token();
    cursor_.expect_name("the value of a query option");
  }
}

QuerySyntax Parser::parse_union(bool requires_return) {
  QuerySyntax query;
  query.branches.push_back(parse_branch(requires_return));
  while (cursor_.is_at("UNION")) {
    const std::uint32_t offset = cursor_.take_token().start_offset;
    const bool is_distinct = cursor_.accept_token("DISTINCT") || !cursor_.accept_token("ALL");
    if (query.branches.size() > 1 && is_distinct != query.is_distinct) {
      cursor_.fail_at(offset, "UNION and UNION ALL cannot be mixed");
    }
    query.is_distinct = is_distinct;
    query.branches.push_back(parse_branch(requires_return));
  }
  return query;
}

BranchSyntax Parser::parse_branch(bool requires_return) {
  BranchSyntax branch{.offset = cursor_.get_offset()};
  while (!cursor_.is_at("RETURN")) {
    const bool is_optional = cursor_.accept_token("OPTIONAL");
    reject_unsupported_clause();
    if (cursor_.is_at("CALL")) {
      branch.clauses.emplace_back(parse_call_clause(is_optional));
    } else if (is_optional || cursor_.is_at("MATCH")) {
      cursor_.expect_token("MATCH");
      MatchSyntax match = parse_match_body();
      match.is_optional = is_optional;
      branch.clauses.emplace_back(std::move(match));
    } else if (cursor_.accept_token("UNWIND")) {
      count_clause();
      ExpressionSyntax list = parse_expression();
      cursor_.expect_token("AS");
      branch.clauses.emplace_back(UnwindSyntax{std::move(list), cursor_.expect_name("a variable")});
    } else if (cursor_.is_at("WITH")) {
      branch.clauses.emplace_back(parse_projection());
    } else if (cursor_.is_at("ORDER") || cursor_.is_at("SKIP") || cursor_.is_at("OFFSET") ||
               cursor_.is_at("LIMIT")) {
      count_clause();
      ProjectionSyntax projection{.offset = cursor_.get_offset(), .has_star = true};
      parse_modifiers(projection);
      branch.clauses.emplace_back(std::move(projection));
    } else if (!requires_return && !branch.clauses.empty()) {
      return branch;
    } else {
      cursor_.fail_expecting("MATCH, OPTIONAL MATCH, UNWIND, CALL, WITH or RETURN");
    }
  }
  branch.clauses.emplace_back(parse_projection());
  return branch;
}

MatchSyntax Parser::parse_match_body() {
  count_clause();
  MatchSyntax match;
  do {
    match.paths.push_back(parse_path());
  } while (cursor_.accept_token(","));
  match.predicate = parse_optional_part("WHERE");
  return match;
}

ProjectionSyntax Parser::parse_projection() {
  count_clause();
  ProjectionSyntax projection{.offset = cursor_.get_offset(), .is_return = cursor_.is_at("RETURN")};
  cursor_.take_token();
  projection.is_distinct = cursor_.accept_token("DISTINCT");
  projection.has_star = cursor_.accept_token("*");
  if (!projection.has_star) projection.items.push_back(parse_item(!projection.is_return));
  while (cursor_.accept_token(",")) projection.items.push_back(parse_item(!projection.is_return));

  parse_modifiers(projection);
  if (!projection.is_return) projection.predicate = parse_optional_part("WHERE");
  return projection;
}

void Parser::parse_modifiers(ProjectionSyntax& projection) {
  if (cursor_.accept_token("ORDER")) {
    cursor_.expect_token("BY");
    do {
      SortKeySyntax& key = projection.sort_keys.emplace_back(SortKeySyntax{parse_expression()});
      key.is_descending = cursor_.accept_token("DESC") || cursor_.accept_token("DESCENDING");
      if (!key.is_descending && !cursor_.accept_token("ASC")) cursor_.accept_token("ASCENDING");
    } while (cursor_.accept_token(","));
  }
  projection.skip = parse_optional_part(cursor_.is_at("OFFSET") ? "OFFSET" : "SKIP");
  projection.limit = parse_optional_part("LIMIT");
}

ItemSyntax Parser::parse_item(bool requires_alias) {
  const std::uint32_t offset = cursor_.get_offset();
  ItemSyntax item{parse_expression()};
  if (cursor_.accept_token("AS")) {
    item.name = cursor_.expect_name("an alias");
  } else if (item.expression.kind == SyntaxKind::kVariable) {
    item.name = item.expression.name;
  } else if (item.expression.kind == SyntaxKind::kMapProjection) {
    item.name = item.expression.operands[0].name;
  } else if (requires_alias) {
    cursor_.fail_at(offset, "an expression in WITH needs an alias (AS name)");
  } else {
    item.name = cursor_.get_text_since(offset);
  }
  return item;
}

std::optional<ExpressionSyntax> Parser::parse_optional_part(std::string_view keyword) {
  if (!cursor_.accept_token(keyword)) return std::nullopt;
  return parse_expression();
}

void Parser::reject_unsupported_clause() const {
  for (const std::string_view keyword :
       {"CREATE", "MERGE", "SET", "DELETE", "DETACH", "REMOVE", "FOREACH", "INSERT", "DROP"}) {
    if (!cursor_.is_at(keyword)) continue;
    cursor_.fail_at(cursor_.get_offset(),
                    fmt::format("{} is unsupported: queries are read-only, and writes are events "
                                "sent to a stream",
                                keyword));
  }
  for (const std::string_view keyword : {"LOAD", "USE", "USING", "SHOW", "START", "FINISH"}) {
    if (cursor_.is_at(keyword)) cursor_.fail_unsupported(keyword);
  }
}

void Parser::count_clause() {
  if (++clause_count_ <= kMaxClauseCount) return;
  cursor_.fail_at(cursor_.get_offset(),
                  fmt::format("the query exceeds the limit of {} clauses", kMaxClauseCount),
                  ErrorCode::kLimitExceeded);
}

}  // namespace epochgraph
