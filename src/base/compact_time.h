// Recognizes the numbers that are both milliseconds since 1970 and the digits of a date and time.
#pragma once

#include <string>

#include "base/time.h"

namespace epochgraph {

// True for 202701060930 and 270106093000, which as milliseconds lie in 1973 to 1982.
inline bool is_compact_time(std::int64_t number) {
  constexpr std::int64_t kMin12Digits = 100'000'000'000;
  if (number < kMin12Digits || number >= 4 * kMin12Digits) return false;
  const auto is_timestamp = [](std::string digits) {
    return parse_timestamp(digits.insert(8, "T") + "Z").is_ok();
  };
  const std::string digits = std::to_string(number);
  const bool has_century = digits.starts_with("19") || digits.starts_with("20");
  return is_timestamp("20" + digits) || (has_century && is_timestamp(digits));
}

}  // namespace epochgraph
