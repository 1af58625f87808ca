#include "storage/shared_replicas.h"

#include <algorithm>
#include <span>

namespace epochgraph::storage {

void SharedReplicas::publish_replica(PartitionId partition, ReplicaPtr replica) {
  const std::lock_guard lock(mutex_);
  if (partition.value >= directory_.replicas.size()) {
    directory_.replicas.resize(partition.value + 1);
  }
  directory_.replicas[partition.value] = std::move(replica);
  ++directory_version_;
}

void SharedReplicas::publish_hosted_partitions(std::vector<PartitionId> partitions) {
  const std::lock_guard lock(mutex_);
  directory_.hosted_partitions = std::move(partitions);
  ++directory_version_;
}

void SharedReplicas::record_cluster_epochs(Epoch closed_epoch, Epoch horizon) {
  if (closed_epoch > get_closed_epoch()) closed_epoch_ = closed_epoch;
  if (horizon > get_horizon()) horizon_ = horizon;
}

void SharedReplicas::notify_readers() {
  for (ReaderState& reader : std::span(readers_).first(reader_limit_)) {
    if (!reader.awaits_progress) continue;
    const std::lock_guard lock(mutex_);
    if (reader.awaits_progress.exchange(false)) reader.post_notification();
  }
}

Epoch SharedReplicas::get_min_pinned_epoch() const {
  Epoch min_epoch = kNoPin;
  for (const ReaderState& reader : std::span(readers_).first(reader_limit_)) {
    min_epoch = std::min(min_epoch, reader.min_pinned_epoch.load());
  }
  return min_epoch;
}

SharedReplicas::ReaderState& SharedReplicas::register_reader(Task post_notification) {
  const std::lock_guard lock(mutex_);
  std::size_t index = 0;
  while (index < readers_.size() && readers_[index].post_notification) ++index;
  GRAPH_CHECK(index < readers_.size(), "a storage server has more than {} readers", index);
  readers_[index].post_notification = std::move(post_notification);
  reader_limit_ = std::max(reader_limit_.load(), index + 1);
  return readers_[index];
}

void SharedReplicas::unregister_reader(ReaderState& state) {
  const std::lock_guard lock(mutex_);
  GRAPH_CHECK(state.min_pinned_epoch.load() == kNoPin, "a reader ends while it pins epoch {}",
              state.min_pinned_epoch.load());
  state.awaits_progress = false;
  state.post_notification = nullptr;
}

}  // namespace epochgraph::storage
