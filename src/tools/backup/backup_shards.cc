#include "tools/backup/backup_shards.h"

#include "base/codec.h"
#include "base/text.h"

namespace epochgraph {
namespace {

constexpr FileFormat kSnapshotFormat{"EGBKSNAP", 1};
constexpr FileFormat kShardFormat{"EGBKSHRD", 1};
constexpr std::string_view kSnapshotName = "snapshot";
constexpr std::string_view kShardPrefix = "shard-";

struct ShardManifest {
  Epoch epoch;
  Shard shard;
  std::vector<BackupFileSummary> files;
  std::array<std::uint64_t, 2> continued_entry_counts{};
};

std::string format_shard_name(std::uint32_t index) {
  return fmt::format("{}{:05}", kShardPrefix, index);
}

bool is_file_of_other_backup(const std::string& directory, const std::string& name, Epoch epoch,
                             Shard shard) {
  if (name.ends_with(kTemporaryFileSuffix) || is_unfinished_backup_file(name)) return false;
  if (name == kSnapshotName) {
    const auto snapshot = read_backup_value<BackupManifest>(directory, name, kSnapshotFormat);
    return snapshot && snapshot->epoch != epoch;
  }
  if (!name.starts_with(kShardPrefix)) return true;
  const auto other = read_backup_value<ShardManifest>(directory, name, kShardFormat);
  return other && (other->epoch != epoch || other->shard.count != shard.count);
}

}  // namespace

void write_backup_snapshot(const std::string& directory, const BackupManifest& manifest) {
  write_backup_value(directory, kSnapshotName, kSnapshotFormat, manifest);
}

void prepare_shard_directory(const std::string& directory, Epoch epoch, Shard shard) {
  PosixFileSystem file_system;
  get_or_throw(file_system.create_directories(directory));
  for (const std::string& name : get_or_throw(file_system.list_directory(directory))) {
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

void write_shard_manifest(const std::string& directory, Shard shard,
                          const BackupManifest& manifest) {
  write_backup_value(directory, format_shard_name(shard.index), kShardFormat,
                     ShardManifest{manifest.epoch, shard, manifest.files,
                                   manifest.extension.continued_entry_counts});
}

std::optional<BackupManifest> merge_shard_manifests(const std::string& directory) {
  auto manifest = read_backup_value<BackupManifest>(directory, kSnapshotName, kSnapshotFormat);
  for (std::uint32_t index = 0, shard_count = 1; manifest && index < shard_count; ++index) {
    const std::string name = format_shard_name(index);
    const auto part = read_backup_value<ShardManifest>(directory, name, kShardFormat);
    if (!part) {
      throw_error(ErrorCode::kNotFound, "{} has no {}: the backup is unfinished", directory, name);
    }
    if (index == 0) shard_count = part->shard.count;
    if (part->epoch != manifest->epoch || part->shard.index != index ||
        part->shard.count != shard_count) {
      throw_error(ErrorCode::kDataLoss, "{}/{} is not shard {} of {} of the backup of epoch {}",
                  directory, name, index, shard_count, manifest->epoch);
    }
    manifest->add_files(part->files, part->continued_entry_counts);
  }
  return manifest;
}

}  // namespace epochgraph
