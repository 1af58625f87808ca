#include "cypher/syntax/lexer.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

#include "base/compilation_memory.h"
#include "base/text.h"
#include "cypher/value/unicode.h"

namespace epochgraph {
namespace {

class Lexer {
 public:
  explicit Lexer(std::string_view text) : text_(text) {}

  Token read_token() {
    skip_whitespace_and_comments();
    Token token{.start_offset = static_cast<std::uint32_t>(offset_)};
    token_offset_ = offset_;
    if (offset_ < text_.size()) token.kind = read_token_text(token.text);
    if (token.kind != TokenKind::kString && token.text.size() > kMaxTokenBytes) {
      throw_query_error(
          text_, token_offset_,
          fmt::format("a name or number exceeds the limit of {} bytes", kMaxTokenBytes),
          ErrorCode::kLimitExceeded);
    }
    token.end_offset = static_cast<std::uint32_t>(offset_);
    return token;
  }

 private:
  [[noreturn]] void fail_token(std::string_view message) const {
    throw_query_error(text_, token_offset_, message);
  }

  char peek_byte(std::size_t distance = 0) const {
    return offset_ + distance < text_.size() ? text_[offset_ + distance] : '\0';
  }

  bool accept_text(std::string_view expected) {
    if (!text_.substr(offset_).starts_with(expected)) return false;
    offset_ += expected.size();
    return true;
  }

  bool accept_character(bool (*predicate)(std::int32_t)) {
    if (offset_ == text_.size()) return false;
    const Character character = decode_character(text_.substr(offset_));
    if (!predicate(character.code_point)) return false;
    offset_ += character.byte_count;
    return true;
  }

  void skip_whitespace_and_comments() {
    while (true) {
      token_offset_ = offset_;
      if (accept_text("//")) {
        offset_ = std::min(text_.find_first_of("\r\n", offset_), text_.size());
      } else if (accept_text("/*")) {
        const std::size_t end = text_.find("*/", offset_);
        if (end == std::string_view::npos) fail_token("unterminated comment");
        offset_ = end + 2;
      } else if (!accept_character(is_whitespace) && !accept_text("\xef\xbb\xbf")) {
        return;
      }
    }
  }

  TokenKind read_token_text(std::string& output) {
    const char first = peek_byte();
    if (absl::ascii_isdigit(first) || (first == '.' && absl::ascii_isdigit(peek_byte(1)))) {
      return read_number(output);
    }
    if (first == '\'' || first == '"') {
      output = read_string();
      return TokenKind::kString;
    }
    if (first == '`') {
      output = read_quoted_name();
      return TokenKind::kQuotedName;
    }
    if (accept_text("$")) {
      output = peek_byte() == '`' ? read_quoted_name() : read_name();
      if (output.empty()) fail_token("expected a parameter name after $");
      return TokenKind::kParameter;
    }
    if (is_identifier_start(decode_character(text_.substr(offset_)).code_point)) {
      output = read_name();
      return TokenKind::kName;
    }
    output = read_symbol();
    return TokenKind::kSymbol;
  }

  std::string read_symbol() {
    for (const std::string_view symbol : {"<>", "<=", ">=", "=~", "..", "||", "::"}) {
      if (accept_text(symbol)) return std::string(symbol);
    }
    if (accept_text("!=")) fail_token("the operator != is unsupported; use <>");
    if (std::string_view("()[]{}<>=+-*/%^.,:;|&!").find(peek_byte()) == std::string_view::npos) {
      const std::string_view rest = text_.substr(offset_);
      fail_token("unexpected character " +
                 quote_text(rest.substr(0, find_character_offset(rest, 1))));
    }
    return std::string(1, text_[offset_++]);
  }

  std::string read_name() {
    const std::size_t start = offset_;
    while (accept_character(is_identifier_part)) {
    }
    return std::string(text_.substr(start, offset_ - start));
  }

  std::string read_quoted_name() {
    std::string name;
    for (++offset_; offset_ < text_.size();) {
      if (accept_text("`") && peek_byte() != '`') return name;
      name += text_[offset_++];
    }
    fail_token("unterminated name in backticks");
  }

  void skip_digits() {
    while (absl::ascii_isdigit(peek_byte()) ||
           (peek_byte() == '_' && absl::ascii_isdigit(peek_byte(1)))) {
      ++offset_;
    }
  }

  // Trailing letters stay in the token: they are hexadecimal digits, or make the parser refuse it.
  TokenKind read_number(std::string& output) {
    TokenKind kind = TokenKind::kInteger;
    skip_digits();
    if (peek_byte() == '.' && absl::ascii_isdigit(peek_byte(1))) {
      kind = TokenKind::kFloat;
      ++offset_;
      skip_digits();
    }
    const std::size_t sign_size = peek_byte(1) == '-' || peek_byte(1) == '+' ? 1 : 0;
    if (absl::ascii_tolower(peek_byte()) == 'e' && absl::ascii_isdigit(peek_byte(1 + sign_size))) {
      kind = TokenKind::kFloat;
      offset_ += 1 + sign_size;
    }
    read_name();
    output = text_.substr(token_offset_, offset_ - token_offset_);
    std::erase(output, '_');
    return kind;
  }

  std::uint32_t read_hexadecimal(std::size_t digit_count) {
    const std::string_view digits = text_.substr(offset_, digit_count);
    std::uint32_t value = 0;
    if (std::from_chars(digits.data(), digits.data() + digits.size(), value, 16).ptr !=
        digits.data() + digit_count) {
      fail_token(fmt::format("a Unicode escape needs {} hexadecimal digits", digit_count));
    }
    offset_ += digit_count;
    return value;
  }

  std::int32_t read_code_point(std::size_t digit_count) {
    std::uint32_t code_point = read_hexadecimal(digit_count);
    if (code_point >> 10 == 0xd800 >> 10 && accept_text("\\u")) {
      const std::uint32_t low = read_hexadecimal(4);
      if (low >> 10 == 0xdc00 >> 10)
        code_point = 0x10000 + ((code_point & 0x3ff) << 10) + (low & 0x3ff);
    }
    if (code_point > 0x10ffff || (code_point >= 0xd800 && code_point <= 0xdfff)) {
      fail_token("a Unicode escape is not a valid character");
    }
    return static_cast<std::int32_t>(code_point);
  }

  std::string read_string() {
    constexpr std::string_view kEscapeLetters = "tbnrf'\"\\`";
    constexpr std::string_view kEscapedBytes = "\t\b\n\r\f'\"\\`";
    const std::string_view quote = text_.substr(offset_++, 1);
    std::string value;
    while (!accept_text(quote)) {
      if (offset_ == text_.size()) fail_token("unterminated string");
      const std::size_t escape_index = kEscapeLetters.find(peek_byte(1));
      if (accept_text("\\u")) {
        append_character(value, read_code_point(4));
      } else if (accept_text("\\U")) {
        append_character(value, read_code_point(8));
      } else if (peek_byte() == '\\' && escape_index != std::string_view::npos) {
        value += kEscapedBytes[escape_index];
        offset_ += 2;
      } else {
        value += text_[offset_++];
      }
    }
    return value;
  }

  std::string_view text_;
  std::size_t offset_ = 0;
  std::size_t token_offset_ = 0;
};

void check_query_text(std::string_view text, std::size_t max_query_bytes) {
  if (text.size() > max_query_bytes) {
    throw_error(ErrorCode::kLimitExceeded,
                "a query of {} bytes exceeds the limit max_query_bytes ({})", text.size(),
                max_query_bytes);
  }
  for (std::size_t offset = 0; offset < text.size();) {
    const Character character = decode_character(text.substr(offset));
    if (character.code_point < 0) throw_query_error(text, offset, "the query is not valid UTF-8");
    offset += character.byte_count;
  }
}

}  // namespace

std::vector<Token> split_into_tokens(std::string_view query_text, std::size_t max_query_bytes) {
  check_query_text(query_text, max_query_bytes);
  Lexer lexer(query_text);
  std::vector<Token> tokens;
  std::vector<std::uint32_t> open_indexes;
  do {
    const auto index = static_cast<std::uint32_t>(tokens.size());
    check_compilation_memory();
    const Token& token = tokens.emplace_back(lexer.read_token());
    if (token.kind != TokenKind::kSymbol) continue;
    if (token.text == "(" || token.text == "[" || token.text == "{") {
      open_indexes.push_back(index);
    } else if ((token.text == ")" || token.text == "]" || token.text == "}") &&
               !open_indexes.empty()) {
      tokens[open_indexes.back()].closing_index = index;
      open_indexes.pop_back();
    }
  } while (tokens.back().kind != TokenKind::kEnd);
  for (const std::uint32_t index : open_indexes) {
    tokens[index].closing_index = static_cast<std::uint32_t>(tokens.size() - 1);
  }
  return tokens;
}

void throw_query_error(std::string_view query_text, std::size_t offset, std::string_view message,
                       ErrorCode code) {
  const std::string_view prefix = query_text.substr(0, offset);
  const std::int64_t line = std::ranges::count(prefix, '\n') + 1;
  const auto column =
      static_cast<std::int64_t>(count_characters(prefix.substr(prefix.rfind('\n') + 1))) + 1;
  throw ErrorException(Error{code,
                             fmt::format("{} (line {}, column {})", message, line, column),
                             {{"line", line}, {"column", column}}});
}

}  // namespace epochgraph
