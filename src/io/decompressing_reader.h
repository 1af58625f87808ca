// Sequential reading of a file's bytes, decompressed if the file starts with a gzip member or a
// zstd frame. Unlike gzread, it fails if other bytes follow those. Errors are thrown as
// ErrorException.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "io/file_descriptor.h"
#include "io/file_system.h"

struct z_stream_s;
struct ZSTD_DCtx_s;

namespace epochgraph {

class DecompressingReader {
 public:
  // Reads `file`, or if that is null the local `path`, which may be a pipe.
  DecompressingReader(std::string path, std::unique_ptr<File> file);
  ~DecompressingReader();
  DecompressingReader(const DecompressingReader&) = delete;
  DecompressingReader& operator=(const DecompressingReader&) = delete;

  // Returns the number of bytes written to `output`, which is below `size` only at the end.
  std::size_t read_bytes(char* output, std::size_t size);
  // The consumed bytes of the stored file.
  std::uint64_t get_offset() const { return read_byte_count_ - input_.size(); }

 private:
  // Returns false if the file has no unconsumed bytes.
  bool fill_input();
  std::size_t inflate_input(char* output, std::size_t size);
  std::size_t decompress_zstd(char* output, std::size_t size);
  [[noreturn]] void throw_format_error(std::string_view unit_name, std::string cause) const;

  const std::string path_;
  const std::unique_ptr<File> file_;
  const FileDescriptor descriptor_;  // Open unless there is a `file_`.
  std::string buffer_;
  std::string_view input_;  // The unconsumed part of `buffer_`.
  std::uint64_t read_byte_count_ = 0;
  bool has_reached_end_ = false;
  std::unique_ptr<z_stream_s> inflater_;  // Null unless the file is in gzip.
  ZSTD_DCtx_s* zstd_context_ = nullptr;   // Null unless the file is in zstd.
  std::uint64_t member_offset_ = 0;       // Where the last complete member or frame ends.
};

}  // namespace epochgraph
