// Decides what each column of a CSV header holds, from its name and the --column rules.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/schema.h"
#include "tools/csv/csv_parser.h"

namespace epochgraph {

// A directory `name=text` between an argument and its part file.
struct PartitionValue {
  std::string name;
  std::optional<std::string> text;  // Absent for null.
};

// One file of --nodes or --edges.
struct ImportSource {
  std::string path;
  std::string name;        // The label or the edge type.
  std::string from_label;  // Empty for nodes.
  std::string to_label;
  bool has_backslash_escapes = false;  // Another part file of its directory has shown that.
  std::string encoding;                // Empty for the default of InputFile.
  std::string directory;               // The argument that stands for this part file, if any.
  std::vector<PartitionValue> partition_values;

  bool is_edge_file() const { return !from_label.empty(); }
  // The names that limit an option to this file: its label or type, and the path and name of the
  // file and of its `directory`.
  std::vector<std::string> list_scopes() const;
  bool is_in_scope(std::string_view scope) const;
};

// One value of --column.
struct ColumnRule {
  // [SCOPE:]COLUMN. COLUMN is a header's name, or #N for the Nth column. SCOPE is one of
  // ImportSource::list_scopes.
  std::string selector;
  std::string target;  // A property, "id", "from" or "to". If empty, the column is skipped.
};

// How a ColumnRule selects a column, in ascending order of precedence.
enum class ColumnSelection : std::uint8_t { kNone, kSimilarName, kExactName, kPosition };

struct CsvColumn {
  std::string header;
  std::string name;           // The key or property that it holds; empty if it is not loaded.
  std::string second_name;    // A property that an id column, such as `email:ID`, also holds.
  std::string id_space;       // Of Neo4j's `:ID(Card)`.
  std::string neo4j_options;  // Of `at:datetime{timezone:UTC}`, without the braces.
  bool is_skipped = false;
  bool has_source_name = false;              // Neo4j's :LABEL or :TYPE.
  std::vector<std::size_t> selecting_rules;  // Indexes of the rules whose selector matches.
  ColumnSelection selection = ColumnSelection::kNone;  // By those rules.
  std::optional<std::size_t> applied_rule;
  std::string name_without_rule;
  bool has_conflicting_rules = false;
};

// `targets` are the keys and properties of the file's label or edge type.
std::vector<CsvColumn> match_columns(const std::vector<CsvCell>& header, const ImportSource& source,
                                     std::span<const PropertyDefinition> targets,
                                     std::span<const ColumnRule> rules);

// Equal for two names exactly if they are similar.
std::string normalize_name(std::string_view name);
// "Flagged At", "flaggedAt" and "FLAGGED_AT" are all similar to flagged_at, but _flagged_at is
// not: only letter case and the separators between words may differ.
bool are_names_similar(std::string_view left, std::string_view right);

}  // namespace epochgraph
