// Fetches the parts that a server has missed of one partition's runs, from one peer after another.
// A majority has each run, but possibly no replica has all of them.
// Threads: the event loop's.
#pragma once

#include <vector>

#include "storage/load/run_store.h"

namespace epochgraph::storage {

class RunRepair {
 public:
  // Repairs until it is destroyed. `store` has opened `partition`, and outlives this object.
  RunRepair(StorageContext& context, RunStore& store, Epoch begin_epoch, PartitionId partition,
            std::vector<ServerId> peers);

  // Ignores the replies to other requests.
  void handle_reply(const RunRepairReply& reply);
  // True if the last reply of every peer had no further run.
  bool is_exhausted() const { return empty_reply_count_ >= peers_.size(); }
  // Why the last reply could not be stored.
  const Status& get_store_status() const { return store_status_; }

 private:
  void send_request();
  void handle_timer();

  StorageContext& context_;
  RunStore& store_;
  RunRepairRequest request_;
  const std::vector<ServerId> peers_;
  std::size_t peer_index_ = 0;
  std::size_t empty_reply_count_ = 0;  // Consecutive ones.
  bool is_awaiting_reply_ = false;
  Duration timeout_;
  Status store_status_;
  OwnedTimer timer_;
  TaskScope scope_;
};

// Replies to `request` from `file`, which is read on a worker. Calls `on_corruption` instead if the
// file is damaged. Does not reply while no part fits in memory.
void serve_run_repair(StorageContext& context, std::shared_ptr<RunFile> file, ServerId sender,
                      RunRepairRequest request, Task on_corruption);

}  // namespace epochgraph::storage
