#include "tools/backup/backup_shards.h"

#include "base/codec.h"
#include "base/text.h"
#include "tools/backup/backup_directory.h"
#include "tools/location.h"

namespace epochgraph {
namespace {

constexpr FileFormat kSnapshotFormat{"EGBKSNAP", 1};
// For a manifest that uses_fifth_version_features, so that release 0.3.0 refuses it.
constexpr FileFormat kSecondSnapshotFormat{"EGBKSNAP", 2};
constexpr FileFormat kShardFormat{"EGBKSHRD", 1};

template <typename Value>
void write_value(std::string_view directory, std::string_view name, FileFormat format,
                 const Value& value) {
  FileSystem& file_system = get_file_system(directory);
  get_or_throw(write_checked_file(file_system, fmt::format("{}/{}", directory, name), format,
                                  encode_to_string(value)));
}

// Returns nullopt if the file does not exist.
template <typename Value>
std::optional<Value> read_value(std::string_view directory, std::string_view name,
                                FileFormat format) {
  FileSystem& file_system = get_file_system(directory);
  const Result<std::string> bytes =
      read_checked_file(file_system, fmt::format("{}/{}", directory, name), format);
  if (!bytes && bytes.get_error().code == ErrorCode::kNotFound) return std::nullopt;
  return get_or_throw(decode_from_string<Value>(get_or_throw(bytes)));
}

std::optional<BackupManifest> read_snapshot(std::string_view directory) {
  Result<std::optional<BackupManifest>> snapshot = catch_error(
      [&] { return read_value<BackupManifest>(directory, kSnapshotName, kSnapshotFormat); });
  if (!snapshot && snapshot.get_error().code == ErrorCode::kIoError)
    return read_value<BackupManifest>(directory, kSnapshotName, kSecondSnapshotFormat);
  return get_or_throw(std::move(snapshot));
}

std::string format_shard_name(std::uint32_t index) {
  return fmt::format("{}{:05}", kShardManifestPrefix, index);
}

bool is_file_of_other_backup(const std::string& directory, const std::string& name, Epoch epoch,
                             Shard shard) {
  if (is_unfinished_backup_file(name)) return false;
  if (name == kSnapshotName) {
    const auto snapshot = read_snapshot(directory);
    return snapshot && snapshot->epoch != epoch;
  }
  if (!name.starts_with(kShardManifestPrefix)) return true;
  const auto other = read_value<ShardManifest>(directory, name, kShardFormat);
  return other && (other->epoch != epoch || other->shard.count != shard.count);
}

void check_shard_directory(const std::string& directory, Epoch epoch, Shard shard) {
  for (const std::string& name :
       get_or_throw(get_file_system(directory).list_directory(directory))) {
    if (is_file_of_other_backup(directory, name, epoch, shard)) {
      throw_error(ErrorCode::kInvalidRequest,
                  "{} contains {}, which is not of a backup with --epoch {} and --shard-count {}",
                  directory, quote_text(name), epoch, shard.count);
    }
    if (name == format_shard_name(shard.index)) {
      throw_error(ErrorCode::kInvalidRequest, "{} already contains shard {}", directory,
                  shard.index);
    }
  }
}

}  // namespace

void write_backup_snapshot(const std::string& directory, const BackupManifest& manifest) {
  write_value(directory, kSnapshotName,
              manifest.uses_fifth_version_features() ? kSecondSnapshotFormat : kSnapshotFormat,
              manifest);
}

std::unique_ptr<DirectoryLock> lock_shard_directory(const std::string& directory, Epoch epoch,
                                                    Shard shard,
                                                    const std::vector<PartitionId>& partitions) {
  get_or_throw(get_file_system(directory).create_directories(directory));
  // A directory that is refused gets no lock file.
  check_shard_directory(directory, epoch, shard);
  // A shard may have no partition, but it has a manifest.
  std::vector<std::uint32_t> indexes{shard.index};
  for (const PartitionId partition : partitions) indexes.push_back(partition.value);
  auto lock = std::make_unique<DirectoryLock>(directory, indexes);
  check_shard_directory(directory, epoch, shard);
  return lock;
}

void write_shard_manifest(const std::string& directory, const ShardManifest& manifest) {
  write_value(directory, format_shard_name(manifest.shard.index), kShardFormat, manifest);
}

std::optional<BackupManifest> merge_shard_manifests(const std::string& directory) {
  auto manifest = read_snapshot(directory);
  for (std::uint32_t index = 0, shard_count = 1; manifest && index < shard_count; ++index) {
    const std::string name = format_shard_name(index);
    const auto part = read_value<ShardManifest>(directory, name, kShardFormat);
    if (!part) {
      throw_error(ErrorCode::kNotFound, "{} has no {}: the backup is unfinished", directory, name);
    }
    if (index == 0) shard_count = part->shard.count;
    if (part->epoch != manifest->epoch || part->epoch_time != manifest->epoch_time ||
        part->shard.index != index || part->shard.count != shard_count) {
      throw_error(ErrorCode::kDataLoss,
                  "{}/{} is not shard {} of {} of the backup of epoch {} ({})", directory, name,
                  index, shard_count, manifest->epoch, manifest->epoch_time);
    }
    for (const WrittenFile& file : part->files) manifest->add_file(file);
  }
  return manifest;
}

}  // namespace epochgraph
