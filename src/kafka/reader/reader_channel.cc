#include "kafka/reader/reader_channel.h"

namespace epochgraph {

void ReaderChannel::publish_view(CatalogPtr catalog, Epoch newest_epoch,
                                 CatchUpState catch_up_state) {
  const std::lock_guard lock(mutex_);
  catalog_ = std::move(catalog);
  newest_epoch_ = newest_epoch;
  catch_up_state_ = catch_up_state;
}

void ReaderChannel::confirm_catalog(CatalogPtr catalog) {
  const std::lock_guard lock(mutex_);
  catalog_ = std::move(catalog);
  is_catalog_confirmed_ = true;
  condition_->notify_all();
}

void ReaderChannel::release_bytes(std::size_t byte_count) {
  const std::lock_guard lock(mutex_);
  if (pending_bytes_ >= max_pending_bytes_ || pending_bytes_ == byte_count)
    condition_->notify_all();
  pending_bytes_ -= byte_count;
}

void ReaderChannel::request_stop() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  condition_->notify_all();
}

void ReaderChannel::post_batch(PartitionBatch batch) {
  std::unique_lock lock(mutex_);
  condition_->wait_until(
      lock,
      [&] { return is_stopped_ || pending_bytes_ == 0 || pending_bytes_ < max_pending_bytes_; },
      std::nullopt);
  pending_bytes_ += batch.get_byte_count();
  lock.unlock();
  post_event(std::move(batch));
}

bool ReaderChannel::wait_until_batches_are_accepted() {
  std::unique_lock lock(mutex_);
  condition_->wait_until(lock, [&] { return is_stopped_ || pending_bytes_ == 0; }, std::nullopt);
  return !is_stopped_;
}

CatalogPtr ReaderChannel::get_catalog() const {
  const std::lock_guard lock(mutex_);
  return catalog_;
}

CatalogPtr ReaderChannel::fetch_confirmed_catalog() {
  post_event(CatalogRequest());
  std::unique_lock lock(mutex_);
  condition_->wait_until(lock, [&] { return is_stopped_ || is_catalog_confirmed_; }, std::nullopt);
  return std::exchange(is_catalog_confirmed_, false) ? catalog_ : nullptr;
}

Epoch ReaderChannel::get_newest_epoch() const {
  const std::lock_guard lock(mutex_);
  return newest_epoch_;
}

std::size_t ReaderChannel::get_partition_count() const {
  const std::lock_guard lock(mutex_);
  return partition_count_;
}

void ReaderChannel::set_partition_count(std::size_t partition_count) {
  const std::lock_guard lock(mutex_);
  partition_count_ = partition_count;
}

CatchUpState ReaderChannel::get_catch_up_state() const {
  const std::lock_guard lock(mutex_);
  return catch_up_state_;
}

void ReaderChannel::set_end_offsets(PartitionOffsets end_offsets) {
  const std::lock_guard lock(mutex_);
  end_offsets_ = std::move(end_offsets);
}

std::optional<PartitionOffsets> ReaderChannel::take_end_offsets() {
  const std::lock_guard lock(mutex_);
  return std::exchange(end_offsets_, std::nullopt);
}

bool ReaderChannel::sleep_for(Duration duration) {
  std::unique_lock lock(mutex_);
  return !condition_->wait_until(lock, [&] { return is_stopped(); }, duration);
}

}  // namespace epochgraph
