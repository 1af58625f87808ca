// Rereads a server's WAL and chunk files in the background. Damage is thereby found while the
// server's memory can still replace the file, and before other servers' copies are damaged too.
// Threads: the event loop's; the reads run on WorkerQueue::kBulk.
// Ownership: the constructor's arguments outlive the scrubber, which outlives the loop's tasks.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "wal/write_ahead_log.h"

namespace epochgraph {

class FileScrubber {
 public:
  static constexpr Duration kMinPassInterval = 30s;
  static constexpr std::uint64_t kSliceBytes = std::uint64_t{1} << 20;
  static constexpr Duration kSliceInterval = 15ms;

  struct Callbacks {
    // Null while the server has no usable WAL.
    absl::AnyInvocable<WriteAheadLog*()> get_wal;
    // The committed chunk files that a restart would need.
    absl::AnyInvocable<std::vector<std::string>()> list_chunk_files;
    // Called in each pass that finds the damage. Damaged WAL segments have been retired, so
    // trimming the records that were appended so far removes them.
    absl::AnyInvocable<void(const Error& error, bool is_in_wal)> on_damage;
  };

  FileScrubber(EventLoop& loop, FileSystem& file_system, Callbacks callbacks);
  FileScrubber(const FileScrubber&) = delete;
  FileScrubber& operator=(const FileScrubber&) = delete;

 private:
  void start_pass();
  void schedule_step();
  void schedule_slice(Task slice);
  void verify_chunk_slice(std::uint64_t step_end_offset);
  // `cursor` is in the first of `remaining_segments_`.
  void verify_wal_slice(FrameCursor cursor);

  EventLoop& loop_;
  FileSystem& file_system_;
  Callbacks callbacks_;
  Duration pause_{};  // After the current pass.
  std::vector<std::string> remaining_paths_;
  std::uint64_t chunk_offset_ = 0;  // In the last of `remaining_paths_`.
  SegmentRange remaining_segments_;
};

}  // namespace epochgraph
