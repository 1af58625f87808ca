// Sequential reading of a user's file as UTF-8: decompresses gzip and zstd, converts other
// encodings and drops a byte order mark. Methods throw an ErrorException that names the file.
#pragma once

#include <iconv.h>

#include <cstdint>
#include <string>

#include "io/decompressing_reader.h"

namespace epochgraph {

class InputFile {
 public:
  // An empty `encoding` means UTF-8, or UTF-16 if the file has that byte order mark.
  // Without a `file`, `path` is local and may be a pipe.
  InputFile(std::string path, const std::string& encoding, std::unique_ptr<File> file = nullptr);
  ~InputFile();
  InputFile(const InputFile&) = delete;
  InputFile& operator=(const InputFile&) = delete;

  // Appends the text of the next `size` bytes. Returns false at the end of the file.
  bool read_text(std::size_t size, std::string& text);
  // Bytes of the stored file that were read.
  std::uint64_t get_offset() const;
  const std::string& get_path() const { return path_; }

 private:
  void open_converter(const std::string& encoding);
  void convert_bytes(bool is_at_end, std::string& text);

  std::string path_;
  std::string encoding_;
  DecompressingReader reader_;
  std::uint64_t decompressed_byte_count_ = 0;
  iconv_t converter_ = nullptr;
  std::string unconverted_bytes_;
  bool is_at_start_ = true;
};

// The whole text of a small file that a user wrote, such as a schema. "-" is standard input.
std::string read_text_file(const std::string& path);

}  // namespace epochgraph
