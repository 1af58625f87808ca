// A request from a worker of another server has an alias as its sender. A message to the alias
// reaches that worker over the same connection, and is dropped if the connection has closed.
#pragma once

#include "base/ids.h"

namespace epochgraph {

// Above every server's id.
inline constexpr ServerId kFirstAliasId{std::uint32_t{1} << 31};

constexpr bool is_alias(ServerId id) { return id >= kFirstAliasId; }

}  // namespace epochgraph
