#include "tools/csv/csv_timestamps.h"

#include <absl/strings/match.h>
#include <charconv>

#include "base/compact_time.h"
#include "base/text.h"
#include "tools/csv/csv_values.h"

namespace epochgraph {
namespace {

constexpr std::size_t kDateSize = std::string_view("2027-01-06").size();

// Rewrites the spellings of SQL warehouses, such as "2027-01-06 09:30:00.5 UTC", as ISO 8601.
std::string normalize_timestamp(std::string_view text) {
  std::string iso(text);
  if (iso.size() < kDateSize) return iso;
  if (iso[4] == '/' && iso[7] == '/') iso[4] = iso[7] = '-';
  if (iso.size() == kDateSize) return iso + "T00:00:00";
  if (iso[kDateSize] == ' ') iso[kDateSize] = 'T';
  if (iso.size() > kDateSize + 2 && iso[kDateSize + 2] == ':') iso.insert(kDateSize + 1, "0");
  if (iso.ends_with("UTC") || iso.ends_with("GMT")) iso.replace(iso.size() - 3, 3, "Z");
  const std::size_t space_offset = iso.find(' ');
  if (space_offset != iso.npos && iso.find_first_of("+-Z", space_offset) == space_offset + 1)
    iso.erase(space_offset, 1);
  if (iso.ends_with('Z') && iso.find_first_of("+-", kDateSize) != iso.npos)
    iso.erase(iso.find_last_not_of(" Z") + 1);
  return iso;
}

// Returns nullopt for an abbreviation, since those are not unique: CST is in Chicago and in China.
std::optional<absl::TimeZone> find_explicit_zone(std::string_view name) {
  if (name.starts_with("UTC") || name.starts_with("GMT")) name.remove_prefix(3);
  if (name.empty() || name == "Z") return absl::UTCTimeZone();
  if (name.find_first_of("+-/") == name.npos) return std::nullopt;
  // The name comes from a cell, so it must not be a path outside the tz database.
  if (name.starts_with('/') || name.find('.') != name.npos || name.starts_with("file:")) {
    return std::nullopt;
  }
  const Result<absl::TimeZone> zone = parse_time_zone(std::string(name));
  return zone ? std::optional(*zone) : std::nullopt;
}

Result<TimestampMs> resolve_reading(std::string_view text, const TimestampReading& reading,
                                    const TimestampOptions& options) {
  const auto explicit_zone = reading.zone.empty() ? std::nullopt : find_explicit_zone(reading.zone);
  const bool has_abbreviation = !reading.zone.empty() && !explicit_zone;
  const std::optional<absl::TimeZone> zone = explicit_zone ? explicit_zone : options.time_zone;
  const auto make_literal_error = [&] {
    return make_value_error(
        text, fmt::format("has the text {} of --timestamp-format, which may be a zone: pass the "
                          "--timezone that has this abbreviation, or else enclose it as in "
                          "%{{text%}}, so that --timezone applies",
                          quote_text(reading.zone)));
  };
  if (!zone && has_abbreviation && reading.is_zone_literal) return make_literal_error();
  if (!zone) {
    return make_value_error(
        text, has_abbreviation
                  ? "has a zone name that is not unique: pass its --timezone, such as Europe/Berlin"
                  : "has no UTC offset: pass --timezone UTC, or the zone in which the file was "
                    "written");
  }
  const absl::TimeZone::CivilInfo civil =
      absl::UTCTimeZone().At(absl::FromUnixMillis(reading.utc_reading));
  const absl::TimeZone::TimeInfo local = zone->At(civil.cs);
  absl::Time time = local.pre;
  if (has_abbreviation) {
    const auto is_match = [&](absl::Time candidate) {
      const absl::TimeZone::CivilInfo info = zone->At(candidate);
      return info.cs == civil.cs &&
             absl::EqualsIgnoreCase(info.zone_abbr, std::string(reading.zone));
    };
    if (!is_match(time)) time = local.post;
    if (!is_match(time)) {
      if (reading.is_zone_literal) return make_literal_error();
      return make_value_error(text, "has a zone name that --timezone does not have at that time");
    }
  } else if (local.kind != absl::TimeZone::TimeInfo::UNIQUE) {
    return make_value_error(
        text, "is skipped or repeated by a clock change in its time zone: add its UTC offset");
  }
  const TimestampMs timestamp = absl::ToUnixMillis(time + civil.subsecond);
  if (timestamp >= kMinTimestampMs && timestamp <= kMaxTimestampMs) return timestamp;
  return make_value_error(text, "is outside the years 1 to 9999");
}

// Seconds, Excel's days and dates such as 20240102 are within four months of 1970 as milliseconds.
// Microseconds and times such as 20240102030405 are after 2286. The year 9999 stands for "never".
bool is_certainly_milliseconds(std::int64_t number) {
  constexpr std::int64_t kMaxAmbiguousNumber = 10'000'000'000;
  constexpr std::int64_t kMin12Digits = 100'000'000'000;
  constexpr TimestampMs kYear9999 = 253'370'764'800'000;
  if (number < kMinTimestampMs || number > kMaxTimestampMs) return false;
  if (number >= 100 * kMin12Digits) return number >= kYear9999;
  if (is_compact_time(number)) return false;
  return number == 0 || std::abs(number) > kMaxAmbiguousNumber;
}

std::vector<TimestampFormat> list_named_month_formats() {
  std::vector<TimestampFormat> formats;
  for (const char* date : {"%d %b %Y", "%d-%b-%Y", "%b %d, %Y"}) {
    for (const char* time : {"", " %R", " %T"}) {
      formats.push_back(*TimestampFormat::parse_format(fmt::format("{}{}", date, time)));
    }
  }
  return formats;
}

Result<TimestampMs> parse_default_spelling(std::string_view text, const TimestampOptions& options) {
  std::int64_t number = 0;
  const auto [end, error] =
      std::from_chars(text.begin() + (text.starts_with('+') ? 1 : 0), text.end(), number);
  if (error == std::errc() && end == text.end()) {
    if (is_certainly_milliseconds(number)) return number;
    if (options.formats.empty()) {
      return make_value_error(text,
                              "is unlikely to be milliseconds since 1970: pass --timestamp-format "
                              "with %s for seconds, excel for Excel's days, a pattern such as "
                              "%Y%m%d, or %Q for milliseconds");
    }
  }
  // Neo4j appends the zone's name, as in 09:30+01:00[Europe/Paris]. An offset takes precedence.
  const std::size_t zone_offset = text.ends_with(']') ? text.find('[') : text.npos;
  const std::string_view zone =
      zone_offset == text.npos ? "" : text.substr(zone_offset + 1, text.size() - zone_offset - 2);
  const std::string iso = normalize_timestamp(text.substr(0, zone_offset));
  if (Result<TimestampMs> timestamp = parse_timestamp(iso)) return timestamp;
  if (const Result<TimestampMs> reading = parse_timestamp(iso + "Z")) {
    return resolve_reading(text, {*reading, zone}, options);
  }
  // A month's name and a year of four digits leave no doubt about the order.
  static const std::vector<TimestampFormat> named_month_formats = list_named_month_formats();
  for (const TimestampFormat& format : named_month_formats) {
    const Result<std::optional<TimestampReading>> reading = format.read_timestamp(text);
    if (reading && *reading) return resolve_reading(text, **reading, options);
  }
  if (!options.formats.empty()) return make_value_error(text, "does not match --timestamp-format");
  return make_value_error(
      text,
      "is not a timestamp: expected ISO 8601 or milliseconds since 1970; for another "
      "spelling, pass --timestamp-format, as in '%d/%m/%Y %H:%M', or excel for Excel's days");
}

// Data frames write an integer column with nulls as 20240102.0.
std::string_view strip_zero_fraction(std::string_view text) {
  const bool is_integer =
      text.ends_with(".0") && text.find_first_not_of("-0123456789") == text.size() - 2;
  return is_integer ? text.substr(0, text.size() - 2) : text;
}

}  // namespace

Result<TimestampMs> parse_csv_timestamp(std::string_view text, const TimestampOptions& options) {
  const std::string_view stripped = strip_zero_fraction(text);
  std::optional<TimestampMs> result;
  for (const TimestampFormat& format : options.formats) {
    Result<std::optional<TimestampReading>> reading = format.read_timestamp(text);
    if (reading && !*reading && stripped != text) reading = format.read_timestamp(stripped);
    RETURN_IF_ERROR(reading);
    if (!*reading) continue;
    const Result<TimestampMs> timestamp = resolve_reading(text, **reading, options);
    RETURN_IF_ERROR(timestamp);
    if (result && *result != *timestamp) {
      return make_value_error(text, "matches two formats: pass --timestamp-format COLUMN=FORMAT");
    }
    result = *timestamp;
  }
  return result ? Result<TimestampMs>(*result) : parse_default_spelling(stripped, options);
}

std::optional<TimestampMs> resolve_local_timestamp(TimestampMs reading,
                                                   const TimestampOptions& options) {
  const Result<TimestampMs> timestamp = resolve_reading("", {reading}, options);
  return timestamp ? std::optional(*timestamp) : std::nullopt;
}

Result<absl::TimeZone> parse_time_zone(const std::string& name) {
  if (name.starts_with('+') || name.starts_with('-') || name == "Z") {
    const Result<TimestampMs> midnight = parse_timestamp("1970-01-01T00:00:00" + name);
    if (midnight) return absl::FixedTimeZone(static_cast<int>(-*midnight / 1000));
  }
  if (absl::TimeZone zone; absl::LoadTimeZone(name, &zone)) return zone;
  return make_error(ErrorCode::kInvalidRequest,
                    "unknown time zone {}; expected UTC, an offset such as +01:00, or a name such "
                    "as Europe/Berlin",
                    quote_text(name));
}

}  // namespace epochgraph
