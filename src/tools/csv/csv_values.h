// The spellings of typed values in CSV cells. An ambiguous spelling is an error that names the
// option which resolves it; it is never guessed.
#pragma once

#include <string>
#include <vector>

#include "model/scalar.h"
#include "tools/csv/csv_parser.h"
#include "tools/csv/csv_timestamps.h"

namespace epochgraph {

struct CsvValueFormat {
  TimestampOptions timestamps;
  bool has_decimal_comma = false;
  std::vector<std::string> null_texts;  // Unquoted cells that are null, besides the empty one.
};

// A string value points into the cell. A failure's message describes the value, not its position.
Result<Scalar> parse_csv_value(const CsvCell& cell, ScalarType type, const CsvValueFormat& format);

// The message is the quoted `text`, followed by `problem`.
Error make_value_error(std::string_view text, std::string_view problem);

}  // namespace epochgraph
