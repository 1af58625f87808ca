#include "tools/csv/csv_event_mapping.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>

#include "base/json_writer.h"
#include "base/text.h"
#include "model/value_limits.h"
#include "tools/csv/csv_suspect_text.h"
#include "tools/event_sender.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;

std::string format_json_string(std::string_view text) {
  std::string json;
  JsonWriter(json).write_string(text);
  return json;
}

// Neo4j separates a node's labels with semicolons.
bool contains_name(std::string_view names, const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(trim_spaces(names)), ';');
  return std::ranges::count(parts, name) > 0;
}

// Whether `text` has a quote, or a backslash that is not half of a pair.
bool has_unescaped_character(std::string_view text) {
  for (std::size_t offset = text.find('\\'); offset != text.npos;
       offset = text.find('\\', offset + 2)) {
    if (text.substr(offset, 2) != R"(\\)") return true;
  }
  return text.find('"') != text.npos;
}

}  // namespace

CsvEventMapping::CsvEventMapping(const ImportSource& source, const Schema& schema,
                                 const CsvOptions& options, std::string_view file_start)
    : options_(options), header_(source, schema, options, file_start) {
  plan_event_fields();
  plan_id_fields();
  check_titles(file_start.substr(0, header_.get_offset()));
}

// A title lacks a valid node id, or has a single text where the file has several columns. An
// invalid property does not make a row a title: it would be an error below the header.
void CsvEventMapping::check_titles(std::string_view text) {
  const bool has_several_columns =
      std::ranges::count_if(header_.get_columns(),
                            [](const CsvColumn& column) { return !column.header.empty(); }) > 1;
  std::vector<CsvCell> cells;
  CsvParser parser(text, header_.get_dialect());
  for (std::size_t offset = 0; !parser.is_at_end() && parser.parse_record(cells);
       offset = parser.get_offset()) {
    has_numeric_title_ |= has_numeric_value(cells);
    const std::size_t value_count = cells.size() - std::ranges::count_if(cells, is_blank_cell);
    const bool is_single_text = value_count == 1 && !has_numeric_value(cells);
    if (options_.skips_titles || (has_several_columns && is_single_text) ||
        cells.front().text == "sep=" || !has_valid_node_ids(cells))
      continue;
    header_.throw_at(
        1 + count_line_breaks(text.substr(0, offset)), std::nullopt,
        fmt::format("the row has valid ids, but precedes the header in line {}; pass --skip-titles "
                    "if it is a title, or --no-header if the file has no header",
                    1 + count_line_breaks(text)));
  }
}

bool CsvEventMapping::has_valid_node_ids(const std::vector<CsvCell>& cells) const {
  std::size_t column_index = 0;
  if (is_empty_record(cells) || !check_cells(cells, column_index)) return false;
  return std::ranges::all_of(
      std::span(fields_).first(header_.get_source().is_edge_file() ? 2 : 1),
      [&](const EventField& field) {
        return static_cast<bool>(parse_field(field, cells[*field.column_index]));
      });
}

void CsvEventMapping::plan_event_fields() {
  const ImportSource& source = header_.get_source();
  std::string prefix =
      fmt::format(source.is_edge_file() ? fmt::runtime(R"(,"op":"upsert_edge","type":{})")
                                        : fmt::runtime(R"(,"op":"upsert_node","label":{})"),
                  format_json_string(source.name));
  bool has_properties = false;
  std::size_t string_count = 0;
  for (std::size_t index = 0; index < header_.get_targets().size(); ++index) {
    const PropertyDefinition& target = header_.get_targets()[index];
    const std::optional<std::size_t> column_index = header_.find_column(target.name);
    const bool is_key = index < header_.get_key_count();
    const bool is_endpoint = is_key && target.name != "id";
    const std::size_t max_text_bytes = is_key ? kMaxIdBytes : get_max_string_bytes(string_count);
    if (!is_key && target.type == ScalarType::kString) ++string_count;
    if (!column_index && !is_key) continue;
    prefix += !is_key && !std::exchange(has_properties, true) ? R"(,"props":{)" : ",";
    prefix += format_json_string(target.name) + ":";
    if (is_endpoint) {
      prefix += R"({"label":)" +
                format_json_string(index == 0 ? source.from_label : source.to_label) + R"(,"id":)";
    }
    fields_.push_back({std::exchange(prefix, is_endpoint ? "}" : ""), column_index, target.type,
                       is_key, max_text_bytes});
    if (!column_index) continue;
    fields_.back().is_order_property =
        std::ranges::count(header_.get_order_columns(), *column_index) > 0;
    fields_.back().format = select_value_format(*column_index);
  }
  event_suffix_ = prefix + (has_properties ? "}}\n" : "}\n");
}

CsvValueFormat CsvEventMapping::select_value_format(std::size_t column_index) const {
  std::vector<TimestampFormat> formats;
  for (const ColumnTimestampFormat& entry : options_.column_formats) {
    if (std::ranges::count(header_.select_columns("--timestamp-format", entry.column),
                           column_index) > 0)
      formats.push_back(entry.format);
  }
  CsvValueFormat value_format = options_.value_format;
  if (!formats.empty()) value_format.timestamps.formats = std::move(formats);
  if (const auto zone = header_.find_time_zone(column_index))
    value_format.timestamps.time_zone = zone;
  return value_format;
}

void CsvEventMapping::plan_id_fields() {
  for (const std::size_t column_index : header_.get_id_columns()) {
    const auto field =
        std::ranges::find(fields_, std::optional(column_index), &EventField::column_index);
    id_fields_.push_back(field != fields_.end() ? *field
                                                : EventField{.column_index = column_index,
                                                             .type = ScalarType::kString,
                                                             .max_text_bytes = SIZE_MAX,
                                                             .format = options_.value_format});
  }
}

std::uint64_t CsvEventMapping::convert_block(const CsvBlock& block, std::uint64_t first_seq,
                                             std::string& events, const EdgeDigestVisitor& visitor,
                                             CsvBlockObservations* observations) const {
  const bool is_valid_utf8 = simdjson::validate_utf8(block.text);
  CsvParser parser(block.text, header_.get_dialect());
  std::vector<CsvCell> cells;
  std::uint64_t row_count = 0;
  const ImportSource& source = header_.get_source();
  DerivedEdgeKey key(fmt::format("{}:{}:{}", source.name, source.from_label, source.to_label));
  CsvBlockObservations observed;
  std::optional<std::size_t> title_offset;  // Of the previous row, if it may be a title.
  std::size_t skipped_title_count = 0;      // Since the last header.
  const auto find_line = [&](std::size_t offset) {
    return block.first_line + count_line_breaks(std::string_view(block.text).substr(0, offset));
  };
  while (!parser.is_at_end()) {
    const std::size_t record_offset = parser.get_offset();
    const auto fail_record = [&](std::size_t column_index, std::string_view message) {
      header_.throw_at(find_line(record_offset), column_index, message);
    };
    if (const Status status = parser.parse_record(cells); !status)
      fail_record(cells.size(), status.get_error().message);
    for (std::size_t index = 0; index < cells.size(); ++index) {
      if (!cells[index].is_quoted) continue;
      const std::string_view text = cells[index].text;
      if (observed.double_backslash_line == 0 && !header_.get_dialect().has_backslash_escapes &&
          text.find(R"(\\)") != text.npos) {
        observed.double_backslash_line = find_line(record_offset);
      }
      observed.contradicts_backslash_escapes =
          observed.contradicts_backslash_escapes || has_unescaped_character(text);
    }
    std::size_t column_index = 0;
    if (const Status status = header_.check_line_breaks(cells, column_index); !status)
      fail_record(column_index, status.get_error().message);
    const Result<bool> is_data = is_data_row(cells, column_index);
    if (!is_data) fail_record(column_index, is_data.get_error().message);
    if (!*is_data) {
      if (options_.loads_ambiguous_rows()) continue;
      if (header_.is_repeated_title(cells)) {
        // A row beyond the number of the first header's titles may be data.
        if (cells.front().text != "sep=" && observed.skipped_title_line > 0 &&
            skipped_title_count >= header_.get_skipped_record_count()) {
          refuse_title(observed.skipped_title_line);
        }
        skipped_title_count += cells.front().text != "sep=" ? 1 : 0;
        observed.skipped_title_line = find_line(record_offset);
        // The row above a complete repetition of the titles is no further title.
        if (skipped_title_count > 0 && skipped_title_count == header_.get_skipped_record_count())
          title_offset.reset();
      }
      if (header_.compare_with_row(cells) != HeaderMatch::kRepeated) continue;
      observed.skipped_title_line = 0;
      skipped_title_count = 0;
      if (title_offset) refuse_title(find_line(*title_offset));
      observed.starts_with_header |= row_count == 0;
      continue;
    }
    if (observed.skipped_title_line > 0) refuse_title(observed.skipped_title_line);
    const bool may_be_title =
        header_.may_be_title(cells) && (has_numeric_title_ || !has_numeric_value(cells));
    title_offset = may_be_title ? std::optional(record_offset) : std::nullopt;
    for (std::size_t index = 0; !is_valid_utf8 && index < cells.size(); ++index) {
      if (simdjson::validate_utf8(cells[index].text)) continue;
      fail_record(
          index,
          fmt::format(
              "the text is not UTF-8; pass the file's encoding, as in --encoding {}=windows-1252",
              header_.get_source().path));
    }
    events += R"({"seq":)";
    JsonWriter(events).write_unsigned(first_seq + row_count);
    const Status status = append_event(cells, key, events, column_index);
    if (!status) fail_record(column_index, status.get_error().message);
    if (visitor && header_.has_derived_ids()) visitor(key.compute_digest(), record_offset);
    ++row_count;
  }
  if (title_offset) observed.final_title_line = find_line(*title_offset);
  if (observations != nullptr) *observations = observed;
  return row_count;
}

void CsvEventMapping::refuse_title(std::uint64_t line) const {
  header_.throw_at(line, std::nullopt,
                   "the row may be the title of a concatenated file; remove it, or pass "
                   "--literal-rows if it is data");
}

bool CsvEventMapping::has_numeric_value(const std::vector<CsvCell>& cells) const {
  return std::ranges::any_of(fields_, [&](const EventField& field) {
    if (!field.column_index || *field.column_index >= cells.size() ||
        field.type == ScalarType::kString || field.type == ScalarType::kBool) {
      return false;
    }
    const Result<Scalar> value = parse_field(field, cells[*field.column_index]);
    return value && !value->is_null();
  });
}

Status CsvEventMapping::check_suspect_text(const CsvCell& cell, bool is_id) const {
  if (is_id && cell.text.empty()) return make_error(kInvalid, "an id must not be empty");
  if (options_.is_text_literal) return {};
  Status status = is_id ? check_id_text(cell.text) : check_property_text(cell.text);
  if (status || !cell.is_quoted) return status;
  if (is_null_marker(trim_spaces(cell.text))) {
    if (options_.quoted_null == QuotedNullPolicy::kText) return {};
    return make_error(kInvalid, "{}; --quoted-null text reads only quoted null markers as text",
                      status.get_error().message);
  }
  // Quotes mark a number as text only where the file's writer had no other reason for them.
  const bool is_text = !header_.is_quoted() &&
                       cell.text.find(header_.get_dialect().delimiter) == std::string_view::npos;
  return is_text ? Status() : status;
}

Result<bool> CsvEventMapping::is_data_row(const std::vector<CsvCell>& cells,
                                          std::size_t& column_index) const {
  if (is_empty_record(cells)) return false;
  if (!options_.loads_ambiguous_rows() && header_.is_repeated_title(cells)) return false;
  if (!options_.loads_ambiguous_rows() && is_separator_record(cells)) {
    return make_error(kInvalid,
                      "the row looks like a table's separator line; remove it, or pass "
                      "--literal-rows if it is data");
  }
  const HeaderMatch match =
      options_.are_rows_literal ? HeaderMatch::kNone : header_.compare_with_row(cells);
  if (match == HeaderMatch::kRepeated) return false;
  if (match == HeaderMatch::kAmbiguous && !options_.loads_ambiguous_rows()) {
    return make_error(kInvalid,
                      "the row looks like a header, since it has column names in place of ids; "
                      "split a concatenated file, or pass --literal-rows if the row is data");
  }
  const std::optional<std::size_t> label_index = find_summary_label(cells);
  if (!label_index || options_.summary_rows == SummaryRowPolicy::kLoad) return true;
  if (options_.summary_rows == SummaryRowPolicy::kSkip) return false;
  column_index = *label_index;
  return make_value_error(cells[*label_index].text,
                          "may label a row of totals; pass --summary-rows skip, or --summary-rows "
                          "load if the row is data");
}

Status CsvEventMapping::check_cells(const std::vector<CsvCell>& cells,
                                    std::size_t& column_index) const {
  const std::vector<CsvColumn>& columns = header_.get_columns();
  for (column_index = 0; column_index < std::min(cells.size(), columns.size()); ++column_index) {
    const CsvColumn& column = columns[column_index];
    const CsvCell& cell = cells[column_index];
    if (!column.name.empty() || is_blank_cell(cell)) continue;
    if (!column.is_skipped) {
      return make_error(
          kInvalid,
          "the column has a value but no name; name it with --column '#{}=NAME', or skip "
          "unnamed columns with --column =",
          column_index + 1);
    }
    const std::string& source_name = header_.get_source().name;
    if (column.has_source_name && !contains_name(cell.text, source_name)) {
      return make_error(kInvalid,
                        "{} is not {}; split the file, or skip the column with --column {}=",
                        quote_text(cell.text), source_name, column.header);
    }
  }
  for (; column_index < std::max(cells.size(), columns.size()); ++column_index) {
    const bool is_unused = column_index < cells.size() ? is_blank_cell(cells[column_index])
                                                       : columns[column_index].header.empty() &&
                                                             columns[column_index].name.empty();
    if (is_unused) continue;
    return make_error(kInvalid, "the row has {} cells, but the header has {}", cells.size(),
                      columns.size());
  }
  return {};
}

// append_event has already validated the endpoints, which are the first two fields.
Status CsvEventMapping::read_edge_key(const std::vector<CsvCell>& cells, DerivedEdgeKey& key,
                                      std::size_t& column_index) const {
  key.set_endpoints(*parse_field(fields_[0], cells[*fields_[0].column_index]),
                    *parse_field(fields_[1], cells[*fields_[1].column_index]));
  bool has_value = id_fields_.empty();
  for (const EventField& field : id_fields_) {
    column_index = *field.column_index;
    const Result<Scalar> value = parse_field(field, cells[column_index]);
    RETURN_IF_ERROR(value);
    // A key of one column is an id under another name.
    if (id_fields_.size() == 1 && value->type == ScalarType::kString)
      RETURN_IF_ERROR(check_suspect_text(cells[column_index], true));
    has_value |= value->type == ScalarType::kString ? !value->text.empty() : !value->is_null();
    key.add_value(*value);
  }
  if (has_value) return {};
  return make_error(kInvalid, "the columns of --id-from are empty, so the edge has no id");
}

Status CsvEventMapping::append_event(const std::vector<CsvCell>& cells, DerivedEdgeKey& key,
                                     std::string& events, std::size_t& column_index) const {
  RETURN_IF_ERROR(check_cells(cells, column_index));
  for (const EventField& field : fields_) {
    events += field.prefix;
    if (!field.column_index) {
      RETURN_IF_ERROR(read_edge_key(cells, key, column_index));
      const std::int64_t id = key.compute_id();
      JsonWriter writer(events);
      field.type == ScalarType::kInt ? writer.write_integer(id)
                                     : writer.write_string(std::to_string(id));
      continue;
    }
    column_index = *field.column_index;
    const Result<Scalar> value = parse_field(field, cells[column_index]);
    RETURN_IF_ERROR(value);
    append_json_value(*value, events);
  }
  events += event_suffix_;
  return {};
}

Result<Scalar> CsvEventMapping::parse_field(const EventField& field, CsvCell cell) const {
  if (field.type == ScalarType::kString && !cell.is_quoted && header_.is_space_padded() != false) {
    const std::string_view trimmed_text = trim_spaces(cell.text);
    if (trimmed_text.size() != cell.text.size() && !header_.is_space_padded().has_value()) {
      return make_value_error(cell.text,
                              "has outer spaces; pass --spaces trim if they are padding, or "
                              "--spaces keep if they are data");
    }
    cell.text = trimmed_text;
  }
  if (cell.is_quoted && field.type == ScalarType::kString &&
      std::ranges::count(field.format.null_texts, cell.text) > 0) {
    if (options_.quoted_null == QuotedNullPolicy::kRefuse) {
      return make_value_error(
          cell.text,
          "is a --null text in quotes; pass --quoted-null text if quotes make it "
          "text, or --quoted-null null if it is null");
    }
    cell.is_quoted = options_.quoted_null == QuotedNullPolicy::kText;
  }
  Result<Scalar> value = parse_csv_value(cell, field.type, field.format);
  RETURN_IF_ERROR(value);
  if (field.is_key && value->is_null()) return make_error(kInvalid, "an id must not be empty");
  if (field.is_order_property && value->is_null()) {
    return make_error(kInvalid,
                      "the cell must not be empty, because another column is latest_by this one");
  }
  if (value->type != ScalarType::kString) return value;
  if (value->text.size() > field.max_text_bytes) {
    return make_error(kInvalid, "the text has {} bytes; the limit is {}", value->text.size(),
                      field.max_text_bytes);
  }
  RETURN_IF_ERROR(check_suspect_text(cell, field.is_key));
  return value;
}

}  // namespace epochgraph
