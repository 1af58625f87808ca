#include "tools/import/csv_header.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/text.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
constexpr std::string_view kDetectedDelimiters = ",;\t|";
constexpr std::size_t kMaxRecordsAboveHeader = 20;

LabelId get_declared_label(const Schema& schema, const ImportSource& source,
                           const std::string& name) {
  const std::optional<LabelId> label = schema.find_label(name);
  if (!label)
    throw_error(kInvalid, "{}: the schema has no label {}", source.path, quote_text(name));
  return *label;
}

// The byte order mark of a concatenated file also hides the quotes of its first cell.
std::string_view strip_inner_byte_order_mark(std::string_view text) {
  const std::string_view rest = strip_byte_order_mark(text);
  const bool is_quoted = rest.size() > 1 && rest.starts_with('"') && rest.ends_with('"');
  return rest.size() < text.size() && is_quoted ? rest.substr(1, rest.size() - 2) : rest;
}

}  // namespace

bool is_blank_cell(const CsvCell& cell) { return trim_spaces(cell.text).empty(); }

// A single `""` is a row whose only value is the empty string.
bool is_empty_record(const std::vector<CsvCell>& cells) {
  return std::ranges::all_of(cells, is_blank_cell) && !(cells.size() == 1 && cells[0].is_quoted);
}

CsvHeader::CsvHeader(ImportSource source, const Schema& schema, const CsvOptions& options,
                     std::string_view file_start)
    : source_(std::move(source)), options_(options) {
  resolve_source(schema);
  const std::uint64_t line = find_header(file_start);
  check_key_columns(line);
  check_columns(line);
  first_key_header_ = columns_[*find_column(targets_.front().name)].header;
  dialect_.has_backslash_escapes =
      options.has_backslash_escapes || source_.has_backslash_escapes ||
      needs_backslash_escapes(file_start.substr(size_), dialect_.delimiter);
}

void CsvHeader::resolve_source(const Schema& schema) {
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
std::uint64_t CsvHeader::find_header(std::string_view file_start) {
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
      CsvParser parser(file_start.substr(offset), {delimiter, options_.has_backslash_escapes});
      if (!parser.parse_record(cells)) continue;
      record_size = std::min(record_size, parser.get_offset());
      is_empty |= is_empty_record(cells);
      std::vector<CsvColumn> columns =
          match_columns(cells, source_, targets_, options_.column_rules);
      const auto rank_columns = [&](const std::vector<CsvColumn>& candidate) {
        return std::pair(count_key_columns(candidate), candidate.size());
      };
      const bool is_candidate = record_count == 0 ? !is_empty : count_key_columns(columns) > 0;
      if (!is_candidate || rank_columns(columns) <= rank_columns(columns_)) continue;
      columns_ = std::move(columns);
      dialect_.delimiter = delimiter;
      header_offset = offset;
      size_ = offset + parser.get_offset();
      skipped_record_count_ = record_count;
      is_quoted_ = std::ranges::all_of(
          cells, [](const CsvCell& cell) { return cell.is_quoted || cell.text.empty(); });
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
  return 1 + count_line_breaks(file_start.substr(0, header_offset.value_or(0)));
}

std::size_t CsvHeader::count_key_columns(const std::vector<CsvColumn>& columns) const {
  return std::count_if(
      targets_.begin(), targets_.begin() + key_count_, [&](const PropertyDefinition& key) {
        return std::ranges::find(columns, key.name, &CsvColumn::name) != columns.end();
      });
}

void CsvHeader::check_columns(std::uint64_t line) const {
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const CsvColumn& column = columns_[index];
    if (!column.name.empty() && find_column(column.name) != index) {
      throw_at(line, index, fmt::format("an earlier column is also {}", quote_text(column.name)));
    }
    if (!column.name.empty() || column.is_skipped || column.header.empty()) continue;
    std::vector<std::string> names;
    for (const PropertyDefinition& target : targets_) names.push_back(target.name);
    if (!column.selecting_rules.empty()) {
      const std::string& target = options_.column_rules[column.selecting_rules.front()].target;
      throw_at(line, index,
               fmt::format("--column renames it to {}, but {}", quote_text(target),
                           find_column(target) ? "the file already has that column"
                                               : fmt::format("{} has only {}", source_.name,
                                                             fmt::join(names, ", "))));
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

void CsvHeader::check_key_columns(std::uint64_t line) const {
  std::vector<std::string> headers;
  for (const CsvColumn& column : columns_) {
    if (column.has_conflicting_rules) {
      throw_at(line, headers.size(),
               fmt::format("several --column options rename it; limit each to its files, as in "
                           "--column {}:FILE_COLUMN=NAME",
                           source_.name));
    }
    headers.push_back(quote_text(column.header));
  }
  headers.resize(std::min<std::size_t>(headers.size(), 30));
  for (const PropertyDefinition& key : std::span(targets_).first(key_count_)) {
    const bool is_edge_id = source_.is_edge_file() && key.name == "id";
    if (find_column(key.name) || (is_edge_id && options_.numbers_rows)) continue;
    throw_at(line, std::nullopt,
             fmt::format(
                 "the header ({}) lacks the column \"{}\"; name it with --column FILE_COLUMN={}{}",
                 fmt::join(headers, ", "), key.name, key.name,
                 is_edge_id ? ", or pass --number-rows" : ""));
  }
}

std::optional<std::size_t> CsvHeader::find_column(std::string_view target_name) const {
  auto column = std::ranges::find(columns_, target_name, &CsvColumn::name);
  if (column == columns_.end()) {
    column = std::ranges::find(columns_, target_name, &CsvColumn::second_name);
  }
  if (column == columns_.end()) return std::nullopt;
  return column - columns_.begin();
}

HeaderMatch CsvHeader::compare_with_row(const std::vector<CsvCell>& cells) const {
  const auto is_first_key_name = [&](const CsvCell& cell) {
    // This runs for every cell, and the first character decides nearly all of them.
    const bool has_other_start =
        !cell.text.empty() && absl::ascii_isalnum(cell.text[0]) &&
        absl::ascii_isalnum(first_key_header_[0]) &&
        absl::ascii_tolower(cell.text[0]) != absl::ascii_tolower(first_key_header_[0]);
    return !has_other_start &&
           are_names_similar(strip_inner_byte_order_mark(cell.text), first_key_header_);
  };
  if (std::ranges::none_of(cells, is_first_key_name)) return HeaderMatch::kNone;

  bool is_same_order = true;
  std::set<const CsvColumn*> named_columns;
  for (std::size_t index = 0; index < std::max(cells.size(), columns_.size()); ++index) {
    const std::string_view name =
        index < cells.size() ? trim_spaces(strip_inner_byte_order_mark(cells[index].text)) : "";
    const auto has_name = [&](const CsvColumn& column) {
      return are_names_similar(name, column.header);
    };
    is_same_order &= index < columns_.size() ? has_name(columns_[index]) : name.empty();
    const auto column = std::ranges::find_if(columns_, has_name);
    if (!name.empty() && column != columns_.end()) named_columns.insert(&*column);
  }
  if (is_same_order)
    return named_columns.size() > 1 ? HeaderMatch::kRepeated : HeaderMatch::kAmbiguous;
  return named_columns.size() > 1 ? HeaderMatch::kDifferent : HeaderMatch::kNone;
}

void CsvHeader::throw_at(std::uint64_t line, std::optional<std::size_t> column_index,
                         std::string_view message) const {
  std::string column_text = column_index ? fmt::format(", column {}", *column_index + 1) : "";
  if (column_index && *column_index < columns_.size())
    column_text += " " + quote_text(columns_[*column_index].header);
  throw_error(kInvalid, "{}: line {}{}: {}", source_.path, line, column_text, message);
}

}  // namespace epochgraph
