// Aggregate functions, as partial states that servers encode, send and merge.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "cypher/value/value.h"

namespace epochgraph {

enum class AggregateFunction : std::uint8_t {
  kCountRows,  // count(*)
  kCount,
  kSum,
  kAvg,
  kMin,
  kMax,
  kCollect,
  kStDev,
  kStDevP,
  kPercentileCont,
  kPercentileDisc,
};

// Case-insensitive. "count" gives kCount.
std::optional<AggregateFunction> find_aggregate_function(std::string_view name);
std::string_view get_function_name(AggregateFunction function);

// The order of min() and max(). Equivalent values are ordered too, so that a result does not depend
// on arrival order.
bool is_ordered_before(const Value& left, const Value& right);

// The least or the greatest of some values of `type`, given as Scalar::bits. None is NaN.
std::int64_t find_extreme_scalar(bool is_minimum, ScalarType type,
                                 std::span<const std::int64_t> values);

struct Moments;

// The sums of the fields of `count` DurationValues.
struct DurationTotal {
  std::int64_t count = 0;
  std::array<__int128, 4> components{};
};

// The state of one aggregate for one group. Counts, min, max and sums of integers allocate
// nothing. The result does not depend on the order of add_value and merge_encoded calls, except for
// the order of collect(), which is the order of those calls. Errors are thrown as by an operator.
class AggregateState {
 public:
  AggregateState(AggregateFunction function, bool is_distinct)
      : function_(function),
        is_distinct_(is_distinct && function != AggregateFunction::kMin &&
                     function != AggregateFunction::kMax &&
                     function != AggregateFunction::kCountRows) {}

  // Ignores null, except for kCountRows. `percentile` is the second argument, where there is one.
  void add_value(const Value& value, const Value& percentile = {});
  // Adds `row_count` rows to a kCountRows, or non-null values to a kCount. For a distinct count,
  // they differ from each other and from all values of this state and of those merged with it.
  void add_rows(std::int64_t row_count) { count_ += row_count; }
  // Does what add_value does, if that only adds an integer to a sum. Returns false otherwise.
  bool try_add_integer(const Value& value) {
    std::int64_t total = 0;
    if ((function_ != AggregateFunction::kSum && function_ != AggregateFunction::kAvg) ||
        is_distinct_ || !value.is_int() ||
        __builtin_add_overflow(integer_sum_, value.get_int(), &total)) {
      return false;
    }
    integer_sum_ = total;
    ++count_;
    return true;
  }
  // As add_value for each of the non-null values of `type` with these Scalar::bits. None is NaN.
  void add_scalars(ScalarType type, std::span<const std::int64_t> values,
                   const Value& percentile = {});
  // Adds `count` values of `type` to a kCount, or numbers to a kSum or a kAvg, none of them
  // distinct. Their sum is `integer_sum`, or the exact sum of `float_terms`.
  void add_total(ScalarType type, std::uint64_t count, __int128 integer_sum,
                 std::span<const double> float_terms);
  // Adds durations to a kSum or a kAvg that is not distinct.
  void add_durations(const DurationTotal& total);
  // Adds numbers to a kStDev or a kStDevP that is not distinct. Merging its encoding then requires
  // cluster version 4.
  void add_moments(const Moments& moments);
  Value get_result() const { return is_plain_count() ? Value::make_int(count_) : compute_result(); }
  // The result of a kMin or a kMax.
  const Value& get_extreme() const { return operand_; }

  void encode(ByteWriter& writer) const {
    is_plain_count() ? writer.write_varint(count_) : encode_values(writer);
  }
  // Merges a state that `encode` wrote, of the same function and distinctness. Malformed input
  // marks `reader` as failed.
  void merge_encoded(ByteReader& reader) {
    if (!is_plain_count()) return merge_values(reader);
    if (__builtin_add_overflow(count_, reader.read_varint(), &count_)) reader.mark_failed();
  }
  // Merges what add_rows added to an encoded distinct count. Its list of values follows in
  // `reader`.
  void merge_row_count(ByteReader& reader);

  // Approximate memory use. O(1).
  std::size_t get_byte_size() const {
    return sizeof(*this) + operand_.get_byte_size() + (sum_ || collection_ ? measure_heap() : 0);
  }

 private:
  struct Sum;
  struct Collection;
  // Lets the constructors and the destructor be inline.
  struct Deleter {
    void operator()(Sum* sum) const;
    void operator()(Collection* collection) const;
  };

  bool is_plain_count() const { return function_ <= AggregateFunction::kCount && !is_distinct_; }
  // These three are for every other state.
  Value compute_result() const;
  void encode_values(ByteWriter& writer) const;
  void merge_values(ByteReader& reader);

  std::size_t measure_heap() const;
  bool keeps_values() const;
  void set_percentile(const Value& percentile);
  Collection& ensure_collection();
  Value select_percentile() const;
  void keep_value(const Value& value);
  void fold_value(const Value& value);
  void add_integer(std::int64_t addend);
  Sum& ensure_sum();

  AggregateFunction function_;
  bool is_distinct_;
  std::int64_t count_ = 0;
  std::int64_t integer_sum_ = 0;
  Value operand_;                      // The minimum, the maximum, or the percentile.
  std::unique_ptr<Sum, Deleter> sum_;  // The addends that `integer_sum_` cannot hold.
  std::unique_ptr<Collection, Deleter> collection_;
};

}  // namespace epochgraph
