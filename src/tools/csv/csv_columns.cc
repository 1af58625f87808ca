#include "tools/csv/csv_columns.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <map>
#include <set>
#include <utility>

namespace epochgraph {
namespace {

// The suffixes of neo4j-admin's headers that the schema's type replaces.
constexpr auto kNeo4jTypes =
    std::to_array<std::string_view>({"int", "long", "short", "byte", "float", "double", "boolean",
                                     "char", "string", "date", "datetime", "localdatetime"});

// Removes the bracketed part of `text`, and returns its contents.
std::string extract_bracketed_text(std::string& text, char opening, char closing) {
  const std::size_t begin = text.find(opening);
  const std::size_t end = text.find(closing, begin);
  if (end == std::string::npos) return {};
  std::string contents = text.substr(begin + 1, end - begin - 1);
  text.erase(begin, end + 1 - begin);
  return contents;
}

class ColumnMatcher {
 public:
  ColumnMatcher(const ImportSource& source, std::span<const PropertyDefinition> targets,
                std::span<const ColumnRule> rules)
      : scopes_(source.list_scopes()), targets_(targets), rules_(rules) {}

  std::vector<CsvColumn> match_header(const std::vector<CsvCell>& header) {
    for (const CsvCell& cell : header) {
      CsvColumn& column = columns_.emplace_back(CsvColumn{std::string(trim_spaces(cell.text))});
      read_header_name(column);
      column.name_without_rule = column.name;
      header_names_.insert(column.header);
    }
    for (std::size_t index = 0; index < columns_.size(); ++index)
      select_rules(columns_[index], index + 1);
    // The columns of one name share their rules.
    std::map<std::vector<std::size_t>, std::vector<CsvColumn*>> groups;
    for (CsvColumn& column : columns_) {
      if (!column.selecting_rules.empty()) groups[column.selecting_rules].push_back(&column);
    }
    for (const auto& [rule_indexes, columns] : groups) apply_rules(rule_indexes, columns);
    return std::move(columns_);
  }

 private:
  // The target with exactly `name`, or else the only one with a similar name, or else empty.
  std::string find_target(std::string_view name) const {
    if (std::ranges::count(targets_, name, &PropertyDefinition::name) > 0) return std::string(name);
    const auto is_similar = [&](const PropertyDefinition& target) {
      return are_names_similar(target.name, name);
    };
    if (std::ranges::count_if(targets_, is_similar) != 1) return {};
    return std::ranges::find_if(targets_, is_similar)->name;
  }

  void read_header_name(CsvColumn& column) const {
    column.name = find_target(column.header);
    const std::size_t colon_index = column.header.find(':');
    if (!column.name.empty() || colon_index == std::string::npos) return;

    const std::string property = find_target(column.header.substr(0, colon_index));
    std::string suffix = column.header.substr(colon_index + 1);
    column.neo4j_options = extract_bracketed_text(suffix, '{', '}');
    const std::string id_space = extract_bracketed_text(suffix, '(', ')');
    absl::AsciiStrToLower(&suffix);
    if (suffix == "id" || suffix == "start_id" || suffix == "end_id") column.id_space = id_space;
    if (suffix == "id") {
      column.name = find_target("id");
      column.second_name = property;
    } else if (suffix == "start_id" || suffix == "end_id") {
      column.name = find_target(suffix == "start_id" ? "from" : "to");
    } else if (std::ranges::count(kNeo4jTypes, suffix) > 0) {
      column.name = property;
    }
    column.has_source_name = suffix == "label" || suffix == "type";
    column.is_skipped = suffix == "ignore" || column.has_source_name;
  }

  // Only the most specific rules count: a scope before none, then a position, an exact name and a
  // similar name. Of rules with equal targets, only the first counts.
  void select_rules(CsvColumn& column, std::size_t position) const {
    std::vector<std::size_t>& indexes = column.selecting_rules;
    std::pair best_rank{false, ColumnSelection::kSimilarName};
    for (std::size_t index = 0; index < rules_.size(); ++index) {
      const auto rank = rank_selector(rules_[index].selector, column.header, position);
      if (rank < best_rank) continue;
      if (rank > std::exchange(best_rank, rank)) indexes.clear();
      column.selection = rank.second;
      const auto get_target = [&](std::size_t other) { return rules_[other].target; };
      if (std::ranges::count(indexes, get_target(index), get_target) == 0) indexes.push_back(index);
    }
  }

  // Returns whether `selector` has a scope, and how it selects the column.
  std::pair<bool, ColumnSelection> rank_selector(std::string_view selector, std::string_view header,
                                                 std::size_t position) const {
    const auto compare_name = [&](std::string_view name) {
      if (name == fmt::format("#{}", position)) return ColumnSelection::kPosition;
      if (name == header) return ColumnSelection::kExactName;
      return !header_names_.contains(name) && are_names_similar(name, header)
                 ? ColumnSelection::kSimilarName
                 : ColumnSelection::kNone;
    };
    for (const std::string& scope : scopes_) {
      if (!selector.starts_with(scope + ':')) continue;
      const ColumnSelection selection = compare_name(selector.substr(scope.size() + 1));
      if (selection != ColumnSelection::kNone) return {true, selection};
    }
    return {false, compare_name(selector)};
  }

  bool is_named_without_rule(std::string_view target) const {
    return std::ranges::any_of(columns_, [&](const CsvColumn& column) {
      return column.selecting_rules.empty() && column.name == target;
    });
  }

  // A rule whose target this file lacks, or already has, is meant for another file. The remaining
  // rules apply to `columns` in order.
  void apply_rules(std::vector<std::size_t> rule_indexes,
                   const std::vector<CsvColumn*>& columns) const {
    std::erase_if(rule_indexes, [&](std::size_t index) {
      const std::string target = find_target(rules_[index].target);
      return !rules_[index].target.empty() && (target.empty() || is_named_without_rule(target));
    });
    if (rule_indexes.empty()) return;
    for (std::size_t index = 0; index < columns.size(); ++index) {
      CsvColumn& column = *columns[index];
      column.applied_rule = rule_indexes[std::min(index, rule_indexes.size() - 1)];
      const std::string& target = rules_[*column.applied_rule].target;
      column.name = target.empty() ? "" : find_target(target);
      column.second_name.clear();
      column.id_space.clear();
      column.is_skipped = target.empty();
      column.has_source_name = false;
      column.has_conflicting_rules = rule_indexes.size() > columns.size();
    }
  }

  const std::vector<std::string> scopes_;
  const std::span<const PropertyDefinition> targets_;
  const std::span<const ColumnRule> rules_;
  std::vector<CsvColumn> columns_;
  std::set<std::string, std::less<>> header_names_;
};

}  // namespace

std::vector<std::string> ImportSource::list_scopes() const {
  std::vector<std::string> scopes{name, path, std::filesystem::path(path).filename()};
  if (!directory.empty()) {
    const std::filesystem::path trimmed_path =
        directory.substr(0, directory.find_last_not_of('/') + 1);
    scopes.insert(scopes.end(), {directory, trimmed_path.filename()});
  }
  return scopes;
}

bool ImportSource::is_in_scope(std::string_view scope) const {
  return std::ranges::count(list_scopes(), scope) > 0;
}

std::vector<CsvColumn> match_columns(const std::vector<CsvCell>& header, const ImportSource& source,
                                     std::span<const PropertyDefinition> targets,
                                     std::span<const ColumnRule> rules) {
  return ColumnMatcher(source, targets, rules).match_header(header);
}

std::string normalize_name(std::string_view name) {
  constexpr std::string_view kSeparators = "_- \t\r\n";
  name = trim_spaces(name);
  const std::size_t first_index = name.find_first_not_of(kSeparators);
  const std::size_t last_index = name.find_last_not_of(kSeparators);
  std::string normalized_name;
  for (std::size_t index = 0; index < name.size(); ++index) {
    if (index < first_index || index > last_index || kSeparators.find(name[index]) == name.npos)
      normalized_name += absl::ascii_tolower(name[index]);
  }
  return normalized_name;
}

bool are_names_similar(std::string_view left, std::string_view right) {
  return normalize_name(left) == normalize_name(right);
}

}  // namespace epochgraph
