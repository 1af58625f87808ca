// Directories in which a log or commit markers decide which files hold the current rows.
// Errors are thrown as ErrorException.
#pragma once

#include <string>
#include <vector>

#include "tools/directory_entry.h"

namespace epochgraph {

// Fails if `entries`, those of `directory`, show that it belongs to a table with a log.
void refuse_table_directory(const std::string& directory,
                            const std::vector<DirectoryEntry>& entries);
// Fails if a directory above `directory` is the root of such a table.
void refuse_enclosing_table(const std::string& directory);

// Removes Databricks' commit markers from `entries`, and the files that they exclude.
void apply_commit_markers(const std::string& directory, std::vector<DirectoryEntry>& entries);

}  // namespace epochgraph
