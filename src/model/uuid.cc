// Formats 8 digits at a time, as the bytes of a little-endian word, and parses 16 as a vector.
#include "model/uuid.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace epochgraph {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::uint64_t kLowBitOfEachByte = 0x0101010101010101;
// The offsets in the text of the groups of 4 digits, and of the hyphens.
constexpr std::array<std::size_t, 8> kGroupOffsets{0, 4, 9, 14, 19, 24, 28, 32};
constexpr std::array<std::size_t, 4> kHyphenOffsets{8, 13, 18, 23};

std::uint64_t format_digits(std::uint32_t number) {
  std::uint64_t nibbles = number;
  nibbles = (nibbles | nibbles << 16) & 0x0000ffff0000ffff;
  nibbles = (nibbles | nibbles << 8) & 0x00ff00ff00ff00ff;
  nibbles = (nibbles | nibbles << 4) & 0x0f0f0f0f0f0f0f0f;
  const std::uint64_t letter_flags = (nibbles + 6 * kLowBitOfEachByte) >> 4 & kLowBitOfEachByte;
  return __builtin_bswap64(nibbles + '0' * kLowBitOfEachByte + ('a' - '0' - 10) * letter_flags);
}

using ByteVector [[gnu::vector_size(16)]] = std::uint8_t;
using PairVector [[gnu::vector_size(16)]] = std::uint16_t;

ByteVector load_vector(const char* text) {
  ByteVector bytes;
  std::memcpy(&bytes, text, sizeof(bytes));
  return bytes;
}

// Each even byte of the result is the number of two digits. Sets a bit of `errors` unless all of
// `digits` are lowercase hexadecimal digits.
ByteVector parse_digits(ByteVector digits, ByteVector& errors) {
  const auto is_digit = std::bit_cast<ByteVector>(digits - '0' <= 9);
  const auto is_letter = std::bit_cast<ByteVector>(digits - 'a' <= 5);
  errors |= ~(is_digit | is_letter);
  const auto nibbles = std::bit_cast<PairVector>((digits & 15) + (is_letter & 9));
  return std::bit_cast<ByteVector>(nibbles << 4 | nibbles >> 8);
}

}  // namespace

std::optional<Uuid> parse_uuid(std::string_view text) {
  if (text.size() != sizeof(UuidText)) return std::nullopt;
  const ByteVector first = load_vector(text.data());
  const ByteVector middle = load_vector(text.data() + 16);
  const ByteVector last = load_vector(text.data() + 20);
  ByteVector errors{};
  const ByteVector high = parse_digits(
      __builtin_shufflevector(first, middle, 0, 1, 2, 3, 4, 5, 6, 7, 9, 10, 11, 12, 14, 15, 16, 17),
      errors);
  const ByteVector low = parse_digits(__builtin_shufflevector(middle, last, 3, 4, 5, 6, 20, 21, 22,
                                                              23, 24, 25, 26, 27, 28, 29, 30, 31),
                                      errors);
  const auto error_words = std::bit_cast<std::array<std::uint64_t, 2>>(errors);
  const auto is_hyphen = [&](std::size_t offset) { return text[offset] == '-'; };
  if ((error_words[0] | error_words[1]) != 0 || !std::ranges::all_of(kHyphenOffsets, is_hyphen))
    return std::nullopt;
  const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(__builtin_shufflevector(
      high, low, 14, 12, 10, 8, 6, 4, 2, 0, 30, 28, 26, 24, 22, 20, 18, 16));
  return Uuid{words[0], words[1]};
}

std::string_view format_uuid(const Uuid& uuid, UuidText& buffer) {
  const std::array numbers{uuid.high >> 32, uuid.high, uuid.low >> 32, uuid.low};
#pragma GCC unroll 4
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    const auto groups = std::bit_cast<std::array<std::uint32_t, 2>>(
        format_digits(static_cast<std::uint32_t>(numbers[index])));
    std::memcpy(&buffer[kGroupOffsets[2 * index]], &groups.front(), sizeof(std::uint32_t));
    std::memcpy(&buffer[kGroupOffsets[2 * index + 1]], &groups.back(), sizeof(std::uint32_t));
    buffer[kHyphenOffsets[index]] = '-';
  }
  return {buffer.data(), buffer.size()};
}

}  // namespace epochgraph
