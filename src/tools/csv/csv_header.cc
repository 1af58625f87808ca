#include "tools/csv/csv_header.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "tools/csv/csv_suspect_text.h"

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
template <typename Value>
std::vector<Value> select_by_scope(std::vector<Value> values, const ImportSource& source) {
  const auto is_in_scope = [&](const Value& value) { return source.is_in_scope(value.scope); };
  const bool has_scoped_value = std::ranges::any_of(values, is_in_scope);
  std::erase_if(values, [&](const Value& value) {
    return has_scoped_value ? !is_in_scope(value) : !value.scope.empty();
  });
  return values;
}

// A column that --column selects by position has the same meaning under any text, so its text
// counts only if the whole row repeats the columns' names.
bool has_column_names(const std::vector<CsvColumn>& columns) {
  const auto repeats_name = [](const CsvColumn& column) {
    return !column.name.empty() && column.header == column.name;
  };
  if (columns.size() > 1 && std::ranges::all_of(columns, repeats_name)) return true;
  return std::ranges::any_of(columns, [](const CsvColumn& column) {
    return !column.header.empty() && (column.is_skipped || !column.name.empty()) &&
           (!column.applied_rule || column.selection != ColumnSelection::kPosition);
  });
}

// The outer characters decide nearly all comparisons, which run for every cell.
bool is_similar_to_name(std::string_view text, const std::string& name) {
  const auto are_different = [](char left, char right) {
    return absl::ascii_isalnum(left) && absl::ascii_tolower(left) != absl::ascii_tolower(right);
  };
  return !text.empty() && !name.empty() && !are_different(text.front(), name.front()) &&
         !are_different(text.back(), name.back()) && are_names_similar(text, name);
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

// A single `""` is a row whose only value is the empty string.
bool is_empty_record(const std::vector<CsvCell>& cells) {
  return std::ranges::all_of(cells, is_blank_cell) && !(cells.size() == 1 && cells[0].is_quoted);
}

CsvHeader::CsvHeader(ImportSource source, const Schema& schema, const CsvOptions& options,
                     const FileStart& start)
    : source_(std::move(source)), options_(options) {
  const auto [file_start, is_whole_file] = start;
  resolve_source(schema);
  dialect_.has_quoting = options.has_quoting;
  resolve_header_declaration();
  find_header(file_start);
  read_titles(file_start);
  check_positional_header(file_start);
  resolve_columns(schema);
  dialect_.has_backslash_escapes =
      options.has_backslash_escapes || source_.has_backslash_escapes ||
      (options.has_quoting && options.detects_backslash_escapes &&
       needs_backslash_escapes(file_start.substr(size_), dialect_.delimiter,
                               get_stored_columns().size(), is_whole_file));
  skip_separator_line(file_start);
}

CsvHeader::CsvHeader(ImportSource source, const Schema& schema, const CsvOptions& options,
                     std::span<const std::string> column_names)
    : source_(std::move(source)),
      options_(options),
      is_quoted_(true),
      line_(0),
      is_header_present_(true) {
  resolve_source(schema);
  std::vector<CsvCell> cells;
  for (const std::string& name : column_names) cells.push_back({name});
  columns_ = match_columns(cells, source_, targets_, options_.column_rules);
  resolve_columns(schema);
}

void CsvHeader::resolve_columns(const Schema& schema) {
  add_partition_columns();
  check_key_columns(line_);
  resolve_id_columns();
  check_columns(line_);
  resolve_order_columns();
  check_neo4j_columns(line_, schema);
  for (std::size_t index = 0; index < get_stored_columns().size(); ++index) {
    if (find_id_label(columns_[index])) node_id_columns_.push_back(index);
  }
}

// Some writers also keep a partition's column in its files.
void CsvHeader::add_partition_columns() {
  const auto is_target = [&](const std::string& name) {
    return std::ranges::count(targets_, name, &PropertyDefinition::name) > 0;
  };
  std::vector<CsvCell> names;
  for (const CsvColumn& column : columns_) names.push_back({column.header});
  for (const PartitionValue& value : source_.partition_values) {
    const auto is_same_column = [&](const CsvColumn& column) {
      // Names that differ in their spelling are two columns only if both are properties.
      return column.header == value.name || (are_names_similar(column.header, value.name) &&
                                             (!is_target(column.header) || !is_target(value.name)));
    };
    if (std::ranges::any_of(columns_, is_same_column)) continue;
    names.push_back({value.name});
    partition_cells_.push_back(value.text ? CsvCell{*value.text, value.text->empty()} : CsvCell());
  }
  if (!partition_cells_.empty())
    columns_ = match_columns(names, source_, targets_, options_.column_rules);
}

void CsvHeader::resolve_header_declaration() {
  for (const HeaderDeclaration& value : select_by_scope(options_.header_declarations, source_)) {
    if (is_header_present_ == !value.has_header)
      throw_error(kInvalid, "{}: both --header and --no-header apply to this file", source_.path);
    is_header_present_ = value.has_header;
  }
}

std::optional<bool> CsvHeader::is_space_padded() const {
  if (options_.trims_spaces.has_value() || is_header_present_ == false)
    return options_.trims_spaces;
  return is_space_padded_;
}

void CsvHeader::read_titles(std::string_view text) {
  std::vector<CsvCell> cells;
  for (CsvParser parser(text.substr(0, size_), dialect_); !parser.is_at_end();) {
    const std::size_t offset = parser.get_offset();
    Status status = parser.parse_record(cells);
    std::size_t column_index = cells.size();
    if (status) status = check_line_breaks(cells, column_index);
    if (!status)
      throw_at(1 + count_line_breaks(text.substr(0, offset)), column_index,
               status.get_error().message);
    if (offset < offset_ && !is_empty_record(cells)) titles_.push_back(list_non_blank_texts(cells));
  }
}

// The line that underlines the header of Markdown, psql and sqlcmd belongs to the header.
void CsvHeader::skip_separator_line(std::string_view file_start) {
  if (is_header_present_ == false || options_.loads_ambiguous_rows()) return;
  std::vector<CsvCell> cells;
  CsvParser parser(file_start.substr(size_), dialect_);
  if (parser.parse_record(cells) && is_separator_record(cells) &&
      (get_stored_columns().size() > 1 || is_space_padded_))
    size_ += parser.get_offset();
}

// A writer without quoting may put a quote at the start of one cell and at the end of a later one.
Status CsvHeader::check_line_breaks(const std::vector<CsvCell>& cells,
                                    std::size_t& column_index) const {
  if (options_.is_quoting_confirmed) return {};
  const auto cell = std::ranges::find_if(cells, [](const CsvCell& other) {
    return other.is_quoted && count_line_breaks(other.text) > 0;
  });
  if (cell == cells.end()) return {};
  column_index = cell - cells.begin();
  return make_error(kInvalid,
                    "the quoted cell has a line break; pass --quoting csv if it is one value, or "
                    "--quoting none if quotes are ordinary text and each line is a row");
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
  for (const ColumnTimeZone& entry : options_.column_zones) {
    if (std::ranges::count(select_columns("--timezone", entry.column), column_index) > 0)
      zone = entry.zone;
  }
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

// The header is the first record that has column names and a key column under some delimiter.
// Without one, or with a declaration, the first record determines the columns.
void CsvHeader::find_header(std::string_view file_start) {
  std::string delimiters(options_.delimiter ? std::string_view(&*options_.delimiter, 1)
                                            : kDetectedDelimiters);
  std::size_t offset = 0;
  // Excel writes and reads this line to declare the delimiter.
  if (file_start.starts_with("sep=") && file_start.find_first_of("\r\n") == 5) {
    delimiters = file_start[4];
    offset = 5;
  }
  const auto rank_columns = [&](const std::vector<CsvColumn>& columns) {
    const std::size_t key_count = count_key_columns(columns);
    return std::tuple(key_count > 0 && has_column_names(columns), key_count, columns.size());
  };
  const auto is_header = [&](const std::vector<CsvColumn>& columns) {
    return std::get<0>(rank_columns(columns));
  };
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
      if (is_header_present_ == false) std::ranges::fill(cells, CsvCell());
      std::vector<CsvColumn> columns =
          match_columns(cells, source_, targets_, options_.column_rules);
      const bool is_candidate = record_count == 0 ? !is_empty : is_header(columns);
      if (!is_candidate || rank_columns(columns) <= rank_columns(columns_)) continue;
      columns_ = std::move(columns);
      dialect_.delimiter = delimiter;
      offset_ = offset;
      size_ = is_header_present_ == false ? offset : offset + parser.get_offset();
      skipped_record_count_ = record_count;
      is_quoted_ = std::ranges::all_of(
          cells, [](const CsvCell& cell) { return cell.is_quoted || cell.text.empty(); });
      is_space_padded_ = std::ranges::any_of(cells, [](const CsvCell& cell) {
        return !cell.is_quoted && trim_spaces(cell.text) != cell.text;
      });
    }
    if (is_header(columns_) || (is_header_present_.has_value() && !is_empty)) break;
    if (is_empty && record_count == 0) columns_.clear();
    offset += record_size;
    record_count += is_empty ? 0 : 1;
  }
  if (columns_.empty()) {
    throw_at(1, std::nullopt,
             is_header_present_ == false
                 ? "expected a row with valid quotes; see --quoting and --backslash-escapes"
                 : "expected a header row");
  }
  line_ = 1 + count_line_breaks(file_start.substr(0, offset_));
}

// Without a known name, the first row proves neither the delimiter nor that it is a header.
void CsvHeader::check_positional_header(std::string_view file_start) const {
  if (has_column_names(columns_)) return;
  const std::string_view text = file_start.substr(offset_);
  if (text.substr(0, text.find_first_of("\r\n")).find('\0') != text.npos) {
    throw_at(line_, std::nullopt,
             fmt::format("the row has NUL bytes; for UTF-16 without a byte order mark, pass "
                         "--encoding {}=UTF-16LE or UTF-16BE",
                         source_.path));
  }
  if (count_key_columns(columns_) == 0) return;
  if (!is_header_present_.has_value() && !has_words_as_int_ids()) {
    throw_at(line_, std::nullopt,
             fmt::format("the columns are named only by position, so this row may be data; pass "
                         "--no-header {0} if it is, or --header {0} if it is a header",
                         source_.name));
  }
  if (options_.delimiter || file_start.starts_with("sep=")) return;
  std::vector<CsvCell> cells;
  for (const char delimiter : kDetectedDelimiters) {
    CsvParser parser(text, {delimiter, options_.has_backslash_escapes, options_.has_quoting});
    const Status status = parser.parse_record(cells);
    if (!status && columns_.size() == 1) throw_at(line_, cells.size(), status.get_error().message);
    if (delimiter == dialect_.delimiter || !status || cells.size() == 1) continue;
    throw_at(line_, std::nullopt,
             fmt::format("the delimiter may be {:?} or {:?}; pass --delimiter", dialect_.delimiter,
                         delimiter));
  }
  if (columns_.size() == 1 && has_rule_for_later_position()) {
    throw_at(line_, std::nullopt,
             "the row has one cell, but --column names more; remove it if it is a title, or pass "
             "--delimiter");
  }
}

// Whether a rule would apply to this file if it had more than one column.
bool CsvHeader::has_rule_for_later_position() const {
  return std::ranges::any_of(options_.column_rules, [&](const ColumnRule& rule) {
    const std::size_t scope_size = rule.selector.rfind(':');
    const std::string column = rule.selector.substr(scope_size + 1);
    const auto is_target = [&](const PropertyDefinition& target) {
      return are_names_similar(target.name, rule.target);
    };
    return column.starts_with('#') && column != "#1" &&
           (scope_size == std::string::npos ||
            source_.is_in_scope(rule.selector.substr(0, scope_size))) &&
           (rule.target.empty() || std::ranges::any_of(targets_, is_target));
  });
}

// Such a row is data under no option.
bool CsvHeader::has_words_as_int_ids() const {
  bool has_int_id = false;
  for (const PropertyDefinition& key : std::span(targets_).first(key_count_)) {
    const std::optional<std::size_t> index = find_column(key.name);
    if (!index || key.type != ScalarType::kInt) continue;
    const std::string& text = columns_[*index].header;
    if (is_null_marker(text) || std::ranges::any_of(text, absl::ascii_isdigit)) return false;
    has_int_id = true;
  }
  return has_int_id;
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
      const std::vector<std::size_t> indexes = select_columns("--id-from", name);
      if (indexes.empty()) {
        throw_at(line_, std::nullopt,
                 fmt::format("the file lacks the column {} of --id-from; if it has another key, "
                             "pass --id-from {}:COLUMN[,COLUMN...]",
                             quote_text(name), source_.name));
      }
      for (const std::size_t index : indexes) {
        CsvColumn& column = columns_[index];
        column.is_skipped = column.name.empty();
        const std::string& sort_name = column.is_skipped ? column.header : column.name;
        if (!find_id_label(column))
          sorted_columns.emplace(normalize_name(sort_name), sort_name, index);
      }
    }
  }
  for (const auto& [normalized_name, name, index] : sorted_columns) id_columns_.push_back(index);
}

std::vector<std::size_t> CsvHeader::select_columns(std::string_view option_name,
                                                   const std::string& name) const {
  std::vector<std::size_t> exact_indexes;
  std::vector<std::size_t> similar_indexes;
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const CsvColumn& column = columns_[index];
    if (name == column.header || name == column.name || name == fmt::format("#{}", index + 1))
      exact_indexes.push_back(index);
    if (are_names_similar(name, column.header)) similar_indexes.push_back(index);
  }
  const std::vector<std::size_t>& indexes = exact_indexes.empty() ? similar_indexes : exact_indexes;
  for (const std::size_t index : indexes) {
    if (columns_[index].header == columns_[indexes.front()].header) continue;
    throw_at(line_, index,
             fmt::format("{0} {1} also matches column {2}; pass a position, such as '#{2}'",
                         option_name, quote_text(name), indexes.front() + 1));
  }
  return indexes;
}

void CsvHeader::check_columns(std::uint64_t line) const {
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const CsvColumn& column = columns_[index];
    if (!column.name.empty() && find_column(column.name) != index) {
      throw_at(line, index, fmt::format("an earlier column is also {}", quote_text(column.name)));
    }
    if (column.applied_rule && column.selection == ColumnSelection::kSimilarName) {
      const CsvColumn& first =
          *std::ranges::find(columns_, column.applied_rule, &CsvColumn::applied_rule);
      if (first.header != column.header) {
        throw_at(line, index,
                 fmt::format("--column {} also matches the column {}; pass the exact name",
                             quote_text(options_.column_rules[*column.applied_rule].selector),
                             quote_text(first.header)));
      }
    }
    if (!column.name.empty() || column.is_skipped || column.header.empty()) continue;
    std::vector<std::string> names;
    for (const PropertyDefinition& target : targets_) {
      if (!target.is_hidden()) names.push_back(target.name);
    }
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

void CsvHeader::resolve_order_columns() {
  for (const PropertyDefinition& target : targets_) {
    if (target.merge_rule != MergeRule::kLatestBy || !find_column(target.name)) continue;
    const std::string& name = targets_[key_count_ + target.order_property.value].name;
    const std::optional<std::size_t> column_index = find_column(name);
    if (!column_index) {
      throw_at(
          line_, std::nullopt,
          fmt::format("the header lacks the column {}, which the latest_by rule of {} requires",
                      quote_text(name), quote_text(target.name)));
    }
    order_columns_.push_back(*column_index);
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
    if (find_column(key.name) ||
        (is_edge_id && !select_by_scope(options_.id_columns, source_).empty()))
      continue;
    const std::string_view id_advice =
        is_edge_id ? ", or pass --id-from with the columns that identify an edge" : "";
    if (is_header_present_ == false) {
      throw_at(line, std::nullopt,
               fmt::format("none of the row's {} columns is {}; name it with --column '#N={}'{}",
                           columns_.size(), quote_text(key.name), key.name, id_advice));
    }
    throw_at(
        line, std::nullopt,
        fmt::format("the header ({}) lacks the column {}; name it with --column FILE_COLUMN={}{}{}",
                    fmt::join(headers, ", "), quote_text(key.name), key.name, id_advice,
                    has_column_names(columns_) || line_ == 0
                        ? ""
                        : "; if this row is data, pass --no-header"));
  }
}

std::optional<std::size_t> CsvHeader::find_column(std::string_view target_name) const {
  if (target_name.empty()) return std::nullopt;  // A hidden property.
  auto column = std::ranges::find(columns_, target_name, &CsvColumn::name);
  if (column == columns_.end()) {
    column = std::ranges::find(columns_, target_name, &CsvColumn::second_name);
  }
  if (column == columns_.end()) return std::nullopt;
  return column - columns_.begin();
}

std::optional<std::size_t> CsvHeader::find_ttl_column() const {
  if (edge_type_ == nullptr || !edge_type_->ttl) return std::nullopt;
  return find_column(edge_type_->properties[edge_type_->ttl->property.value].name);
}

HeaderMatch CsvHeader::compare_with_row(const std::vector<CsvCell>& cells) const {
  // Every header names the columns of the node ids.
  for (const std::size_t index : node_id_columns_) {
    if (std::ranges::none_of(cells, [&](const CsvCell& cell) {
          return is_similar_to_name(cell.text, columns_[index].header) ||
                 is_similar_to_name(cell.text, columns_[index].name);
        })) {
      return HeaderMatch::kNone;
    }
  }
  const auto get_text = [&](std::size_t index) {
    return index < cells.size() ? trim_spaces(cells[index].text) : "";
  };
  const std::vector<std::string> texts = list_non_blank_texts(cells);
  bool is_equal = true;
  const std::size_t column_count = get_stored_columns().size();
  for (std::size_t index = 0; index < std::max(cells.size(), column_count); ++index)
    is_equal &=
        index < column_count ? get_text(index) == columns_[index].header : get_text(index).empty();
  if (is_equal) return texts.size() > 1 ? HeaderMatch::kRepeated : HeaderMatch::kAmbiguous;

  const auto is_name = [&](std::string_view text, const auto& are_equal) {
    const auto is_match = [&](const std::string& name) {
      return !name.empty() && are_equal(text, name);
    };
    return std::ranges::any_of(columns_, is_match, &CsvColumn::header) ||
           std::ranges::any_of(targets_, is_match, &PropertyDefinition::name);
  };
  const bool has_only_names =
      texts.size() > 1 && std::ranges::all_of(texts, [&](const std::string& text) {
        return is_name(text, is_similar_to_name);
      });
  bool has_exact_id_names = true;
  bool has_exact_name_as_id = false;
  for (const std::size_t index : node_id_columns_) {
    const CsvColumn& column = columns_[index];
    has_exact_id_names &=
        std::ranges::count(texts, column.header.empty() ? column.name : column.header) > 0;
    has_exact_name_as_id |= is_name(get_text(index), std::equal_to());
  }
  return has_only_names || (has_exact_id_names && has_exact_name_as_id) ? HeaderMatch::kAmbiguous
                                                                        : HeaderMatch::kNone;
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

std::string CsvHeader::format_position(std::uint64_t line) const {
  return fmt::format("{} {}", line_ == 0 ? "row" : "line", line);
}

void CsvHeader::throw_at(std::uint64_t line, std::optional<std::size_t> column_index,
                         std::string_view message) const {
  std::string position = line == 0 ? "" : format_position(line);
  if (column_index) {
    const bool exists = *column_index < columns_.size();
    const bool is_partition = exists && *column_index >= get_stored_columns().size();
    position += position.empty() ? "" : ", ";
    position += is_partition ? "partition column" : fmt::format("column {}", *column_index + 1);
    if (is_partition || (exists && is_header_present_ != false))
      position += " " + quote_text(columns_[*column_index].header);
  }
  throw_error(kInvalid, "{}: {}{}{}", source_.path, position, position.empty() ? "" : ": ",
              message);
}

}  // namespace epochgraph
