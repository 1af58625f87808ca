#include "tools/csv/csv_timestamp_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <ctime>

#include "base/text.h"
#include "tools/csv/csv_literal_zone.h"

namespace epochgraph {
namespace {

constexpr std::string_view kExcelPattern = "excel";
constexpr std::string_view kDigits = "0123456789";
constexpr std::string_view kNumberDirectives = "YymdjHIMSf";
// 'E' stands for an optional fraction with its point. Braces enclose text that is no zone.
constexpr std::string_view kOtherDirectives = "abpzZE%{}";
constexpr std::int64_t kDayMs = 86'400'000;

bool contains_character(std::string_view text, char character) {
  return text.find(character) != std::string_view::npos;
}

std::string expand_synonyms(std::string_view text) {
  return absl::StrReplaceAll(
      std::string(text), {{"%%", "%%"},       {"%F", "%Y-%m-%d"},    {"%T", "%H:%M:%S"},
                          {"%X", "%H:%M:%S"}, {"%R", "%H:%M"},       {"%D", "%m/%d/%y"},
                          {"%x", "%m/%d/%y"}, {"%r", "%I:%M:%S %p"}, {"%c", "%a %b %d %H:%M:%S %Y"},
                          {"%e", "%d"},       {"%k", "%H"},          {"%l", "%I"},
                          {"%-d", "%d"},      {"%-m", "%m"},         {"%-H", "%H"},
                          {"%-I", "%I"},      {"%B", "%b"},          {"%h", "%b"},
                          {"%A", "%a"},       {"%P", "%p"},          {"%:z", "%z"},
                          {"%Ez", "%z"},      {"%E4Y", "%Y"},        {"%E*S", "%S%E"},
                          {"%E3S", "%S%E"},   {"%E6S", "%S%E"},      {"%E9S", "%S%E"},
                          {"%E*f", "%f"},     {"%ET", "T"},          {"%n", " "},
                          {"%t", " "}});
}

// Returns the reason why `pattern` is invalid, or an empty string.
std::string find_pattern_problem(std::string_view pattern) {
  std::string directives;
  for (std::size_t index = pattern.find('%'); index != pattern.npos;
       index = pattern.find('%', index + 2)) {
    const char directive = index + 1 < pattern.size() ? pattern[index + 1] : ' ';
    if (directive == 's' || directive == 'Q') return "%s and %Q must stand alone";
    if (!contains_character(kNumberDirectives, directive) &&
        !contains_character(kOtherDirectives, directive)) {
      return fmt::format("%{} is not supported", directive);
    }
    directives += directive;
  }
  const auto count_any = [&](std::string_view candidates) {
    return std::ranges::count_if(
        directives, [&](char directive) { return contains_character(candidates, directive); });
  };
  constexpr auto kFields =
      std::to_array<std::pair<std::string_view, std::string_view>>({{"Yy", "year (%Y)"},
                                                                    {"mbj", "month (%m)"},
                                                                    {"dj", "day (%d)"},
                                                                    {"HI", "hour (%H)"},
                                                                    {"M", "minute (%M)"},
                                                                    {"S", "second (%S)"},
                                                                    {"fE", "fraction (%f)"}});
  if (count_any("Yy") == 0) return "it lacks the year (%Y)";
  std::string_view missing_name;
  for (const auto& [candidates, name] : kFields) {
    const auto count = count_any(candidates);
    if (count > 1) return fmt::format("it has the {} twice", name);
    if (count == 1 && !missing_name.empty()) return fmt::format("it lacks the {}", missing_name);
    if (count == 0 && missing_name.empty()) missing_name = name;
  }
  if (count_any("{") != count_any("}")) return "%{ and %} need each other";
  if (count_any("Z") > 0 && count_any("z") == 0 && !find_literal_zone(pattern).empty())
    return "its literal text may be a zone beside %Z; enclose it in %{ and %} if it is none";
  return count_any("I") == count_any("p") ? "" : "%I and %p need each other";
}

// Reads a count of `unit_ms` with an optional fraction, which is rounded down to milliseconds.
std::optional<TimestampMs> read_count(std::string_view text, std::int64_t unit_ms) {
  long double count = 0;
  const auto [end, error] =
      std::from_chars(text.begin(), text.end(), count, std::chars_format::fixed);
  // The nanosecond makes up for a binary fraction just below the decimal one.
  const long double milliseconds = std::floor(count * unit_ms + 0.5e-6L);
  if (error == std::errc() && end == text.end() && milliseconds >= kMinTimestampMs &&
      milliseconds <= kMaxTimestampMs) {
    return static_cast<TimestampMs>(milliseconds);
  }
  return std::nullopt;
}

// Excel writes too few digits for milliseconds, and counts a 29 February 1900.
std::optional<TimestampMs> read_excel_serial(std::string_view text) {
  constexpr std::int64_t kDaysBefore1970 = 25'569;
  constexpr std::int64_t kFirstCorrectDay = 61;
  const std::optional<TimestampMs> milliseconds = read_count(text, kDayMs);
  if (!milliseconds || *milliseconds < kFirstCorrectDay * kDayMs) return std::nullopt;
  return (*milliseconds + 500) / 1000 * 1000 - kDaysBefore1970 * kDayMs;
}

class FieldScanner {
 public:
  explicit FieldScanner(std::string_view text) : text_(text) {}

  bool match_pattern(std::string_view pattern) {
    const auto is_number_at = [&](std::size_t index) {
      return index + 1 < pattern.size() && pattern[index] == '%' &&
             contains_character(kNumberDirectives, pattern[index + 1]);
    };
    for (std::size_t index = 0; index < pattern.size() && is_matching_; ++index) {
      if (pattern[index] == ' ') {
        take_prefix(text_.find_first_not_of(' '));
      } else if (pattern[index] == '%') {
        // Without separators, 2024112 could be in January or in November.
        needs_all_digits_ = is_number_at(index + 2) || (index >= 2 && is_number_at(index - 2));
        read_field(pattern[++index]);
      } else {
        is_matching_ = take_prefix(1) == pattern.substr(index, 1);
      }
    }
    return is_matching_ && text_.empty();
  }

  // Returns nullopt if a field is out of range or contradicts another.
  std::optional<TimestampReading> compute_reading() const {
    const std::chrono::year_month_day date{std::chrono::year(year_), std::chrono::month(month_),
                                           std::chrono::day(day_)};
    const auto days = std::chrono::sys_days(date) + std::chrono::days(day_of_year_ - 1);
    const bool is_valid_hour = half_day_ ? hour_ >= 1 && hour_ <= 12 : hour_ <= 23;
    if (year_ < 1 || !date.ok() || std::chrono::year_month_day(days).year() != date.year() ||
        !is_valid_hour || minute_ > 59 || second_ > 59 ||
        (weekday_ && std::chrono::weekday(days) != std::chrono::weekday(*weekday_))) {
      return std::nullopt;
    }
    const int hour = half_day_ ? hour_ % 12 + 12 * *half_day_ : hour_;
    const auto time = days + hour * 1h + minute_ * 1min + second_ * 1s + millisecond_ * 1ms;
    return TimestampReading{time.time_since_epoch().count(), offset_.empty() ? zone_ : offset_};
  }

 private:
  std::string_view take_prefix(std::size_t size) {
    const std::string_view prefix = text_.substr(0, size);
    text_.remove_prefix(prefix.size());
    return prefix;
  }

  std::string_view take_digits(std::size_t min_count, std::size_t max_count) {
    const std::string_view digits =
        take_prefix(std::min(text_.find_first_not_of(kDigits), max_count));
    is_matching_ &= digits.size() >= min_count;
    return digits;
  }

  int read_number(std::size_t min_digit_count, std::size_t max_digit_count) {
    int number = 0;
    for (const char digit :
         take_digits(needs_all_digits_ ? max_digit_count : min_digit_count, max_digit_count)) {
      number = number * 10 + (digit - '0');
    }
    return number;
  }

  void read_fraction() {
    const std::string_view digits = take_digits(1, 9);
    for (std::size_t index = 0; index < 3; ++index) {
      millisecond_ = millisecond_ * 10 + (index < digits.size() ? digits[index] - '0' : 0);
    }
  }

  // Reads an English name, whole or abbreviated.
  std::tm read_name(const char* directive) {
    const std::string text(text_);
    std::tm fields{};
    const char* end = strptime(text.c_str(), directive, &fields);
    is_matching_ = end != nullptr;
    if (is_matching_) take_prefix(end - text.c_str());
    return fields;
  }

  void read_half_day() {
    const std::string name = absl::AsciiStrToUpper(std::string(take_prefix(2)));
    is_matching_ = name == "AM" || name == "PM";
    half_day_ = name == "PM" ? 1 : 0;
  }

  std::string_view take_zone(std::size_t size) {
    is_matching_ = size > 0 && !text_.empty();
    return take_prefix(size);
  }

  void read_field(char directive) {
    switch (directive) {
      case 'Y':
        year_ = read_number(4, 4);
        break;
      case 'y':
        year_ = 1969 + (read_number(2, 2) + 31) % 100;
        break;
      case 'm':
        month_ = read_number(1, 2);
        break;
      case 'b':
        month_ = read_name("%b").tm_mon + 1;
        break;
      case 'd':
        day_ = read_number(1, 2);
        break;
      case 'j':
        day_of_year_ = read_number(1, 3);
        break;
      case 'a':
        weekday_ = read_name("%a").tm_wday;
        break;
      case 'H':
      case 'I':
        hour_ = read_number(1, 2);
        break;
      case 'p':
        read_half_day();
        break;
      case 'M':
        minute_ = read_number(1, 2);
        break;
      case 'S':
        second_ = read_number(1, 2);
        break;
      case 'f':
        read_fraction();
        break;
      case 'E':
        if (!take_prefix(text_.starts_with('.') ? 1 : 0).empty()) read_fraction();
        break;
      case 'z':
        offset_ = take_zone(text_.find_first_not_of("Z+-:0123456789"));
        break;
      case 'Z':
        zone_ = take_zone(text_.find_first_of(" ,)]"));
        break;
      case '{':
      case '}':
        break;
      default:
        is_matching_ = take_prefix(1) == "%";
    }
  }

  std::string_view text_;
  bool is_matching_ = true;
  bool needs_all_digits_ = false;
  int year_ = 0;
  int month_ = 1;
  int day_ = 1;
  int day_of_year_ = 1;
  int hour_ = 0;
  int minute_ = 0;
  int second_ = 0;
  int millisecond_ = 0;
  std::optional<int> weekday_;
  std::optional<int> half_day_;  // 1 for PM.
  std::string_view offset_;
  std::string_view zone_;
};

}  // namespace

Result<TimestampFormat> TimestampFormat::parse_format(std::string_view text) {
  const std::string pattern = expand_synonyms(text);
  const bool is_count = pattern == "%s" || pattern == "%Q" || pattern == kExcelPattern;
  const std::string problem = is_count ? "" : find_pattern_problem(pattern);
  if (problem.empty()) return TimestampFormat(pattern, is_count ? "" : find_literal_zone(pattern));
  return make_error(ErrorCode::kInvalidRequest, "--timestamp-format {}: {}", quote_text(text),
                    problem);
}

Result<std::optional<TimestampReading>> TimestampFormat::read_timestamp(
    std::string_view text) const {
  std::optional<TimestampReading> reading;
  if (pattern_ == kExcelPattern) {
    if (const auto time = read_excel_serial(text)) reading = {*time, ""};
  } else if (pattern_ == "%s" || pattern_ == "%Q") {
    if (const auto time = read_count(text, pattern_ == "%s" ? 1000 : 1)) reading = {*time, "Z"};
  } else if (FieldScanner scanner(text); scanner.match_pattern(pattern_)) {
    reading = scanner.compute_reading();
    if (!reading) {
      return make_error(ErrorCode::kInvalidRequest,
                        "{} is not a valid time under --timestamp-format {}", quote_text(text),
                        quote_text(pattern_));
    }
    if (reading->zone.empty()) reading = {reading->utc_reading, literal_zone_, true};
  }
  return reading;
}

}  // namespace epochgraph
