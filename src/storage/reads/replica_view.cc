#include "storage/reads/replica_view.h"

#include <algorithm>

namespace epochgraph::storage {

ReplicaView::ReplicaView(SharedReplicas& shared, EventLoop& loop, Task on_progress)
    : shared_(shared),
      on_progress_(std::move(on_progress)),
      state_(
          shared.register_reader([this, &loop] { loop.post_task([this] { on_progress_(); }); })) {}

void ReplicaView::refresh_directory() {
  if (directory_version_ == shared_.directory_version_) return;
  const std::lock_guard lock(shared_.mutex_);
  directory_ = std::make_shared<const ReplicaDirectory>(shared_.directory_);
  directory_version_ = shared_.directory_version_;
}

void ReplicaView::report_lagging(PartitionId partition) {
  shared_.main_loop_.post_task([&shared = shared_, partition] { shared.on_lagging_(partition); });
}

void ReplicaView::report_aggregate_use(const AggregateUse& use, std::string request) {
  shared_.main_loop_.post_task([&shared = shared_, use, request = std::move(request)]() mutable {
    if (shared.on_aggregate_use_) shared.on_aggregate_use_(use, std::move(request));
  });
}

void ReplicaView::pin_epoch(Epoch epoch) {
  const auto entry = std::ranges::lower_bound(pin_counts_, epoch, {}, &PinCount::epoch);
  if (entry != pin_counts_.end() && entry->epoch == epoch) {
    ++entry->count;
    return;
  }
  pin_counts_.insert(entry, {epoch, 1});
  publish_min_pinned_epoch();
}

void ReplicaView::unpin_epoch(Epoch epoch) {
  const auto entry = std::ranges::lower_bound(pin_counts_, epoch, {}, &PinCount::epoch);
  GRAPH_CHECK(entry != pin_counts_.end() && entry->epoch == epoch, "epoch {} is not pinned", epoch);
  if (--entry->count > 0) return;
  pin_counts_.erase(entry);
  publish_min_pinned_epoch();
}

void ReplicaView::publish_min_pinned_epoch() {
  const Epoch epoch = pin_counts_.empty() ? SharedReplicas::kNoPin : pin_counts_.front().epoch;
  // Sequentially consistent: the writer sees the pin, or this reader sees the released epoch.
  if (epoch != state_.min_pinned_epoch.load(std::memory_order_relaxed))
    state_.min_pinned_epoch = epoch;
}

ReaderPin::ReaderPin(ReplicaView& view, Epoch epoch) : view_(view), epoch_(epoch) {
  view.refresh_directory();
  directory_ = view.directory_;
  view.pin_epoch(epoch);
}

}  // namespace epochgraph::storage
