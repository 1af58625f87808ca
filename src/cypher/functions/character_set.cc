#include "cypher/functions/character_set.h"

#include <fmt/format.h>
#include <re2/re2.h>
#include <utf8proc.h>

#include <algorithm>
#include <bitset>
#include <map>

namespace epochgraph {
namespace {

constexpr std::int32_t kMaxCodePoint = 0x10ffff;
constexpr std::int32_t kMaxCasedCodePoint = 0x1ffff;

// Two characters are equal when case is ignored if they have the same key.
std::int32_t get_case_key(std::int32_t code_point) {
  return utf8proc_tolower(utf8proc_toupper(code_point));
}

struct CasedCharacter {
  std::int32_t key;
  std::int32_t code_point;
  std::int32_t upper_case;
};

// Sorted by key.
std::vector<CasedCharacter> list_cased_characters() {
  std::vector<CasedCharacter> characters;
  for (std::int32_t code_point = 0; code_point <= kMaxCasedCodePoint; ++code_point) {
    const std::int32_t upper_case = utf8proc_toupper(code_point);
    if (upper_case != utf8proc_tolower(code_point))
      characters.push_back({get_case_key(code_point), code_point, upper_case});
  }
  std::ranges::sort(characters, {}, &CasedCharacter::key);
  return characters;
}

// Sorted and disjoint.
std::vector<CharacterRange> list_gaps(std::vector<CharacterRange> ranges) {
  std::ranges::sort(ranges, {}, &CharacterRange::first);
  std::vector<CharacterRange> gaps;
  std::int32_t next = 0;
  for (const CharacterRange& range : ranges) {
    if (range.first > next) gaps.push_back({next, range.first - 1});
    next = std::max(next, range.last + 1);
  }
  if (next <= kMaxCodePoint) gaps.push_back({next, kMaxCodePoint});
  return gaps;
}

}  // namespace

void CharacterSet::add_set(const CharacterSet& other) {
  ranges.insert(ranges.end(), other.ranges.begin(), other.ranges.end());
  properties += other.properties;
}

void CharacterSet::add_case_variants(CharacterRange range, bool is_unicode) {
  const auto is_inside = [&](std::int32_t code_point) {
    return code_point >= range.first && code_point <= range.last;
  };
  if (!is_unicode) {
    for (std::int32_t lower = 'a'; lower <= 'z'; ++lower) {
      const std::int32_t upper = lower - 'a' + 'A';
      if (is_inside(lower) != is_inside(upper))
        ranges.push_back({is_inside(lower) ? upper : lower});
    }
    return;
  }
  static const auto* const kCharacters = new auto(list_cased_characters());
  if (range.first == range.last) {
    for (const CasedCharacter& variant : std::ranges::equal_range(
             *kCharacters, get_case_key(range.first), {}, &CasedCharacter::key)) {
      ranges.push_back({variant.code_point});
    }
    return;
  }
  for (const auto& [key, code_point, upper_case] : *kCharacters) {
    if ((is_inside(key) || is_inside(upper_case)) && !is_inside(code_point))
      ranges.push_back({code_point});
  }
}

std::optional<CharacterSet> CharacterSet::compute_complement() const {
  if (properties.empty()) return CharacterSet{list_gaps(ranges)};
  if (!ranges.empty() || properties.rfind('\\') != 0) return std::nullopt;
  return CharacterSet{.properties = (properties[1] == 'p' ? "\\P" : "\\p") + properties.substr(2)};
}

std::optional<CharacterSet> CharacterSet::compute_intersection(const CharacterSet& other) const {
  if (!properties.empty() || !other.properties.empty()) return std::nullopt;
  CharacterSet excluded{list_gaps(ranges)};
  excluded.add_set({list_gaps(other.ranges)});
  return excluded.compute_complement();
}

bool CharacterSet::may_contain_line_terminator() const {
  const std::optional<CharacterSet> common = compute_intersection(get_line_terminators());
  return !common || !common->ranges.empty();
}

bool CharacterSet::has_lower_case_without_upper_case() const {
  std::bitset<'z' + 1> members;
  for (const auto& [first, last] : ranges) {
    for (std::int32_t code = first; code <= std::min<std::int32_t>(last, 'z'); ++code)
      members.set(code);
  }
  // The upper cases at the indexes of the lower ones.
  const auto upper_cases = members << ('a' - 'A');
  return ((members & ~upper_cases) >> 'a').any();
}

std::optional<char> CharacterSet::find_case_pair() const {
  const std::vector<CharacterRange> merged = list_gaps(list_gaps(ranges));
  if (merged.size() != 2 || merged[0].first < 'A' || merged[0].last > 'Z' ||
      merged[0].first != merged[0].last || merged[1].first != merged[1].last ||
      merged[1].first != merged[0].first - 'A' + 'a') {
    return std::nullopt;
  }
  return static_cast<char>(merged[1].first);
}

std::string CharacterSet::format_class(bool is_negated) const {
  if (ranges.empty() && properties.empty())
    return CharacterSet{{{0, kMaxCodePoint}}}.format_class(!is_negated);
  std::string text = is_negated ? "[^" : "[";
  for (const auto& [first, last] : list_gaps(list_gaps(ranges))) {
    text += fmt::format("\\x{{{:x}}}", first);
    if (last != first) text += fmt::format("-\\x{{{:x}}}", last);
  }
  return text + properties + "]";
}

CharacterSet get_line_terminators() { return {{{'\n'}, {'\r'}, {0x85}, {0x2028, 0x2029}}}; }

std::optional<CharacterSet> find_predefined_set(std::int32_t letter) {
  switch (letter) {
    case 'd':
      return CharacterSet{{{'0', '9'}}};
    case 'h':
      return CharacterSet{{{'\t'},
                           {' '},
                           {0xa0},
                           {0x1680},
                           {0x180e},
                           {0x2000, 0x200a},
                           {0x202f},
                           {0x205f},
                           {0x3000}}};
    case 's':
      return CharacterSet{{{'\t', '\r'}, {' '}}};
    case 'v':
      return CharacterSet{{{'\n', '\r'}, {0x85}, {0x2028, 0x2029}}};
    case 'w':
      return CharacterSet{{{'0', '9'}, {'A', 'Z'}, {'_'}, {'a', 'z'}}};
    default:
      return std::nullopt;
  }
}

std::optional<CharacterSet> find_property_set(std::string_view name, bool ignores_case) {
  static const std::map<std::string_view, std::vector<CharacterRange>> kPosixClasses = {
      {"ASCII", {{0, 0x7f}}},
      {"Alnum", {{'0', '9'}, {'A', 'Z'}, {'a', 'z'}}},
      {"Alpha", {{'A', 'Z'}, {'a', 'z'}}},
      {"Blank", {{'\t'}, {' '}}},
      {"Cntrl", {{0, 0x1f}, {0x7f}}},
      {"Digit", {{'0', '9'}}},
      {"Graph", {{'!', '~'}}},
      {"Lower", {{'a', 'z'}}},
      {"Print", {{' ', '~'}}},
      {"Punct", {{'!', '/'}, {':', '@'}, {'[', '`'}, {'{', '~'}}},
      {"Space", {{'\t', '\r'}, {' '}}},
      {"Upper", {{'A', 'Z'}}},
      {"XDigit", {{'0', '9'}, {'A', 'F'}, {'a', 'f'}}}};
  if (ignores_case && (name == "Lower" || name == "Upper")) name = "Alpha";
  if (const auto entry = kPosixClasses.find(name); entry != kPosixClasses.end())
    return CharacterSet{entry->second};
  static const RE2 kFormat(R"((?:Is|gc=|general_category=|sc=|script=)?(\w+))");
  std::string property;
  // RE2's category C lacks the unassigned code points.
  if (!RE2::FullMatch(name, kFormat, &property) || property == "C") return std::nullopt;
  if (property == "LC" ||
      (ignores_case && (property == "Lu" || property == "Ll" || property == "Lt"))) {
    return CharacterSet{.properties = R"(\p{Lu}\p{Ll}\p{Lt})"};
  }
  return CharacterSet{.properties = fmt::format("\\p{{{}}}", property)};
}

}  // namespace epochgraph
