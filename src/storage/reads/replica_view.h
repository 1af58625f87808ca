// One reader's access to the SharedReplicas of its server.
// Threads: that of the reader's event loop.
#pragma once

#include <memory>
#include <vector>

#include "storage/shared_replicas.h"

namespace epochgraph::storage {

class ReplicaView {
 public:
  // `on_progress` runs on `loop`, after request_notification.
  ReplicaView(SharedReplicas& shared, EventLoop& loop, Task on_progress);
  ~ReplicaView() { shared_.unregister_reader(state_); }
  ReplicaView(const ReplicaView&) = delete;
  ReplicaView& operator=(const ReplicaView&) = delete;

  // This reader's copy, valid until the next call.
  const ReplicaDirectory& get_directory() {
    refresh_directory();
    return *directory_;
  }
  // An idle reader calls this periodically, to release dropped replicas.
  void refresh_directory();
  Epoch get_closed_epoch() const { return shared_.get_closed_epoch(); }
  Epoch get_horizon() const { return shared_.get_horizon(); }
  ReplyRoutes& get_reply_routes() const { return shared_.reply_routes_; }
  ScanThreadLimit& get_scan_thread_limit() const { return shared_.scan_thread_limit_; }
  // The readers other than the main loop's.
  std::size_t get_worker_count() const { return shared_.reader_limit_ - 1; }

  // Progress after this call causes one call of `on_progress`. Earlier progress may not, so the
  // caller tests its condition afterwards.
  void request_notification() { state_.awaits_progress = true; }
  // Calls the SharedReplicas' `on_lagging` on the main loop.
  void report_lagging(PartitionId partition);
  // Likewise for its AggregateUseHandler.
  void report_aggregate_use(const AggregateUse& use, std::string request);

 private:
  friend class ReaderPin;

  struct PinCount {
    Epoch epoch;
    std::size_t count = 0;
  };

  void pin_epoch(Epoch epoch);
  void unpin_epoch(Epoch epoch);
  void publish_min_pinned_epoch();

  SharedReplicas& shared_;
  Task on_progress_;
  SharedReplicas::ReaderState& state_;
  std::shared_ptr<const ReplicaDirectory> directory_;
  std::uint64_t directory_version_ = 0;
  std::vector<PinCount> pin_counts_;  // Sorted by epoch.
};

// Keeps all current replicas alive, and `epoch` readable in those that retain it. To find out
// whether one does, the holder calls Partition::get_snapshot under the latch.
class ReaderPin {
 public:
  ReaderPin(ReplicaView& view, Epoch epoch);
  ReaderPin(ReaderPin&&) noexcept = default;
  ReaderPin& operator=(ReaderPin&&) = delete;
  ~ReaderPin() {
    if (directory_) view_.unpin_epoch(epoch_);
  }

  const ReplicaDirectory& get_directory() const { return *directory_; }

 private:
  ReplicaView& view_;
  Epoch epoch_;
  std::shared_ptr<const ReplicaDirectory> directory_;
};

}  // namespace epochgraph::storage
