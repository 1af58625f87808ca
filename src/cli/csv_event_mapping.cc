#include "cli/csv_event_mapping.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>

#include "base/json_writer.h"
#include "base/text.h"
#include "cli/event_sender.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
constexpr std::string_view kDetectedDelimiters = ",;\t|";
constexpr std::size_t kMaxRecordsAboveHeader = 20;

// "Flagged At", "flaggedAt" and "FLAGGED_AT" all match the property flagged_at.
std::string normalize_name(std::string_view name) {
  std::string normalized;
  for (const char character : trim_spaces(name)) {
    if (!absl::ascii_isspace(character) && character != '_' && character != '-') {
      normalized.push_back(absl::ascii_tolower(character));
    }
  }
  return normalized;
}

// Returns the element with exactly `name`, or else the only one whose name is similar.
template <typename Range, typename NameGetter>
auto find_by_name(const Range& range, std::string_view name, NameGetter get_name) {
  const auto exact = std::ranges::find(range, name, get_name);
  if (exact != range.end()) return exact;
  const auto is_similar = [&](const std::string& other) {
    return normalize_name(other) == normalize_name(name);
  };
  return std::ranges::count_if(range, is_similar, get_name) == 1
             ? std::ranges::find_if(range, is_similar, get_name)
             : range.end();
}

bool is_blank(const CsvCell& cell) { return trim_spaces(cell.text).empty(); }

// A single `""` is a row whose only value is the empty string.
bool is_empty_record(const std::vector<CsvCell>& cells) {
  return std::ranges::all_of(cells, is_blank) && !(cells.size() == 1 && cells[0].is_quoted);
}

std::string format_json_string(std::string_view text) {
  std::string json;
  JsonWriter(json).write_string(text);
  return json;
}

LabelId get_declared_label(const Schema& schema, const ImportSource& source,
                           const std::string& name) {
  const std::optional<LabelId> label = schema.find_label(name);
  if (!label)
    throw_error(kInvalid, "{}: the schema has no label {}", source.path, quote_text(name));
  return *label;
}

}  // namespace

CsvEventMapping::CsvEventMapping(const ImportSource& source, const Schema& schema,
                                 const CsvOptions& options, std::string_view file_start)
    : source_(source), options_(options) {
  resolve_source(schema);
  find_header(file_start);
}

void CsvEventMapping::resolve_source(const Schema& schema) {
  const std::vector<PropertyDefinition>* properties = nullptr;
  if (source_.is_edge_file()) {
    const std::optional<EdgeTypeId> type = schema.find_edge_type(source_.name);
    if (!type)
      throw_error(kInvalid, "{}: the schema has no edge type {}", source_.path,
                  quote_text(source_.name));
    edge_type_ = &schema.get_edge_type(*type);
    const EndpointPair endpoints{get_declared_label(schema, source_, source_.from_label),
                                 get_declared_label(schema, source_, source_.to_label)};
    if (std::ranges::find(edge_type_->endpoints, endpoints) == edge_type_->endpoints.end()) {
      throw_error(kInvalid, "{}: the schema does not allow {} from {} to {}", source_.path,
                  source_.name, source_.from_label, source_.to_label);
    }
    targets_ = {{"from", schema.get_label(endpoints.from).id_type},
                {"to", schema.get_label(endpoints.to).id_type}};
    if (edge_type_->id_type != ScalarType::kNull) targets_.push_back({"id", edge_type_->id_type});
    properties = &edge_type_->properties;
  } else {
    const LabelDefinition& label =
        schema.get_label(get_declared_label(schema, source_, source_.name));
    targets_ = {{"id", label.id_type}};
    properties = &label.properties;
  }
  key_count_ = targets_.size();
  targets_.insert(targets_.end(), properties->begin(), properties->end());
}

// The header is the first record that names a key column under some delimiter. Without one, the
// first record is reported.
void CsvEventMapping::find_header(std::string_view file_start) {
  std::string delimiters(options_.delimiter ? std::string_view(&*options_.delimiter, 1)
                                            : kDetectedDelimiters);
  std::size_t offset = 0;
  // Excel writes and reads this line to declare the delimiter.
  if (file_start.starts_with("sep=") && file_start.find_first_of("\r\n") == 5) {
    delimiters = file_start[4];
    offset = 5;
  }
  std::optional<std::size_t> header_offset;
  std::vector<CsvCell> cells;
  for (std::size_t record_count = 0;
       offset < file_start.size() && record_count <= kMaxRecordsAboveHeader;) {
    std::size_t record_size = file_start.size() - offset;
    bool is_empty = false;
    for (const char delimiter : delimiters) {
      CsvParser parser(file_start.substr(offset), delimiter);
      if (!parser.parse_record(cells)) continue;
      record_size = std::min(record_size, parser.get_offset());
      is_empty |= is_empty_record(cells);
      std::vector<Column> columns = match_columns(cells);
      const auto rank_columns = [&](const std::vector<Column>& candidate) {
        return std::pair(count_key_columns(candidate), candidate.size());
      };
      const bool is_candidate = record_count == 0 ? !is_empty : count_key_columns(columns) > 0;
      if (!is_candidate || rank_columns(columns) <= rank_columns(columns_)) continue;
      columns_ = std::move(columns);
      delimiter_ = delimiter;
      header_offset = offset;
      header_size_ = offset + parser.get_offset();
      skipped_record_count_ = record_count;
      is_space_padded_ = std::ranges::any_of(cells, [](const CsvCell& cell) {
        return !cell.is_quoted && trim_spaces(cell.text) != cell.text;
      });
    }
    if (count_key_columns(columns_) > 0) break;
    if (is_empty && record_count == 0) columns_.clear();
    offset += record_size;
    record_count += is_empty ? 0 : 1;
  }
  if (columns_.empty()) throw_at(1, std::nullopt, "expected a header row");
  const std::uint64_t line = 1 + count_line_breaks(file_start.substr(0, header_offset.value_or(0)));
  plan_event_fields(line);
  check_columns(line);
}

std::vector<CsvEventMapping::Column> CsvEventMapping::match_columns(
    const std::vector<CsvCell>& cells) const {
  std::vector<Column> columns;
  for (const CsvCell& cell : cells) {
    Column& column = columns.emplace_back(Column{std::string(trim_spaces(cell.text))});
    const auto rename = find_by_name(options_.column_names, column.header,
                                     [](const auto& entry) { return entry.first; });
    const bool is_renamed = rename != options_.column_names.end();
    if (is_renamed) column.rename_key = rename->first;
    column.is_skipped = is_renamed && rename->second.empty();
    const auto target = find_by_name(targets_, is_renamed ? rename->second : column.header,
                                     &PropertyDefinition::name);
    if (column.is_skipped || target == targets_.end()) continue;
    column.name = target->name;
    column.type = target->type;
  }
  return columns;
}

bool CsvEventMapping::is_column_renamed(const std::string& file_column) const {
  return std::ranges::any_of(
      columns_, [&](const Column& column) { return column.rename_key == file_column; });
}

std::size_t CsvEventMapping::count_key_columns(const std::vector<Column>& columns) const {
  return std::count_if(
      targets_.begin(), targets_.begin() + key_count_, [&](const PropertyDefinition& key) {
        return std::ranges::find(columns, key.name, &Column::name) != columns.end();
      });
}

void CsvEventMapping::check_columns(std::uint64_t line) const {
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const Column& column = columns_[index];
    if (!column.name.empty() && find_column(column.name) != index) {
      throw_at(line, index, fmt::format("an earlier column is also {}", quote_text(column.name)));
    }
    if (!column.name.empty() || column.is_skipped || column.header.empty()) continue;
    std::vector<std::string> names;
    for (const PropertyDefinition& target : targets_) names.push_back(target.name);
    if (column.rename_key) {
      throw_at(line, index,
               fmt::format("--column renames it to {}, but {} has only {}",
                           quote_text(options_.column_names.at(*column.rename_key)), source_.name,
                           fmt::join(names, ", ")));
    }
    throw_at(
        line, index,
        fmt::format(
            "{} has no such property, only {}; rename the column with --column FILE_COLUMN=NAME, "
            "or skip it with --column FILE_COLUMN=",
            source_.name, fmt::join(names, ", ")));
  }
  if (edge_type_ != nullptr && edge_type_->ttl) {
    const std::string& name = edge_type_->properties[edge_type_->ttl->property.value].name;
    if (!find_column(name)) {
      throw_at(line, std::nullopt,
               fmt::format("the header lacks the column {}, which the ttl of {} requires",
                           quote_text(name), source_.name));
    }
  }
}

void CsvEventMapping::plan_event_fields(std::uint64_t line) {
  std::string prefix =
      fmt::format(source_.is_edge_file() ? fmt::runtime(R"(,"op":"upsert_edge","type":{})")
                                         : fmt::runtime(R"(,"op":"upsert_node","label":{})"),
                  format_json_string(source_.name));
  bool has_properties = false;
  for (std::size_t index = 0; index < targets_.size(); ++index) {
    const PropertyDefinition& target = targets_[index];
    const std::optional<std::size_t> column_index = find_column(target.name);
    const bool is_key = index < key_count_;
    const bool is_edge_id = is_key && source_.is_edge_file() && target.name == "id";
    const bool is_endpoint = is_key && target.name != "id";
    if (!column_index && !is_key) continue;
    if (!column_index && !(is_edge_id && options_.numbers_rows)) {
      std::vector<std::string> headers;
      for (const Column& column : columns_) headers.push_back(quote_text(column.header));
      headers.resize(std::min<std::size_t>(headers.size(), 30));
      throw_at(
          line, std::nullopt,
          fmt::format(
              "the header ({}) lacks the column \"{}\"; name it with --column FILE_COLUMN={}{}",
              fmt::join(headers, ", "), target.name, target.name,
              is_edge_id ? ", or pass --number-rows" : ""));
    }
    prefix += !is_key && !std::exchange(has_properties, true) ? R"(,"props":{)" : ",";
    prefix += format_json_string(target.name) + ":";
    if (is_endpoint) {
      prefix += R"({"label":)" +
                format_json_string(index == 0 ? source_.from_label : source_.to_label) +
                R"(,"id":)";
    }
    fields_.push_back(
        {std::exchange(prefix, is_endpoint ? "}" : ""), column_index, target.type, is_key});
  }
  event_suffix_ = prefix + (has_properties ? "}}\n" : "}\n");
}

std::optional<std::size_t> CsvEventMapping::find_column(std::string_view name) const {
  const auto column = std::ranges::find(columns_, name, &Column::name);
  return column == columns_.end() ? std::nullopt
                                  : std::optional<std::size_t>(column - columns_.begin());
}

std::uint64_t CsvEventMapping::convert_block(const CsvBlock& block, std::uint64_t first_seq,
                                             std::int64_t first_row_number,
                                             std::string& events) const {
  const bool is_valid_utf8 = simdjson::validate_utf8(block.text);
  CsvParser parser(block.text, delimiter_);
  std::vector<CsvCell> cells;
  std::uint64_t row_count = 0;
  while (!parser.is_at_end()) {
    const std::size_t record_offset = parser.get_offset();
    const auto fail_record = [&](std::size_t column_index, std::string_view message) {
      throw_at(block.first_line +
                   count_line_breaks(std::string_view(block.text).substr(0, record_offset)),
               column_index, message);
    };
    if (const Status status = parser.parse_record(cells); !status)
      fail_record(cells.size(), status.get_error().message);
    if (is_empty_record(cells)) continue;
    if (const auto label_index = find_summary_label(cells);
        label_index && options_.summary_rows != SummaryRowPolicy::kLoad) {
      if (options_.summary_rows == SummaryRowPolicy::kSkip) continue;
      fail_record(*label_index, fmt::format("{} may label a row of totals; pass --summary-rows "
                                            "skip, or --summary-rows load if the row is data",
                                            quote_text(cells[*label_index].text)));
    }
    for (std::size_t index = 0; !is_valid_utf8 && index < cells.size(); ++index) {
      if (simdjson::validate_utf8(cells[index].text)) continue;
      fail_record(index, "the text is not UTF-8; pass the file's --encoding, such as windows-1252");
    }
    events += R"({"seq":)";
    JsonWriter(events).write_unsigned(first_seq + row_count);
    std::size_t column_index = 0;
    const Status status = append_event(
        cells, first_row_number + static_cast<std::int64_t>(row_count), events, column_index);
    if (!status) fail_record(column_index, status.get_error().message);
    ++row_count;
  }
  return row_count;
}

Status CsvEventMapping::append_event(std::vector<CsvCell>& cells, std::int64_t row_number,
                                     std::string& events, std::size_t& column_index) const {
  for (column_index = 0; column_index < std::max(cells.size(), columns_.size()); ++column_index) {
    const bool is_named = column_index < columns_.size() && !columns_[column_index].header.empty();
    if (column_index >= cells.size()
            ? is_named
            : column_index >= columns_.size() && !is_blank(cells[column_index])) {
      return make_error(kInvalid, "the row has {} cells, but the header has {}", cells.size(),
                        columns_.size());
    }
    if (!is_named && column_index < cells.size() && !is_blank(cells[column_index]) &&
        columns_[column_index].name.empty() && !columns_[column_index].is_skipped) {
      return make_error(kInvalid,
                        "the column has a value but no name; skip unnamed columns with --column =");
    }
  }
  cells.resize(columns_.size());
  for (const EventField& field : fields_) {
    events += field.prefix;
    if (!field.column_index) {
      JsonWriter writer(events);
      field.type == ScalarType::kInt ? writer.write_integer(row_number)
                                     : writer.write_string(std::to_string(row_number));
      continue;
    }
    column_index = *field.column_index;
    CsvCell cell = cells[column_index];
    if (is_space_padded_ && !cell.is_quoted) cell.text = trim_spaces(cell.text);
    const Result<Scalar> value = parse_csv_value(cell, field.type, options_.value_format);
    RETURN_IF_ERROR(value);
    if (field.is_key && value->is_null()) return make_error(kInvalid, "an id must not be empty");
    append_json_value(*value, events);
  }
  events += event_suffix_;
  return {};
}

void CsvEventMapping::throw_at(std::uint64_t line, std::optional<std::size_t> column_index,
                               std::string_view message) const {
  std::string column_text = column_index ? fmt::format(", column {}", *column_index + 1) : "";
  if (column_index && *column_index < columns_.size())
    column_text += " " + quote_text(columns_[*column_index].header);
  throw_error(kInvalid, "{}: line {}{}: {}", source_.path, line, column_text, message);
}

}  // namespace epochgraph
