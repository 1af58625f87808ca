// The options of `import` that name its files and describe their format.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "tools/csv/csv_header.h"

namespace epochgraph {

struct ImportFileOptions {
  std::vector<std::string> node_arguments;
  std::vector<std::string> edge_arguments;
  std::vector<std::string> column_arguments;
  std::vector<std::string> id_arguments;
  std::vector<std::string> format_arguments;
  std::vector<std::string> zone_arguments;
  std::vector<std::string> encoding_arguments;
  std::vector<std::string> header_scopes;
  std::vector<std::string> no_header_scopes;
  CsvOptions csv;
  std::string quoting;
  std::string quoted_null;
  std::string spaces;
  std::string delimiter;
  std::string summary_rows;
};

void add_import_file_options(CLI::App& command, ImportFileOptions& options);

// Both throw an ErrorException for an invalid argument.
std::vector<ImportSource> parse_import_sources(const ImportFileOptions& options);
CsvOptions resolve_csv_options(const ImportFileOptions& options);

}  // namespace epochgraph
