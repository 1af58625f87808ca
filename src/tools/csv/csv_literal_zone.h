// The zone that the literal text of a --timestamp-format spells out, as in "%FT%TZ".
#pragma once

#include <string>
#include <string_view>

namespace epochgraph {

// `pattern` is valid and has only two-character directives. Returns all of its literal text that is
// not known to be something other than a zone, so an unknown spelling fails to resolve instead of
// being ignored. Text between %{ and %} is skipped.
std::string find_literal_zone(std::string_view pattern);

}  // namespace epochgraph
