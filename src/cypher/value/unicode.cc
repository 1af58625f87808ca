#include "cypher/value/unicode.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

namespace epochgraph {
namespace {

constexpr std::int32_t kReplacementCharacter = 0xfffd;

bool is_in_categories(std::int32_t code_point, utf8proc_category_t first,
                      utf8proc_category_t last) {
  const utf8proc_category_t category = utf8proc_category(code_point);
  return category >= first && category <= last;
}

bool is_cased_letter(std::int32_t code_point) {
  return is_in_categories(code_point, UTF8PROC_CATEGORY_LU, UTF8PROC_CATEGORY_LT);
}

}  // namespace

Character decode_character(std::string_view text) {
  if (static_cast<unsigned char>(text[0]) < 0x80) return {text[0], 1};
  std::int32_t code_point = 0;
  const utf8proc_ssize_t byte_count =
      utf8proc_iterate(reinterpret_cast<const std::uint8_t*>(text.data()),
                       static_cast<utf8proc_ssize_t>(text.size()), &code_point);
  return byte_count > 0 ? Character{code_point, static_cast<std::size_t>(byte_count)} : Character{};
}

void append_character(std::string& output, std::int32_t code_point) {
  std::array<std::uint8_t, 4> bytes{};
  output.append(bytes.begin(), bytes.begin() + utf8proc_encode_char(code_point, bytes.data()));
}

std::size_t count_characters(std::string_view text) {
  std::size_t count = 0;
  for (; !text.empty(); ++count) text.remove_prefix(decode_character(text).byte_count);
  return count;
}

std::size_t find_character_offset(std::string_view text, std::uint64_t character_count) {
  std::size_t offset = 0;
  for (; character_count > 0 && offset < text.size(); --character_count) {
    offset += decode_character(text.substr(offset)).byte_count;
  }
  return offset;
}

bool is_whitespace(std::int32_t code_point) {
  return (code_point >= '\t' && code_point <= '\r') || (code_point >= 0x1c && code_point <= ' ') ||
         is_in_categories(code_point, UTF8PROC_CATEGORY_ZS, UTF8PROC_CATEGORY_ZP);
}

bool is_identifier_start(std::int32_t code_point) {
  return code_point == '_' ||
         is_in_categories(code_point, UTF8PROC_CATEGORY_LU, UTF8PROC_CATEGORY_LO);
}

bool is_identifier_part(std::int32_t code_point) {
  // Letters, marks, digits, other numbers and connector punctuation.
  return is_in_categories(code_point, UTF8PROC_CATEGORY_LU, UTF8PROC_CATEGORY_PC);
}

std::string convert_to_lower_case(std::string_view text) {
  constexpr std::int32_t kCapitalIWithDot = 0x130;
  constexpr std::int32_t kCapitalSigma = 0x3a3;
  std::string output;
  output.reserve(text.size());
  for (std::int32_t previous = 0; !text.empty();) {
    const auto [code_point, byte_count] = decode_character(text);
    text.remove_prefix(byte_count);
    if (code_point == kCapitalIWithDot) {
      output += "i\u0307";
    } else if (code_point == kCapitalSigma && is_cased_letter(previous) &&
               (text.empty() || !is_cased_letter(decode_character(text).code_point))) {
      output += "\u03c2";  // The form at the end of a word.
    } else {
      append_character(output,
                       code_point < 0 ? kReplacementCharacter : utf8proc_tolower(code_point));
    }
    previous = code_point;
  }
  return output;
}

std::string convert_to_upper_case(std::string_view text) {
  std::string output;
  output.reserve(text.size());
  while (!text.empty()) {
    const Character character = decode_character(text);
    text.remove_prefix(character.byte_count);
    const std::int32_t code_point =
        character.code_point < 0 ? kReplacementCharacter : character.code_point;
    // A lowercase letter that folds to several, such as U+00DF to "ss", expands here too.
    std::array<std::int32_t, 4> letters{};
    utf8proc_ssize_t letter_count = 0;
    if (code_point >= 0x80 && utf8proc_category(code_point) == UTF8PROC_CATEGORY_LL) {
      letter_count = utf8proc_decompose_char(code_point, letters.data(), std::ssize(letters),
                                             UTF8PROC_CASEFOLD, nullptr);
    }
    if (letter_count < 2 || letter_count > std::ssize(letters)) {
      letters[0] = code_point;
      letter_count = 1;
    }
    for (const std::int32_t letter : std::span(letters).first(letter_count)) {
      append_character(output, utf8proc_toupper(letter));
    }
  }
  return output;
}

bool are_equal_ignoring_case(std::string_view left, std::string_view right) {
  return std::ranges::equal(left, right, {}, absl::ascii_tolower, absl::ascii_tolower);
}

std::size_t find_substring(std::string_view text, std::string_view pattern, std::size_t start) {
  if (pattern.empty()) return start;
  if (pattern.size() > text.size() - start) return std::string_view::npos;
  const void* match =
      memmem(text.data() + start, text.size() - start, pattern.data(), pattern.size());
  return match == nullptr ? std::string_view::npos : static_cast<const char*>(match) - text.data();
}

}  // namespace epochgraph
