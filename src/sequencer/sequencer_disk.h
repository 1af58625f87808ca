// The sequencer's part of the process's DiskBudget.
#pragma once

#include "resources/disk_budget.h"
#include "rpc/server_context.h"

namespace epochgraph {

inline DiskAccount& get_sequencer_disk(const ServerContext& context) {
  return context.disk_budget.get_account(context.data_directory + "/sequencer");
}

}  // namespace epochgraph
