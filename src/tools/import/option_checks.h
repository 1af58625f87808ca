// Checks the options of an import against all of its files. Errors are thrown as ErrorException.
#pragma once

#include "tools/csv/csv_header.h"

namespace epochgraph {

// `part_lists` has the files of each argument.
void check_scopes(const CsvOptions& options, std::span<const std::vector<ImportSource>> part_lists);
void check_headers(const CsvOptions& options, std::span<const CsvHeader* const> headers);

}  // namespace epochgraph
