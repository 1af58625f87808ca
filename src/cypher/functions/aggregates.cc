#include "cypher/functions/aggregates.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/codec.h"
#include "cypher/functions/exact_sum.h"
#include "cypher/functions/fixed_point_sum.h"
#include "cypher/functions/number_histogram.h"
#include "cypher/functions/rational.h"
#include "cypher/value/comparison.h"
#include "cypher/value/duration.h"
#include "cypher/value/unicode.h"

namespace epochgraph {
namespace {

using enum AggregateFunction;

constexpr auto kFunctionNames =
    std::to_array<std::string_view>({"count", "count", "sum", "avg", "min", "max", "collect",
                                     "stDev", "stDevP", "percentileCont", "percentileDisc"});
// Up to this many distinct values are searched linearly, without a hash table.
constexpr std::size_t kMaxUnindexedCount = 8;
constexpr std::size_t kDurationComponentCount = 4;

bool is_percentile(AggregateFunction function) {
  return function == kPercentileCont || function == kPercentileDisc;
}

bool is_statistic(AggregateFunction function) {
  return is_percentile(function) || function == kStDev || function == kStDevP;
}

[[noreturn]] void throw_argument_error(AggregateFunction function, const Value& value) {
  throw_error(ErrorCode::kEvaluationError, "type error: {}() cannot aggregate {}",
              get_function_name(function), get_type_name(value.get_type()));
}

void check_percentile(const Value& percentile) {
  if (!percentile.is_number() || !(percentile.get_number() >= 0 && percentile.get_number() <= 1)) {
    throw_error(ErrorCode::kEvaluationError, "a percentile must be a number from 0.0 to 1.0");
  }
}

bool is_finite(const Value& number) { return std::isfinite(number.get_number()); }

Rational convert_to_rational(const Value& number) {
  return number.is_int() ? Rational(number.get_int()) : Rational::from_float(number.get_float());
}

// Of `values` and the numbers of `moments`.
Value compute_deviation(std::span<const Value> values, Moments moments, bool is_sample) {
  if (values.empty() && moments.count == 0) return {};
  if (std::ssize(values) + moments.count == 1) return Value::make_float(0);
  for (const Value& value : values) {
    if (!is_finite(value)) return Value::make_float(std::nan(""));
    moments.add_number(value, 1);
  }
  return Value::make_float(moments.compute_deviation(is_sample));
}

// `select_rank` returns the value at an index of the `value_count` sorted values.
Value compute_percentile(std::uint64_t value_count, double percentile, bool is_continuous,
                         const auto& select_rank) {
  if (value_count == 0) return {};
  const auto select_value = [&](double rank) {
    return select_rank(static_cast<std::uint64_t>(rank));
  };
  const auto scale = static_cast<double>(value_count - (is_continuous ? 1 : 0));
  // The product is inexact (0.07 * 100 is above 7), so the quotient decides on which side it is.
  const double nearest_rank = std::round(percentile * scale);
  const double nearest_percentile = scale == 0 ? percentile : nearest_rank / scale;
  const double upper_rank = nearest_rank + (nearest_percentile < percentile ? 1 : 0);
  if (!is_continuous) return select_value(std::max(upper_rank - 1, 0.0));
  const Value upper = select_value(upper_rank);
  if (nearest_percentile == percentile) return Value::make_float(upper.get_number());
  const Value lower = select_value(upper_rank - 1);
  if (!is_finite(lower) || !is_finite(upper))
    return Value::make_float(lower.get_number() + upper.get_number());
  const Rational lower_weight =
      Rational::from_float(upper_rank) -
      Rational::from_shortest_decimal(percentile) * Rational::from_float(scale);
  return Value::make_float(
      (convert_to_rational(lower) * lower_weight + convert_to_rational(upper) * (1 - lower_weight))
          .to_float());
}

}  // namespace

bool is_ordered_before(const Value& left, const Value& right) {
  const int order = compare_for_ordering(left, right);
  return (order != 0 ? order : compare_representations(left, right)) < 0;
}

std::int64_t find_extreme_scalar(bool is_minimum, ScalarType type,
                                 std::span<const std::int64_t> values) {
  const auto find_extreme = [&](auto get_key) {
    return is_minimum ? std::ranges::min(values, {}, get_key)
                      : std::ranges::max(values, {}, get_key);
  };
  if (type != ScalarType::kFloat) return find_extreme(std::identity());
  return find_extreme(
      [](std::int64_t bits) { return std::pair(std::bit_cast<double>(bits), bits); });
}

struct AggregateState::Sum {
  ExactSum numbers;
  std::vector<ExactSum> duration_components;  // Empty, or one per field of DurationValue.
  std::int64_t duration_count = 0;

  void add_duration(const DurationValue& duration) {
    duration_components.resize(kDurationComponentCount);
    duration_components[0].add_integer(duration.months);
    duration_components[1].add_integer(duration.days);
    duration_components[2].add_integer(duration.seconds);
    duration_components[3].add_integer(duration.nanoseconds);
    ++duration_count;
  }

  void merge_sum(const Sum& other) {
    numbers.merge_sum(other.numbers);
    duration_components.resize(
        std::max(duration_components.size(), other.duration_components.size()));
    for (std::size_t index = 0; index < other.duration_components.size(); ++index) {
      duration_components[index].merge_sum(other.duration_components[index]);
    }
    duration_count += other.duration_count;
  }

  Value get_result(AggregateFunction function, std::int64_t count) const {
    if (duration_count > 0) {
      if (duration_count != count) {
        throw_error(ErrorCode::kEvaluationError, "type error: {}() mixes numbers and durations",
                    get_function_name(function));
      }
      const auto get_total = [&](int index) {
        return duration_components[index].get_wide_integer();
      };
      const __int128 nanos = get_total(2) * kNanosPerSecond + get_total(3);
      return Value::make_duration(
          function == kSum ? make_duration_value(get_total(0), get_total(1), nanos)
                           : compute_mean_duration(get_total(0), get_total(1), nanos, count));
    }
    if (function == kAvg) return Value::make_float(numbers.get_float(count));
    return numbers.has_float() ? Value::make_float(numbers.get_float())
                               : Value::make_int(numbers.get_integer());
  }
};

struct AggregateState::Collection {
  std::vector<Value> values;  // In arrival order.
  absl::flat_hash_map<Value, std::size_t, ValueHash, ValueEquivalence> index;
  std::size_t byte_size = 0;
  // Empty, or further ints and floats of a percentile. Only add_scalars starts them, which no plan
  // of a cluster version below 4 calls for a percentile.
  std::vector<NumberHistogram> histograms;
  std::unique_ptr<Moments> moments;  // Null, or further numbers of a standard deviation.

  NumberHistogram& ensure_histogram(bool is_float) {
    if (histograms.empty())
      histograms = {NumberHistogram(ScalarType::kInt), NumberHistogram(ScalarType::kFloat)};
    return histograms[is_float ? 1 : 0];
  }

  // Returns the kept value that is equivalent to `value`. If there is none, the caller appends it.
  Value* register_value(const Value& value) {
    if (values.size() < kMaxUnindexedCount) {
      const auto kept = std::ranges::find_if(
          values, [&](const Value& candidate) { return are_equivalent(candidate, value); });
      return kept == values.end() ? nullptr : &*kept;
    }
    for (std::size_t position = index.size(); position < values.size(); ++position) {
      index.emplace(values[position], position);
    }
    const auto [entry, is_new] = index.try_emplace(value, values.size());
    return is_new ? nullptr : &values[entry->second];
  }
};

std::optional<AggregateFunction> find_aggregate_function(std::string_view name) {
  for (auto index = static_cast<std::size_t>(kCount); index < kFunctionNames.size(); ++index) {
    if (are_equal_ignoring_case(name, kFunctionNames[index])) {
      return static_cast<AggregateFunction>(index);
    }
  }
  return std::nullopt;
}

std::string_view get_function_name(AggregateFunction function) {
  return kFunctionNames[static_cast<std::size_t>(function)];
}

void AggregateState::Deleter::operator()(Sum* sum) const { delete sum; }
void AggregateState::Deleter::operator()(Collection* collection) const { delete collection; }

bool AggregateState::keeps_values() const {
  return is_distinct_ || function_ == kCollect || is_statistic(function_);
}

AggregateState::Collection& AggregateState::ensure_collection() {
  if (!collection_) {
    collection_.reset(new Collection());
    collection_->values.reserve(kMaxUnindexedCount);
  }
  return *collection_;
}

void AggregateState::set_percentile(const Value& percentile) {
  check_percentile(percentile);
  // If the percentile differs between rows, the smallest is used, whatever their order.
  if (operand_.is_null() || is_ordered_before(percentile, operand_)) operand_ = percentile;
}

// It reorders the collection, which changes no result.
Value AggregateState::select_percentile() const {
  if (!collection_) return {};
  const auto compute_from = [&](std::uint64_t value_count, const auto& select_rank) {
    return compute_percentile(value_count, operand_.get_number(), function_ == kPercentileCont,
                              select_rank);
  };
  std::uint64_t value_count = collection_->values.size();
  for (const NumberHistogram& histogram : collection_->histograms)
    value_count += histogram.get_value_count();
  struct Entry {
    Value value;
    std::uint64_t count;
  };
  std::vector<Entry> entries;
  for (NumberHistogram& histogram : collection_->histograms) {
    if (histogram.get_value_count() == value_count)
      return compute_from(value_count,
                          [&](std::uint64_t rank) { return histogram.select_value(rank); });
    histogram.visit_entries(
        [&](const Value& value, std::uint64_t count) { entries.push_back({value, count}); });
  }
  for (const Value& value : collection_->values) entries.push_back({value, 1});
  const auto is_less = [](const Entry& left, const Entry& right) {
    return is_ordered_before(left.value, right.value);
  };
  return compute_from(value_count, [&](std::uint64_t rank) {
    return select_weighted_entry(std::span(entries), value_count, rank, is_less).value;
  });
}

void AggregateState::keep_value(const Value& value) {
  if (is_statistic(function_) && !value.is_number()) throw_argument_error(function_, value);
  ensure_collection();
  if (Value* const kept = is_distinct_ ? collection_->register_value(value) : nullptr) {
    // The rows of collect() arrive in a defined order.
    if (function_ != kCollect && compare_representations(value, *kept) < 0) *kept = value;
    return;
  }
  collection_->values.push_back(value);
  collection_->byte_size += value.get_byte_size();
}

AggregateState::Sum& AggregateState::ensure_sum() {
  if (!sum_) sum_.reset(new Sum());
  return *sum_;
}

void AggregateState::add_integer(std::int64_t addend) {
  if (std::int64_t total = 0; !__builtin_add_overflow(integer_sum_, addend, &total)) {
    integer_sum_ = total;
  } else {
    ensure_sum().numbers.add_integer(addend);
  }
}

void AggregateState::fold_value(const Value& value) {
  ++count_;
  if (function_ == kMin || function_ == kMax) {
    if (operand_.is_null() || is_ordered_before(value, operand_) == (function_ == kMin)) {
      operand_ = value;
    }
  } else if (function_ == kSum || function_ == kAvg) {
    if (value.is_int()) {
      add_integer(value.get_int());
    } else if (value.is_float()) {
      ensure_sum().numbers.add_float(value.get_float());
    } else if (value.is_duration()) {
      ensure_sum().add_duration(value.get_duration());
    } else {
      throw_argument_error(function_, value);
    }
  }
}

void AggregateState::add_value(const Value& value, const Value& percentile) {
  if (value.is_null() && function_ != kCountRows) return;
  if (is_percentile(function_)) set_percentile(percentile);
  keeps_values() ? keep_value(value) : fold_value(value);
}

void AggregateState::add_scalars(ScalarType type, std::span<const std::int64_t> values,
                                 const Value& percentile) {
  if (values.empty()) return;
  const bool is_sum = !is_distinct_ && (function_ == kSum || function_ == kAvg);
  if (function_ == kMin || function_ == kMax) {
    add_value(Value::from_scalar({type, find_extreme_scalar(function_ == kMin, type, values), {}}));
  } else if (function_ == kCount && !is_distinct_) {
    count_ += std::ssize(values);
  } else if (is_sum && type == ScalarType::kInt) {
    count_ += std::ssize(values);
    for (const std::int64_t value : values) add_integer(value);
  } else if (is_sum && type == ScalarType::kFloat) {
    count_ += std::ssize(values);
    ensure_sum().numbers.add_floats(values);
  } else if (is_percentile(function_) && !is_distinct_ &&
             (type == ScalarType::kInt || type == ScalarType::kFloat)) {
    set_percentile(percentile);
    ensure_collection().ensure_histogram(type == ScalarType::kFloat).add_values(values);
  } else if (is_statistic(function_) && !is_distinct_ && values.size() > kMaxUnindexedCount) {
    // No plan of a cluster version below 4 calls this for a standard deviation.
    Moments moments;
    while (type == ScalarType::kInt && !values.empty()) {
      const std::size_t count = std::min(values.size(), FixedPointSum::kMaxBatchSize);
      moments.add_numbers(false, values.first(count));
      values = values.subspan(count);
    }
    for (const std::int64_t bits : values) {
      const Value value = Value::from_scalar({type, bits, {}});
      value.is_number() && is_finite(value) ? moments.add_number(value, 1) : keep_value(value);
    }
    add_moments(moments);
  } else {
    for (const std::int64_t bits : values)
      add_value(Value::from_scalar({type, bits, {}}), percentile);
  }
}

void AggregateState::add_total(ScalarType type, std::uint64_t count, __int128 integer_sum,
                               std::span<const double> float_terms) {
  if (count == 0) return;
  GRAPH_CHECK(function_ <= kAvg && !is_distinct_, "{}() gets a total",
              get_function_name(function_));
  count_ += static_cast<std::int64_t>(count);
  if (function_ == kCount) return;
  if (type == ScalarType::kFloat) {
    ensure_sum().numbers.add_float(0);  // The result is a float even without terms.
    for (const double term : float_terms) sum_->numbers.add_float(term);
  } else if (integer_sum == static_cast<std::int64_t>(integer_sum)) {
    add_integer(static_cast<std::int64_t>(integer_sum));
  } else {
    ensure_sum().numbers.add_integer(integer_sum);
  }
}

void AggregateState::add_durations(const DurationTotal& total) {
  Sum& sum = ensure_sum();
  sum.duration_components.resize(kDurationComponentCount);
  for (std::size_t index = 0; index < kDurationComponentCount; ++index)
    sum.duration_components[index].add_integer(total.components[index]);
  sum.duration_count += total.count;
  count_ += total.count;
}

void AggregateState::add_moments(const Moments& moments) {
  std::unique_ptr<Moments>& total = ensure_collection().moments;
  if (!total) total = std::make_unique<Moments>();
  total->merge_moments(moments);
}

Value AggregateState::compute_result() const {
  if (function_ == kMin || function_ == kMax) return operand_;
  if (!keeps_values()) {
    if (function_ == kSum && !sum_) return Value::make_int(integer_sum_);
    if (count_ <= 0) return {};
    Sum total = sum_ ? *sum_ : Sum();
    total.numbers.add_integer(integer_sum_);
    return total.get_result(function_, count_);
  }
  const std::vector<Value> no_values;
  const std::vector<Value>& values = collection_ ? collection_->values : no_values;
  if (function_ == kCount) return Value::make_int(count_ + std::ssize(values));
  if (function_ == kCollect) return Value::make_list(values);
  if (is_percentile(function_)) return select_percentile();
  if (is_statistic(function_)) {
    return compute_deviation(
        values, collection_ && collection_->moments ? *collection_->moments : Moments(),
        function_ == kStDev);
  }
  AggregateState total(function_, false);
  for (const Value& value : values) total.fold_value(value);
  return total.get_result();
}

void AggregateState::encode_values(ByteWriter& writer) const {
  if (function_ == kMin || function_ == kMax || is_percentile(function_)) operand_.encode(writer);
  if (keeps_values()) {
    if (function_ == kCount) writer.write_varint(count_);
    if (!collection_) return writer.write_varint(0);
    const std::vector<NumberHistogram>& histograms = collection_->histograms;
    writer.write_varint(collection_->values.size() + histograms.size() +
                        (collection_->moments ? 1 : 0));
    for (const Value& value : collection_->values) value.encode(writer);
    // A boolean, which is no value of a percentile, announces a histogram: true for floats.
    for (const NumberHistogram& histogram : histograms) {
      Value::make_bool(&histogram != histograms.data()).encode(writer);
      histogram.encode(writer);
    }
    // In a standard deviation, a boolean announces the moments.
    if (collection_->moments)
      epochgraph::encode_values(writer, Value::make_bool(true), *collection_->moments);
  } else if (function_ != kMin && function_ != kMax) {
    writer.write_varint(count_);
    writer.write_signed_varint(integer_sum_);
    encode_value(writer, sum_ != nullptr);
    if (sum_) encode_value(writer, *sum_);
  }
}

void AggregateState::merge_row_count(ByteReader& reader) {
  // The values that follow must not overflow the count either.
  constexpr std::int64_t kMaxCount = std::int64_t{1} << 62;
  std::int64_t total = 0;
  if (__builtin_add_overflow(count_, reader.read_varint(), &total) || total > kMaxCount)
    return reader.mark_failed();
  count_ = total;
}

void AggregateState::merge_values(ByteReader& reader) {
  Value operand;
  if (function_ == kMin || function_ == kMax || is_percentile(function_)) operand.decode(reader);
  if (function_ == kMin || function_ == kMax) return add_value(operand);
  if (function_ == kCount && is_distinct_) merge_row_count(reader);
  const std::uint64_t count = reader.read_varint();
  if (keeps_values()) {
    for (std::uint64_t index = 0; index < count && reader.is_ok(); ++index) {
      Value value;
      value.decode(reader);
      if (is_percentile(function_) && !is_distinct_ && value.is_bool()) {
        set_percentile(operand);
        ensure_collection().ensure_histogram(value.get_bool()).merge_encoded(reader);
      } else if (is_statistic(function_) && !is_distinct_ && value.is_bool()) {
        constexpr std::int64_t kMaxCount = std::int64_t{1} << 61;
        Moments moments;
        decode_value(reader, moments);
        const std::int64_t previous_count =
            ensure_collection().moments ? collection_->moments->count : 0;
        if (moments.count < 0 || moments.count > kMaxCount - previous_count) reader.mark_failed();
        if (reader.is_ok()) add_moments(moments);
      } else {
        add_value(value, operand);
      }
    }
    return;
  }
  if (__builtin_add_overflow(count_, count, &count_)) reader.mark_failed();
  add_integer(reader.read_signed_varint());
  bool has_sum = false;
  decode_value(reader, has_sum);
  if (!has_sum) return;
  Sum sum;
  decode_value(reader, sum);
  if (count == 0 || static_cast<std::uint64_t>(sum.duration_count) > count ||
      sum.duration_components.size() != (sum.duration_count > 0 ? kDurationComponentCount : 0)) {
    reader.mark_failed();
  }
  if (reader.is_ok()) ensure_sum().merge_sum(sum);
}

std::size_t AggregateState::measure_heap() const {
  std::size_t byte_size = sum_ ? sizeof(Sum) : 0;
  if (collection_) {
    byte_size += sizeof(Collection) + collection_->byte_size +
                 collection_->index.capacity() * (sizeof(Value) + 1);
    for (const NumberHistogram& histogram : collection_->histograms)
      byte_size += histogram.get_byte_size();
    if (collection_->moments) byte_size += sizeof(Moments);
  }
  return byte_size;
}

}  // namespace epochgraph
