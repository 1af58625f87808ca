#include "wal/file_scrubber.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "wal/chunk_file.h"

namespace epochgraph {
namespace {

// A step reads this much of a chunk file, or one WAL segment. A WAL's sync waits for the reads that
// precede it on the disk, so a step is divided into slices.
constexpr std::uint64_t kStepBytes = std::uint64_t{4} << 20;
constexpr Duration kStepInterval = 250ms;
// The pause after a pass is this long per step, less the time between the slices.
constexpr Duration kPausePerStep = 1s;

}  // namespace

FileScrubber::FileScrubber(EventLoop& loop, FileSystem& file_system, Callbacks callbacks)
    : loop_(loop), file_system_(file_system), callbacks_(std::move(callbacks)) {
  loop_.start_timer(kMinPassInterval, [this] { start_pass(); });
}

void FileScrubber::start_pass() {
  pause_ = {};
  remaining_paths_ = callbacks_.list_chunk_files();
  const WriteAheadLog* wal = callbacks_.get_wal();
  remaining_segments_ = wal != nullptr ? wal->get_segment_range() : SegmentRange();
  schedule_step();
}

void FileScrubber::schedule_step() {
  if (remaining_segments_.first < remaining_segments_.end) {
    loop_.start_timer(kStepInterval, [this] { verify_wal_slice({}); });
  } else if (!remaining_paths_.empty()) {
    loop_.start_timer(kStepInterval, [this] { verify_chunk_slice(chunk_offset_ + kStepBytes); });
  } else {
    loop_.start_timer(std::max(pause_, kMinPassInterval), [this] { start_pass(); });
  }
  pause_ += kPausePerStep;
}

void FileScrubber::schedule_slice(Task slice) {
  pause_ -= kSliceInterval;
  loop_.start_timer(kSliceInterval, std::move(slice));
}

void FileScrubber::verify_wal_slice(FrameCursor cursor) {
  WriteAheadLog* wal = callbacks_.get_wal();
  if (wal == nullptr) {
    remaining_segments_ = {};
    return schedule_step();
  }
  if (const std::uint64_t first = wal->get_segment_range().first;
      remaining_segments_.first < first) {
    remaining_segments_.first = first;
    cursor = {};
  }
  const auto next_cursor = std::make_shared<Result<std::optional<FrameCursor>>>(std::nullopt);
  loop_.run_on_worker(
      WorkerQueue::kBulk,
      [wal, number = remaining_segments_.first, cursor, next_cursor] {
        *next_cursor = wal->verify_segment(number, cursor, kSliceBytes);
        // The next pass repeats a retirement that has failed.
        if (!*next_cursor) (void)wal->retire_segments();
      },
      [this, next_cursor] {
        if (!*next_cursor) {
          callbacks_.on_damage(next_cursor->get_error(), true);
        } else if (const std::optional<FrameCursor> next = **next_cursor) {
          return schedule_slice([this, next] { verify_wal_slice(*next); });
        }
        ++remaining_segments_.first;
        schedule_step();
      });
}

void FileScrubber::verify_chunk_slice(std::uint64_t step_end_offset) {
  const auto next_offset = std::make_shared<Result<std::optional<std::uint64_t>>>(std::nullopt);
  loop_.run_on_worker(
      WorkerQueue::kBulk,
      [&file_system = file_system_, path = remaining_paths_.back(), offset = chunk_offset_,
       next_offset] { *next_offset = verify_chunks(file_system, path, offset, kSliceBytes); },
      [this, next_offset, step_end_offset] {
        // The server may have replaced the file meanwhile.
        if (!*next_offset &&
            std::ranges::count(callbacks_.list_chunk_files(), remaining_paths_.back()) != 0) {
          callbacks_.on_damage(next_offset->get_error(), false);
        }
        chunk_offset_ = *next_offset ? (*next_offset)->value_or(0) : 0;
        if (chunk_offset_ == 0) {
          remaining_paths_.pop_back();
        } else if (chunk_offset_ < step_end_offset) {
          return schedule_slice([this, step_end_offset] { verify_chunk_slice(step_end_offset); });
        }
        schedule_step();
      });
}

}  // namespace epochgraph
