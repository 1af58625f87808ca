// The files and directories that arguments name: local paths and, for some commands, s3:// URLs.
#pragma once

#include <string>
#include <vector>

#include "io/file_system.h"
#include "tools/directory_entry.h"

namespace CLI {
class App;
}  // namespace CLI

namespace epochgraph {

bool is_s3_location(std::string_view location);
// Threads: any.
FileSystem& get_file_system(std::string_view location);

// These throw an ErrorException.
std::unique_ptr<File> open_for_reading(const std::string& location);
// Where S3 has an object and a prefix of one name, a trailing slash selects the prefix.
bool is_directory(const std::string& location);
std::string join_path(const std::string& directory, std::string_view name);
// The FileChecksum of its stored bytes.
std::uint64_t compute_file_checksum(const std::string& location);
// Sorted by name.
std::vector<DirectoryEntry> list_entries(const std::string& directory);
// Durably renames the open `file` from `location` + kTemporaryFileSuffix.
void commit_temporary_file(File& file, const std::string& location);

// Throws a UsageError if `location` has a URL scheme, unless it is a valid s3:// URL.
void check_location(const std::string& location);

// Checks each option of `command` and of its subcommands by its type name. A LOCATION must pass
// check_location, and a FILE or DIR must be local.
void add_location_checks(CLI::App& command);

}  // namespace epochgraph
