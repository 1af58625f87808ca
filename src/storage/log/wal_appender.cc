#include "storage/log/wal_appender.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "resources/resource_sampler.h"

namespace epochgraph::storage {
namespace {

// Empty epochs wait this long, so that an idle server rarely syncs. They must be written at all
// only to let the sequencers trim their log.
constexpr Duration kLazySyncDelay = 3s;
constexpr Duration kBlockedSyncTime = 10s;

}  // namespace

WalAppender::WalAppender(StorageContext& context, std::shared_ptr<WriteAheadLog> log,
                         WalPosition end_position, Task on_synced)
    : context_(context),
      log_(std::move(log)),
      on_synced_(std::move(on_synced)),
      end_position_(end_position),
      synced_position_(end_position),
      lazy_sync_timer_(context.loop, [this] { request_sync(); }) {}

WalPosition WalAppender::append_record(std::string record) {
  ++end_position_.next_index;
  end_position_.byte_offset += record.size();
  queued_records_.push_back(std::move(record));
  if (!lazy_sync_timer_.is_running()) {
    // The sequencers erase a record only after a later epoch is synced here.
    const Duration delay =
        std::min(kLazySyncDelay, context_.settings.erasure.get_retirement_interval() / 2);
    // The random part keeps the servers of one machine from syncing at the same moment.
    lazy_sync_timer_.start_if_idle(delay +
                                   Duration(context_.loop.generate_random() % (delay / 3).count()));
  }
  return end_position_;
}

void WalAppender::request_sync() {
  if (queued_records_.empty()) return;
  is_sync_requested_ = true;
  if (!is_syncing_) start_sync();
}

bool WalAppender::is_blocked() const {
  return is_disk_full_ ||
         (is_syncing_ && context_.loop.get_iteration_time() - sync_start_time_ >= kBlockedSyncTime);
}

void WalAppender::start_sync() {
  GRAPH_CHECK(synced_position_.next_index + queued_records_.size() == end_position_.next_index,
              "{} records are queued between the indexes {} and {}", queued_records_.size(),
              synced_position_.next_index, end_position_.next_index);
  is_syncing_ = true;
  is_sync_requested_ = false;
  sync_start_time_ = context_.loop.get_time();
  write_records(std::make_shared<std::vector<std::string>>(std::exchange(queued_records_, {})),
                end_position_);
}

void WalAppender::write_records(const std::shared_ptr<std::vector<std::string>>& records,
                                WalPosition position) {
  run_for_result(
      context_.loop, WorkerQueue::kLog,
      [log = log_, first_index = synced_position_.next_index, records] {
        Status status = log->append_records(first_index, *records);
        if (status) records->clear();  // Frees them on the worker.
        return status;
      },
      [this, records, position](Status status) {
        const bool was_disk_full =
            std::exchange(is_disk_full_, !status && is_disk_full(status.get_error()));
        if (is_disk_full_) {
          if (!was_disk_full)
            spdlog::error("{}; waiting for disk space", status.get_error().message);
          context_.loop.start_timer(kResourceSampleInterval,
                                    [=, this] { write_records(records, position); });
          return;
        }
        if (!status) {
          context_.loop.stop_with_failure("WAL append failed: " + status.get_error().message);
          return;
        }
        ++context_.metrics.wal_sync_count;
        const Duration sync_time = context_.loop.get_time() - sync_start_time_;
        context_.metrics.wal_sync_time += sync_time;
        context_.metrics.sync_latency.record_duration(sync_time);
        context_.metrics.wal_written_bytes += position.byte_offset - synced_position_.byte_offset;
        // Not earlier: a measurement before the write would cancel the charge.
        context_.disk.record_written_bytes(position.byte_offset - synced_position_.byte_offset);
        synced_position_ = position;
        is_syncing_ = false;
        if (is_sync_requested_) start_sync();
        prepare_spare_segment();
        on_synced_();
      });
}

void WalAppender::prepare_spare_segment() {
  if (is_preparing_spare_ || !log_->needs_spare_segment()) return;
  is_preparing_spare_ = true;
  run_for_result(
      context_.loop, WorkerQueue::kBulk, [log = log_] { return log->prepare_spare_segment(); },
      [this](Status status) {
        is_preparing_spare_ = false;
        if (status || is_disk_full(status.get_error())) return;
        context_.loop.stop_with_failure("WAL allocation failed: " + status.get_error().message);
      });
}

void WalAppender::trim_to(WalPosition position, std::uint64_t reusable_bytes) {
  release_files([log = log_, position, reusable_bytes] {
    return log->trim_prefix(position.next_index, reusable_bytes);
  });
}

void WalAppender::retire_segments() {
  release_files([log = log_] { return log->retire_segments(); });
}

void WalAppender::erase_all_records() {
  if (synced_position_ != end_position_ || erased_position_ == end_position_) return;
  erased_position_ = end_position_;
  // The queue orders this before any later append.
  run_for_result(
      context_.loop, WorkerQueue::kLog,
      [log = log_]() -> Status {
        if (log->get_byte_count() == 0) return {};
        RETURN_IF_ERROR(log->retire_segments());
        RETURN_IF_ERROR(log->reset_to(log->get_next_index()));
        return log->trim_prefix(log->get_next_index());
      },
      [this](Status status) {
        if (status) return;
        erased_position_.reset();
        if (is_disk_full(status.get_error())) return;
        context_.loop.stop_with_failure("WAL erasure failed: " + status.get_error().message);
      });
}

void WalAppender::release_files(absl::AnyInvocable<Status()> work) {
  run_for_result(context_.loop, WorkerQueue::kBulk, std::move(work), [this](Status status) {
    if (status) return;
    context_.loop.stop_with_failure("WAL trimming failed: " + status.get_error().message);
  });
}

}  // namespace epochgraph::storage
