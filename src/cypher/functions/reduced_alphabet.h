// Shrinks the program of a pattern with Unicode properties, each use of which takes RE2 up to 1,200
// instructions. The characters beyond ASCII that no class of the pattern distinguishes share one
// symbol, and both the pattern and the text are rewritten in these symbols. ASCII is unchanged, so
// \b, ^ and $ keep their meaning. Internal to this module. Threads: one.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <re2/re2.h>

#include <bitset>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "cypher/functions/regex_translator.h"

namespace epochgraph {

class ReducedAlphabet {
 public:
  // Returns null if `regex` has no property, an invalid one, or too many properties and ranges.
  static std::unique_ptr<ReducedAlphabet> try_create(const TranslatedRegex& regex);

  // Matches the result of map_text exactly if the original pattern matches the text.
  const std::string& get_pattern() const { return pattern_; }
  // Returns `text` itself if it is ASCII, and otherwise a view of `buffer`.
  std::string_view map_text(std::string_view text, std::string& buffer);
  std::int64_t get_property_count() const { return std::ssize(properties_); }
  // The thread's patterns share one matcher for each property. Returns the memory of those in use,
  // beyond a fixed allowance.
  static std::int64_t count_excess_matcher_bytes();

 private:
  static constexpr std::int32_t kFirstSymbol = 0x80;

  struct Property {
    std::string name;  // Such as \p{L} or \P{Greek}.
    std::shared_ptr<const RE2> matcher;
    std::bitset<kFirstSymbol> ascii_members;
  };

  static std::shared_ptr<const RE2> compile_property(std::string_view name);
  bool try_add_class(const CharacterSet& set);
  CharacterSet map_class(const CharacterSet& set) const;
  // Bit i of `property_mask` is set for the members of properties_[i].
  std::int32_t compute_symbol(std::int32_t property_mask, std::int32_t code_point) const;

  std::vector<Property> properties_;
  // Sorted. From one to the next, the code points are in the same ranges of all classes.
  std::vector<std::int32_t> interval_starts_{kFirstSymbol};
  std::string pattern_;
  absl::flat_hash_map<std::int32_t, std::int32_t> cached_symbols_;  // By code point.
};

}  // namespace epochgraph
