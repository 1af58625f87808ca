// The `=~` operator: Java's regular expressions, matched in linear time by RE2.
#pragma once

#include <string_view>

namespace epochgraph {

// True if `pattern` matches all of `text`. Throws kEvaluationError for an invalid pattern, and
// wherever RE2 cannot give Java's answer.
bool match_regex(std::string_view text, std::string_view pattern);

}  // namespace epochgraph
