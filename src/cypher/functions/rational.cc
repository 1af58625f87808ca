#include "cypher/functions/rational.h"

#include <array>
#include <charconv>
#include <cmath>
#include <limits>

#include "base/check.h"

namespace epochgraph {
namespace {

// A result is computed to about this many bits: more than a float has, fewer than a long double.
constexpr int kResultBitCount = 60;
static_assert(std::numeric_limits<long double>::digits >= 64);

// Setting the last bit of an inexact result keeps it from being rounded as a tie.
double round_to_float(std::uint64_t bits, bool is_exact, int exponent) {
  return static_cast<double>(
      std::ldexp(static_cast<long double>(is_exact ? bits : bits | 1), exponent));
}

}  // namespace

Rational Rational::from_float(double value) {
  GRAPH_CHECK(std::isfinite(value), "{} is not a rational number", value);
  constexpr int kBitCount = std::numeric_limits<double>::digits;
  int exponent = 0;
  Rational result(static_cast<std::int64_t>(std::ldexp(std::frexp(value, &exponent), kBitCount)));
  result.exponent_ = exponent - kBitCount;
  return result;
}

Rational Rational::from_shortest_decimal(double value) {
  GRAPH_CHECK(std::isfinite(value), "{} is not a rational number", value);
  std::array<char, 32> buffer{};
  std::to_chars(buffer.begin(), buffer.end(), std::fabs(value), std::chars_format::scientific);
  std::int64_t digits = 0;
  int exponent = 1;
  const char* position = buffer.data();
  for (; *position != 'e'; ++position) {
    if (*position == '.') continue;
    digits = digits * 10 + (*position - '0');
    --exponent;
  }
  exponent += std::stoi(position + 1);
  Rational result(value < 0 ? -digits : digits);
  (exponent < 0 ? result.denominator_ : result.numerator_) *=
      pow(Integer(10), static_cast<unsigned>(std::abs(exponent)));
  return result;
}

Rational Rational::from_digits(std::span<const std::uint64_t> digits, int digit_bits,
                               int exponent) {
  Rational result;
  for (std::size_t index = digits.size(); index-- > 0;) {
    result.numerator_ *= std::uint64_t{1} << digit_bits;
    result.numerator_ += static_cast<std::int64_t>(digits[index]);
  }
  result.exponent_ = exponent;
  return result;
}

Rational Rational::from_fraction_digits(std::string_view digits) {
  Rational result;
  for (const char digit : digits.substr(0, 30)) {
    result.numerator_ = result.numerator_ * 10 + (digit - '0');
    result.denominator_ *= 10;
  }
  return result;
}

Rational operator+(Rational left, const Rational& right) {
  Rational::Integer addend = right.numerator_;
  if (left.denominator_ != right.denominator_) {
    addend *= left.denominator_;
    left.numerator_ *= right.denominator_;
    left.denominator_ *= right.denominator_;
  }
  (left.exponent_ > right.exponent_ ? left.numerator_ : addend) <<=
      std::abs(left.exponent_ - right.exponent_);
  left.exponent_ = std::min(left.exponent_, right.exponent_);
  left.numerator_ += addend;
  return left;
}

Rational operator*(Rational left, const Rational& right) {
  left.numerator_ *= right.numerator_;
  left.denominator_ *= right.denominator_;
  left.exponent_ += right.exponent_;
  return left;
}

Rational operator/(Rational left, const Rational& right) {
  GRAPH_CHECK(right.numerator_ != 0, "a rational number is divided by 0");
  left.numerator_ *= right.denominator_ * right.numerator_.sign();
  left.denominator_ *= abs(right.numerator_);
  left.exponent_ -= right.exponent_;
  return left;
}

Rational::Division Rational::divide_magnitude(int unit_exponent) const {
  const int shift = exponent_ - unit_exponent;
  Division division{.divisor = denominator_ << std::max(-shift, 0)};
  divide_qr(abs(numerator_) << std::max(shift, 0), division.divisor, division.quotient,
            division.remainder);
  return division;
}

int Rational::estimate_logarithm() const {
  return static_cast<int>(msb(abs(numerator_))) - static_cast<int>(msb(denominator_)) + exponent_;
}

double Rational::to_float() const {
  if (numerator_ == 0) return 0;
  const int exponent = estimate_logarithm() - kResultBitCount;
  const Division division = divide_magnitude(exponent);
  return numerator_.sign() * round_to_float(static_cast<std::uint64_t>(division.quotient),
                                            division.remainder == 0, exponent);
}

double Rational::compute_square_root() const {
  GRAPH_CHECK(numerator_ >= 0, "the square root of a negative number is requested");
  if (numerator_ == 0) return 0;
  const int exponent = estimate_logarithm() / 2 - kResultBitCount;
  const Division division = divide_magnitude(2 * exponent);
  const auto square = static_cast<unsigned __int128>(division.quotient);
  auto root = static_cast<std::uint64_t>(std::sqrt(static_cast<long double>(square))) + 1;
  while (static_cast<unsigned __int128>(root) * root > square) --root;
  return round_to_float(
      root, division.remainder == 0 && static_cast<unsigned __int128>(root) * root == square,
      exponent);
}

__int128 Rational::to_integer(Rounding rounding) const {
  Division division = divide_magnitude(0);
  if (rounding != Rounding::kTowardZero && 2 * division.remainder > division.divisor)
    ++division.quotient;
  return numerator_.sign() * static_cast<__int128>(std::min(division.quotient, Integer(1) << 120));
}

}  // namespace epochgraph
