#include "cli/query_output.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/text_table.h"
#include "gateway/view/epoch_choice.h"
#include "tools/api_client.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

// Of a long line, only this many bytes on each side of an error are shown.
constexpr std::size_t kMaxContextBytes = 60;

std::string format_value(JsonElement value) {
  return value.is_string() ? std::string(value.get_string().value()) : simdjson::minify(value);
}

std::string format_csv_cell(JsonElement value, OutputFormat format) {
  if (value.is_null()) return {};
  std::string text = format_value(value);
  if (format == OutputFormat::kCsv && value.is_string() && text.find_first_of("=+-@\t\r") == 0)
    text.insert(0, "'");
  if (!text.empty() && text.find_first_of(",;\"\t\r\n") == text.npos && text.front() != ' ' &&
      text.back() != ' ')
    return text;
  std::string quoted = "\"";
  for (const char character : text) quoted.append(character == '"' ? 2 : 1, character);
  return quoted + "\"";
}

std::string format_csv(const JsonDocument& reply, OutputFormat format) {
  std::string output;
  const auto append_row = [&](simdjson::dom::array values) {
    std::vector<std::string> cells;
    for (const JsonElement value : values) cells.push_back(format_csv_cell(value, format));
    output += fmt::format("{}\n", fmt::join(cells, ","));
  };
  append_row(get_array(reply["columns"]));
  for (const simdjson::dom::array row : get_array(reply["rows"])) append_row(row);
  return output;
}

// One line with the scalars, followed by each element of a list, such as a plan, on its own line.
std::string format_named_values(std::string_view title, simdjson::dom::object values) {
  std::vector<std::string> scalars;
  std::string list_lines;
  for (const auto [name, value] : values) {
    if (!value.is_array()) {
      scalars.push_back(escape_control_characters(fmt::format("{} {}", name, format_value(value))));
      continue;
    }
    for (const JsonElement element : simdjson::dom::array(value)) {
      list_lines += escape_control_characters(format_value(element)) + "\n";
    }
  }
  return fmt::format("{}: {}\n{}", title, fmt::join(scalars, ", "), list_lines);
}

std::string format_result_table(const JsonDocument& reply) {
  std::vector<std::vector<std::string>> rows;
  const auto append_row = [&](simdjson::dom::array values) {
    std::vector<std::string>& row = rows.emplace_back();
    for (const JsonElement value : values) row.push_back(format_value(value));
  };
  append_row(get_array(reply["columns"]));
  for (const simdjson::dom::array row : get_array(reply["rows"])) append_row(row);
  const std::int64_t age_ms = reply["age_ms"].get_int64();
  const std::size_t row_count = rows.size() - 1;
  std::string output = rows[0].empty() ? "" : format_table(std::move(rows));
  output +=
      fmt::format("({} row{}; epoch {} at {}, age {}{})\n", row_count, row_count == 1 ? "" : "s",
                  format_value(reply["epoch"].value()), get_text(reply["epoch_time"]),
                  age_ms < kUnknownAgeMs ? fmt::format("{} ms", age_ms) : "unknown",
                  reply["closed"].get_bool() ? "" : ", not closed");
  if (reply["unconfirmed_time"].is_string())
    output += fmt::format("Read at the unconfirmed time {}\n", get_text(reply["unconfirmed_time"]));
  for (const char* key : {"positions", "profile"}) {
    if (reply[key].is_object()) output += format_named_values(key, reply[key].get_object());
  }
  return output;
}

bool is_continuation_byte(char byte) { return (static_cast<unsigned char>(byte) & 0xc0) == 0x80; }

// Moves `offset` forward to the start of a character.
std::size_t align_to_character(std::string_view text, std::size_t offset) {
  while (offset < text.size() && is_continuation_byte(text[offset])) ++offset;
  return std::min(offset, text.size());
}

}  // namespace

const std::map<std::string, OutputFormat>& get_output_formats() {
  static const std::map<std::string, OutputFormat> formats{{"table", OutputFormat::kTable},
                                                           {"csv", OutputFormat::kCsv},
                                                           {"raw-csv", OutputFormat::kRawCsv},
                                                           {"json", OutputFormat::kJson}};
  return formats;
}

std::string format_query_reply(const std::string& reply_json, OutputFormat format) {
  if (format == OutputFormat::kJson) return escape_control_characters(reply_json) + "\n";
  const JsonDocument reply(reply_json);
  return format == OutputFormat::kTable ? format_result_table(reply) : format_csv(reply, format);
}

std::string format_query_error(const Error& error, std::string_view query) {
  const std::string message = escape_control_characters(error.message);
  const std::optional<std::int64_t> line_number = find_error_field(error, "line");
  const std::optional<std::int64_t> column_number = find_error_field(error, "column");
  if (!line_number || !column_number) return message;
  for (std::int64_t number = 1; number < *line_number && !query.empty(); ++number) {
    query.remove_prefix(std::min(query.find('\n'), query.size() - 1) + 1);
  }
  const std::string_view line = query.substr(0, query.find_first_of("\r\n"));
  std::size_t offset = 0;
  for (std::int64_t number = 1; number < *column_number && offset < line.size(); ++number) {
    offset = align_to_character(line, offset + 1);
  }
  const std::size_t begin = align_to_character(line, offset - std::min(offset, kMaxContextBytes));
  const std::size_t end = align_to_character(line, offset + kMaxContextBytes);
  const std::string before = escape_control_characters(line.substr(begin, offset - begin));
  return fmt::format("{}\n  {}{}\n  {}^", message, before,
                     escape_control_characters(line.substr(offset, end - offset)),
                     std::string(measure_display_width(before), ' '));
}

}  // namespace epochgraph
