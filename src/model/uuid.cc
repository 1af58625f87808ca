// Converts 8 digits at a time, as the bytes of a little-endian word.
#include "model/uuid.h"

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

// The result is arbitrary if a byte is not a hexadecimal digit.
std::uint32_t parse_digits(std::uint64_t digits) {
  const std::uint64_t letter_flags = digits >> 6 & kLowBitOfEachByte;
  std::uint64_t number = __builtin_bswap64(digits + 9 * letter_flags) & 0x0f0f0f0f0f0f0f0f;
  number = (number | number >> 4) & 0x00ff00ff00ff00ff;
  number = (number | number >> 8) & 0x0000ffff0000ffff;
  return static_cast<std::uint32_t>(number | number >> 16);
}

}  // namespace

std::optional<Uuid> parse_uuid(std::string_view text) {
  if (text.size() != sizeof(UuidText)) return std::nullopt;
  std::array<std::uint32_t, 4> numbers;
  bool is_canonical = true;
#pragma GCC unroll 4
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    std::uint32_t first = 0;
    std::uint32_t second = 0;
    std::memcpy(&first, &text[kGroupOffsets[2 * index]], sizeof(first));
    std::memcpy(&second, &text[kGroupOffsets[2 * index + 1]], sizeof(second));
    const std::uint64_t digits = std::uint64_t{second} << 32 | first;
    numbers[index] = parse_digits(digits);
    is_canonical &= format_digits(numbers[index]) == digits && text[kHyphenOffsets[index]] == '-';
  }
  if (!is_canonical) return std::nullopt;
  return Uuid{std::uint64_t{numbers[0]} << 32 | numbers[1],
              std::uint64_t{numbers[2]} << 32 | numbers[3]};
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
