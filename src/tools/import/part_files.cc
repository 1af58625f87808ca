#include "tools/import/part_files.h"

#include <simdjson.h>

#include "api/http/http_message.h"
#include "tools/location.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
constexpr std::string_view kNullPartition = "__HIVE_DEFAULT_PARTITION__";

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
  return {*name, *text == kNullPartition ? "" : *text};
}

// Names such as _SUCCESS, _temporary and .part-0.crc hold no rows, but _day=1 does.
void add_parts(const ImportSource& directory, std::vector<ImportSource>& parts) {
  for (const auto& [name, is_directory] : list_entries(directory.path)) {
    if (name == "_delta_log" || name == ".hoodie" || name == "_spark_metadata") {
      throw_error(kInvalid,
                  "{} has the table log {}, so its files may hold deleted or uncommitted rows; "
                  "write the table's rows to a new directory",
                  directory.path, name);
    }
    const bool is_partition = is_directory && name.find('=') != std::string::npos;
    if (name.starts_with('.') || (name.starts_with('_') && !is_partition)) continue;
    ImportSource part = directory;
    part.path += (part.path.ends_with('/') ? "" : "/") + name;
    if (!is_directory) {
      parts.push_back(std::move(part));
      continue;
    }
    part.partition_values.push_back(parse_partition_value(part.path, name));
    add_parts(part, parts);
  }
}

}  // namespace

std::vector<ImportSource> list_parts(const ImportSource& source) {
  if (!is_directory(source.path)) return {source};
  ImportSource directory = source;
  directory.directory = source.path;
  std::vector<ImportSource> parts;
  add_parts(directory, parts);
  if (parts.empty()) throw_error(kInvalid, "{} has no data files", source.path);
  return parts;
}

}  // namespace epochgraph
