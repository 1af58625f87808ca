#include "cypher/functions/exact_sum.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "base/codec.h"
#include "cypher/functions/rational.h"

namespace epochgraph {
namespace {

constexpr double kLargeUnit = 0x1p970;

void write_wide_integer(ByteWriter& writer, __int128 value) {
  const auto low = static_cast<std::int64_t>(value);
  writer.write_signed_varint(low);
  writer.write_signed_varint(static_cast<std::int64_t>((value - low) >> 64));
}

__int128 read_wide_integer(ByteReader& reader) {
  const std::int64_t low = reader.read_signed_varint();
  std::int32_t high = 0;  // Enough for 2^32 extreme addends; keeps merges from overflowing.
  decode_value(reader, high);
  return (static_cast<__int128>(high) << 64) + low;
}

}  // namespace

void ExactSum::add_float(double value) {
  has_float_ = true;
  if (!(std::fabs(value) < kLargeUnit)) [[unlikely]] {
    if (!std::isfinite(value)) {
      non_finite_sum_ += value;
      return;
    }
    const double unit_count = std::trunc(value / kLargeUnit);
    large_unit_count_ += static_cast<std::int64_t>(unit_count);
    value -= unit_count * kLargeUnit;
  }
  std::size_t kept_count = 0;
  for (std::size_t index = 0; index < partials_.size(); ++index) {
    double smaller = partials_[index];
    if (std::fabs(value) < std::fabs(smaller)) std::swap(value, smaller);
    const double rounded = value + smaller;
    const double error = smaller - (rounded - value);
    if (error != 0) partials_[kept_count++] = error;
    value = rounded;
  }
  partials_.resize(kept_count);
  partials_.push_back(value);
}

// Floats of similar magnitude are multiples of one power of two, so they add up as integers.
void ExactSum::add_floats(std::span<const std::int64_t> values) {
  constexpr std::size_t kChunkSize = 1024;
  constexpr int kFractionBitCount = 52;
  constexpr int kExponentBias = 1023;
  constexpr int kMaxShift = 63;  // With 53 bits of a value and 10 of the count, a sum has 126.
  constexpr int kPartBitCount = 43;
  const auto get_exponent = [](std::int64_t bits) {
    return static_cast<int>(bits >> kFractionBitCount & 0x7ff);
  };
  for (; !values.empty(); values = values.subspan(std::min(kChunkSize, values.size()))) {
    const auto chunk = values.first(std::min(kChunkSize, values.size()));
    // Far from subnormal numbers and from overflow.
    const int max_exponent =
        std::clamp(get_exponent(std::ranges::max(chunk, {}, get_exponent)), 2 * kMaxShift, 2000);
    const int min_exponent = max_exponent - kMaxShift;
    __int128 total = 0;
    for (const std::int64_t bits : chunk) {
      const int shift = get_exponent(bits) - min_exponent;
      if (shift < 0 || shift > kMaxShift) [[unlikely]] {
        add_float(std::bit_cast<double>(bits));
        continue;
      }
      constexpr std::int64_t kLeadingBit = std::int64_t{1} << kFractionBitCount;
      const std::int64_t magnitude = (bits & (kLeadingBit - 1)) | kLeadingBit;
      total += static_cast<__int128>(bits < 0 ? -magnitude : magnitude) << shift;
    }
    has_float_ = true;
    for (int exponent = min_exponent - kExponentBias - kFractionBitCount; total != 0;
         exponent += kPartBitCount) {
      constexpr std::int64_t kPartBase = std::int64_t{1} << kPartBitCount;
      add_float(
          std::ldexp(static_cast<double>(static_cast<std::int64_t>(total % kPartBase)), exponent));
      total /= kPartBase;
    }
  }
}

void ExactSum::merge_sum(const ExactSum& other) {
  integer_sum_ += other.integer_sum_;
  large_unit_count_ += other.large_unit_count_;
  for (const double partial : other.partials_) add_float(partial);
  non_finite_sum_ += other.non_finite_sum_;
  has_float_ |= other.has_float_;
}

std::int64_t ExactSum::get_integer() const {
  if (integer_sum_ != static_cast<std::int64_t>(integer_sum_)) {
    throw_error(ErrorCode::kEvaluationError, "integer overflow: sum() exceeds 64 bits");
  }
  return static_cast<std::int64_t>(integer_sum_);
}

double ExactSum::get_float(std::int64_t divisor) const {
  if (non_finite_sum_ != 0) return non_finite_sum_;
  // One operation on two exact floats is rounded once.
  constexpr std::int64_t kMaxExactInteger = std::int64_t{1} << 53;
  if (!has_float_ &&
      std::max({integer_sum_, -integer_sum_, __int128{divisor}}) <= kMaxExactInteger) {
    return static_cast<double>(integer_sum_) / static_cast<double>(divisor);
  }
  if (integer_sum_ == 0 && large_unit_count_ == 0 && divisor == 1 && partials_.size() <= 2) {
    return std::accumulate(partials_.begin(), partials_.end(), 0.0);
  }
  Rational total = integer_sum_;
  for (const double partial : partials_) total = std::move(total) + Rational::from_float(partial);
  if (large_unit_count_ != 0) total = total + Rational::from_float(kLargeUnit) * large_unit_count_;
  return (total / divisor).to_float();
}

void ExactSum::encode(ByteWriter& writer) const {
  write_wide_integer(writer, integer_sum_);
  encode_value(writer, has_float_);
  if (!has_float_) return;
  encode_value(writer, partials_);
  write_wide_integer(writer, large_unit_count_);
  encode_value(writer, non_finite_sum_);
}

void ExactSum::decode(ByteReader& reader) {
  integer_sum_ = read_wide_integer(reader);
  decode_value(reader, has_float_);
  if (!has_float_) return;
  decode_value(reader, partials_);
  large_unit_count_ = read_wide_integer(reader);
  decode_value(reader, non_finite_sum_);
}

}  // namespace epochgraph
