// Expands a directory of part files, which may be partitioned as in dt=2027-01-06/part-0.parquet.
#pragma once

#include "tools/csv/csv_columns.h"

namespace epochgraph {

// The file of `source`, or those below its directory in name order. Throws an ErrorException.
std::vector<ImportSource> list_parts(const ImportSource& source);

}  // namespace epochgraph
