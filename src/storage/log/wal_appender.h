// Group commit on the server's WAL: one write and one sync for all records that arrived during the
// previous sync. A write to a full disk is repeated; any other failure stops the server.
// Threads: the event loop's.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/replica.h"
#include "storage/scheduling.h"
#include "storage/storage_context.h"
#include "wal/write_ahead_log.h"

namespace epochgraph::storage {

class WalAppender {
 public:
  // `end_position` is the end of `log`. `on_synced` runs whenever get_synced_position() advances.
  WalAppender(StorageContext& context, std::shared_ptr<WriteAheadLog> log, WalPosition end_position,
              Task on_synced);

  // Queues `record` and returns the position after it. Without a request_sync, it is written
  // within a few seconds.
  WalPosition append_record(std::string record);
  // Makes all queued records durable as soon as possible.
  void request_sync();
  // Releases the records before `position`; see WriteAheadLog::trim_prefix.
  void trim_to(WalPosition position, std::uint64_t reusable_bytes);
  // See WriteAheadLog::retire_segments.
  void retire_segments();

  // Removes every record, also from the active segment. Requires that no replica needs any of them.
  void erase_all_records();

  WriteAheadLog& get_log() const { return *log_; }
  WalPosition get_end_position() const { return end_position_; }
  WalPosition get_synced_position() const { return synced_position_; }
  std::uint64_t get_byte_count() const { return log_->get_byte_count(); }
  std::uint64_t get_unsynced_bytes() const {
    return end_position_.byte_offset - synced_position_.byte_offset;
  }
  // True if the disk is full, or a sync takes too long for a disk that is merely slow.
  bool is_blocked() const;

 private:
  void start_sync();
  // `position` is the end of `records`.
  void write_records(const std::shared_ptr<std::vector<std::string>>& records,
                     WalPosition position);
  // Runs `work` on the bulk worker, and stops the server if it fails.
  void release_files(absl::AnyInvocable<Status()> work);
  void prepare_spare_segment();

  StorageContext& context_;
  std::shared_ptr<WriteAheadLog> log_;
  Task on_synced_;
  std::vector<std::string> queued_records_;
  WalPosition end_position_;
  WalPosition synced_position_;
  MonotonicTime sync_start_time_;
  std::optional<WalPosition> erased_position_;  // The end at the last erase_all_records.
  bool is_disk_full_ = false;
  bool is_syncing_ = false;
  bool is_sync_requested_ = false;
  bool is_preparing_spare_ = false;
  OwnedTimer lazy_sync_timer_;
};

}  // namespace epochgraph::storage
