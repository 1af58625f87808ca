// What a role needs from its server. Every reference outlives the role.
#pragma once

#include <string>

#include "io/event_loop.h"
#include "io/file_system.h"
#include "model/catalog.h"
#include "rpc/messenger.h"

namespace epochgraph {

class DiskBudget;
class LogBinding;
class MemoryBudget;

struct ServerContext {
  ServerId server_id;
  EventLoop& loop;
  Messenger& messenger;
  FileSystem& file_system;
  // Each role keeps its files in a subdirectory of its own.
  std::string data_directory;
  // The catalog of epoch 0, from the configuration file, which may list servers that joined later.
  // All other catalogs come from the log, starting with epoch 1.
  CatalogPtr initial_catalog;
  MemoryBudget& memory;               // Of the whole process.
  DiskBudget& disk_budget;            // Likewise.
  LogBinding* log_binding = nullptr;  // Null in the simulator.
};

}  // namespace epochgraph
