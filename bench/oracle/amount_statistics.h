// The count, mean and sample standard deviation of integers, from exact integer sums.
#pragma once

#include <fmt/format.h>

#include <cmath>
#include <cstdint>
#include <string>

namespace epochgraph::bench {

// JSON that parses as a float, also for a whole number.
inline std::string format_float(double value) {
  return value == std::floor(value) ? fmt::format("{:.1f}", value) : fmt::to_string(value);
}

struct AmountStatistics {
  // Has no branch, because `is_included` is unpredictable.
  void add_amount(std::int64_t amount, bool is_included = true) {
    const auto weight = static_cast<std::int64_t>(is_included);
    count += weight;
    sum += weight * amount;
    square_sum += static_cast<__int128_t>(weight * amount) * amount;
  }

  void merge_statistics(const AmountStatistics& other) {
    count += other.count;
    sum += other.sum;
    square_sum += other.square_sum;
  }

  // Both return a JSON float, or null without amounts.
  std::string format_mean(double divisor = 1) const {
    if (count == 0) return "null";
    return format_float(static_cast<double>(sum) / (static_cast<double>(count) * divisor));
  }

  std::string format_deviation() const {
    if (count < 2) return count == 0 ? "null" : "0.0";
    const auto numerator =
        static_cast<double>(square_sum * count - static_cast<__int128_t>(sum) * sum);
    return format_float(std::sqrt(numerator / static_cast<double>(count * (count - 1))));
  }

  std::int64_t count = 0;
  std::int64_t sum = 0;
  __int128_t square_sum = 0;
};

}  // namespace epochgraph::bench
