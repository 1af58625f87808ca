#include "cypher/functions/aggregates.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <random>

#include "cypher/value/test_values.h"

namespace epochgraph::test {
namespace {

using enum AggregateFunction;

constexpr std::int64_t kMaxInt = std::numeric_limits<std::int64_t>::max();

// Spreads the values over partial states at random, and merges them through their encoding.
Value aggregate_in_parts(AggregateFunction function, bool is_distinct, const Value& list,
                         const Value& percentile, std::mt19937& random) {
  std::vector<Value> values(list.get_elements().begin(), list.get_elements().end());
  std::ranges::shuffle(values, random);
  std::vector<AggregateState> parts;
  for (int index = 0; index < 3; ++index) parts.emplace_back(function, is_distinct);
  for (const Value& value : values) parts[random() % parts.size()].add_value(value, percentile);
  for (const AggregateState& part : std::span(parts).subspan(1)) {
    std::string bytes;
    ByteWriter writer(bytes);
    part.encode(writer);
    ByteReader reader(bytes);
    parts[0].merge_encoded(reader);
    EXPECT_TRUE(reader.is_ok() && reader.is_at_end());
  }
  return parts[0].get_result();
}

// Also checks that the outcome is the same for every distribution of the values.
std::string aggregate_values(AggregateFunction function, const Value& list,
                             bool is_distinct = false, const Value& percentile = {}) {
  std::mt19937 random(1);
  const auto run_once = [&] {
    return describe_outcome(
        [&] { return aggregate_in_parts(function, is_distinct, list, percentile, random); });
  };
  const std::string outcome = run_once();
  for (int repetition = 0; repetition < 50; ++repetition) EXPECT_EQ(run_once(), outcome);
  return outcome;
}

TEST(AggregatesTest, EmptyInput) {
  for (const AggregateFunction function : {kCount, kSum}) {
    EXPECT_EQ(aggregate_values(function, make_list(nullptr)), "0");
  }
  for (const AggregateFunction function : {kAvg, kMin, kMax, kPercentileCont, kPercentileDisc}) {
    EXPECT_EQ(aggregate_values(function, make_list(nullptr)), "null");
  }
  EXPECT_EQ(aggregate_values(kCountRows, make_list(nullptr)), "1");
  EXPECT_EQ(aggregate_values(kCollect, make_list(nullptr)), "[]");
  EXPECT_EQ(aggregate_values(kStDev, make_list()), "null");
}

TEST(AggregatesTest, IntegerSumOverflowsOnlyIfTheTotalDoes) {
  EXPECT_EQ(aggregate_values(kSum, make_list(kMaxInt, kMaxInt, -kMaxInt, -kMaxInt, 5)), "5");
  EXPECT_EQ(aggregate_values(kSum, make_list(kMaxInt, 1)), "EVALUATION_ERROR");
  EXPECT_EQ(aggregate_values(kAvg, make_list(kMaxInt, kMaxInt)), format_json(make_value(0x1p63)));
}

TEST(AggregatesTest, FloatSumIsRoundedOnce) {
  EXPECT_EQ(aggregate_values(kSum, make_list(1e100, 1.0, -1e100, 2)), "3.0");
  EXPECT_EQ(aggregate_values(kSum, Value::make_list(std::vector(10, make_value(0.1)))), "1.0");
  EXPECT_EQ(aggregate_values(kSum, make_list(0x1p53, 1.0, 0x1p-100)),
            format_json(make_value(0x1p53 + 2)));
  const double infinity = std::numeric_limits<double>::infinity();
  EXPECT_EQ(aggregate_values(kSum, make_list(infinity, 1.0)), R"("Infinity")");
  EXPECT_EQ(aggregate_values(kSum, make_list(infinity, 1.0, -infinity)), R"("NaN")");
}

TEST(AggregatesTest, MeanAndDeviationAreRoundedOnce) {
  EXPECT_EQ(aggregate_values(kAvg, make_list(0.1, 0.1, 0.1)), "0.1");
  EXPECT_EQ(aggregate_values(kStDev, make_list(0.1, 0.1, 0.1)), "0.0");
  EXPECT_EQ(aggregate_values(kStDev, make_list(kMaxInt, kMaxInt - 1, kMaxInt - 2)), "1.0");
  EXPECT_EQ(aggregate_values(kStDev, make_list(1, 3.0)), format_json(make_value(std::sqrt(2.0))));
}

TEST(AggregatesTest, IntermediateResultsNeitherOverflowNorUnderflow) {
  for (const double number : {std::numeric_limits<double>::max(), 1e200, 1e-200, 5e-324}) {
    const std::string expected = format_json(make_value(number));
    EXPECT_EQ(aggregate_values(kSum, make_list(number, number, -number)), expected);
    EXPECT_EQ(aggregate_values(kAvg, make_list(number, number, number)), expected);
    EXPECT_EQ(aggregate_values(kStDevP, make_list(number, -number)), expected);
    EXPECT_EQ(aggregate_values(kPercentileCont, make_list(number, number), false, make_value(0.3)),
              expected);
  }
  EXPECT_EQ(aggregate_values(kSum, make_list(1e308, 1e308)), R"("Infinity")");
  const Value longest = Value::make_duration({.days = kMaxInt});
  EXPECT_EQ(aggregate_values(kAvg, make_list(longest, longest)), format_json(longest));
  EXPECT_EQ(aggregate_values(kSum, make_list(longest, longest)), "EVALUATION_ERROR");
}

TEST(AggregatesTest, PercentileRanksAreExact) {
  std::vector<Value> values;
  for (int number = 1; number <= 100; ++number) values.push_back(make_value(number));
  const auto compute_percentile = [&](AggregateFunction function, double percentile) {
    return aggregate_values(function, Value::make_list(values), false, make_value(percentile));
  };
  EXPECT_EQ(compute_percentile(kPercentileDisc, 0.07), "7");
  EXPECT_EQ(compute_percentile(kPercentileDisc, 0.071), "8");
  EXPECT_EQ(compute_percentile(kPercentileCont, 0.07), "7.93");
  values.push_back(make_value(0));
  EXPECT_EQ(compute_percentile(kPercentileCont, 0.57), "57.0");
}

TEST(AggregatesTest, DistinctSpansPartialStates) {
  std::vector<Value> values;
  for (int index = 0; index < 300; ++index) values.push_back(make_value(index % 100));
  EXPECT_EQ(aggregate_values(kCount, Value::make_list(values), true), "100");
  EXPECT_EQ(aggregate_values(kSum, Value::make_list(values), true), "4950");
  EXPECT_EQ(aggregate_values(kCollect, make_list("a", "a", nullptr), true), R"(["a"])");
}

TEST(AggregatesTest, ExtremesUseTheTotalOrder) {
  const Value mixed = make_list(1, "a", nullptr, make_list(1, 2), 0.2, 1.0);
  EXPECT_EQ(aggregate_values(kMin, mixed), "[1,2]");
  EXPECT_EQ(aggregate_values(kMax, mixed), "1.0");
}

TEST(AggregatesTest, Statistics) {
  const Value numbers = make_list(10, 20, 30, 40);
  EXPECT_EQ(aggregate_values(kPercentileDisc, numbers, false, make_value(0.5)), "20");
  EXPECT_EQ(aggregate_values(kPercentileCont, numbers, false, make_value(0.5)), "25.0");
  EXPECT_EQ(aggregate_values(kPercentileCont, numbers, false, make_value(1.1)), "EVALUATION_ERROR");
  EXPECT_EQ(aggregate_values(kStDevP, make_list(2, 4, 4, 4, 5, 5, 7, 9)), "2.0");
  EXPECT_EQ(aggregate_values(kStDev, make_list(1, 3, 5)), "2.0");
}

TEST(AggregatesTest, DurationsAndTypeErrors) {
  const Value day = Value::make_duration({.days = 1});
  EXPECT_EQ(aggregate_values(kAvg, make_list(day, Value::make_duration({}))), R"("PT12H")");
  EXPECT_EQ(aggregate_values(kSum, make_list(day, 1)), "EVALUATION_ERROR");
  EXPECT_EQ(aggregate_values(kSum, make_list("1")), "EVALUATION_ERROR");
}

TEST(AggregatesTest, BatchesOfFloatsSumLikeSingleValues) {
  std::mt19937_64 random(1);
  for (const int center : {-1070, -960, 0, 30, 950, 990}) {
    for (const int spread : {1, 40, 200}) {
      AggregateState single(AggregateFunction::kSum, false);
      AggregateState batched(AggregateFunction::kSum, false);
      std::vector<std::int64_t> values{0};
      while (values.size() < 3000) {
        const auto fraction = static_cast<double>(static_cast<std::int64_t>(random())) * 0x1p-63;
        const double value = std::ldexp(fraction, center - static_cast<int>(random() % spread));
        // Most values cancel, so that a lost bit shows in the result.
        const bool cancels = values.size() % 7 != 0;
        for (const double addend : {value, cancels ? -value : 0.0}) {
          values.push_back(std::bit_cast<std::int64_t>(addend));
          single.add_value(Value::make_float(addend));
        }
      }
      std::ranges::shuffle(values, random);
      batched.add_scalars(ScalarType::kFloat, values);
      EXPECT_EQ(batched.get_result().get_float(), single.get_result().get_float())
          << center << " " << spread;
    }
  }
}

}  // namespace
}  // namespace epochgraph::test
