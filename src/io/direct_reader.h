// Reads a large file sequentially with O_DIRECT, several blocks ahead of its user. Filling the page
// cache would take more CPU time than the disk needs for the transfer.
// Threads: one at a time calls it. Each block is read on a thread of its own.
#pragma once

#include <cstdint>
#include <deque>
#include <future>
#include <memory>
#include <optional>
#include <string>

#include "io/file_descriptor.h"

namespace epochgraph {

class DirectReader {
 public:
  static constexpr std::size_t kBlockBytes = std::size_t{4} << 20;
  static constexpr std::size_t kBlockCount = 4;

  // The file must not change while the reader exists.
  explicit DirectReader(const std::string& path);

  // Returns `size` bytes. Nullopt if the file ends before, if `offset` precedes an earlier read, or
  // after any failure, as on a file system without direct I/O. The caller then reads as usual.
  std::optional<std::string> read_at(std::uint64_t offset, std::size_t size);

 private:
  using Buffer = std::unique_ptr<char, decltype(&std::free)>;
  struct Block {
    Buffer buffer;
    // Follows `buffer`, so that its destructor waits for the read before that is freed.
    std::shared_future<ssize_t> size;
  };

  void start_read(Buffer buffer);

  const FileDescriptor descriptor_;
  std::deque<Block> blocks_;  // Consecutive.
  std::uint64_t end_offset_ = 0;
};

}  // namespace epochgraph
