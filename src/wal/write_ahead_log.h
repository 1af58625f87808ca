// A durable sequence of byte records with consecutive indexes, in recycled segment files.
//
// Each append writes one checksummed frame and syncs it before the next frame is written. So an
// invalid frame that no valid frame follows is a torn tail, which is dropped, and any other
// invalid frame is corruption. Damage to the last frames looks like a torn tail, unless record_end
// was called after them.
// Nothing valid is overwritten: a frame that repeats an index supersedes the earlier records.
//
// Threads: every call except the getters blocks on the disk. append_records, reset_to and
// record_end are
// called from one thread at a time (WorkerQueue::kLog). The other calls
// may run concurrently with them (WorkerQueue::kBulk) and never block them
// on I/O. The getters may be called from any thread.
// After a failed append_records or reset_to, the log must be reopened, except that the same call
// may be repeated if the disk was full.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/file_system.h"
#include "wal/log_end_file.h"
#include "wal/log_segment.h"

namespace epochgraph {

class DiskAccount;

struct WalOptions {
  // A segment ends with the first frame that passes a random 75% to 100% of this size. It is
  // lowered on a small disk, because only whole segments are released.
  std::uint64_t segment_bytes = std::uint64_t{8} << 20;
  // From EventLoop::generate_random. Keeps record contents from imitating frame headers.
  std::uint64_t random_seed = 0;
  // Decides whether spare segments fit. Null sets no limit. It outlives the log.
  DiskAccount* disk = nullptr;
};

// The segment numbers [first, end).
struct SegmentRange {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
};

class WriteAheadLog {
 public:
  // Creates `directory` if it is missing; the log is then empty and its next index is 1. Verifies
  // every record and syncs the last, so all that it returns is durable. Fails with kDataLoss on
  // corruption (see remove_files), and with kIoError on a newer format version.
  static Result<std::unique_ptr<WriteAheadLog>> open_directory(FileSystem& file_system,
                                                               const std::string& directory,
                                                               const WalOptions& options);
  // Durably removes a log that is not open.
  static Status remove_files(FileSystem& file_system, const std::string& directory);

  // Atomically drops the records from `first_index` on and appends `records` there, with one write
  // and one sync. `first_index` is at most get_next_index(). With no records it only truncates.
  Status append_records(std::uint64_t first_index, std::span<const std::string> records);
  // Atomically and durably drops all records, and continues at `next_index`.
  Status reset_to(std::uint64_t next_index);
  // With one more sync, makes open_directory report the loss of any frame so far as corruption.
  Status record_end() { return end_file_.write_frame_count(next_frame_number_); }

  // Returns records from `first_index` on: at least one, and more while their total size is at
  // most `max_bytes`. Fails with kNotFound if the log does not hold `first_index`, and with
  // kDataLoss if a checksum differs.
  Result<std::vector<std::string>> read_records(std::uint64_t first_index, std::size_t max_bytes);

  // Releases whole segments that hold only records below `index`, so get_first_index() may stay
  // below `index`. Released segments are kept for reuse, up to a default limit or up to
  // `reusable_bytes`, whichever is more. If disk space is short, all spare segments are removed.
  Status trim_prefix(std::uint64_t index, std::uint64_t reusable_bytes = 0);
  // Ensures that the records appended so far leave the disk when they are trimmed: removes the
  // spare segments, excludes the others from reuse, and makes the next append start a segment.
  Status retire_segments();

  // Rereads the synced frames of a segment from the disk, and fails if they are damaged or missing.
  // Succeeds if the segment was released, or if it exists but cannot be opened. See verify_frames.
  Result<std::optional<FrameCursor>> verify_segment(std::uint64_t number, FrameCursor cursor,
                                                    std::uint64_t max_bytes);
  SegmentRange get_segment_range() const;

  // True if the active segment is half full of small frames and no spare segment exists. Large
  // frames need few syncs, so pre-writing would only double their disk traffic.
  bool needs_spare_segment() const;
  // Pre-writes the next segment, so that its syncs change no file metadata. Optional.
  Status prepare_spare_segment();

  // The log holds the indexes [get_first_index(), get_next_index()).
  std::uint64_t get_first_index() const;
  std::uint64_t get_next_index() const;
  std::size_t get_segment_count() const { return segments_.size(); }
  // The size of the frames in all segments that were not released.
  std::uint64_t get_byte_count() const;

 private:
  struct RecordLocation {
    std::uint64_t segment_number = 0;
    RecordExtent extent;
  };
  struct SegmentEntry {
    std::uint64_t number = 0;
    std::uint64_t byte_count = 0;
    std::uint64_t frame_count = 0;
    bool is_retired = false;
  };

  WriteAheadLog(FileSystem& file_system, std::string directory, const WalOptions& options);

  Status recover_segments();
  Status append_frame(FrameKind kind, std::uint64_t first_index,
                      std::span<const std::string> records);
  Status start_segment();
  bool has_space_for_spares() const;
  // Requires maintenance_mutex_.
  Status remove_spare_segments();
  // Requires state_mutex_.
  void index_frame(std::uint64_t segment_number, const FrameSummary& frame);
  std::string get_path(std::uint64_t number, std::string_view suffix) const;

  FileSystem& file_system_;
  const std::string directory_;
  const WalOptions options_;

  // Used only by the appending thread.
  std::unique_ptr<SegmentWriter> writer_;
  std::uint64_t next_frame_number_ = 0;
  LogEndFile end_file_{file_system_, directory_};

  // Held during the I/O of reads and trims, so that no segment is reused under a reader.
  std::mutex maintenance_mutex_;
  std::uint64_t next_spare_number_ = 0;

  // Never held during I/O.
  mutable std::mutex state_mutex_;
  std::uint64_t first_index_ = 1;
  std::deque<RecordLocation> locations_;
  std::deque<SegmentEntry> segments_;
  std::deque<std::string> spare_paths_;
  std::uint64_t retirement_count_ = 0;  // Reveals a retire_segments during start_segment.
  // The last segment during which prepare_spare_segment found too little disk space.
  std::uint64_t unprepared_segment_number_ = 0;
};

}  // namespace epochgraph
