// A ByteReader without bounds checks, for bytes that this process has encoded.
#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>
#include <utility>

#include "base/bytes.h"

namespace epochgraph::graph_internal {

class UncheckedReader {
 public:
  explicit UncheckedReader(std::string_view bytes)
      : position_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  bool is_at_end() const { return position_ >= end_; }
  std::string_view get_remaining() const { return {position_, end_}; }
  [[gnu::always_inline]] std::uint64_t read_varint() {
    std::uint64_t byte = static_cast<std::uint8_t>(*position_++);
    std::uint64_t value = byte;
    for (int shift = 7; byte >= 0x80; shift += 7) {
      byte = static_cast<std::uint8_t>(*position_++);
      value += (byte - 1) << shift;  // The 1 cancels the previous byte's continuation bit.
    }
    return value;
  }
  std::int64_t read_signed_varint() { return decode_zigzag(read_varint()); }
  std::string_view read_raw(std::size_t size) {
    return {std::exchange(position_, position_ + size), size};
  }
  template <typename Integer>
  Integer read_fixed() {
    Integer value{};
    std::memcpy(&value, read_raw(sizeof(value)).data(), sizeof(value));
    return value;
  }

 private:
  const char* position_;
  const char* end_;
};

}  // namespace epochgraph::graph_internal
