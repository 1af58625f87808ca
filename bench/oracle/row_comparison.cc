#include "bench/oracle/row_comparison.h"

#include <simdjson.h>

#include <cmath>

namespace epochgraph::bench {
namespace {

using simdjson::dom::element_type;

bool are_values_equal(simdjson::dom::element received, simdjson::dom::element expected) {
  if (received.type() != expected.type()) return false;
  if (expected.type() == element_type::DOUBLE) {
    const double number = expected;
    return std::abs(static_cast<double>(received) - number) <= kMaxRelativeError * std::abs(number);
  }
  if (!expected.is_array()) return simdjson::minify(received) == simdjson::minify(expected);
  const std::size_t item_count = simdjson::dom::array(expected).size();
  if (simdjson::dom::array(received).size() != item_count) return false;
  for (std::size_t index = 0; index < item_count; ++index) {
    if (!are_values_equal(received.at(index), expected.at(index))) return false;
  }
  return true;
}

}  // namespace

bool are_rows_equal(const std::string& received_rows, const std::string& expected_rows) {
  if (received_rows == expected_rows) return true;
  simdjson::dom::parser received_parser;
  simdjson::dom::parser expected_parser;
  simdjson::dom::element received;
  simdjson::dom::element expected;
  return received_parser.parse(received_rows).get(received) == simdjson::SUCCESS &&
         expected_parser.parse(expected_rows).get(expected) == simdjson::SUCCESS &&
         are_values_equal(received, expected);
}

}  // namespace epochgraph::bench
