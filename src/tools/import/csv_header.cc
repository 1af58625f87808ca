#include "tools/import/csv_header.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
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

std::vector<std::string> list_non_blank_texts(const std::vector<CsvCell>& cells) {
  std::vector<std::string> texts;
  for (const CsvCell& cell : cells) {
    if (!is_blank_cell(cell)) texts.emplace_back(trim_spaces(cell.text));
  }
  return texts;
}

// The values whose scope has `source`, or else those without a scope.
std::vector<ScopedColumns> select_by_scope(std::vector<ScopedColumns> values,
                                           const ImportSource& source) {
  const auto is_in_scope = [&](const ScopedColumns& value) {
    return source.is_in_scope(value.scope);
  };
  const bool has_scoped_value = std::ranges::any_of(values, is_in_scope);
  std::erase_if(values, [&](const ScopedColumns& value) {
    return has_scoped_value ? !is_in_scope(value) : !value.scope.empty();
  });
  return values;
}

// The first character decides nearly all comparisons, which run for every cell.
bool is_similar_to_name(std::string_view text, const std::string& name) {
  const bool has_other_start = !text.empty() && absl::ascii_isalnum(text[0]) &&
                               absl::ascii_isalnum(name[0]) &&
                               absl::ascii_tolower(text[0]) != absl::ascii_tolower(name[0]);
  return !has_other_start && are_names_similar(text, name);
}

}  // namespace

bool is_blank_cell(const CsvCell& cell) { return trim_spaces(cell.text).empty(); }

bool is_separator_record(const std::vector<CsvCell>& cells) {
  bool has_dashes = false;
  for (const CsvCell& cell : cells) {
    if (cell.is_quoted || cell.text.find_first_not_of("-+=:| ") != std::string_view::npos)
      return false;
    for (const char* dashes : {"--", "==", ":-", "-:"})
      has_dashes |= cell.text.find(dashes) != std::string_view::npos;
  }
  return has_dashes;
}

bool has_unquoted_null_text(const std::vector<CsvCell>& cells, const CsvValueFormat& format) {
  return !format.null_texts.empty() && std::ranges::any_of(cells, [&](const CsvCell& cell) {
    return !cell.is_quoted && !cell.text.empty() &&
           std::ranges::count(format.null_texts, cell.text) > 0;
  });
}

// A single `""` is a row whose only value is the empty string.
bool is_empty_record(const std::vector<CsvCell>& cells) {
  return std::ranges::all_of(cells, is_blank_cell) && !(cells.size() == 1 && cells[0].is_quoted);
}

CsvHeader::CsvHeader(ImportSource source, const Schema& schema, const CsvOptions& options,
                     std::string_view file_start)
    : source_(std::move(source)), options_(options) {
  resolve_source(schema);
  dialect_.has_quoting = options.has_quoting;
  line_ = find_header(file_start);
  check_key_columns(line_);
  resolve_id_columns();
  check_columns(line_);
  check_neo4j_columns(line_, schema);
  first_key_header_ = columns_[*find_column(targets_.front().name)].header;
  dialect_.has_backslash_escapes =
      options.has_backslash_escapes || source_.has_backslash_escapes ||
      (options.has_quoting &&
       needs_backslash_escapes(file_start.substr(size_), dialect_.delimiter, columns_.size()));
  read_first_rows(file_start);
}

void CsvHeader::read_titles(std::string_view text) {
  std::vector<CsvCell> cells;
  for (CsvParser parser(text, dialect_); !parser.is_at_end() && parser.parse_record(cells);) {
    if (!is_empty_record(cells)) titles_.push_back(list_non_blank_texts(cells));
  }
}

void CsvHeader::read_first_rows(std::string_view file_start) {
  std::vector<CsvCell> cells;
  CsvParser parser(file_start.substr(size_), dialect_);
  // The line that underlines the header of Markdown, psql and sqlcmd belongs to the header.
  if (parser.parse_record(cells) && is_separator_record(cells) && !options_.is_text_literal &&
      (columns_.size() > 1 || is_space_padded_)) {
    size_ += parser.get_offset();
  }
  if (!is_quoted_ || options_.value_format.null_texts.empty()) return;
  do {
    has_unquoted_null_ = has_unquoted_null_text(cells, options_.value_format);
  } while (!has_unquoted_null_ && !parser.is_at_end() && parser.parse_record(cells));
}

std::optional<std::string> CsvHeader::find_id_label(const CsvColumn& column) const {
  if (!source_.is_edge_file())
    return column.name == "id" ? std::optional(source_.name) : std::nullopt;
  if (column.name == "from") return source_.from_label;
  return column.name == "to" ? std::optional(source_.to_label) : std::nullopt;
}

void CsvHeader::check_neo4j_columns(std::uint64_t line, const Schema& schema) const {
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const CsvColumn& column = columns_[index];
    const std::optional<std::string> label = find_id_label(column);
    if (!label || are_names_similar(column.id_space, *label)) continue;
    for (const LabelDefinition& other : schema.labels) {
      if (column.id_space.empty() || !are_names_similar(column.id_space, other.name)) continue;
      throw_at(line, index,
               fmt::format("the id space names the label {0}, but the command gives {1}; correct "
                           "the labels, or pass --column '#{2}={3}' if these are ids of {1}",
                           other.name, *label, index + 1, column.name));
    }
  }
}

std::optional<absl::TimeZone> CsvHeader::find_time_zone(std::size_t column_index) const {
  std::optional<absl::TimeZone> zone;
  const std::vector<std::string> options =
      absl::StrSplit(columns_[column_index].neo4j_options, ',', absl::SkipWhitespace());
  for (const std::string& option : options) {
    std::pair<std::string, std::string> parts = absl::StrSplit(option, absl::MaxSplits(':', 1));
    const std::string_view name = trim_spaces(parts.first);
    std::erase_if(parts.second,
                  [](char character) { return character == '\'' || character == ' '; });
    // The schema's type replaces id-type.
    if (name == "id-type" || (name == "label" && parts.second == source_.name)) continue;
    if (name != "timezone") {
      throw_at(line_, column_index,
               fmt::format("the Neo4j option {} is not supported", quote_text(option)));
    }
    const Result<absl::TimeZone> parsed = parse_time_zone(parts.second);
    if (!parsed) throw_at(line_, column_index, parsed.get_error().message);
    zone = *parsed;
  }
  return zone;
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
      CsvParser parser(file_start.substr(offset),
                       {delimiter, options_.has_backslash_escapes, options_.has_quoting});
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
  read_titles(file_start.substr(0, header_offset.value_or(0)));
  return 1 + count_line_breaks(file_start.substr(0, header_offset.value_or(0)));
}

std::size_t CsvHeader::count_key_columns(const std::vector<CsvColumn>& columns) const {
  return std::count_if(
      targets_.begin(), targets_.begin() + key_count_, [&](const PropertyDefinition& key) {
        return std::ranges::find(columns, key.name, &CsvColumn::name) != columns.end();
      });
}

void CsvHeader::resolve_id_columns() {
  has_derived_ids_ =
      edge_type_ != nullptr && edge_type_->id_type != ScalarType::kNull && !find_column("id");
  if (!has_derived_ids_) return;
  // The ids depend neither on the order of the option's names nor on that of the file's columns.
  std::set<std::tuple<std::string, std::string, std::size_t>> sorted_columns;
  for (const ScopedColumns& value : select_by_scope(options_.id_columns, source_)) {
    for (const std::string& name : value.names) {
      const std::size_t index = find_id_column(name);
      CsvColumn& column = columns_[index];
      column.is_skipped = column.name.empty();
      const std::string& sort_name = column.is_skipped ? column.header : column.name;
      if (!find_id_label(column))
        sorted_columns.emplace(normalize_name(sort_name), sort_name, index);
    }
  }
  for (const auto& [normalized_name, name, index] : sorted_columns) id_columns_.push_back(index);
}

// An exact name or a position takes precedence over a similar name.
std::size_t CsvHeader::find_id_column(const std::string& name) const {
  std::vector<std::size_t> exact_indexes;
  std::vector<std::size_t> similar_indexes;
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const CsvColumn& column = columns_[index];
    if (name == column.header || name == column.name || name == fmt::format("#{}", index + 1))
      exact_indexes.push_back(index);
    if (are_names_similar(name, column.header)) similar_indexes.push_back(index);
  }
  const std::vector<std::size_t>& indexes = exact_indexes.empty() ? similar_indexes : exact_indexes;
  if (indexes.empty()) {
    throw_at(line_, std::nullopt,
             fmt::format("the header lacks the column {} of --id-from; if this file has another "
                         "key, pass --id-from {}:COLUMN[,COLUMN...]",
                         quote_text(name), source_.name));
  }
  if (indexes.size() > 1) {
    throw_at(line_, indexes[1],
             fmt::format(
                 "--id-from {0} also matches column {1}; pass a position, as in --id-from '#{1}'",
                 quote_text(name), indexes[0] + 1));
  }
  return indexes.front();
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
    if (column.header.find('\0') != std::string::npos) {
      throw_at(line, std::nullopt,
               fmt::format("the header has NUL bytes; for UTF-16 without a byte order mark, pass "
                           "--encoding {}=UTF-16LE or UTF-16BE",
                           source_.path));
    }
    headers.push_back(quote_text(column.header));
  }
  headers.resize(std::min<std::size_t>(headers.size(), 30));
  for (const PropertyDefinition& key : std::span(targets_).first(key_count_)) {
    const bool is_edge_id = source_.is_edge_file() && key.name == "id";
    if (find_column(key.name) ||
        (is_edge_id && !select_by_scope(options_.id_columns, source_).empty()))
      continue;
    throw_at(line, std::nullopt,
             fmt::format(
                 "the header ({}) lacks the column \"{}\"; name it with --column FILE_COLUMN={}{}",
                 fmt::join(headers, ", "), key.name, key.name,
                 is_edge_id ? ", or pass --id-from with the columns that identify an edge" : ""));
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
    return is_similar_to_name(cell.text, first_key_header_) ||
           is_similar_to_name(cell.text, targets_.front().name);
  };
  if (std::ranges::none_of(cells, is_first_key_name)) return HeaderMatch::kNone;

  bool is_same_order = true;
  std::set<const CsvColumn*> named_columns;
  for (std::size_t index = 0; index < std::max(cells.size(), columns_.size()); ++index) {
    const std::string_view name = index < cells.size() ? trim_spaces(cells[index].text) : "";
    const auto has_name = [&](const CsvColumn& column) {
      return are_names_similar(name, column.header);
    };
    is_same_order &= index < columns_.size() ? has_name(columns_[index]) : name.empty();
    const auto column = std::ranges::find_if(columns_, has_name);
    if (!name.empty() && column != columns_.end()) named_columns.insert(&*column);
  }
  if (is_same_order)
    return named_columns.size() > 1 ? HeaderMatch::kRepeated : HeaderMatch::kAmbiguous;
  if (named_columns.size() > 1) return HeaderMatch::kDifferent;

  // Another file's header may name other properties, or columns that the schema lacks.
  std::set<std::string> names;
  for (const CsvColumn& column : match_columns(cells, source_, targets_, options_.column_rules)) {
    if (!column.name.empty()) names.insert(column.name);
  }
  const std::size_t key_index = *find_column(targets_.front().name);
  const bool has_header_as_id = !source_.is_edge_file() && key_index < cells.size() &&
                                (is_quoted_ || !cells[key_index].is_quoted) &&
                                trim_spaces(cells[key_index].text) == first_key_header_;
  return names.size() > 1 || has_header_as_id ? HeaderMatch::kDifferent : HeaderMatch::kNone;
}

bool CsvHeader::is_repeated_title(const std::vector<CsvCell>& cells) const {
  if (cells.size() == 2 && cells[0].text == "sep=" && !cells[0].is_quoted && cells[1].text.empty())
    return true;
  return !titles_.empty() && std::ranges::count(titles_, list_non_blank_texts(cells)) > 0;
}

bool CsvHeader::may_be_title(const std::vector<CsvCell>& cells) const {
  const std::size_t count = cells.size() - std::ranges::count_if(cells, is_blank_cell);
  return (count == 1 && trim_spaces(cells[0].text).find(' ') != std::string_view::npos) ||
         std::ranges::any_of(titles_, [&](const auto& title) {
           return count <= title.size() && title.front() != "sep=";
         });
}

void CsvHeader::throw_at(std::uint64_t line, std::optional<std::size_t> column_index,
                         std::string_view message) const {
  std::string column_text = column_index ? fmt::format(", column {}", *column_index + 1) : "";
  if (column_index && *column_index < columns_.size())
    column_text += " " + quote_text(columns_[*column_index].header);
  throw_error(kInvalid, "{}: line {}{}: {}", source_.path, line, column_text, message);
}

}  // namespace epochgraph
