// Text that is a valid string, but that other programs write for a missing or rounded value. As an
// id, it would merge unrelated nodes or edges.
#pragma once

#include <string_view>

#include "base/result.h"

namespace epochgraph {

// Whether `text` is one of NULL, NaN, #N/A and the like.
bool is_null_marker(std::string_view text);

// A failure's message describes the value, not its position.
Status check_id_text(std::string_view text);
Status check_property_text(std::string_view text);

}  // namespace epochgraph
