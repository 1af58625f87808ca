// An output buffer that refers to long strings instead of copying them, so that the cost of the
// copy is spread over the calls of take_bytes. Ownership: the strings above kMaxOwnedTextBytes stay
// valid until they are taken.
#pragma once

#include <deque>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace epochgraph::graph_internal {

class RopeBuffer {
 public:
  static constexpr std::size_t kMaxOwnedTextBytes = 4096;

  // Appends to the buffer.
  ByteWriter get_writer() { return ByteWriter(owned_bytes_); }
  // As ByteWriter::write_string.
  void write_string(std::string_view text) {
    if (text.size() <= kMaxOwnedTextBytes) return get_writer().write_string(text);
    get_writer().write_varint(text.size());
    references_.push_back({owned_bytes_.size(), text});
    referenced_byte_count_ += text.size();
  }
  // Appends the contents of `other`, of which none has been taken, and clears it.
  void splice_buffer(RopeBuffer& other);

  std::size_t get_size() const {
    return owned_bytes_.size() - taken_offset_ + referenced_byte_count_;
  }
  // Removes and returns the first bytes, at most `max_bytes`.
  std::string take_bytes(std::size_t max_bytes);

 private:
  struct Reference {
    std::size_t offset;  // `text` precedes the byte of `owned_bytes_` with this index.
    std::string_view text;
  };

  std::string owned_bytes_;
  std::size_t taken_offset_ = 0;
  std::deque<Reference> references_;
  std::size_t referenced_byte_count_ = 0;
};

}  // namespace epochgraph::graph_internal
