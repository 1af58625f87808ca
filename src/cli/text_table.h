// Aligned tables for a terminal.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace epochgraph {

// Replaces control characters by escapes, so that stored text cannot drive the terminal.
std::string escape_control_characters(std::string_view text);
// Prints "error: " and `message` on standard error, escaped except for its line feeds.
void print_error(std::string_view message);
// Prints one line with its control characters escaped, which changes no value. `json` has no line
// break or tab between its tokens.
void print_json(std::string_view json);
// The number of terminal columns that UTF-8 `text` occupies.
std::size_t measure_display_width(std::string_view text);

// The first row is the header. Cells are escaped, and never truncated.
std::string format_table(std::vector<std::vector<std::string>> rows);

}  // namespace epochgraph
