// An immutable file of checksummed chunks, for snapshots and checkpoints. It appears under its
// name atomically, and a reader detects a changed, reordered or missing chunk and a cut-off end.
// Threads: all calls block on the disk; one thread at a time for each object.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "io/file_system.h"

namespace epochgraph {

// An uncommitted file is named `path` + kTemporaryFileSuffix. Its owner removes it after a crash.
inline constexpr std::string_view kTemporaryFileSuffix = ".tmp";

// Identifies the contents. A reader refuses another `magic` with kDataLoss, and another `version`
// with kIoError.
struct FileFormat {
  std::string_view magic;  // Exactly 8 bytes, such as "EGRAFTST".
  std::uint32_t version = 1;
};

class ChunkFileWriter {
 public:
  static Result<std::unique_ptr<ChunkFileWriter>> create_file(FileSystem& file_system,
                                                              const std::string& path,
                                                              FileFormat format);

  // Syncs after every few MiB, so that no single sync stalls the disk's other users.
  Status append_chunk(std::string_view chunk);
  // Durably replaces `path` with the chunks appended so far. Ends the writer's use.
  Status commit_file();
  std::uint64_t get_byte_count() const { return offset_; }

 private:
  ChunkFileWriter(FileSystem& file_system, std::string path, std::unique_ptr<File> file)
      : file_system_(file_system), path_(std::move(path)), file_(std::move(file)) {}
  Status write_chunk(std::uint64_t size_field, std::string_view chunk);

  FileSystem& file_system_;
  std::string path_;
  std::unique_ptr<File> file_;
  std::uint64_t offset_ = 0;
  std::uint64_t synced_offset_ = 0;
};

class ChunkFileReader {
 public:
  // Fails with kNotFound if the file is missing.
  static Result<std::unique_ptr<ChunkFileReader>> open_file(FileSystem& file_system,
                                                            const std::string& path,
                                                            FileFormat format);

  // Returns nullopt after the last chunk. Fails with kDataLoss on corruption, and with kThrottled
  // if `may_allocate` refuses the chunk's size; the call can then be repeated.
  Result<std::optional<std::string>> read_chunk(
      absl::FunctionRef<bool(std::uint64_t)> may_allocate = [](std::uint64_t) { return true; });
  // The position of the next chunk in the file.
  std::uint64_t get_offset() const { return offset_; }
  // `offset` is a result of get_offset for the same file.
  void seek_to_chunk(std::uint64_t offset) { offset_ = offset; }
  std::uint64_t get_byte_count() const { return byte_count_; }
  // See File::begin_sequential_read.
  void begin_sequential_read() { file_->begin_sequential_read(); }
  // Hints that the chunks before get_offset() will not be read again.
  void drop_read_pages() { file_->drop_cached_pages(offset_); }

 private:
  ChunkFileReader(std::string path, std::unique_ptr<File> file, std::uint64_t byte_count);

  std::string path_;
  std::unique_ptr<File> file_;
  std::uint64_t byte_count_;
  std::uint64_t offset_;
};

// Verifies about `max_bytes` of the chunk file `path` on the disk, from `offset`, which is 0 or an
// earlier result. Returns nullopt after the last chunk, and if the file exists but cannot be
// opened.
Result<std::optional<std::uint64_t>> verify_chunks(FileSystem& file_system, const std::string& path,
                                                   std::uint64_t offset, std::uint64_t max_bytes);

// Durably and atomically replaces `path` with a file of the single chunk `contents`.
Status write_checked_file(FileSystem& file_system, const std::string& path, FileFormat format,
                          std::string_view contents);
// Fails with kNotFound if the file is missing, and with kDataLoss if it is corrupt.
Result<std::string> read_checked_file(FileSystem& file_system, const std::string& path,
                                      FileFormat format);

}  // namespace epochgraph
