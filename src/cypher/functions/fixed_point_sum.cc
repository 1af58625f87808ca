#include "cypher/functions/fixed_point_sum.h"

#include <bit>
#include <cmath>

#include "base/codec.h"
#include "cypher/functions/rational.h"

namespace epochgraph {
namespace {

constexpr int kDigitShift = 5;
constexpr int kDigitBits = 1 << kDigitShift;
constexpr std::int64_t kDigitMask = (std::int64_t{1} << kDigitBits) - 1;
// Bounds the index of every digit of the square of a float.
constexpr int kMaxDigitIndex = 80;

// The value sign * magnitude * 2^exponent.
struct ScaledInteger {
  std::uint64_t magnitude;
  int exponent;
  int sign;
};

ScaledInteger split_integer(std::int64_t value) {
  const auto word = static_cast<std::uint64_t>(value);
  return {value < 0 ? -word : word, 0, value < 0 ? -1 : 1};
}

ScaledInteger split_float(std::int64_t bits) {
  constexpr int kFractionBits = 52;
  constexpr int kExponentBias = 1023;
  constexpr std::uint64_t kLeadingBit = std::uint64_t{1} << kFractionBits;
  const auto word = static_cast<std::uint64_t>(bits);
  const auto exponent = static_cast<int>(word >> kFractionBits & 0x7ff);
  return {(word & (kLeadingBit - 1)) | std::uint64_t{exponent != 0} << kFractionBits,
          std::max(exponent, 1) - kExponentBias - kFractionBits, static_cast<int>(bits >> 63) | 1};
}

ScaledInteger split_number(const Value& number) {
  return number.is_int() ? split_integer(number.get_int())
                         : split_float(std::bit_cast<std::int64_t>(number.get_float()));
}

}  // namespace

inline std::uint64_t* FixedPointSum::ensure_digits(int index, int count) {
  if (digits_.empty()) first_index_ = index;
  if (index < first_index_) [[unlikely]] {
    digits_.insert(digits_.begin(), first_index_ - index, 0);
    first_index_ = index;
  }
  const int offset = index - first_index_;
  if (offset + count > std::ssize(digits_)) [[unlikely]]
    digits_.resize(offset + count);
  return digits_.data() + offset;
}

void FixedPointSum::add_scaled(std::uint64_t magnitude, int exponent, int sign) {
  constexpr int kSpannedDigitCount = 3;
  if (magnitude == 0) return;
  std::uint64_t* digits = ensure_digits(exponent >> kDigitShift, kSpannedDigitCount);
  __uint128_t shifted = __uint128_t{magnitude} << (exponent & (kDigitBits - 1));
  for (int index = 0; index < kSpannedDigitCount; ++index, shifted >>= kDigitBits)
    digits[index] += sign * static_cast<std::int64_t>(shifted & kDigitMask);
}

void FixedPointSum::add_number(const Value& number, int sign) {
  const ScaledInteger value = split_number(number);
  add_scaled(value.magnitude, value.exponent, sign * value.sign);
}

void FixedPointSum::add_square(const Value& number, int sign) {
  const ScaledInteger value = split_number(number);
  add_wide(__uint128_t{value.magnitude} * value.magnitude, 2 * value.exponent, sign);
}

void FixedPointSum::add_wide(__uint128_t magnitude, int exponent, int sign) {
  add_scaled(static_cast<std::uint64_t>(magnitude), exponent, sign);
  add_scaled(static_cast<std::uint64_t>(magnitude >> 64), exponent + 64, sign);
}

void FixedPointSum::add_numbers(bool is_float, std::span<const std::int64_t> numbers) {
  __int128 total = 0;
  int min_exponent = 0;
  if (is_float) {
    // Floats of similar magnitude are multiples of one power of two, so they add up as integers.
    // With 53 bits of a value and 10 of the count, their sum has 125.
    constexpr int kMaxShift = 62;
    std::int64_t max_bits = 0;
    for (const std::int64_t bits : numbers) max_bits = std::max(max_bits, bits & INT64_MAX);
    min_exponent = split_float(max_bits).exponent - kMaxShift;
    for (const std::int64_t bits : numbers) {
      const auto [magnitude, exponent, sign] = split_float(bits);
      const int shift = exponent - min_exponent;
      // Zeros are common, and take the same branch as large values.
      if ((magnitude & static_cast<std::uint64_t>(std::int64_t{shift} >> 63)) != 0) [[unlikely]] {
        add_scaled(magnitude, exponent, sign);
      } else {
        total += __int128{sign * static_cast<std::int64_t>(magnitude)} *
                 static_cast<std::int64_t>(std::uint64_t{1} << (shift & 63));
      }
    }
  } else {
    for (const std::int64_t value : numbers) total += value;
  }
  if (total == 0) return;
  auto magnitude = static_cast<__uint128_t>(total < 0 ? -total : total);
  for (; is_float && (magnitude & 0xff) == 0; magnitude >>= 8) min_exponent += 8;
  add_wide(magnitude, min_exponent, total < 0 ? -1 : 1);
}

void FixedPointSum::add_squares(bool is_float, std::span<const std::int64_t> numbers) {
  __uint128_t low_total = 0;
  __uint128_t high_total = 0;
  for (const std::int64_t bits : numbers) {
    if (is_float) {
      add_square(Value::make_float(std::bit_cast<double>(bits)), 1);
      continue;
    }
    const auto square = static_cast<__uint128_t>(__int128{bits} * bits);
    low_total += static_cast<std::uint64_t>(square);
    high_total += square >> 64;
  }
  add_wide(low_total, 0, 1);
  add_wide(high_total, 64, 1);
}

void FixedPointSum::merge_sum(const FixedPointSum& other) {
  if (other.digits_.empty()) return;
  std::uint64_t* digit = ensure_digits(other.first_index_, static_cast<int>(other.digits_.size()));
  for (const std::uint64_t addend : other.digits_) *digit++ += addend;
}

Rational FixedPointSum::to_rational() const {
  return Rational::from_digits(digits_, kDigitBits, first_index_ * kDigitBits);
}

FixedPointSum::FloatTerms FixedPointSum::list_float_terms() const {
  FloatTerms terms;
  int exponent = first_index_ * kDigitBits;
  for (const std::uint64_t word : digits_) {
    const auto digit = static_cast<std::int64_t>(word);
    // Each part has at most 32 significant bits, so its conversion is exact.
    for (const std::int64_t part : {digit & kDigitMask, digit & ~kDigitMask}) {
      if (part != 0) terms.push_back(std::ldexp(static_cast<double>(part), exponent));
    }
    exponent += kDigitBits;
  }
  return terms;
}

void FixedPointSum::encode(ByteWriter& writer) const {
  encode_values(writer, first_index_, static_cast<std::uint8_t>(digits_.size()));
  for (const std::uint64_t digit : digits_)
    writer.write_signed_varint(static_cast<std::int64_t>(digit));
}

void FixedPointSum::decode(ByteReader& reader) {
  std::uint8_t digit_count = 0;
  decode_values(reader, first_index_, digit_count);
  digits_.clear();
  if (first_index_ < -kMaxDigitIndex || first_index_ > kMaxDigitIndex - digit_count)
    return reader.mark_failed();
  digits_.resize(digit_count);
  for (std::uint64_t& digit : digits_) digit = reader.read_signed_varint();
}

void Moments::merge_moments(const Moments& other) {
  count += other.count;
  sum.merge_sum(other.sum);
  square_sum.merge_sum(other.square_sum);
}

double Moments::compute_deviation(bool is_sample) const {
  if (count == 1) return 0;
  const __int128 size = count;
  const Rational total = sum.to_rational();
  const Rational variance =
      (square_sum.to_rational() * size - total * total) / (size * (is_sample ? size - 1 : size));
  return variance.is_negative() ? std::nan("") : variance.compute_square_root();
}

}  // namespace epochgraph
