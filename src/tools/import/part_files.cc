#include "tools/import/part_files.h"

#include <simdjson.h>

#include <algorithm>
#include <array>

#include "api/http/http_message.h"
#include "tools/import/table_logs.h"
#include "tools/location.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
constexpr std::string_view kNullPartition = "__HIVE_DEFAULT_PARTITION__";
// Snowflake's, for the rows whose partition expression is null. It does not say which column is.
constexpr std::string_view kNullDirectory = "__NULL__";
// Of Hadoop's committers, Parquet's summaries and Impala.
constexpr auto kMarkerNames =
    std::to_array<std::string_view>({"_SUCCESS", "_temporary", "__magic", "_metadata",
                                     "_common_metadata", "_impala_insert_staging"});

PartitionValue parse_partition_value(const std::string& path, std::string_view directory_name) {
  const std::size_t name_size = directory_name.find('=');
  if (name_size == 0 || name_size == std::string_view::npos) {
    throw_error(kInvalid,
                "{} is a directory inside a directory of part files, and its name is not "
                "COLUMN=VALUE; name each such directory",
                path);
  }
  const Result<std::string> name = decode_percent_escapes(directory_name.substr(0, name_size));
  const Result<std::string> text = decode_percent_escapes(directory_name.substr(name_size + 1));
  if (!name || !text || !simdjson::validate_utf8(*name) || !simdjson::validate_utf8(*text))
    throw_error(kInvalid, "{}: a partition's name must be percent-encoded UTF-8", path);
  return {*name, *text == kNullPartition ? std::nullopt : std::optional(*text)};
}

// Whether the entry has no rows of the directory's table. Hidden ones are checksums, files that are
// still being written, and those of file managers.
bool is_skipped_entry(const std::string& path, const DirectoryEntry& entry) {
  if (entry.name.starts_with('.') || std::ranges::count(kMarkerNames, entry.name) > 0) return true;
  if (!entry.name.starts_with('_')) return false;
  if (entry.is_directory) {
    if (entry.name == kNullDirectory || entry.name.find('=') != std::string::npos) return false;
    if (list_entries(path).empty()) return true;
  } else if (get_or_throw(open_for_reading(path)->get_size()) == 0) {
    return true;
  }
  throw_error(kInvalid,
              "{} starts with _, but is no known marker, so it may hold rows; rename it if it "
              "does, and otherwise move it out of the directory",
              path);
}

void add_parts(const ImportSource& directory, std::vector<ImportSource>& parts) {
  std::vector<DirectoryEntry> entries = list_entries(directory.path);
  refuse_table_directory(directory.path, entries);
  apply_commit_markers(directory.path, entries);
  for (const DirectoryEntry& entry : entries) {
    ImportSource part = directory;
    part.path = join_path(directory.path, entry.name);
    if (is_skipped_entry(part.path, entry)) continue;
    if (!entry.is_directory) {
      parts.push_back(std::move(part));
      continue;
    }
    if (entry.name != kNullDirectory)
      part.partition_values.push_back(parse_partition_value(part.path, entry.name));
    add_parts(part, parts);
  }
}

}  // namespace

std::vector<ImportSource> list_parts(const ImportSource& source) {
  if (!is_directory(source.path)) return {source};
  refuse_enclosing_table(source.path);
  ImportSource directory = source;
  directory.directory = source.path;
  std::vector<ImportSource> parts;
  add_parts(directory, parts);
  if (parts.empty()) throw_error(kInvalid, "{} has no data files", source.path);
  return parts;
}

}  // namespace epochgraph
