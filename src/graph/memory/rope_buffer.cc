#include "graph/memory/rope_buffer.h"

#include <algorithm>
#include <utility>

namespace epochgraph::graph_internal {

void RopeBuffer::splice_buffer(RopeBuffer& other) {
  for (; !other.references_.empty(); other.references_.pop_front()) {
    const auto [offset, text] = other.references_.front();
    references_.push_back({owned_bytes_.size() + offset, text});
  }
  referenced_byte_count_ += std::exchange(other.referenced_byte_count_, 0);
  owned_bytes_ += other.owned_bytes_;
  other.owned_bytes_.clear();
}

std::string RopeBuffer::take_bytes(std::size_t max_bytes) {
  const std::size_t size = std::min(max_bytes, get_size());
  std::string bytes;
  bytes.reserve(size);
  while (bytes.size() < size) {
    const std::size_t owned_end =
        references_.empty() ? owned_bytes_.size() : references_.front().offset;
    const std::size_t owned_count = std::min(owned_end - taken_offset_, size - bytes.size());
    bytes.append(owned_bytes_, taken_offset_, owned_count);
    taken_offset_ += owned_count;
    if (bytes.size() == size) break;
    std::string_view& text = references_.front().text;
    const std::string_view prefix = text.substr(0, size - bytes.size());
    bytes += prefix;
    text.remove_prefix(prefix.size());
    referenced_byte_count_ -= prefix.size();
    if (text.empty()) references_.pop_front();
  }
  if (get_size() == 0) {
    owned_bytes_.clear();
    taken_offset_ = 0;
  }
  return bytes;
}

}  // namespace epochgraph::graph_internal
