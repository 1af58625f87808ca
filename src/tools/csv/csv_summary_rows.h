// Recognizes the rows of totals that spreadsheets and reports add to a table. Any text is a valid
// string id, so such a row may also be data, and the user decides (journal/design/import.md).
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "tools/csv/csv_parser.h"

namespace epochgraph {

enum class SummaryRowPolicy : std::uint8_t { kRefuse, kSkip, kLoad };

// Returns the index of the first non-empty cell, if that is a label such as "Total" and every
// later cell is empty or a number.
std::optional<std::size_t> find_summary_label(const std::vector<CsvCell>& cells);

}  // namespace epochgraph
