#include "cypher/exact_sum.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/codec.h"

namespace epochgraph {

void ExactSum::add_float(double value) {
  has_float_ = true;
  std::size_t kept_count = 0;
  for (std::size_t index = 0; index < partials_.size() && std::isfinite(value); ++index) {
    double smaller = partials_[index];
    if (std::fabs(value) < std::fabs(smaller)) std::swap(value, smaller);
    const double rounded = value + smaller;
    const double error = smaller - (rounded - value);
    if (error != 0) partials_[kept_count++] = error;
    value = rounded;
  }
  if (!std::isfinite(value)) {
    non_finite_sum_ += value;
    partials_.clear();
    return;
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

double ExactSum::get_float() const {
  ExactSum total = *this;
  for (__int128 remainder = integer_sum_; remainder != 0;) {
    const auto part = static_cast<double>(remainder);
    total.add_float(part);
    remainder -= static_cast<__int128>(part);
  }
  if (total.non_finite_sum_ != 0) return total.non_finite_sum_;

  // Adds from the largest partial until one addition is inexact. If that was a tie, the sign of
  // the remaining partials decides the rounding.
  std::vector<double>& partials = total.partials_;
  double result = 0;
  double error = 0;
  for (; !partials.empty() && error == 0; partials.pop_back()) {
    const double rounded = result + partials.back();
    error = partials.back() - (rounded - result);
    result = rounded;
  }
  if (!partials.empty() && (error < 0) == (partials.back() < 0)) {
    const double neighbor = result + 2 * error;
    if (neighbor - result == 2 * error) return neighbor;
  }
  return result;
}

void ExactSum::encode(ByteWriter& writer) const {
  const auto low = static_cast<std::int64_t>(integer_sum_);
  writer.write_signed_varint(low);
  writer.write_signed_varint(static_cast<std::int64_t>((integer_sum_ - low) >> 64));
  encode_value(writer, has_float_);
  if (!has_float_) return;
  encode_value(writer, partials_);
  encode_value(writer, non_finite_sum_);
}

void ExactSum::decode(ByteReader& reader) {
  const std::int64_t low = reader.read_signed_varint();
  std::int32_t high = 0;  // Enough for 2^32 extreme addends; keeps merges from overflowing.
  decode_value(reader, high);
  integer_sum_ = (static_cast<__int128>(high) << 64) + low;
  decode_value(reader, has_float_);
  if (!has_float_) return;
  decode_value(reader, partials_);
  decode_value(reader, non_finite_sum_);
}

}  // namespace epochgraph
