// The rule for the name of a stream that a client creates.
#pragma once

#include <string_view>

#include "base/result.h"

namespace epochgraph {

// Fails with kInvalidRequest.
Status validate_stream_name(std::string_view name);

}  // namespace epochgraph
