// Splits query text into tokens. Keywords are not reserved, so they are ordinary names here.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace epochgraph {

inline constexpr std::size_t kMaxTokenBytes = 1024;  // Does not apply to strings.

enum class TokenKind : std::uint8_t {
  kName,
  kQuotedName,  // In backticks; never a keyword.
  kInteger,
  kFloat,
  kString,
  kParameter,
  kSymbol,
  kEnd,
};

struct Token {
  TokenKind kind = TokenKind::kEnd;
  // Without quotes, escapes, digit separators or the `$`.
  std::string text;
  std::uint32_t start_offset = 0;
  std::uint32_t end_offset = 0;
  // For an opening bracket, the index of the token that closes it, or of kEnd.
  std::uint32_t closing_index = 0;
};

// The last token is kEnd. Throws ErrorException.
std::vector<Token> split_into_tokens(std::string_view query_text, std::size_t max_query_bytes);

// Throws an error whose message and fields give the line and column of the byte `offset`.
[[noreturn]] void throw_query_error(std::string_view query_text, std::size_t offset,
                                    std::string_view message,
                                    ErrorCode code = ErrorCode::kInvalidQuery);

}  // namespace epochgraph
