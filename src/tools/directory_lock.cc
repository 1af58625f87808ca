#include "tools/directory_lock.h"

#include <set>

#include "io/thread_runtime.h"
#include "tools/location.h"
#include "tools/s3/s3_client.h"

namespace epochgraph {
namespace {

// A network file system locks a regular file for all of its clients, but not a directory.
constexpr std::string_view kLockName = "backup.lock";

}  // namespace

bool is_lock_file(std::string_view name) {
  return name == kLockName || (name.starts_with("partition-") && name.ends_with(".lock"));
}

DirectoryLock::DirectoryLock(std::string path, std::span<const std::uint32_t> indexes)
    : path_(std::move(path)) {
  const Status status = catch_error(
      [&] { is_s3_location(path_) ? create_objects(indexes) : lock_file_ranges(indexes); });
  if (!status) delete_objects();
  get_or_throw(status);
}

void DirectoryLock::lock_file_ranges(std::span<const std::uint32_t> indexes) {
  const std::string lock_path = fmt::format("{}/{}", path_, kLockName);
  file_ = FileDescriptor(open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0640));
  if (!file_.is_open()) throw ErrorException(make_system_error("open", lock_path));
  // A `byte_count` of 0 has no end.
  const auto lock_range = [&](off_t offset, off_t byte_count) {
    struct flock lock{.l_type = F_WRLCK, .l_start = offset, .l_len = byte_count};
    if (fcntl(file_.get_number(), F_SETLK, &lock) == 0) return;
    if (errno != EAGAIN && errno != EACCES)
      throw ErrorException(make_system_error("lock", lock_path));
    throw_error(ErrorCode::kInvalidRequest, "another backup is being written to {}, or an export",
                path_);
  };
  if (indexes.empty()) lock_range(0, 0);
  for (const std::uint32_t index : indexes) lock_range(index, 1);
}

// Two writers of one object exclude each other by its conditional creation. Of a writer of the
// directory and one of a partition, at least one lists the other's object after creating its own.
void DirectoryLock::create_objects(std::span<const std::uint32_t> indexes) {
  std::set<std::string> names;
  if (indexes.empty()) names.emplace(kLockName);
  for (const std::uint32_t index : indexes)
    names.insert(fmt::format("partition-{:05}.lock", index));
  const auto refuse_lock = [&](std::string_view name) {
    throw_error(ErrorCode::kInvalidRequest,
                "another backup or export is being written to {0}, or was killed; choose another "
                "prefix, or once that process has ended, delete {0}/{1} and any other *.lock",
                path_.substr(0, path_.find_last_not_of('/') + 1), name);
  };
  const auto refuse_other_locks = [&] {
    for (const std::string& name : get_or_throw(get_file_system(path_).list_directory(path_))) {
      const bool is_own = object_urls_.size() == names.size() && names.contains(name);
      if (is_lock_file(name) && !is_own &&
          (indexes.empty() || name == kLockName || names.contains(name)))
        refuse_lock(name);
    }
  };
  // A server without conditional writes would replace an existing object.
  refuse_other_locks();
  const std::string token = fmt::format("{:016x}\n", get_thread_runtime().generate_random());
  for (const std::string& name : names) {
    const std::string url = fmt::format("{}/{}", path_, name);
    if (!get_s3_client().create_object(S3Location::parse_url(url), token)) refuse_lock(name);
    object_urls_.push_back(url);
  }
  refuse_other_locks();
}

void DirectoryLock::delete_objects() {
  // One that remains only refuses the next writer.
  for (const std::string& url : object_urls_) {
    if (!get_file_system(url).remove_file(url)) return;
  }
}

void DirectoryLock::remove_lock_file() const {
  // The directory is complete with or without it.
  if (file_.is_open())
    std::ignore = get_file_system(path_).remove_file(fmt::format("{}/{}", path_, kLockName));
}

}  // namespace epochgraph
