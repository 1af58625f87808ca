// The file `log-id` of a data directory, which makes the node's LogBinding durable.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "io/event_loop.h"
#include "io/file_system.h"
#include "model/catalog.h"
#include "transport/log_binding.h"

namespace epochgraph {

// If the file is missing or corrupt, returns its copy in the file `identity`, if there is one.
std::optional<LogId> read_log_id(FileSystem& file_system, const std::string& data_directory);

// Call before any role has started. `configured` lists `server`. The references outlive the result,
// which stops `loop` if the cluster was created again. Throws an ErrorException.
std::unique_ptr<LogBinding> open_log_binding(EventLoop& loop, FileSystem& file_system,
                                             const std::string& data_directory,
                                             const ServerDescriptor& server,
                                             const Topology& configured);

}  // namespace epochgraph
