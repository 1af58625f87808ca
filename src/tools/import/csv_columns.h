// Decides what each column of a CSV header holds, from its name and the --column rules.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/schema.h"
#include "tools/import/csv_parser.h"

namespace epochgraph {

// One file of --nodes or --edges.
struct ImportSource {
  std::string path;
  std::string name;        // The label or the edge type.
  std::string from_label;  // Empty for nodes.
  std::string to_label;
  bool has_backslash_escapes = false;  // Another part file of its directory has shown that.
  std::string encoding;                // Empty for the default of InputFile.

  bool is_edge_file() const { return !from_label.empty(); }
};

// One value of --column.
struct ColumnRule {
  // [SCOPE:]COLUMN. COLUMN is a header's name, or #N for the Nth column. SCOPE is a label, an edge
  // type, or a file's path or name.
  std::string selector;
  std::string target;  // A property, "id", "from" or "to". If empty, the column is skipped.
};

struct CsvColumn {
  std::string header;
  std::string name;           // The key or property that it holds; empty if it is not loaded.
  std::string second_name;    // A property that an id column, such as `email:ID`, also holds.
  std::string id_space;       // Of Neo4j's `:ID(Card)`.
  std::string neo4j_options;  // Of `at:datetime{timezone:UTC}`, without the braces.
  bool is_skipped = false;
  bool has_source_name = false;              // Neo4j's :LABEL or :TYPE.
  std::vector<std::size_t> selecting_rules;  // Indexes of the rules whose selector matches.
  std::optional<std::size_t> applied_rule;
  bool has_conflicting_rules = false;
};

// `targets` are the keys and properties of the file's label or edge type.
std::vector<CsvColumn> match_columns(const std::vector<CsvCell>& header, const ImportSource& source,
                                     std::span<const PropertyDefinition> targets,
                                     std::span<const ColumnRule> rules);

// "Flagged At", "flaggedAt" and "FLAGGED_AT" are all similar to flagged_at.
bool are_names_similar(std::string_view left, std::string_view right);

}  // namespace epochgraph
