// Finds the types under which release 0.3.0, which recorded none, hashed the columns of --id-from:
// it derives the ids of a sample of the rows under each possible type, and looks them up.
// Errors are thrown as ErrorException.
#pragma once

#include "tools/import/edge_probe.h"
#include "tools/import/import_records.h"

namespace epochgraph {

// By KeyColumn::name_hash: for a column without a record, the type under which the graph has more
// of the sampled rows than under any other. It omits a column that is read as text and found so.
// `files` are validated under `schema` and `options`.
std::map<std::uint64_t, ScalarType> look_up_key_types(const ImportFiles& files,
                                                      const Schema& schema,
                                                      const CsvOptions& options,
                                                      const ImportRecords& records,
                                                      EdgeProbe& edges);

// Fails if the graph has a sampled row only under another type of a column whose recorded type is
// an assumption.
void check_assumed_key_types(const ImportFiles& files, const Schema& schema,
                             const CsvOptions& options, const ImportRecords& records,
                             EdgeProbe& edges);

}  // namespace epochgraph
