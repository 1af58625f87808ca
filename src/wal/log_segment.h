// The format of one segment file of a WriteAheadLog: a segment header, then frames. The bytes after
// the last frame are zeros or frames of the file's earlier use, which had another salt.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "io/file_system.h"

namespace epochgraph {

// A larger record is written from the caller's buffer instead of being copied into its frame.
inline constexpr std::size_t kMaxCopiedRecordBytes = std::size_t{8} << 20;

// The numeric values are part of the file format.
enum class FrameKind : std::uint32_t { kAppend, kReset };

struct RecordExtent {
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  std::uint32_t checksum = 0;
};

struct FrameSummary {
  FrameKind kind = FrameKind::kAppend;
  std::uint64_t first_index = 0;
  std::vector<RecordExtent> records;
  std::uint64_t start_offset = 0;
  std::uint64_t end_offset = 0;
};

struct SegmentContents {
  std::uint64_t salt = 0;
  // Frame numbers are consecutive across a log's segments.
  std::uint64_t first_frame_number = 0;
  std::vector<FrameSummary> frames;
  std::uint64_t end_offset = 0;
};

std::uint32_t compute_record_checksum(std::string_view record);

// Parses the whole file `bytes`. Ignores a torn last frame. Fails with kDataLoss if the segment
// header is invalid or a valid frame follows an invalid one. `path` is for error messages.
Result<SegmentContents> parse_segment(std::string_view bytes, std::string_view path);

// The verified frames at the start of a segment.
struct FrameCursor {
  std::uint64_t frame_count = 0;
  std::uint64_t byte_count = 0;
};

// Verifies the header and the frames after `cursor`, until it has read `max_bytes` or reached
// `end_offset`. Returns the cursor for the next call, or nothing at `end_offset`.
Result<std::optional<FrameCursor>> verify_frames(File& file, FrameCursor cursor,
                                                 std::uint64_t max_bytes, std::uint64_t end_offset,
                                                 std::string_view path);

// Threads: one at a time.
class SegmentWriter {
 public:
  // Continues a segment whose frames end at `end_offset`; 0 for a new segment.
  SegmentWriter(std::unique_ptr<File> file, std::uint64_t salt, std::uint64_t end_offset)
      : file_(std::move(file)), salt_(salt), end_offset_(end_offset) {}

  // Both calls sync.
  Status write_header(std::uint64_t first_frame_number);
  Result<FrameSummary> write_frame(std::uint64_t frame_number, FrameKind kind,
                                   std::uint64_t first_index, std::span<const std::string> records);

  std::uint64_t get_end_offset() const { return end_offset_; }

 private:
  std::unique_ptr<File> file_;
  std::uint64_t salt_;
  std::uint64_t end_offset_;
};

}  // namespace epochgraph
