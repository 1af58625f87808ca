// The memory limit below which a node refuses to start.
#pragma once

#include "config/node_settings.h"
#include "model/catalog.h"

namespace epochgraph {

// Fails if `limit_bytes` cannot hold the buffers that the roles of `server` accept even without
// spare memory. The available memory does not count, so a node restarts on a full host.
Status check_minimum_memory(const ServerDescriptor& server, const NodeSettings& settings,
                            std::size_t worker_count, std::uint64_t limit_bytes);

}  // namespace epochgraph
