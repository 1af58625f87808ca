#include "tools/backup/backup_directory.h"

#include "base/text.h"
#include "tools/backup/backup_files.h"
#include "tools/location.h"

namespace epochgraph {

bool is_unfinished_backup_file(std::string_view name) {
  const bool is_temporary = name.ends_with(kTemporaryFileSuffix);
  if (is_temporary) name.remove_suffix(kTemporaryFileSuffix.size());
  if (name == kManifestName || name == kSnapshotName || name.starts_with(kShardManifestPrefix))
    return is_temporary;
  return is_lock_file(name) ||
         (name.starts_with("partition-") && (name.ends_with(".nodes") || name.ends_with(".edges")));
}

BackupDirectory::BackupDirectory(std::string path) : path_(std::move(path)) {
  get_or_throw(get_file_system(path_).create_directories(path_));
  // A directory that is refused gets no lock file.
  list_unfinished_files();
  lock_.emplace(path_);
}

std::vector<std::string> BackupDirectory::list_unfinished_files() const {
  std::vector<std::string> names = get_or_throw(get_file_system(path_).list_directory(path_));
  std::erase_if(names, is_lock_file);
  for (const std::string& name : names) {
    if (is_unfinished_backup_file(name)) continue;
    throw_error(ErrorCode::kInvalidRequest, "{} already contains {}; choose an empty directory",
                path_, name == kManifestName ? "a backup" : quote_text(name));
  }
  return names;
}

void BackupDirectory::remove_unfinished_files() const {
  for (const std::string& name : list_unfinished_files()) {
    get_or_throw(get_file_system(path_).remove_file(fmt::format("{}/{}", path_, name)));
  }
}

}  // namespace epochgraph
