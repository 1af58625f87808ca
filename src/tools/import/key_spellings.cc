#include "tools/import/key_spellings.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <bit>

namespace epochgraph {
namespace {

constexpr std::uint8_t kTimeSpellings = kInstantSpelling | kLocalTimeSpelling | kDateSpelling;
constexpr std::uint8_t kNumberSpellings = kDecimalSpelling | kFloatSpelling;

std::uint8_t find_time_spelling(std::string_view text) {
  constexpr std::string_view kPattern = "0000-00-00T00:00:00.000000000";
  constexpr std::size_t kDateSize = 10;
  constexpr std::size_t kMillisecondSize = 23;
  const bool is_instant = text.ends_with('Z');
  text.remove_suffix(is_instant ? 1 : 0);
  const auto is_match = [](char character, char expected) {
    return expected == '0' ? absl::ascii_isdigit(character) : character == expected;
  };
  if (!std::ranges::equal(text, kPattern.substr(0, text.size()), is_match)) return 0;
  if (text.size() == kDateSize) return is_instant ? 0 : kDateSpelling;
  const bool has_shortest_fraction =
      text.size() == kMillisecondSize ||
      (text.size() > kMillisecondSize && (text.size() - kMillisecondSize) % 3 == 0 &&
       !text.ends_with("000"));
  if (!has_shortest_fraction) return 0;
  return is_instant ? kInstantSpelling : kLocalTimeSpelling;
}

// A text that is no number contradicts no spelling of one.
std::uint8_t find_number_spellings(std::string_view text) {
  const auto is_number_character = [](char character) {
    return absl::ascii_isdigit(character) || character == '.' || character == ',';
  };
  text.remove_prefix(text.starts_with('-') ? 1 : 0);
  if (text.empty() || !std::ranges::all_of(text, is_number_character)) return kNumberSpellings;
  const std::size_t point_offset = std::min(text.find('.'), text.size());
  if (text.find(',') != text.npos || point_offset == 0 || (text[0] == '0' && point_offset > 1))
    return 0;
  if (point_offset == text.size()) return kDecimalSpelling;
  if (text.ends_with(".0")) return kFloatSpelling;
  return text.ends_with('0') || text.ends_with('.') ? 0 : kNumberSpellings;
}

}  // namespace

void KeySpellings::add_text(std::string_view text) {
  if (text.empty()) return;
  if ((contradicted_spellings & kTimeSpellings) != kTimeSpellings)
    contradicted_spellings |= kTimeSpellings & ~find_time_spelling(text);
  if ((contradicted_spellings & kNumberSpellings) != kNumberSpellings)
    contradicted_spellings |= kNumberSpellings & ~find_number_spellings(text);
  if (text != "true" && text != "false") contradicted_spellings |= kBoolSpelling;
}

bool is_padded_decimal(std::string_view text) {
  return text.ends_with('0') && std::ranges::count(text, '.') == 1 &&
         text.find_first_not_of("0123456789.", text.starts_with('-') ? 1 : 0) == text.npos;
}

std::string_view describe_spelling(std::uint8_t spellings) {
  constexpr auto kDescriptions = std::to_array<std::string_view>(
      {"instants such as 2027-01-06T09:30:00.000Z", "local times such as 2027-01-06T09:30:00.000",
       "dates such as 2027-01-06", "decimals such as 12 and 12.5", "floats such as 12.0 and 12.5",
       "the bools true and false"});
  return kDescriptions[std::min<std::size_t>(std::countr_zero(spellings),
                                             kDescriptions.size() - 1)];
}

}  // namespace epochgraph
