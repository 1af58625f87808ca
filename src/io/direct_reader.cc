#include "io/direct_reader.h"

#include <sys/mman.h>

#include <cstdlib>

namespace epochgraph {
namespace {

// A huge page lets the kernel send a block to the disk in few segments.
constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;

}  // namespace

DirectReader::DirectReader(const std::string& path)
    : descriptor_(open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC)) {
  while (descriptor_.is_open() && blocks_.size() < kBlockCount) {
    Buffer buffer(static_cast<char*>(std::aligned_alloc(kHugePageBytes, kBlockBytes)), &std::free);
    if (buffer == nullptr) return;
    madvise(buffer.get(), kBlockBytes, MADV_HUGEPAGE);
    start_read(std::move(buffer));
  }
}

void DirectReader::start_read(Buffer buffer) {
  // At a limit of threads, the read is deferred until its result is needed.
  std::future<ssize_t> size =
      std::async(std::launch::async | std::launch::deferred, pread, descriptor_.get_number(),
                 buffer.get(), kBlockBytes, static_cast<off_t>(end_offset_));
  blocks_.push_back({std::move(buffer), std::move(size)});
  end_offset_ += kBlockBytes;
}

std::optional<std::string> DirectReader::read_at(std::uint64_t offset, std::size_t size) {
  std::string bytes;
  bytes.reserve(size);
  while (bytes.size() < size) {
    const std::uint64_t block_offset = end_offset_ - blocks_.size() * kBlockBytes;
    const std::uint64_t next_offset = offset + bytes.size();
    if (blocks_.empty() || next_offset < block_offset) return std::nullopt;
    const ssize_t block_size = blocks_.front().size.get();
    if (const std::uint64_t index = next_offset - block_offset; std::cmp_less(index, block_size)) {
      bytes.append(blocks_.front().buffer.get() + index,
                   std::min(size - bytes.size(), static_cast<std::size_t>(block_size) - index));
    } else if (std::cmp_equal(block_size, kBlockBytes)) {
      Buffer buffer = std::move(blocks_.front().buffer);
      blocks_.pop_front();
      start_read(std::move(buffer));
    } else {
      return std::nullopt;
    }
  }
  return bytes;
}

}  // namespace epochgraph
