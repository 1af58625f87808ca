#include "cypher/functions/partial_aggregate.h"

#include <algorithm>
#include <numeric>

namespace epochgraph {
namespace {

using enum AggregateFunction;
using MomentsPtr = std::unique_ptr<Moments>;

void add_durations(std::unique_ptr<DurationTotal>& total, const DurationTotal& addend, int sign) {
  if (!total) total = std::make_unique<DurationTotal>();
  total->count += sign * addend.count;
  for (std::size_t index = 0; index < addend.components.size(); ++index)
    total->components[index] += sign * addend.components[index];
}

}  // namespace

bool PartialAggregate::supports_function(AggregateFunction function) {
  return function <= kMax || function == kStDev || function == kStDevP;
}

bool PartialAggregate::supports_value(AggregateFunction function, const Value& value) {
  if (function <= kCount || value.is_int()) return true;
  if (value.is_float()) return supports_float(value.get_float());
  if (function <= kAvg) return value.is_duration();
  return function <= kMax && value.get_byte_size() == sizeof(Value);
}

PartialAggregate::PartialAggregate(AggregateFunction function) : function_(function) {
  if (function == kSum || function == kAvg) state_ = Sum();
  if (function == kMin || function == kMax) state_ = Extreme{function == kMin};
  if (function == kStDev || function == kStDevP) state_ = std::make_unique<Moments>();
}

void PartialAggregate::Extreme::include_value(const Value& other, std::int64_t count) {
  if (other.has_same_bits(value)) {
    occurrence_count += count;
  } else if (count > 0 && (value.is_null() || is_ordered_before(other, value) == is_minimum)) {
    value = other;
    occurrence_count = count;
  }
}

bool PartialAggregate::update_state(const Value& value, int sign) {
  count_ += sign;
  if (auto* sum = std::get_if<Sum>(&state_)) {
    if (value.is_int()) {
      sum->integer_sum += __int128{value.get_int()} * sign;
    } else if (value.is_float()) {
      sum->float_sum.add_number(value, sign);
      sum->float_count += sign;
    } else {
      const auto [months, days, seconds, nanoseconds] = value.get_duration();
      add_durations(sum->durations, {1, {months, days, seconds, nanoseconds}}, sign);
    }
  } else if (auto* moments = std::get_if<MomentsPtr>(&state_)) {
    (*moments)->add_number(value, sign);
  } else if (auto* extreme = std::get_if<Extreme>(&state_)) {
    extreme->include_value(value, sign);
    if (count_ == 0) *extreme = {extreme->is_minimum};
    return count_ == 0 || extreme->occurrence_count > 0;
  }
  return true;
}

void PartialAggregate::add_scalars(ScalarType type, std::span<const std::int64_t> values) {
  if (values.empty()) return;
  count_ += std::ssize(values);
  const bool is_float = type == ScalarType::kFloat;
  if (auto* sum = std::get_if<Sum>(&state_)) {
    if (is_float) {
      sum->float_sum.add_numbers(true, values);
      sum->float_count += std::ssize(values);
    } else {
      sum->integer_sum += std::accumulate(values.begin(), values.end(), __int128{0});
    }
  } else if (auto* moments = std::get_if<MomentsPtr>(&state_)) {
    (*moments)->add_numbers(is_float, values);
  } else if (auto* extreme = std::get_if<Extreme>(&state_)) {
    const std::int64_t bits = find_extreme_scalar(extreme->is_minimum, type, values);
    extreme->include_value(Value::from_scalar({type, bits, {}}), std::ranges::count(values, bits));
  }
}

void PartialAggregate::merge_aggregate(const PartialAggregate& other) {
  count_ += other.count_;
  if (auto* sum = std::get_if<Sum>(&state_)) {
    const Sum& addend = std::get<Sum>(other.state_);
    sum->integer_sum += addend.integer_sum;
    sum->float_sum.merge_sum(addend.float_sum);
    sum->float_count += addend.float_count;
    if (addend.durations) add_durations(sum->durations, *addend.durations, 1);
  } else if (auto* moments = std::get_if<MomentsPtr>(&state_)) {
    (*moments)->merge_moments(*std::get<MomentsPtr>(other.state_));
  } else if (auto* extreme = std::get_if<Extreme>(&state_)) {
    const auto& addend = std::get<Extreme>(other.state_);
    extreme->include_value(addend.value, addend.occurrence_count);
  }
}

void PartialAggregate::add_to_state(AggregateState& state) const {
  if (count_ == 0) return;
  if (const auto* sum = std::get_if<Sum>(&state_)) {
    const std::int64_t duration_count = sum->durations ? sum->durations->count : 0;
    state.add_total(ScalarType::kInt, count_ - sum->float_count - duration_count, sum->integer_sum,
                    {});
    state.add_total(ScalarType::kFloat, sum->float_count, 0, sum->float_sum.list_float_terms());
    if (duration_count > 0) state.add_durations(*sum->durations);
  } else if (const auto* moments = std::get_if<MomentsPtr>(&state_)) {
    state.add_moments(**moments);
  } else if (const auto* extreme = std::get_if<Extreme>(&state_)) {
    state.add_value(extreme->value);
  } else {
    state.add_rows(count_);
  }
}

std::size_t PartialAggregate::measure_heap() const {
  if (const auto* sum = std::get_if<Sum>(&state_))
    return sum->float_sum.measure_heap() + (sum->durations ? sizeof(DurationTotal) : 0);
  const auto* moments = std::get_if<MomentsPtr>(&state_);
  if (moments == nullptr) return 0;
  return sizeof(Moments) + (*moments)->sum.measure_heap() + (*moments)->square_sum.measure_heap();
}

}  // namespace epochgraph
