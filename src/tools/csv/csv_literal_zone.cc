#include "tools/csv/csv_literal_zone.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>

namespace epochgraph {
namespace {

constexpr std::string_view kSeparators = " \t,.:;/_-()[]'\"|@";
// Case matters: AT is Atlantic Time.
constexpr auto kWordsWithoutZone = std::to_array<std::string_view>(
    {"T",  "at",  "of",  "de",  "um",  "st", "nd", "rd", "th", "h",  "m",
     "s",  "min", "hrs", "HRS", "Uhr", "à",  "г",  "年", "月", "日", "時",
     "时", "分",  "秒",  "년",  "월",  "일", "시", "분", "초"});

struct LiteralContext {
  bool has_day = false;   // The pattern has that directive.
  bool has_hour = false;  // Likewise.
  bool is_hyphen_a_sign = false;
};

bool is_non_ascii(char character) { return !absl::ascii_isascii(character); }

// Returns the leading run of digits, of ASCII letters or of non-ASCII bytes, or else one character.
std::string_view get_first_token(std::string_view text) {
  const auto get_class = [](char character) {
    if (absl::ascii_isdigit(character)) return 1;
    return absl::ascii_isalpha(character) ? 2 : (is_non_ascii(character) ? 3 : 0);
  };
  std::size_t size = 1;
  while (size < text.size() && get_class(text[0]) != 0 &&
         get_class(text[size]) == get_class(text[0]))
    ++size;
  return text.substr(0, size);
}

// Whether `token` is the value that a field without a directive has anyway, as in "%T.000".
bool is_default_field(std::string_view token, std::string_view previous_token,
                      const LiteralContext& context) {
  if (!context.has_day && (token == "01" || token == "1")) return true;
  return token.find_first_not_of('0') == token.npos && previous_token != "-" &&
         (!context.has_hour || previous_token != " ");
}

std::string_view trim_literal(std::string_view literal, const LiteralContext& context) {
  for (std::string_view previous_token; !literal.empty();) {
    const std::string_view token = get_first_token(literal);
    // No literal month or day follows a literal time, or has a colon.
    const bool is_offset = previous_token == "00" || (literal.size() > 3 && literal[3] == ':');
    const bool is_sign = token == "-" && (context.is_hyphen_a_sign || is_offset) &&
                         literal.size() > 1 && absl::ascii_isdigit(literal[1]);
    const bool is_separator = !is_sign && kSeparators.find(token[0]) != kSeparators.npos;
    if (!is_separator && !is_default_field(token, previous_token, context) &&
        std::ranges::count(kWordsWithoutZone, token) == 0) {
      break;
    }
    previous_token = token;
    literal.remove_prefix(token.size());
  }
  return literal.substr(0, literal.find_last_not_of(kSeparators) + 1);
}

bool has_directive(std::string_view pattern, std::string_view directives) {
  for (std::size_t index = pattern.find('%'); index != pattern.npos;
       index = pattern.find('%', index + 2)) {
    if (directives.find(pattern[index + 1]) != directives.npos) return true;
  }
  return false;
}

}  // namespace

std::string find_literal_zone(std::string_view pattern) {
  LiteralContext context{has_directive(pattern, "dj"), has_directive(pattern, "HI")};
  std::string zone;
  bool is_after_hour = false;
  bool is_enclosed = false;
  while (true) {
    const std::size_t index = pattern.find('%');
    const std::string_view literal = pattern.substr(0, index);
    if (!is_enclosed) zone += trim_literal(literal, context);
    if (index == pattern.npos) break;
    const char directive = pattern[index + 1];
    is_after_hour |= directive == 'H' || directive == 'I';
    // In "%H-%M-00", the last number may be the second.
    context.is_hyphen_a_sign = is_after_hour && (literal != "-" || directive == 'S');
    is_enclosed = directive == '{' || (is_enclosed && directive != '}');
    pattern.remove_prefix(index + 2);
  }
  const std::string upper_zone = absl::AsciiStrToUpper(zone);
  // Go and Java write both the offset and the name.
  static const RE2 kUtcFormat(R"(ZULU|Z|(?:Z|\+00:?00)[ (\[]+(?:UTC|GMT))");
  if (RE2::FullMatch(upper_zone, kUtcFormat)) return "Z";
  if (!upper_zone.starts_with("UTC") && !upper_zone.starts_with("GMT")) return zone;
  zone = upper_zone;
  std::erase(zone, ' ');
  return zone;
}

}  // namespace epochgraph
