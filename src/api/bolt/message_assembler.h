// Collects the chunks of one incoming Bolt message.
//
// The bytes are held in blocks, so the memory exceeds the message's size by at most one block. A
// contiguous buffer would take up to twice that size, because it doubles as it grows.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace epochgraph::bolt {

class MessageAssembler {
 public:
  // Consumes `input` through the end of the message and returns true, or else consumes all of it.
  bool consume_input(std::string_view& input);
  // Returns the complete message. The next input starts a new one.
  std::string take_message();
  std::size_t get_byte_count() const { return byte_count_; }
  // False after any byte of a message or of a chunk's header.
  bool is_empty() const {
    return byte_count_ == 0 && remaining_chunk_bytes_ == 0 && !first_header_byte_;
  }

 private:
  void append_bytes(std::string_view bytes);

  std::vector<std::string> blocks_;
  std::size_t byte_count_ = 0;
  std::size_t remaining_chunk_bytes_ = 0;
  std::optional<std::uint8_t> first_header_byte_;
};

}  // namespace epochgraph::bolt
