#include "tools/import/option_checks.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/text.h"

namespace epochgraph {
namespace {

// Equal ids of two of Neo4j's id spaces name different nodes, but would be one node of a label.
void check_id_spaces(std::span<const CsvHeader* const> headers) {
  std::map<std::string, std::string> id_spaces;  // By label.
  for (const CsvHeader* header : headers) {
    for (const CsvColumn& column : header->get_columns()) {
      const std::optional<std::string> label = header->find_id_label(column);
      if (!label || column.id_space.empty()) continue;
      const std::string& id_space = id_spaces.emplace(*label, column.id_space).first->second;
      if (id_space == column.id_space) continue;
      throw_error(ErrorCode::kInvalidRequest,
                  "{}: the id spaces {} and {} would both become the label {}; correct the labels, "
                  "or pass --column '{}={}' if equal ids name the same node",
                  header->get_source().path, quote_text(id_space), quote_text(column.id_space),
                  *label, column.header, column.name);
    }
  }
}

// A rule with the exact name of one file's column may not be meant for another file's similar
// column, if that one holds a key or property by itself.
void check_similar_columns(const CsvOptions& options, std::span<const CsvHeader* const> headers) {
  std::map<std::size_t, std::string> exact_match_paths;  // By rule index.
  for (const CsvHeader* header : headers) {
    for (const CsvColumn& column : header->get_columns()) {
      if (column.applied_rule && column.selection == ColumnSelection::kExactName)
        exact_match_paths.emplace(*column.applied_rule, header->get_source().path);
    }
  }
  for (const CsvHeader* header : headers) {
    for (const CsvColumn& column : header->get_columns()) {
      if (!column.applied_rule || column.selection != ColumnSelection::kSimilarName ||
          column.name_without_rule.empty() || column.name_without_rule == column.name ||
          !exact_match_paths.contains(*column.applied_rule)) {
        continue;
      }
      const ColumnRule& rule = options.column_rules[*column.applied_rule];
      throw_error(ErrorCode::kInvalidRequest,
                  "{0}: --column {1}={2} names a column of {3}, and only resembles {4} here; limit "
                  "it to one file with FILE:COLUMN=NAME, or add a rule with that exact name",
                  header->get_source().path, rule.selector, rule.target,
                  exact_match_paths.at(*column.applied_rule), quote_text(column.header));
    }
  }
}

// An option that has no effect on any file is probably misspelled.
void check_column_options(const CsvOptions& options, std::span<const CsvHeader* const> headers) {
  const auto has_column = [&](const auto& predicate) {
    return std::ranges::any_of(headers, [&](const CsvHeader* header) {
      return std::ranges::any_of(header->get_columns(), predicate);
    });
  };
  for (std::size_t index = 0; index < options.column_rules.size(); ++index) {
    const ColumnRule& rule = options.column_rules[index];
    if (has_column([&](const CsvColumn& column) { return column.applied_rule == index; })) continue;
    if (has_column([&](const CsvColumn& column) {
          return std::ranges::count(column.selecting_rules, index) > 0;
        })) {
      throw_error(ErrorCode::kInvalidRequest,
                  "--column: no file with the column {} lacks a key or property {}",
                  quote_text(rule.selector), quote_text(rule.target));
    }
    fmt::print(stderr, "note: --column: no file has the column {}\n", quote_text(rule.selector));
  }
  for (const ScopedColumns& entry : options.id_columns) {
    if (std::ranges::any_of(headers, [&](const CsvHeader* header) {
          return header->has_derived_ids() &&
                 (entry.scope.empty() || header->get_source().is_in_scope(entry.scope));
        })) {
      continue;
    }
    throw_error(ErrorCode::kInvalidRequest,
                "--id-from {} applies to no file: it needs an edge type that declares an id, and a "
                "file without the column id; --column id= skips that column",
                fmt::join(entry.names, ","));
  }
  const auto check_column = [&](std::string_view option_name, const std::string& column) {
    if (std::ranges::any_of(headers, [&](const CsvHeader* header) {
          return !header->select_columns(option_name, column).empty();
        })) {
      return;
    }
    throw_error(ErrorCode::kInvalidRequest, "{}: no file has the column {}", option_name,
                quote_text(column));
  };
  for (const ColumnTimestampFormat& entry : options.column_formats)
    check_column("--timestamp-format", entry.column);
  for (const ColumnTimeZone& entry : options.column_zones) check_column("--timezone", entry.column);
}

}  // namespace

void check_scopes(const CsvOptions& options,
                  std::span<const std::vector<ImportSource>> part_lists) {
  absl::flat_hash_set<std::string> scopes;
  for (const std::vector<ImportSource>& parts : part_lists) {
    for (const ImportSource& part : parts) {
      for (const std::string& scope : part.list_scopes()) scopes.insert(scope);
    }
  }
  const auto check_scope = [&](std::string_view option_name, const std::string& scope) {
    if (scopes.contains(scope)) return;
    throw_error(ErrorCode::kInvalidRequest, "{}: the command has no file, label or type {}",
                option_name, quote_text(scope));
  };
  for (const FileEncoding& entry : options.file_encodings) check_scope("--encoding", entry.scope);
  for (const HeaderDeclaration& entry : options.header_declarations) {
    if (!entry.scope.empty())
      check_scope(entry.has_header ? "--header" : "--no-header", entry.scope);
  }
  for (const ScopedColumns& entry : options.id_columns) {
    if (!entry.scope.empty()) check_scope("--id-from", entry.scope);
  }
}

void check_headers(const CsvOptions& options, std::span<const CsvHeader* const> headers) {
  check_column_options(options, headers);
  check_similar_columns(options, headers);
  check_id_spaces(headers);
}

}  // namespace epochgraph
