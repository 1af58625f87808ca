// A sum of integers and floats without rounding error, so that it does not depend on the order in
// which partitions answer. Floats are kept as a non-overlapping expansion (Shewchuk's method).
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace epochgraph {

class ExactSum {
 public:
  void add_integer(__int128 value) { integer_sum_ += value; }
  void add_float(double value);
  // Adds the floats with these bits, several times faster than add_float.
  void add_floats(std::span<const std::int64_t> values);
  void merge_sum(const ExactSum& other);

  bool has_float() const { return has_float_; }
  __int128 get_wide_integer() const { return integer_sum_; }
  // Throws kEvaluationError if the total of the integers exceeds 64 bits.
  std::int64_t get_integer() const;
  // The total of integers and floats, divided by the positive `divisor` and rounded once.
  double get_float(std::int64_t divisor = 1) const;

  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);

 private:
  __int128 integer_sum_ = 0;
  std::vector<double> partials_;  // Finite, non-overlapping, in increasing magnitude.
  // The multiples of 2^970 in the floats, with which `partials_` could overflow.
  __int128 large_unit_count_ = 0;
  double non_finite_sum_ = 0;  // Infinities and NaNs.
  bool has_float_ = false;
};

}  // namespace epochgraph
