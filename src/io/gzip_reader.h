// Sequential reading of a file's bytes, decompressed if the file starts with a gzip member. Unlike
// gzread, it fails if other bytes follow the members. Errors are thrown as ErrorException.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "io/file_descriptor.h"

struct z_stream_s;

namespace epochgraph {

class GzipReader {
 public:
  explicit GzipReader(std::string path);
  ~GzipReader();
  GzipReader(const GzipReader&) = delete;
  GzipReader& operator=(const GzipReader&) = delete;

  // Returns the number of bytes written to `output`, which is below `size` only at the end.
  std::size_t read_bytes(char* output, std::size_t size);
  // The consumed bytes of the stored file.
  std::uint64_t get_offset() const { return read_byte_count_ - input_.size(); }

 private:
  // Returns false if the file has no unconsumed bytes.
  bool fill_input();
  std::size_t inflate_input(char* output, std::size_t size);

  const std::string path_;
  const FileDescriptor file_;
  std::string buffer_;
  std::string_view input_;  // The unconsumed part of `buffer_`.
  std::uint64_t read_byte_count_ = 0;
  bool has_reached_end_ = false;
  std::unique_ptr<z_stream_s> inflater_;  // Null for a plain file.
  std::uint64_t member_offset_ = 0;       // Where the last complete member ends.
};

}  // namespace epochgraph
