#include "bench/payments/combined_statement.h"

#include <fmt/format.h>

namespace epochgraph::bench {

std::string format_combined_statement(std::span<const QueryTemplate> parts) {
  constexpr std::string_view kReturn = "RETURN";
  constexpr std::string_view kAlias = " AS ";
  std::string subqueries;
  std::vector<std::string> items;
  for (const QueryTemplate& part : parts) {
    std::string text = part.text;
    const std::size_t return_offset = text.rfind(kReturn);
    const bool has_one_row = text.find(" LIMIT ", return_offset) == std::string::npos;
    std::vector<std::string> columns;
    for (std::size_t offset = text.find(kAlias, return_offset); offset != std::string::npos;
         offset = text.find(kAlias, offset)) {
      offset += kAlias.size();
      if (has_one_row) text.insert(offset, part.name + "_");
      columns.push_back(text.substr(offset, text.find_first_of(", ", offset) - offset));
    }
    const std::string row = fmt::format("[{}]", fmt::join(columns, ", "));
    if (!has_one_row) {
      text.replace(return_offset, kReturn.size(), "WITH");
      text += fmt::format(" RETURN collect({}) AS {}", row, part.name);
    }
    subqueries += fmt::format("CALL {{ {} }} ", text);
    items.push_back(has_one_row ? fmt::format("[{}] AS {}", row, part.name) : part.name);
  }
  return fmt::format("{}RETURN {}", subqueries, fmt::join(items, ", "));
}

}  // namespace epochgraph::bench
