// A compact state of count, sum, avg, min, max, stDev or stDevP, from which a value can also be
// subtracted. An AggregateState gets the same result from it as from its values. It raises no
// error. Threads: unlike an AggregateState, it shares no memory, so it may pass between threads.
#pragma once

#include <cmath>
#include <variant>

#include "cypher/functions/aggregates.h"
#include "cypher/functions/fixed_point_sum.h"

namespace epochgraph {

class PartialAggregate {
 public:
  static bool supports_function(AggregateFunction function);
  // `value` is not null. False if only an AggregateState can aggregate it, or would raise an error.
  static bool supports_value(AggregateFunction function, const Value& value);
  static bool supports_float(double value) { return std::fabs(value) < 0x1p900; }

  // Requires supports_function(function).
  explicit PartialAggregate(AggregateFunction function);

  // These two require supports_value.
  void add_value(const Value& value) { update_state(value, 1); }
  // As add_value for at most FixedPointSum::kMaxBatchSize values, given as Scalar::bits. `type` is
  // not kString; a count ignores it.
  void add_scalars(ScalarType type, std::span<const std::int64_t> values);
  // `value` has been added. Returns false, and leaves the state invalid, if it was the only
  // occurrence of the minimum or the maximum.
  bool subtract_value(const Value& value) { return update_state(value, -1); }
  // The arguments of these two have the same function. `state` is not distinct.
  void merge_aggregate(const PartialAggregate& other);
  void add_to_state(AggregateState& state) const;

  AggregateFunction get_function() const { return function_; }
  std::size_t measure_heap() const;

 private:
  struct Sum {
    __int128 integer_sum = 0;
    FixedPointSum float_sum;
    std::int64_t float_count = 0;
    std::unique_ptr<DurationTotal> durations;
  };
  struct Extreme {
    // `other` occurs `count` more times.
    void include_value(const Value& other, std::int64_t count);

    bool is_minimum = false;
    Value value;  // Inline.
    std::int64_t occurrence_count = 0;
  };

  bool update_state(const Value& value, int sign);

  AggregateFunction function_;
  std::int64_t count_ = 0;
  std::variant<std::monostate, Sum, Extreme, std::unique_ptr<Moments>> state_;
};

}  // namespace epochgraph
