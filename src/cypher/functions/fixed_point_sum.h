// An exact sum of numbers or of their squares, from which an addend can also be subtracted. It is a
// fixed-point number in 32-bit digits whose carries are never propagated, so it holds up to 2^31
// addends. It has only the digits that its addends have touched.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "cypher/value/value.h"

namespace epochgraph {

class Rational;

class FixedPointSum {
 public:
  using FloatTerms = absl::InlinedVector<double, 8>;
  static constexpr std::size_t kMaxBatchSize = 1024;

  // `number` is an int or a finite float, and `sign` is 1 or -1.
  void add_number(const Value& number, int sign);
  void add_square(const Value& number, int sign);
  // These add at most kMaxBatchSize ints or finite floats, given as Scalar::bits.
  void add_numbers(bool is_float, std::span<const std::int64_t> numbers);
  void add_squares(bool is_float, std::span<const std::int64_t> numbers);
  void merge_sum(const FixedPointSum& other);

  Rational to_rational() const;
  // Floats whose exact sum is this one. Requires that it has no squares, and no addend above 2^900.
  FloatTerms list_float_terms() const;
  std::size_t measure_heap() const {
    return digits_.capacity() > kInlineDigitCount ? digits_.capacity() * sizeof(digits_[0]) : 0;
  }

  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);

 private:
  static constexpr std::size_t kInlineDigitCount = 6;

  // Adds sign * magnitude * 2^exponent.
  void add_scaled(std::uint64_t magnitude, int exponent, int sign);
  void add_wide(__uint128_t magnitude, int exponent, int sign);
  // Returns the digit `index`, which `count` - 1 further digits follow.
  std::uint64_t* ensure_digits(int index, int count);

  // Signed, but stored without a sign so that malformed input cannot overflow them.
  absl::InlinedVector<std::uint64_t, kInlineDigitCount> digits_;
  std::int32_t first_index_ = 0;  // The first digit counts units of 2^(32 * first_index_).
};

// What a standard deviation needs of some finite numbers.
struct Moments {
  void add_number(const Value& number, int sign) {
    count += sign;
    sum.add_number(number, sign);
    square_sum.add_square(number, sign);
  }
  // As FixedPointSum::add_numbers.
  void add_numbers(bool is_float, std::span<const std::int64_t> numbers) {
    count += std::ssize(numbers);
    sum.add_numbers(is_float, numbers);
    square_sum.add_squares(is_float, numbers);
  }
  void merge_moments(const Moments& other);
  // Rounded once. Requires a positive `count`. NaN if no numbers have these moments.
  double compute_deviation(bool is_sample) const;

  std::int64_t count = 0;
  FixedPointSum sum;
  FixedPointSum square_sum;
};

}  // namespace epochgraph
