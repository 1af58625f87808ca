#include "base/time.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <array>
#include <optional>

#include "base/text.h"

namespace epochgraph {
namespace {

// Consumes a prefix of its text on each call. A mismatch of a required part sets has_failed.
struct Scanner {
  std::string_view text;
  bool has_failed = false;

  bool is_at_digit() const { return !text.empty() && absl::ascii_isdigit(text.front()); }

  bool accept_any(std::string_view characters) {
    for (const char character : characters) {
      if (text.starts_with(character)) {
        text.remove_prefix(1);
        return true;
      }
    }
    return false;
  }

  int read_digits(int digit_count, int max_value) {
    int value = 0;
    for (; digit_count > 0 && is_at_digit(); --digit_count) {
      value = value * 10 + (text.front() - '0');
      text.remove_prefix(1);
    }
    has_failed |= digit_count > 0 || value > max_value;
    return value;
  }

  // Reads an optional decimal fraction and returns it multiplied by `unit`, truncated.
  std::int64_t read_fraction(std::int64_t unit) {
    if (!accept_any(".,")) return 0;
    std::int64_t numerator = read_digits(1, 9);
    std::int64_t denominator = 10;
    while (is_at_digit()) {
      const int digit = read_digits(1, 9);
      if (denominator == 1'000'000'000) continue;
      numerator = numerator * 10 + digit;
      denominator *= 10;
    }
    return numerator * unit / denominator;
  }
};

std::optional<std::chrono::minutes> read_utc_offset(Scanner& scanner) {
  if (scanner.accept_any("Zz")) return 0min;
  const int sign = scanner.text.starts_with('-') ? -1 : 1;
  if (!scanner.accept_any("+-")) return std::nullopt;
  int minutes = scanner.read_digits(2, 23) * 60;
  if (scanner.accept_any(":") || scanner.is_at_digit()) minutes += scanner.read_digits(2, 59);
  return std::chrono::minutes(sign * minutes);
}

}  // namespace

Result<TimestampMs> parse_timestamp(std::string_view text) {
  Scanner scanner{text};
  const std::chrono::year year(scanner.read_digits(4, 9999));
  scanner.accept_any("-");
  const std::chrono::month month(scanner.read_digits(2, 12));
  scanner.accept_any("-");
  const std::chrono::year_month_day date(year, month, std::chrono::day(scanner.read_digits(2, 31)));
  scanner.has_failed |= !scanner.accept_any("Tt ") || !date.ok();

  std::chrono::milliseconds time_of_day = std::chrono::hours(scanner.read_digits(2, 23));
  scanner.accept_any(":");
  time_of_day += std::chrono::minutes(scanner.read_digits(2, 59));
  if (scanner.accept_any(":") || scanner.is_at_digit()) {
    time_of_day += std::chrono::seconds(scanner.read_digits(2, 59));
    time_of_day += std::chrono::milliseconds(scanner.read_fraction(1000));
  }
  const std::optional<std::chrono::minutes> offset = read_utc_offset(scanner);
  if (!scanner.has_failed && offset && scanner.text.empty()) {
    const TimestampMs timestamp =
        (std::chrono::sys_days(date) + time_of_day - *offset).time_since_epoch().count();
    if (timestamp >= kMinTimestampMs && timestamp <= kMaxTimestampMs) return timestamp;
  }
  return make_error(ErrorCode::kInvalidRequest,
                    "{} is not an ISO 8601 timestamp with an offset, such as 2027-01-06T09:30:00Z",
                    quote_text(text));
}

Result<TimestampMs> validate_timestamp_ms(std::int64_t value) {
  if (value >= 100'000'000 && value <= 10'000'000'000) {
    return make_error(ErrorCode::kInvalidRequest,
                      "timestamp {} is almost certainly in seconds; send milliseconds since 1970, "
                      "or ISO 8601 text",
                      value);
  }
  if (value < kMinTimestampMs || value > kMaxTimestampMs) {
    return make_error(ErrorCode::kInvalidRequest,
                      "timestamp {} is outside the years 1 to 9999; send milliseconds since 1970",
                      value);
  }
  return value;
}

std::string format_timestamp(TimestampMs timestamp) {
  const absl::CivilSecond time =
      absl::ToCivilSecond(absl::FromUnixMillis(timestamp), absl::UTCTimeZone());
  // A format string with seven padded fields takes ten times as long.
  constexpr std::size_t kYearSize = 4;
  std::string text = "0000-00-00T00:00:00.000Z";
  const auto write_digits = [&](std::size_t end, std::int64_t number) {
    for (; number > 0; number /= 10) text[--end] = static_cast<char>('0' + number % 10);
  };
  write_digits(7, time.month());
  write_digits(10, time.day());
  write_digits(13, time.hour());
  write_digits(16, time.minute());
  write_digits(19, time.second());
  write_digits(23, (timestamp % 1000 + 1000) % 1000);
  if (time.year() < 0 || time.year() > 9999)
    return text.replace(0, kYearSize, fmt::format("{:04}", time.year()));
  write_digits(kYearSize, time.year());
  return text;
}

Result<std::int64_t> parse_duration_ms(std::string_view text) {
  struct Unit {
    std::string_view designators;
    std::int64_t milliseconds;
  };
  constexpr auto kUnits = std::to_array<Unit>(
      {{"Ww", 604'800'000}, {"Dd", 86'400'000}, {"Hh", 3'600'000}, {"Mm", 60'000}, {"Ss", 1000}});
  constexpr std::size_t kFirstTimeUnit = 2;
  constexpr std::int64_t kMaxDurationMs = kMaxTimestampMs - kMinTimestampMs;

  Scanner scanner{text};
  bool is_complete = false;
  std::int64_t total_ms = 0;
  const bool has_prefix = scanner.accept_any("Pp");
  for (std::size_t index = 0; has_prefix && index < kUnits.size(); ++index) {
    if (index == kFirstTimeUnit) {
      if (!scanner.accept_any("Tt")) break;
      is_complete = false;
    }
    const Unit& unit = kUnits[index];
    Scanner attempt = scanner;
    std::int64_t count = attempt.read_digits(1, 9);
    while (attempt.is_at_digit() && count <= kMaxDurationMs / unit.milliseconds) {
      count = count * 10 + attempt.read_digits(1, 9);
    }
    const std::int64_t fraction_ms = attempt.read_fraction(unit.milliseconds);
    if (attempt.has_failed || !attempt.accept_any(unit.designators)) continue;
    total_ms += count * unit.milliseconds + fraction_ms;
    is_complete = true;
    scanner = attempt;
  }
  if (is_complete && scanner.text.empty() && total_ms <= kMaxDurationMs) return total_ms;
  return make_error(ErrorCode::kInvalidRequest,
                    "{} is not an ISO 8601 duration without years or months, such as P30D or PT90S",
                    quote_text(text));
}

}  // namespace epochgraph
