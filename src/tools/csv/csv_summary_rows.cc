#include "tools/csv/csv_summary_rows.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

namespace epochgraph {
namespace {

// Compared without regard to the case of ASCII letters.
constexpr auto kSummaryLabels = std::to_array<std::string_view>(
    {"total",  "totals",        "grand total",    "subtotal",    "sum",    "summe",
     "gesamt", "gesamtsumme",   "gesamtergebnis", "ergebnis",    "totaal", "eindtotaal",
     "totale", "total général", "total general",  "total geral", "suma",   "Итог",
     "Итого",  "合計",          "総計",           "合计",        "总计"});

bool is_summary_label(std::string_view text) {
  // The footer of psql.
  if (text.starts_with('(')) return text.ends_with(" rows)") || text == "(1 row)";
  if (text.ends_with(':')) text = trim_spaces(text.substr(0, text.size() - 1));
  return std::ranges::any_of(kSummaryLabels, [&](std::string_view label) {
    return std::ranges::equal(text, label, {}, absl::ascii_tolower);
  });
}

bool is_empty_or_number(const CsvCell& cell) {
  return cell.text.find_first_not_of("0123456789+-.,eE% \t") == std::string_view::npos;
}

}  // namespace

std::optional<std::size_t> find_summary_label(const std::vector<CsvCell>& cells) {
  for (auto cell = cells.begin(); cell != cells.end(); ++cell) {
    const std::string_view text = trim_spaces(cell->text);
    if (text.empty()) continue;
    if (absl::ascii_isdigit(text.front()) || !is_summary_label(text) ||
        !std::all_of(cell + 1, cells.end(), is_empty_or_number)) {
      return std::nullopt;
    }
    return cell - cells.begin();
  }
  return std::nullopt;
}

}  // namespace epochgraph
