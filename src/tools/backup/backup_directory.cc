#include "tools/backup/backup_directory.h"

#include <fcntl.h>

#include "base/text.h"
#include "tools/backup/backup_files.h"

namespace epochgraph {
namespace {

// A network file system locks a regular file for all of its clients, but not a directory.
constexpr std::string_view kLockName = "backup.lock";

}  // namespace

bool is_unfinished_backup_file(std::string_view name) {
  const bool is_temporary = name.ends_with(kTemporaryFileSuffix);
  if (is_temporary) name.remove_suffix(kTemporaryFileSuffix.size());
  if (name == kManifestName || name == kSnapshotName || name.starts_with(kShardManifestPrefix))
    return is_temporary;
  return name == kLockName ||
         (name.starts_with("partition-") && (name.ends_with(".nodes") || name.ends_with(".edges")));
}

FileDescriptor lock_backup_directory(const std::string& path,
                                     const std::vector<std::uint32_t>& indexes) {
  const std::string lock_path = fmt::format("{}/{}", path, kLockName);
  FileDescriptor file(open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0640));
  if (!file.is_open()) get_or_throw(Status(make_system_error("open", lock_path)));
  // A `byte_count` of 0 has no end.
  const auto lock_range = [&](off_t offset, off_t byte_count) {
    struct flock lock{.l_type = F_WRLCK, .l_start = offset, .l_len = byte_count};
    if (fcntl(file.get_number(), F_SETLK, &lock) == 0) return;
    if (errno != EAGAIN && errno != EACCES)
      get_or_throw(Status(make_system_error("lock", lock_path)));
    throw_error(ErrorCode::kInvalidRequest, "another backup is being written to {}", path);
  };
  if (indexes.empty()) lock_range(0, 0);
  for (const std::uint32_t index : indexes) lock_range(index, 1);
  return file;
}

BackupDirectory::BackupDirectory(std::string path) : path_(std::move(path)) {
  get_or_throw(PosixFileSystem().create_directories(path_));
  // A directory that is refused gets no lock file.
  list_unfinished_files();
  lock_file_ = lock_backup_directory(path_);
}

std::vector<std::string> BackupDirectory::list_unfinished_files() const {
  std::vector<std::string> names = get_or_throw(PosixFileSystem().list_directory(path_));
  std::erase(names, kLockName);
  for (const std::string& name : names) {
    if (is_unfinished_backup_file(name)) continue;
    throw_error(ErrorCode::kInvalidRequest, "{} already contains {}; choose an empty directory",
                path_, name == kManifestName ? "a backup" : quote_text(name));
  }
  return names;
}

void BackupDirectory::remove_unfinished_files() const {
  for (const std::string& name : list_unfinished_files()) {
    get_or_throw(PosixFileSystem().remove_file(fmt::format("{}/{}", path_, name)));
  }
}

void BackupDirectory::remove_lock_file() const {
  // The backup is complete with or without it.
  (void)PosixFileSystem().remove_file(fmt::format("{}/{}", path_, kLockName));
}

}  // namespace epochgraph
