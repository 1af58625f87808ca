// A value of --timestamp-format. It is stricter than strptime, which ignores zone names, reads the
// year "24" as 0024 and fills missing fields from 1900 or 1970.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"

namespace epochgraph {

struct TimestampReading {
  TimestampMs utc_reading = 0;   // The instant that the date and time would be in UTC.
  std::string_view zone;         // An offset, name or abbreviation; empty if the text has none.
  bool is_zone_literal = false;  // `zone` is text of the format, and may be no zone at all.
};

class TimestampFormat {
 public:
  // Fails on an unknown directive, and on directives that do not determine a time.
  static Result<TimestampFormat> parse_format(std::string_view text);

  // Returns nullopt if `text` has another form. Fails if it has this form but is no valid time.
  Result<std::optional<TimestampReading>> read_timestamp(std::string_view text) const;

 private:
  TimestampFormat(std::string pattern, std::string literal_zone)
      : pattern_(std::move(pattern)), literal_zone_(std::move(literal_zone)) {}

  std::string pattern_;  // With only two-character directives, and no synonyms.
  std::string literal_zone_;
};

}  // namespace epochgraph
