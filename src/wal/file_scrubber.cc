#include "wal/file_scrubber.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "wal/chunk_file.h"

namespace epochgraph {
namespace {

// A step reads this much of a chunk file, or one WAL segment.
constexpr std::uint64_t kStepBytes = std::uint64_t{4} << 20;
constexpr Duration kStepInterval = 250ms;
// The pause after a pass is this many times its duration.
constexpr int kPauseFactor = 4;

}  // namespace

FileScrubber::FileScrubber(EventLoop& loop, FileSystem& file_system, Callbacks callbacks)
    : loop_(loop), file_system_(file_system), callbacks_(std::move(callbacks)) {
  loop_.start_timer(kMinPassInterval, [this] { start_pass(); });
}

void FileScrubber::start_pass() {
  pass_start_time_ = loop_.get_time();
  remaining_paths_ = callbacks_.list_chunk_files();
  const WriteAheadLog* wal = callbacks_.get_wal();
  remaining_segments_ = wal != nullptr ? wal->get_segment_range() : SegmentRange();
  schedule_step();
}

void FileScrubber::schedule_step() {
  if (remaining_segments_.first < remaining_segments_.end) {
    loop_.start_timer(kStepInterval, [this] { verify_wal_segment(); });
  } else if (!remaining_paths_.empty()) {
    loop_.start_timer(kStepInterval, [this] { verify_chunk_file(); });
  } else {
    const Duration pause = kPauseFactor * (loop_.get_time() - pass_start_time_);
    loop_.start_timer(std::max(pause, kMinPassInterval), [this] { start_pass(); });
  }
}

void FileScrubber::verify_wal_segment() {
  WriteAheadLog* wal = callbacks_.get_wal();
  if (wal == nullptr) {
    remaining_segments_ = {};
    return schedule_step();
  }
  const std::uint64_t number = std::max(remaining_segments_.first, wal->get_segment_range().first);
  remaining_segments_.first = number + 1;
  const auto status = std::make_shared<Status>();
  loop_.run_on_worker(
      WorkerQueue::kBulk,
      [wal, number, status] {
        *status = wal->verify_segment(number);
        // The next pass repeats a retirement that has failed.
        if (!*status) (void)wal->retire_segments();
      },
      [this, status] {
        if (!*status) callbacks_.on_damage(status->get_error(), true);
        schedule_step();
      });
}

void FileScrubber::verify_chunk_file() {
  const auto next_offset = std::make_shared<Result<std::optional<std::uint64_t>>>(std::nullopt);
  loop_.run_on_worker(
      WorkerQueue::kBulk,
      [&file_system = file_system_, path = remaining_paths_.back(), offset = chunk_offset_,
       next_offset] { *next_offset = verify_chunks(file_system, path, offset, kStepBytes); },
      [this, next_offset] {
        // The server may have replaced the file meanwhile.
        if (!*next_offset &&
            std::ranges::count(callbacks_.list_chunk_files(), remaining_paths_.back()) != 0) {
          callbacks_.on_damage(next_offset->get_error(), false);
        }
        chunk_offset_ = *next_offset ? (*next_offset)->value_or(0) : 0;
        if (chunk_offset_ == 0) remaining_paths_.pop_back();
        schedule_step();
      });
}

}  // namespace epochgraph
