#include "tools/import/table_logs.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <set>

#include "tools/api_client.h"
#include "tools/json_document.h"
#include "tools/location.h"
#include "tools/s3/s3_client.h"

namespace epochgraph {
namespace {

// Of Delta, Hudi and Spark's streaming sink.
constexpr auto kLogDirectories =
    std::to_array<std::string_view>({"_delta_log", ".hoodie", "_spark_metadata"});
constexpr std::string_view kHudiPartitionMarker = ".hoodie_partition_metadata";
constexpr std::string_view kIcebergLogDirectory = "metadata";
constexpr std::string_view kStartMarker = "_started_";
constexpr std::string_view kCommitMarker = "_committed_";

[[noreturn]] void refuse_table(const std::string& root, std::string_view log_name) {
  throw_error(ErrorCode::kInvalidRequest,
              "{} has the table log {}, so its files may hold deleted or uncommitted rows; write "
              "the table's rows to a new directory outside it",
              root, log_name);
}

// Empty if `directory` is absent, or if the user may not list it, as above an S3 policy's prefix.
std::vector<DirectoryEntry> list_visible_entries(const std::string& directory) {
  try {
    return list_entries(directory);
  } catch (const std::filesystem::filesystem_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory &&
        error.code() != std::errc::not_a_directory && error.code() != std::errc::permission_denied)
      throw;
  } catch (const ErrorException& exception) {
    if (!find_error_field(exception.get_error(), kS3DeniedErrorField)) throw;
  }
  return {};
}

void refuse_iceberg_root(const std::string& directory) {
  for (const DirectoryEntry& entry :
       list_visible_entries(join_path(directory, kIcebergLogDirectory))) {
    if (entry.name.find(".metadata.json") != std::string::npos)
      refuse_table(directory, fmt::format("{}/{} of Iceberg", kIcebergLogDirectory, entry.name));
  }
}

// Returns ID of part-00000-tid-ID-UUID.parquet, or the empty string.
std::string find_transaction_id(const std::string& file_name) {
  constexpr std::string_view kInfix = "-tid-";
  const std::size_t infix_offset = file_name.find(kInfix);
  if (infix_offset == std::string::npos) return {};
  const std::string rest = file_name.substr(infix_offset + kInfix.size());
  return rest.substr(0, rest.find('-'));
}

struct CommittedFiles {
  std::set<std::string> added_names;
  std::set<std::string> removed_names;
};

void read_commit_marker(const std::string& path, CommittedFiles& files) {
  const std::unique_ptr<File> file = open_for_reading(path);
  try {
    const JsonDocument marker(get_or_throw(file->read_at(0, get_or_throw(file->get_size()))));
    for (const std::string_view name : get_array(marker["added"])) files.added_names.emplace(name);
    for (const std::string_view name : get_array(marker["removed"]))
      files.removed_names.emplace(name);
  } catch (const simdjson::simdjson_error& error) {
    throw_error(ErrorCode::kInvalidRequest, "{} is not a complete commit marker of Databricks: {}",
                path, error.what());
  }
}

}  // namespace

void refuse_table_directory(const std::string& directory,
                            const std::vector<DirectoryEntry>& entries) {
  for (const auto& [name, is_directory] : entries) {
    if (std::ranges::count(kLogDirectories, name) > 0 || name.starts_with(kHudiPartitionMarker))
      refuse_table(directory, name);
    if (is_directory && name == kIcebergLogDirectory) refuse_iceberg_root(directory);
  }
}

void refuse_enclosing_table(const std::string& directory) {
  const std::string scheme(is_s3_location(directory) ? kS3Prefix : "");
  std::string path = scheme.empty() ? std::filesystem::canonical(directory).string()
                                    : directory.substr(scheme.size());
  path.resize(path.find_last_not_of('/') + 1);
  for (std::size_t size = 0; (size = path.rfind('/')) != std::string::npos; path.resize(size)) {
    const std::string parent = scheme + path.substr(0, size + 1);
    for (const std::string_view name : kLogDirectories) {
      if (!list_visible_entries(join_path(parent, name)).empty()) refuse_table(parent, name);
    }
    if (path.ends_with("/data")) refuse_iceberg_root(parent);
  }
}

void apply_commit_markers(const std::string& directory, std::vector<DirectoryEntry>& entries) {
  CommittedFiles files;
  std::set<std::string> started_ids;
  std::set<std::string> committed_ids;
  std::erase_if(entries, [&](const DirectoryEntry& entry) {
    if (entry.is_directory) return false;
    if (entry.name.starts_with(kStartMarker)) {
      started_ids.insert(entry.name.substr(kStartMarker.size()));
      return true;
    }
    if (!entry.name.starts_with(kCommitMarker)) return false;
    committed_ids.insert(entry.name.substr(kCommitMarker.size()));
    read_commit_marker(join_path(directory, entry.name), files);
    return true;
  });
  std::erase_if(entries, [&](const DirectoryEntry& entry) {
    if (files.removed_names.contains(entry.name)) return true;
    const std::string id = find_transaction_id(entry.name);
    // A committed job may leave the files of its failed tasks.
    if (committed_ids.contains(id)) return !files.added_names.contains(entry.name);
    if (!started_ids.contains(id) || entry.name.starts_with('.')) return false;
    throw_error(ErrorCode::kInvalidRequest,
                "{0} is uncommitted: its directory has {1}{3} without {2}{3}; wait for that job, "
                "or remove its files if it has failed",
                join_path(directory, entry.name), kStartMarker, kCommitMarker, id);
  });
}

}  // namespace epochgraph
