// CALL subqueries.
#include "cypher/syntax/parser.h"

namespace epochgraph {

CallSyntax Parser::parse_call_clause(bool is_optional) {
  const NestingGuard guard(*this);
  count_clause();
  if (!cursor_.is_at("(", 1) && !cursor_.is_at("{", 1)) {
    cursor_.fail_unsupported("CALL of a procedure");
  }
  const std::uint32_t offset = cursor_.take_token().start_offset;
  CallSyntax call{.is_optional = is_optional, .has_scope_clause = cursor_.accept_token("(")};
  if (call.has_scope_clause) {
    call.has_star = cursor_.accept_token("*");
    if (!call.has_star && !cursor_.is_at(")")) {
      do {
        call.variables.push_back(cursor_.expect_name("a variable"));
      } while (cursor_.accept_token(","));
    }
    cursor_.expect_token(")");
  }
  cursor_.expect_token("{");
  QuerySyntax query = parse_union(true);
  cursor_.expect_token("}");
  if (cursor_.is_at("IN")) cursor_.fail_unsupported("CALL {} IN TRANSACTIONS");
  call.body = finish_subquery(SyntaxKind::kCollect, offset, std::move(query));
  return call;
}

}  // namespace epochgraph
