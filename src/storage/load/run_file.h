// The append-only file of one partition's parts of the runs of a bulk load.
//
// It is a sequence of segments, each written by one sync. A segment is a fixed prefix, the headers
// of its parts, and their pieces ordered by bucket, so a bucket costs one read per segment.
// Threads: every call blocks on the disk. One thread at a time appends, and any may read.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "graph/bulk/bulk_build.h"
#include "io/file_system.h"
#include "rpc/load_messages.h"

namespace epochgraph::storage {

struct OwnedRunPart {
  format::RunPartHeader header;
  std::string bytes;
};

// True if the sizes in the header of `part` describe its bytes.
bool is_well_formed(const DeliveredRunPart& part);

class RunFile {
 public:
  // Creates the file if it is missing. Discards a damaged segment header and all that follows it,
  // and a last segment with a damaged piece. The remaining segments are durable.
  static Result<std::shared_ptr<RunFile>> open_file(FileSystem& file_system,
                                                    const std::string& path);

  RunFile(std::string path, std::unique_ptr<File> file)
      : path_(std::move(path)), file_(std::move(file)) {}

  // The parts are durable once this succeeds. It may be repeated after an is_disk_full error.
  Status append_segment(std::span<const OwnedRunPart> parts);

  std::vector<format::RunPartHeader> list_headers() const;
  std::uint64_t count_bucket_bytes(std::size_t bucket) const;
  // The reads fail with kDataLoss if a piece is corrupt.
  Result<LoadedBucket> read_bucket(std::size_t bucket) const;
  // Returns the parts whose numbers are not in the ascending `excluded_numbers`, until they have
  // `min_bytes` together. `may_read` gets the size of each part first; if it refuses, the result
  // ends there, and is kThrottled instead of empty.
  Result<std::vector<OwnedRunPart>> read_parts(
      std::span<const std::uint64_t> excluded_numbers, std::size_t min_bytes,
      absl::FunctionRef<bool(std::uint64_t)> may_read = [](std::uint64_t) { return true; }) const;

 private:
  struct Segment;
  using SegmentPtr = std::shared_ptr<const Segment>;

  // Returns null unless a complete segment with an intact header starts at `end_offset_`.
  Result<SegmentPtr> read_next_segment(std::uint64_t file_size) const;
  Status recover_segments();
  Status rewrite_last_segment();
  Status verify_segment(const SegmentPtr& segment) const;
  Result<LoadedBucket> read_pieces(std::span<const SegmentPtr> segments, std::size_t bucket) const;
  Result<OwnedRunPart> read_part(const Segment& segment, std::size_t part_index) const;
  Error make_corruption_error(std::uint64_t run_number) const;
  std::vector<SegmentPtr> copy_segments() const;

  const std::string path_;
  const std::unique_ptr<File> file_;
  std::uint64_t end_offset_ = 0;
  mutable std::mutex mutex_;  // Guards `segments_`.
  std::vector<SegmentPtr> segments_;
};

}  // namespace epochgraph::storage
