#include "cypher/value/duration.h"

#include <absl/strings/numbers.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/text.h"
#include "cypher/functions/conversion.h"
#include "cypher/functions/rational.h"
#include "cypher/value/unicode.h"

namespace epochgraph {
namespace {

using Rounding = Rational::Rounding;

constexpr std::int64_t kNanosPerMinute = 60 * kNanosPerSecond;
constexpr std::int64_t kNanosPerHour = 60 * kNanosPerMinute;
constexpr std::int64_t kNanosPerDay = 24 * kNanosPerHour;
constexpr std::int64_t kNanosPerAverageMonth = 2'629'746 * kNanosPerSecond;

enum class Component : std::uint8_t { kMonths, kDays, kNanos };

struct DurationField {
  std::string_view name;
  Component component;
  std::int64_t unit_size;
  std::int64_t modulus = 0;  // 0 for a total, which is also a key of duration({...}).
};

constexpr std::array<DurationField, 20> kFields = {{
    {"years", Component::kMonths, 12},
    {"months", Component::kMonths, 1},
    {"weeks", Component::kDays, 7},
    {"days", Component::kDays, 1},
    {"hours", Component::kNanos, kNanosPerHour},
    {"minutes", Component::kNanos, kNanosPerMinute},
    {"seconds", Component::kNanos, kNanosPerSecond},
    {"quarters", Component::kMonths, 3},
    {"milliseconds", Component::kNanos, kNanosPerMillisecond},
    {"microseconds", Component::kNanos, 1000},
    {"nanoseconds", Component::kNanos, 1},
    {"quartersOfYear", Component::kMonths, 3, 4},
    {"monthsOfQuarter", Component::kMonths, 1, 3},
    {"monthsOfYear", Component::kMonths, 1, 12},
    {"daysOfWeek", Component::kDays, 1, 7},
    {"minutesOfHour", Component::kNanos, kNanosPerMinute, 60},
    {"secondsOfMinute", Component::kNanos, kNanosPerSecond, 60},
    {"millisecondsOfSecond", Component::kNanos, kNanosPerMillisecond, 1000},
    {"microsecondsOfSecond", Component::kNanos, 1000, 1'000'000},
    {"nanosecondsOfSecond", Component::kNanos, 1, kNanosPerSecond},
}};
// The first fields of kFields, in the order of ISO 8601 text.
constexpr std::size_t kTextFieldCount = 7;

const DurationField& get_field(std::string_view name) {
  const auto field = std::ranges::find_if(kFields, [&](const DurationField& candidate) {
    return are_equal_ignoring_case(candidate.name, name);
  });
  if (field == kFields.end()) {
    throw_error(ErrorCode::kEvaluationError, "a duration has no field {}", quote_text(name));
  }
  return *field;
}

[[noreturn]] void throw_overflow() {
  throw_error(ErrorCode::kEvaluationError, "duration overflow: a component exceeds 64 bits");
}

std::int64_t narrow_component(__int128 value) {
  if (value != static_cast<std::int64_t>(value)) throw_overflow();
  return static_cast<std::int64_t>(value);
}

// A float counts as the decimal that it prints as, which is what the query's author wrote.
Rational convert_to_decimal(const Value& number) {
  if (number.is_int()) return number.get_int();
  if (!std::isfinite(number.get_float())) throw_overflow();
  return Rational::from_shortest_decimal(number.get_float());
}

// Sums whole and fractional amounts. A fraction carries into the smaller components.
class DurationBuilder {
 public:
  void add_amount(Component component, const Rational& amount,
                  Rounding rounding = Rounding::kNearestWithTiesTowardZero) {
    static constexpr std::array<std::int64_t, 3> kUnitNanos = {kNanosPerAverageMonth, kNanosPerDay,
                                                               1};
    auto index = static_cast<std::size_t>(component);
    for (__int128 nanos = (amount * kUnitNanos[index]).to_integer(rounding); nanos != 0; ++index) {
      totals_[index] += nanos / kUnitNanos[index];
      nanos %= kUnitNanos[index];
    }
    build_duration();  // Fails if the amount was saturated, before another could cancel it.
  }

  void add_field(const DurationField& field, const Value& amount) {
    if (const Value number = convert_whole_float(amount); number.is_int()) {
      totals_[static_cast<std::size_t>(field.component)] +=
          static_cast<__int128>(number.get_int()) * field.unit_size;
    } else {
      add_amount(field.component, convert_to_decimal(number) * field.unit_size);
    }
  }

  // `number` is a sign, digits and an optional fraction.
  void add_field_text(const DurationField& field, const std::string& number) {
    const std::size_t point = number.find_first_of(".,");
    std::int64_t whole = 0;
    if (!absl::SimpleAtoi(number.substr(0, point), &whole)) throw_overflow();
    add_field(field, Value::make_int(whole));
    if (point == std::string::npos) return;
    add_amount(field.component, Rational::from_fraction_digits(number.substr(point + 1)) *
                                    (number[0] == '-' ? -field.unit_size : field.unit_size));
  }

  DurationValue build_duration() const {
    return make_duration_value(totals_[0], totals_[1], totals_[2]);
  }

 private:
  std::array<__int128, 3> totals_{};
};

DurationValue scale_components(__int128 months, __int128 days, __int128 nanos,
                               const Rational& factor, Rounding rounding) {
  DurationBuilder builder;
  if (months != 0) builder.add_amount(Component::kMonths, factor * months, rounding);
  if (days != 0) builder.add_amount(Component::kDays, factor * days, rounding);
  builder.add_amount(Component::kNanos, factor * nanos, rounding);
  return builder.build_duration();
}

__int128 multiply_component(__int128 component, std::int64_t factor) {
  // 2^100 is beyond every component's range and far below that of the product's type.
  if (std::fabs(static_cast<double>(component) * static_cast<double>(factor)) > 0x1p100) {
    throw_overflow();
  }
  return component * factor;
}

__int128 compute_length_nanos(const DurationValue& duration, std::int64_t nanos_per_month) {
  return static_cast<__int128>(duration.months) * nanos_per_month +
         static_cast<__int128>(duration.days) * kNanosPerDay + get_time_nanos(duration);
}

}  // namespace

DurationValue make_duration_value(__int128 months, __int128 days, __int128 nanos) {
  const __int128 remainder = (nanos % kNanosPerSecond + kNanosPerSecond) % kNanosPerSecond;
  return {narrow_component(months), narrow_component(days),
          narrow_component((nanos - remainder) / kNanosPerSecond),
          static_cast<std::int32_t>(remainder)};
}

__int128 get_time_nanos(const DurationValue& duration) {
  return static_cast<__int128>(duration.seconds) * kNanosPerSecond + duration.nanoseconds;
}

__int128 get_average_nanos(const DurationValue& duration) {
  return compute_length_nanos(duration, kNanosPerAverageMonth);
}

DurationValue parse_duration_value(std::string_view text) {
  static const RE2 kUnitFormat(fmt::format(
      "(?i)([-+]?)P(?:{0}Y)?(?:{0}M)?(?:{0}W)?(?:{0}D)?(?:T(?:{0}H)?(?:{0}M)?(?:{0}S)?)?",
      R"(([-+]?\d+(?:[.,]\d+)?))"));
  static const RE2 kCalendarFormat(
      R"((?i)([-+]?)P(\d{4})-?(\d\d)-?()(\d\d)(?:T(\d\d):?(\d\d):?(\d\d(?:[.,]\d+)?))?)");
  std::string sign;
  std::array<std::string, kTextFieldCount> numbers;
  const auto match_format = [&](const RE2& format) {
    return std::apply(
        [&](auto&... number) { return RE2::FullMatch(text, format, &sign, &number...); }, numbers);
  };
  if (!(match_format(kUnitFormat) || match_format(kCalendarFormat)) ||
      std::ranges::all_of(numbers, &std::string::empty)) {
    throw_error(ErrorCode::kEvaluationError, "{} is not an ISO 8601 duration, such as 'PT1H30M'",
                quote_text(text));
  }
  DurationBuilder builder;
  for (std::size_t index = 0; index < kTextFieldCount; ++index) {
    if (!numbers[index].empty()) builder.add_field_text(kFields[index], numbers[index]);
  }
  return sign == "-" ? negate_duration(builder.build_duration()) : builder.build_duration();
}

DurationValue convert_map_to_duration(const Value& map) {
  DurationBuilder builder;
  for (const MapEntry& entry : map.get_entries()) {
    const DurationField& field = get_field(entry.key);
    if (field.modulus != 0) {
      throw_error(ErrorCode::kEvaluationError, "duration() does not accept the key {}", field.name);
    }
    if (!entry.value.is_number()) {
      throw_error(ErrorCode::kEvaluationError, "duration() expects a number for {}, but got {}",
                  field.name, get_type_name(entry.value.get_type()));
    }
    builder.add_field(field, entry.value);
  }
  return builder.build_duration();
}

std::string format_duration_value(const DurationValue& duration) {
  std::string text = "P";
  const auto append_unit = [&](__int128 amount, char unit) {
    if (amount != 0) text += fmt::format("{}{}", static_cast<std::int64_t>(amount), unit);
  };
  append_unit(duration.months / 12, 'Y');
  append_unit(duration.months % 12, 'M');
  append_unit(duration.days, 'D');
  const __int128 nanos = get_time_nanos(duration);
  if (nanos == 0) return text == "P" ? "PT0S" : text;
  text += 'T';
  append_unit(nanos / kNanosPerHour, 'H');
  append_unit(nanos % kNanosPerHour / kNanosPerMinute, 'M');
  const std::int64_t magnitude = std::abs(static_cast<std::int64_t>(nanos % kNanosPerMinute));
  if (magnitude == 0) return text;
  text += fmt::format("{}{}.{:09}", nanos < 0 ? "-" : "", magnitude / kNanosPerSecond,
                      magnitude % kNanosPerSecond);
  text.erase(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return text + 'S';
}

DurationValue add_durations(const DurationValue& left, const DurationValue& right) {
  return make_duration_value(static_cast<__int128>(left.months) + right.months,
                             static_cast<__int128>(left.days) + right.days,
                             get_time_nanos(left) + get_time_nanos(right));
}

DurationValue multiply_duration(const DurationValue& duration, const Value& factor) {
  if (factor.is_float()) {
    return scale_components(duration.months, duration.days, get_time_nanos(duration),
                            convert_to_decimal(factor), Rounding::kNearestWithTiesTowardZero);
  }
  return make_duration_value(multiply_component(duration.months, factor.get_int()),
                             multiply_component(duration.days, factor.get_int()),
                             multiply_component(get_time_nanos(duration), factor.get_int()));
}

DurationValue divide_duration(const DurationValue& duration, const Value& divisor) {
  if (divisor.get_number() == 0) throw_error(ErrorCode::kEvaluationError, "division by zero");
  if (std::isinf(divisor.get_number())) return {};
  return scale_components(
      duration.months, duration.days, get_time_nanos(duration), 1 / convert_to_decimal(divisor),
      convert_whole_float(divisor).is_int() ? Rounding::kTowardZero
                                            : Rounding::kNearestWithTiesTowardZero);
}

DurationValue compute_mean_duration(__int128 months, __int128 days, __int128 nanos,
                                    std::int64_t count) {
  return scale_components(months, days, nanos, Rational(1) / count, Rounding::kTowardZero);
}

DurationValue negate_duration(const DurationValue& duration) {
  return multiply_duration(duration, Value::make_int(-1));
}

std::strong_ordering compare_durations(const DurationValue& left, const DurationValue& right) {
  const auto compare_lengths = [&](std::int64_t days_per_month) {
    return compute_length_nanos(left, days_per_month * kNanosPerDay) <=>
           compute_length_nanos(right, days_per_month * kNanosPerDay);
  };
  const std::strong_ordering ordering = compare_lengths(28);
  if (ordering != compare_lengths(31)) {
    throw_error(ErrorCode::kEvaluationError,
                "the order of the durations {} and {} depends on the length of a month; use "
                "duration.inSeconds() or duration.inDays(), or compare datetimes",
                format_duration_value(left), format_duration_value(right));
  }
  return ordering;
}

Value get_duration_field(const DurationValue& duration, std::string_view name) {
  const DurationField& field = get_field(name);
  __int128 amount = field.component == Component::kMonths ? duration.months : duration.days;
  if (field.component == Component::kNanos) {
    const __int128 whole_nanos = static_cast<__int128>(duration.seconds) * kNanosPerSecond;
    if (field.unit_size >= kNanosPerSecond) {
      amount = whole_nanos;
    } else {
      const __int128 fraction = duration.nanoseconds - duration.nanoseconds % field.unit_size;
      amount = field.modulus == 0 ? whole_nanos + fraction : fraction;
    }
  }
  amount /= field.unit_size;
  return Value::make_int(narrow_component(field.modulus == 0 ? amount : amount % field.modulus));
}

}  // namespace epochgraph
