#include "api/bolt/message_assembler.h"

#include <utility>

namespace epochgraph::bolt {
namespace {

// With its terminator, a full block is an allocation of 16 KiB.
constexpr std::size_t kBlockBytes = (16 << 10) - 1;

}  // namespace

bool MessageAssembler::consume_input(std::string_view& input) {
  while (!input.empty()) {
    if (remaining_chunk_bytes_ > 0) {
      const std::string_view bytes = input.substr(0, remaining_chunk_bytes_);
      append_bytes(bytes);
      input.remove_prefix(bytes.size());
      remaining_chunk_bytes_ -= bytes.size();
      continue;
    }
    const auto header_byte = static_cast<std::uint8_t>(input.front());
    input.remove_prefix(1);
    if (!first_header_byte_) {
      first_header_byte_ = header_byte;
      continue;
    }
    remaining_chunk_bytes_ = *first_header_byte_ << 8 | header_byte;
    first_header_byte_.reset();
    // An empty chunk outside a message is a keep-alive.
    if (remaining_chunk_bytes_ == 0 && byte_count_ > 0) return true;
  }
  return false;
}

void MessageAssembler::append_bytes(std::string_view bytes) {
  byte_count_ += bytes.size();
  while (!bytes.empty()) {
    if (blocks_.empty()) {
      blocks_.emplace_back();  // Most messages are small, so the first block grows on demand.
    } else if (blocks_.back().size() == kBlockBytes) {
      blocks_.emplace_back().reserve(kBlockBytes);
    }
    const std::string_view part = bytes.substr(0, kBlockBytes - blocks_.back().size());
    blocks_.back().append(part);
    bytes.remove_prefix(part.size());
  }
}

std::string MessageAssembler::take_message() {
  std::vector<std::string> blocks = std::exchange(blocks_, {});
  const std::size_t byte_count = std::exchange(byte_count_, 0);
  if (blocks.size() == 1) return std::move(blocks.front());
  std::string message;
  message.reserve(byte_count);
  for (const std::string& block : blocks) message += block;
  return message;
}

}  // namespace epochgraph::bolt
