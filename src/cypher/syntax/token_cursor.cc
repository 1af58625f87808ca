#include "cypher/syntax/token_cursor.h"

#include <algorithm>

#include "base/compilation_memory.h"
#include "base/text.h"
#include "cypher/value/unicode.h"

namespace epochgraph {

const Token& TokenCursor::peek_token(std::size_t distance) const {
  return tokens_[std::min(index_ + distance, tokens_.size() - 1)];
}

const Token& TokenCursor::take_token() {
  check_compilation_memory();
  const Token& token = peek_token();
  if (token.kind != TokenKind::kEnd) ++index_;
  return token;
}

std::string_view TokenCursor::get_text_since(std::uint32_t start_offset) const {
  return text_.substr(start_offset, tokens_[index_ - 1].end_offset - start_offset);
}

bool TokenCursor::is_at(std::string_view expected, std::size_t distance) const {
  const Token& token = peek_token(distance);
  return (token.kind == TokenKind::kSymbol || token.kind == TokenKind::kName) &&
         are_equal_ignoring_case(token.text, expected);
}

bool TokenCursor::is_at_name(std::size_t distance) const {
  const TokenKind kind = peek_token(distance).kind;
  return kind == TokenKind::kName || kind == TokenKind::kQuotedName;
}

bool TokenCursor::accept_token(std::string_view expected) {
  if (!is_at(expected)) return false;
  check_compilation_memory();
  ++index_;
  return true;
}

void TokenCursor::expect_token(std::string_view expected) {
  if (!accept_token(expected)) fail_expecting(quote_text(expected));
}

std::string TokenCursor::expect_name(std::string_view description) {
  if (!is_at_name()) fail_expecting(description);
  return take_token().text;
}

std::size_t TokenCursor::skip_brackets(std::size_t distance) const {
  return peek_token(distance).closing_index + 1 - index_;
}

std::optional<std::size_t> TokenCursor::find_last_in_brackets(std::string_view symbol) const {
  std::optional<std::size_t> found_index;
  for (std::size_t index = index_ + 1; index < peek_token().closing_index; ++index) {
    if (is_at(symbol, index - index_)) found_index = index;
    index = std::max<std::size_t>(index, tokens_[index].closing_index);
  }
  return found_index;
}

void TokenCursor::fail_expecting(std::string_view description) const {
  const Token& token = peek_token();
  const std::string found =
      token.kind == TokenKind::kEnd
          ? "the end of the query"
          : quote_text(text_.substr(token.start_offset, token.end_offset - token.start_offset));
  fail_at(
      token.start_offset,
      fmt::format("invalid or unsupported syntax: expected {}, but found {}", description, found));
}

void TokenCursor::fail_unsupported(std::string_view feature) const {
  fail_at(get_offset(), fmt::format("{} is unsupported", feature));
}

}  // namespace epochgraph
