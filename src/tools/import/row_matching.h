// Matches the numbered files of an import with the records of earlier imports, by their row hashes.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "tools/import/import_streams.h"
#include "tools/import/row_lookup.h"

namespace epochgraph {

// Two lists of this length fit in a stream's name.
inline constexpr std::size_t kMaxHashCount = 32;

using FileIndexes = absl::flat_hash_map<std::uint64_t, std::size_t>;

// Survives a correction of every row's properties. Few endpoints are no evidence without the name.
std::uint64_t hash_name_and_endpoints(const NumberedRows::File& file);
const NumberedRows::File* find_similar_file(const NumberedRows& rows,
                                            const NumberedFileRecord& record,
                                            const FileIndexes& file_indexes);
// An incremental export may begin before the end of the previous one, in either sort order.
const NumberedRows::File* find_overlapping_file(const NumberedRows& rows,
                                                const NumberedFileRecord& record,
                                                const FileIndexes& file_indexes);
bool has_outer_row(const Reservation& other, const NumberedRows::File& file);
// A reservation has only the first row of each file and the complement of its last row.
bool has_overlapping_rows(const Reservation& other, const NumberedRows::File& file,
                          const FileIndexes& file_indexes);
// True if the first row of a file of `other` recurs, but as the first row of no file.
bool has_shifted_first_row(const Reservation& other, const NumberedRows& rows,
                           const FileIndexes& file_indexes);
// True if the last row of a file of `other` recurs as the last row of no file, in a file that has
// no numbers beyond those of `other`. With several edge types, a type's last number is unknown.
bool has_shifted_last_row(const Reservation& other, const NumberedRows& rows,
                          const FileIndexes& file_indexes);
// The events of the first and the last row of `file`.
std::array<std::string, 2> get_outer_events(const NumberedRows::File& file,
                                            const SampledRows& rows);
// A reservation has no row count per file, so only a repetition of all its files can be verified.
// Its numbers also count the rows of preceding files with an id column, which have no hashes.
bool has_unknown_file_offsets(const Reservation& other, const NumberedRows& rows);

}  // namespace epochgraph
