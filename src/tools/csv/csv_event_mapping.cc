#include "tools/csv/csv_event_mapping.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>

#include "base/text.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;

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
                                 const CsvOptions& options, const FileStart& start)
    : EventMapping(source, schema, options, start),
      file_start_hash_(std::hash<std::string_view>()(start.text)) {
  check_titles(start.text.substr(0, header_.get_offset()));
}

void CsvEventMapping::verify_file_start(std::string_view file_start) const {
  if (std::hash<std::string_view>()(file_start) != file_start_hash_)
    throw_error(kInvalid, "{} changed after it was validated", header_.get_source().path);
}

// An invalid property does not make a row a title: it would be an error below the header.
bool CsvEventMapping::may_be_data(const std::vector<CsvCell>& cells) const {
  return !options_.skips_titles && cells.front().text != "sep=" && has_valid_node_ids(cells);
}

void CsvEventMapping::check_titles(std::string_view text) {
  std::vector<CsvCell> cells;
  CsvParser parser(text, header_.get_dialect());
  for (std::size_t offset = 0; !parser.is_at_end() && parser.parse_record(cells);
       offset = parser.get_offset()) {
    has_numeric_title_ |= has_numeric_value(cells);
    if (!may_be_data(cells)) continue;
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
        return static_cast<bool>(parse_field(field, get_cell(cells, *field.column_index)));
      });
}

std::uint64_t CsvEventMapping::convert_block(const RowBlock& block, std::uint64_t first_seq,
                                             std::string& events, const EdgeDigestVisitor& visitor,
                                             CsvBlockObservations* observations) const {
  const bool is_valid_utf8 = simdjson::validate_utf8(block.bytes);
  CsvParser parser(block.bytes, header_.get_dialect());
  std::vector<CsvCell> cells;
  std::uint64_t row_count = 0;
  CsvBlockObservations observed = create_observations();
  DerivedEdgeKey key = create_edge_key(observations != nullptr ? &observed : nullptr);
  const auto read_value = [&](const EventField& field) {
    return parse_field(field, get_cell(cells, *field.column_index));
  };
  std::optional<std::size_t> title_offset;  // Of the previous row, if it may be a title.
  std::size_t skipped_title_count = 0;      // Since the last header.
  const auto find_line = [&](std::size_t offset) {
    return block.first_line + count_line_breaks(std::string_view(block.bytes).substr(0, offset));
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
        if (may_be_data(cells)) refuse_title(find_line(record_offset));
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
    Status status = check_cells(cells, column_index);
    if (status)
      status = append_event(first_seq + row_count, read_value, key, observed, events, column_index);
    if (!status) fail_record(column_index, status.get_error().message);
    if (visitor && header_.has_derived_ids()) visitor(key.compute_digest(), record_offset);
    ++row_count;
  }
  if (title_offset) observed.final_title_line = find_line(*title_offset);
  if (observations != nullptr) *observations = std::move(observed);
  return row_count;
}

std::uint64_t CsvEventMapping::count_lines(const RowBlock& block, std::size_t begin_offset,
                                           std::size_t end_offset) const {
  return count_line_breaks(
      std::string_view(block.bytes).substr(begin_offset, end_offset - begin_offset));
}

CsvCell CsvEventMapping::get_cell(const std::vector<CsvCell>& cells, std::size_t index) const {
  const std::size_t stored_count = header_.get_stored_columns().size();
  return index < stored_count ? cells[index] : header_.get_partition_cells()[index - stored_count];
}

bool CsvEventMapping::has_numeric_value(const std::vector<CsvCell>& cells) const {
  return std::ranges::any_of(fields_, [&](const EventField& field) {
    if (!field.column_index ||
        *field.column_index >= std::min(cells.size(), header_.get_stored_columns().size()) ||
        field.type == ScalarType::kString || field.type == ScalarType::kBool) {
      return false;
    }
    const Result<Scalar> value = parse_field(field, cells[*field.column_index]);
    return value && !value->is_null();
  });
}

Result<bool> CsvEventMapping::is_data_row(const std::vector<CsvCell>& cells,
                                          std::size_t& column_index) const {
  // An export writes the id " " so.
  const auto is_quoted_text = [](const CsvCell& cell) {
    return cell.is_quoted && !cell.text.empty();
  };
  if (is_empty_record(cells) &&
      !(options_.are_rows_literal && std::ranges::any_of(cells, is_quoted_text)))
    return false;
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
  const std::span<const CsvColumn> columns = header_.get_stored_columns();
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

}  // namespace epochgraph
