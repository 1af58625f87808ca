// A character class of a regular expression. Internal to this module.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace epochgraph {

struct CharacterRange {
  std::int32_t first = 0;
  std::int32_t last = first;
};

// The union of `ranges` and `properties`.
struct CharacterSet {
  std::vector<CharacterRange> ranges;  // In any order; they may overlap.
  std::string properties;              // In RE2's syntax, such as \p{Lu}\P{Greek}.

  void add_set(const CharacterSet& other);
  // Adds the characters that equal one of `range` when case is ignored.
  void add_case_variants(CharacterRange range, bool is_unicode);
  // These return nullopt where the result is no union of ranges and properties.
  std::optional<CharacterSet> compute_complement() const;
  std::optional<CharacterSet> compute_intersection(const CharacterSet& other) const;

  bool may_contain_line_terminator() const;
  // These two consider only `ranges`, and only the case of ASCII letters.
  bool has_lower_case_without_upper_case() const;
  // Returns the lower case if the set has exactly the two cases of one letter.
  std::optional<char> find_case_pair() const;
  // A character class in RE2's syntax.
  std::string format_class(bool is_negated = false) const;
};

CharacterSet get_line_terminators();
// The set of \d, \h, \s, \v or \w.
std::optional<CharacterSet> find_predefined_set(std::int32_t letter);
// The set of \p{name}: a POSIX class, a general category or a script. RE2 rejects unknown names.
std::optional<CharacterSet> find_property_set(std::string_view name, bool ignores_case);

}  // namespace epochgraph
