// Rewrites the syntax of java.util.regex.Pattern for RE2. Internal to this module.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cypher/functions/character_set.h"

namespace epochgraph {

// The texts on which a pattern's ^ or $ would need a lookaround, which RE2 lacks.
struct AnchorLimits {
  bool excludes_empty_text = false;
  bool excludes_final_terminator = false;   // A text that ends with a line terminator.
  bool excludes_other_terminators = false;  // A text with a line terminator other than \n.
};

// A character or a class, and its text in TranslatedRegex::pattern.
struct TranslatedClass {
  CharacterSet set;
  bool is_negated = false;
  std::size_t begin_offset = 0;
  std::size_t end_offset = 0;
};

struct TranslatedRegex {
  // Matches the same whole texts as the original, within `limits`.
  std::string pattern;
  AnchorLimits limits;
  std::vector<TranslatedClass> classes;  // In order. The rest of `pattern` names only ASCII.
};

// Throws kEvaluationError for syntax that is invalid or has no equivalent.
TranslatedRegex translate_regex(std::string_view pattern);

}  // namespace epochgraph
