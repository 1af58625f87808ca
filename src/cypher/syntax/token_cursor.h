// The parser's position in the tokens of one query. Failures are thrown as ErrorException.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cypher/syntax/lexer.h"

namespace epochgraph {

// A `distance` counts tokens from the current one. Past the end, every token is kEnd.
class TokenCursor {
 public:
  // `text` outlives the cursor.
  TokenCursor(std::string_view text, std::size_t max_query_bytes)
      : text_(text), tokens_(split_into_tokens(text, max_query_bytes)) {}

  std::size_t get_index() const { return index_; }
  std::uint32_t get_offset() const { return peek_token().start_offset; }
  const Token& peek_token(std::size_t distance = 0) const;
  const Token& take_token();
  // The text from `start_offset` to the end of the last token taken.
  std::string_view get_text_since(std::uint32_t start_offset) const;

  // `expected` is a symbol, or a keyword in any case.
  bool is_at(std::string_view expected, std::size_t distance = 0) const;
  bool is_at_name(std::size_t distance = 0) const;
  bool accept_token(std::string_view expected);
  void expect_token(std::string_view expected);
  // `description` is what the name stands for, such as "a label".
  std::string expect_name(std::string_view description);

  // The distance of the token after the bracket that closes the one at `distance`.
  std::size_t skip_brackets(std::size_t distance) const;
  // The index of the last `symbol` directly inside the current opening bracket.
  std::optional<std::size_t> find_last_in_brackets(std::string_view symbol) const;

  [[noreturn]] void fail_at(std::uint32_t offset, std::string_view message,
                            ErrorCode code = ErrorCode::kInvalidQuery) const {
    throw_query_error(text_, offset, message, code);
  }
  [[noreturn]] void fail_expecting(std::string_view description) const;
  [[noreturn]] void fail_unsupported(std::string_view feature) const;

 private:
  std::string_view text_;
  std::vector<Token> tokens_;
  std::size_t index_ = 0;
};

}  // namespace epochgraph
