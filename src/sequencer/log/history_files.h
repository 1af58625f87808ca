// The files `history-EPOCH`, with the records of the epochs that a trim through EPOCH removed from
// the log although they were above the horizon. After a restart, gateways get those epochs from
// them.
//
// They are optional: a missing or damaged file only makes at_epoch expire early on a gateway that
// starts later. So no error is fatal, and they are removed when disk space is short.
// Ownership: the constructor's arguments outlive this object.
#pragma once

#include <set>
#include <string>

#include "rpc/server_context.h"
#include "sequencer/log/epoch_history.h"

namespace epochgraph {

class HistoryFiles {
 public:
  HistoryFiles(const ServerContext& context, EpochHistory& history)
      : context_(context), history_(history), directory_(context.data_directory + "/sequencer") {}

  // Restores the epochs before the history's first record, and removes the unused files. Blocks on
  // the disk, so it is for start-up.
  void load_files();
  // Call before each trim. Stores what it will remove, on WorkerQueue::kBulk.
  void store_epochs(const TrimPoint& point);
  // Removes the files that the horizon has passed, or all of them if the disk is short of space.
  void remove_files();

 private:
  std::string get_path(Epoch epoch) const;

  const ServerContext& context_;
  EpochHistory& history_;
  const std::string directory_;
  std::set<Epoch> stored_epochs_;
};

}  // namespace epochgraph
