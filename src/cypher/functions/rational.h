// Exact arithmetic, for results that are rounded only once. Internal to this module.
#pragma once

#include <boost/multiprecision/cpp_int.hpp>
#include <span>
#include <string_view>

namespace epochgraph {

// Fractions are not reduced, so only sums of integers and floats stay small over many operations.
class Rational {
 public:
  Rational(__int128 integer = 0) : numerator_(integer) {}
  // `value` is finite.
  static Rational from_float(double value);
  // The shortest decimal that reads back as the finite `value`: 0.3 is 3/10.
  static Rational from_shortest_decimal(double value);
  // The fraction that has `digits` after the decimal point. Digits past the 30th are ignored.
  static Rational from_fraction_digits(std::string_view digits);
  // The sum of digits[i] * 2^(exponent + i * digit_bits). The digits are signed.
  static Rational from_digits(std::span<const std::uint64_t> digits, int digit_bits, int exponent);

  friend Rational operator+(Rational left, const Rational& right);
  friend Rational operator-(const Rational& left, const Rational& right) {
    return left + right * -1;
  }
  friend Rational operator*(Rational left, const Rational& right);
  // `right` is not 0.
  friend Rational operator/(Rational left, const Rational& right);

  bool is_negative() const { return numerator_ < 0; }
  // The nearest float.
  double to_float() const;
  // The float nearest to the square root. Requires a value of at least 0.
  double compute_square_root() const;

  enum class Rounding : std::uint8_t { kTowardZero, kNearestWithTiesTowardZero };
  // Saturates at a magnitude of 2^120.
  __int128 to_integer(Rounding rounding) const;

 private:
  using Integer = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>,
                                                boost::multiprecision::et_off>;
  struct Division {
    Integer quotient;
    Integer remainder;
    Integer divisor;
  };
  // Of the magnitude, in units of 2^unit_exponent.
  Division divide_magnitude(int unit_exponent) const;
  // The base 2 logarithm of a magnitude other than 0, with an error below 1.
  int estimate_logarithm() const;

  // The value is numerator_ / denominator_ * 2^exponent_. Invariant: denominator_ > 0.
  Integer numerator_;
  Integer denominator_ = 1;
  int exponent_ = 0;
};

}  // namespace epochgraph
