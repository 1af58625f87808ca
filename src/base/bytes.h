// Little-endian and variable-length encoding of primitives. Bytes are std::string(_view).
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

namespace epochgraph {

static_assert(std::endian::native == std::endian::little);

constexpr std::uint64_t encode_zigzag(std::int64_t value) {
  return (static_cast<std::uint64_t>(value) << 1) ^ static_cast<std::uint64_t>(value >> 63);
}
constexpr std::int64_t decode_zigzag(std::uint64_t value) {
  return static_cast<std::int64_t>((value >> 1) ^ (0 - (value & 1)));
}

// For C libraries that take bytes as unsigned char.
inline const unsigned char* get_unsigned_data(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

inline constexpr std::size_t kMaxVarintBytes = 10;
// The continuation bits of 8 bytes.
inline constexpr std::uint64_t kVarintFlags = 0x8080808080808080;

// `output` has room for kMaxVarintBytes. Returns the end of the encoding.
inline char* encode_varint(std::uint64_t value, char* output) {
  if (value >> 56 != 0) {
    // Hashed ids are this long. Their first 8 bytes are computed at once.
    std::uint64_t word = (value & 0xfffffff) | (value << 4 & 0x0fffffff00000000);
    word = (word & 0x00003fff00003fff) | (word << 2 & 0x3fff00003fff0000);
    word = (word & 0x007f007f007f007f) | (word << 1 & 0x7f007f007f007f00) | kVarintFlags;
    std::memcpy(output, &word, sizeof(word));
    output[8] = static_cast<char>(value >> 56);
    output[9] = 1;
    return output + 9 + (value >> 63);
  }
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
  *output++ = static_cast<char>(value);
  return output;
}

// Appends to `output`, which outlives the writer.
class ByteWriter {
 public:
  explicit ByteWriter(std::string& output) : output_(output) {}

  void write_byte(std::uint8_t value) { output_.push_back(static_cast<char>(value)); }
  void write_raw(std::string_view bytes) { output_.append(bytes); }

  template <typename T>
    requires std::is_trivially_copyable_v<T>
  void write_fixed(const T& value) {
    output_.append(reinterpret_cast<const char*>(&value), sizeof(T));
  }

  void write_varint(std::uint64_t value) {
    if (value < 0x80) return write_byte(static_cast<std::uint8_t>(value));
    std::array<char, kMaxVarintBytes> buffer;
    write_raw({buffer.data(), encode_varint(value, buffer.data())});
  }
  void write_signed_varint(std::int64_t value) { write_varint(encode_zigzag(value)); }

  // Writes the length, then the bytes.
  void write_string(std::string_view bytes) {
    write_varint(bytes.size());
    write_raw(bytes);
  }

  std::string& get_output() { return output_; }

 private:
  std::string& output_;
};

// Reads untrusted bytes. A read past the end marks the reader as failed and returns zero or an
// empty view, so a caller checks is_ok() once, after its last read.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : input_(input) {}

  bool is_ok() const { return !has_failed_; }
  bool is_at_end() const { return input_.empty(); }
  std::string_view get_remaining() const { return input_; }
  void mark_failed() {
    has_failed_ = true;
    input_ = {};
  }
  // Fails because the input has a format `version` that is newer than this build.
  void mark_unsupported(std::uint32_t version) {
    unsupported_version_ = version;
    mark_failed();
  }
  // 0 unless mark_unsupported was called.
  std::uint32_t get_unsupported_version() const { return unsupported_version_; }

  std::string_view read_raw(std::size_t size) {
    if (size > input_.size()) [[unlikely]] {
      mark_failed();
      return {};
    }
    const std::string_view bytes(input_.data(), size);
    input_.remove_prefix(size);
    return bytes;
  }

  template <typename T>
    requires std::is_trivially_copyable_v<T>
  T read_fixed() {
    T value{};
    const std::string_view bytes = read_raw(sizeof(T));
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), sizeof(T));
    return value;
  }
  std::uint8_t read_byte() { return read_fixed<std::uint8_t>(); }

  std::uint64_t read_varint() {
    if (input_.empty() || static_cast<std::uint8_t>(input_[0]) >= 0x80) return read_long_varint();
    const auto value = static_cast<std::uint8_t>(input_[0]);
    input_.remove_prefix(1);
    return value;
  }
  std::int64_t read_signed_varint() { return decode_zigzag(read_varint()); }
  std::string_view read_string() { return read_raw(read_varint()); }

 private:
  // Not inlined, so that read_varint is small enough to be.
  [[gnu::noinline]] std::uint64_t read_long_varint() {
    std::uint64_t value = 0;
    if (input_.size() >= kMaxVarintBytes) {
      // No branch depends on the length, except for whether it exceeds 8 bytes.
      std::memcpy(&value, input_.data(), sizeof(value));
      const std::uint64_t end_flags = ~value & kVarintFlags;
      value &= (end_flags - 1) ^ end_flags;
      value = (value & 0x007f007f007f007f) | (value >> 1 & 0x3f803f803f803f80);
      value = (value & 0x00003fff00003fff) | (value >> 2 & 0x0fffc0000fffc000);
      value = (value & 0xfffffff) | (value >> 4 & 0x00fffffff0000000);
      if (end_flags != 0) {
        input_.remove_prefix(static_cast<std::size_t>(std::countr_zero(end_flags)) / 8 + 1);
        return value;
      }
      const std::uint64_t ninth = static_cast<std::uint8_t>(input_[8]);
      const std::uint64_t tenth = static_cast<std::uint8_t>(input_[9]) * (ninth >> 7);
      input_.remove_prefix(9 + (ninth >> 7));
      if (tenth < 0x80) return value | (ninth & 0x7f) << 56 | tenth << 63;
      mark_failed();
      return 0;
    }
    for (std::size_t index = 0; index < input_.size(); ++index) {
      const auto byte = static_cast<std::uint8_t>(input_[index]);
      value |= static_cast<std::uint64_t>(byte & 0x7f) << (7 * index);
      if (byte >= 0x80) continue;
      input_.remove_prefix(index + 1);
      return value;
    }
    mark_failed();
    return 0;
  }

  std::string_view input_;
  bool has_failed_ = false;
  std::uint32_t unsupported_version_ = 0;
};

}  // namespace epochgraph
