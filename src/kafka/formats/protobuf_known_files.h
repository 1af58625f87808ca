// The .proto files that a registry's serializers import without registering them, other than those
// of google/protobuf, which the library has.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace epochgraph {

// Returns the text of the file.
std::optional<std::string> find_known_protobuf_file(std::string_view name);

}  // namespace epochgraph
