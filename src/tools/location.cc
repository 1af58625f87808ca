#include "tools/location.h"

#include <CLI/CLI.hpp>
#include <filesystem>

#include "base/text.h"
#include "io/posix_file_system.h"
#include "tools/file_checksum.h"
#include "tools/s3/s3_client.h"
#include "tools/s3/s3_file_system.h"
#include "tools/usage_error.h"
#include "wal/chunk_file.h"

namespace epochgraph {
namespace {

void refuse_url(const std::string& location, std::string_view accepted_forms) {
  // One slash suffices: `dbfs:/mnt` has no second one, and path libraries remove that of `s3://`.
  const std::string scheme = location.substr(0, location.find('/'));
  if (scheme.size() == location.size() || !scheme.ends_with(':')) return;
  // The rest of a URL may contain a password or a signature.
  throw UsageError(fmt::format(
      "a location with the URL scheme {} is not supported here; pass {}, and copy the files "
      "with that storage's own tool. A local directory of that name needs the prefix ./",
      quote_text(scheme), accepted_forms));
}

void check_local_path(const std::string& location) { refuse_url(location, "a local path"); }

}  // namespace

bool is_s3_location(std::string_view location) { return location.starts_with(kS3Prefix); }

FileSystem& get_file_system(std::string_view location) {
  static PosixFileSystem local_file_system;
  static S3FileSystem s3_file_system;
  if (is_s3_location(location)) return s3_file_system;
  return local_file_system;
}

std::unique_ptr<File> open_for_reading(const std::string& location) {
  return get_or_throw(get_file_system(location).open_file(location, OpenMode::kRead));
}

bool is_directory(const std::string& location) {
  if (!is_s3_location(location)) return std::filesystem::is_directory(location);
  const S3Location object = S3Location::parse_url(location);
  if (object.key.empty() || location.ends_with('/')) return true;
  // Some tools mark a prefix with an empty object.
  const auto range = catch_error([&] { return get_s3_client().read_range(object, 0, 1); });
  return (!range || range->version.size == 0) && !list_entries(location).empty();
}

std::string join_path(const std::string& directory, std::string_view name) {
  return fmt::format("{}{}{}", directory, directory.ends_with('/') ? "" : "/", name);
}

std::uint64_t compute_file_checksum(const std::string& location) {
  const std::size_t read_size = is_s3_location(location) ? 8 << 20 : 256 << 10;
  const std::unique_ptr<File> file = open_for_reading(location);
  const std::uint64_t size = get_or_throw(file->get_size());
  FileChecksum checksum;
  for (std::uint64_t offset = 0; offset < size; offset += read_size)
    checksum.add_bytes(get_or_throw(file->read_at(offset, std::min(read_size, size - offset))));
  return checksum.get_value();
}

std::vector<DirectoryEntry> list_entries(const std::string& directory) {
  if (is_s3_location(directory))
    return get_s3_client().list_entries(S3Location::parse_url(directory));
  std::vector<DirectoryEntry> entries;
  for (const auto& entry : std::filesystem::directory_iterator(directory))
    entries.push_back({entry.path().filename(), entry.is_directory()});
  std::ranges::sort(entries);
  return entries;
}

void commit_temporary_file(File& file, const std::string& location) {
  FileSystem& file_system = get_file_system(location);
  get_or_throw(file.sync_data());
  get_or_throw(file_system.rename_file(location + std::string(kTemporaryFileSuffix), location));
  get_or_throw(file_system.sync_directory(get_parent_directory(location)));
}

void check_location(const std::string& location) {
  if (!is_s3_location(location)) return refuse_url(location, "a local path or s3://BUCKET/KEY");
  parse_arguments([&] { S3Location::parse_url(location); });
}

void add_location_checks(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    // CLI11 appends a colon and the description of each validator.
    const std::string type_name = option->get_type_name() + ':';
    if (type_name.starts_with("FILE:") || type_name.starts_with("DIR:"))
      option->each(check_local_path);
    if (type_name.starts_with("LOCATION:")) option->each(check_location);
  }
  for (CLI::App* subcommand : command.get_subcommands({})) add_location_checks(*subcommand);
}

}  // namespace epochgraph
