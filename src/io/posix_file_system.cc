#include "io/posix_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>

#include "base/hash.h"
#include "io/direct_reader.h"
#include "io/file_descriptor.h"

namespace epochgraph {
namespace {

constexpr mode_t kFilePermissions = 0640;
constexpr mode_t kDirectoryPermissions = 0750;
// The buffers of a DirectReader are then a small part of what its user loads.
constexpr std::uint64_t kMinDirectReadBytes =
    16 * DirectReader::kBlockCount * DirectReader::kBlockBytes;

// A device number is unique only within one boot of one kernel. Quotas divide a device into parts
// that report their own sizes.
std::uint64_t compute_file_system_id(const std::string& path, std::uint64_t size_bytes) {
  static const std::string kBootId = [] {
    std::string boot_id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
    return boot_id;
  }();
  struct stat status{};
  if (kBootId.empty() || stat(path.c_str(), &status) != 0) return 0;
  std::uint64_t id = mix_bits(mix_bits(status.st_dev) + size_bytes);
  for (const unsigned char character : kBootId) id = mix_bits(id + character);
  return id;
}

Error make_write_error(std::string_view action, std::string_view path, int error_number = errno) {
  Error error = make_system_error(action, path, error_number);
  if (error_number == ENOSPC || error_number == EDQUOT) {
    error.fields.push_back({std::string(kDiskFullField), 1});
  }
  return error;
}

Result<FileDescriptor> open_descriptor(const std::string& path, int flags, mode_t permissions = 0) {
  FileDescriptor descriptor(open(path.c_str(), flags | O_CLOEXEC, permissions));
  if (descriptor.is_open()) return descriptor;
  const bool is_missing = errno == ENOENT && (flags & O_CREAT) == 0;
  Error error = make_write_error("open", path);
  if (is_missing) error.code = ErrorCode::kNotFound;
  return error;
}

class PosixFile final : public File {
 public:
  PosixFile(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  Result<std::string> read_at(std::uint64_t offset, std::size_t size) override {
    // A corrupt length field must not cause an allocation larger than the file.
    const Result<std::uint64_t> file_size = get_size();
    RETURN_IF_ERROR(file_size);
    size = std::min(size, *file_size - std::min(offset, *file_size));
    if (direct_reader_) {
      if (std::optional<std::string> bytes = direct_reader_->read_at(offset, size))
        return *std::move(bytes);
      direct_reader_.reset();
    }
    std::string bytes(size, '\0');
    std::size_t read_size = 0;
    while (read_size < bytes.size()) {
      const ssize_t result =
          pread(descriptor_.get_number(), bytes.data() + read_size, bytes.size() - read_size,
                static_cast<off_t>(offset + read_size));
      if (result == 0) break;
      if (result < 0 && errno != EINTR) return make_system_error("read", path_);
      read_size += std::max<ssize_t>(result, 0);
    }
    bytes.resize(read_size);
    return bytes;
  }

  Status write_at(std::uint64_t offset, std::string_view bytes) override {
    while (!bytes.empty()) {
      const ssize_t result =
          pwrite(descriptor_.get_number(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
      if (result < 0 && errno != EINTR) return make_write_error("write", path_);
      bytes.remove_prefix(std::max<ssize_t>(result, 0));
      offset += std::max<ssize_t>(result, 0);
    }
    return {};
  }

  Status sync_data() override {
    if (fdatasync(descriptor_.get_number()) != 0) return make_system_error("sync", path_);
    return {};
  }

  Status truncate_to(std::uint64_t size) override {
    if (ftruncate(descriptor_.get_number(), static_cast<off_t>(size)) != 0) {
      return make_system_error("truncate", path_);
    }
    return {};
  }

  Status allocate_to(std::uint64_t size) override {
    const int error_number = posix_fallocate(descriptor_.get_number(), 0, static_cast<off_t>(size));
    if (error_number != 0) return make_write_error("allocate", path_, error_number);
    return {};
  }

  Result<std::uint64_t> get_size() override {
    // Unlike fstat, lseek does not make the next write update the inode's timestamps.
    const off_t size = lseek(descriptor_.get_number(), 0, SEEK_END);
    if (size < 0) return make_system_error("get the size of", path_);
    return static_cast<std::uint64_t>(size);
  }

  void drop_cached_pages(std::uint64_t end_offset) override {
    posix_fadvise(descriptor_.get_number(), 0, static_cast<off_t>(end_offset), POSIX_FADV_DONTNEED);
  }

  void begin_sequential_read() override {
    if (const Result<std::uint64_t> size = get_size(); size && *size >= kMinDirectReadBytes)
      direct_reader_.emplace(path_);
  }

 private:
  const FileDescriptor descriptor_;
  const std::string path_;
  std::optional<DirectReader> direct_reader_;
};

}  // namespace

Result<std::unique_ptr<File>> PosixFileSystem::open_file(const std::string& path, OpenMode mode) {
  int flags = mode == OpenMode::kRead ? O_RDONLY : O_RDWR;
  if (mode == OpenMode::kCreate) flags |= O_CREAT | O_TRUNC;
  Result<FileDescriptor> descriptor = open_descriptor(path, flags, kFilePermissions);
  RETURN_IF_ERROR(descriptor);
  return std::unique_ptr<File>(std::make_unique<PosixFile>(*std::move(descriptor), path));
}

Status PosixFileSystem::create_directories(const std::string& path) {
  std::error_code error;
  const std::string parent = get_parent_directory(path);
  if (std::filesystem::is_directory(path, error)) {
    // An earlier process may have ended between mkdir and the sync. A parent that the operator
    // created need not be readable.
    (void)sync_directory(parent);
    return {};
  }
  if (parent != path) RETURN_IF_ERROR(create_directories(parent));
  if (mkdir(path.c_str(), kDirectoryPermissions) != 0) {
    const Error failure = make_write_error("create the directory", path);
    if (!std::filesystem::is_directory(path, error)) return failure;
  }
  return sync_directory(parent);
}

Result<std::vector<std::string>> PosixFileSystem::list_directory(const std::string& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error && error.value() != ENOENT) return make_system_error("list", path, error.value());
  std::erase(names, "lost+found");
  std::ranges::sort(names);
  return names;
}

Status PosixFileSystem::rename_file(const std::string& old_path, const std::string& new_path) {
  if (rename(old_path.c_str(), new_path.c_str()) != 0) return make_write_error("rename", old_path);
  return {};
}

Status PosixFileSystem::remove_file(const std::string& path) {
  if (remove(path.c_str()) != 0 && errno != ENOENT) return make_system_error("remove", path);
  return {};
}

Status PosixFileSystem::sync_directory(const std::string& path) {
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open() || fsync(directory.get_number()) != 0) {
    return make_system_error("sync the directory", path);
  }
  return {};
}

std::optional<DiskSpace> PosixFileSystem::read_disk_space(const std::string& path) {
  struct statvfs disk{};
  if (statvfs(path.c_str(), &disk) != 0 || disk.f_blocks == 0) return std::nullopt;
  const std::uint64_t size_bytes = disk.f_blocks * disk.f_frsize;
  return DiskSpace{size_bytes, disk.f_bavail * disk.f_frsize,
                   compute_file_system_id(path, size_bytes)};
}

Result<std::string> read_whole_file(const std::string& path) {
  const Result<FileDescriptor> descriptor = open_descriptor(path, O_RDONLY);
  RETURN_IF_ERROR(descriptor);
  std::string contents;
  std::array<char, 16 << 10> buffer;
  while (const ssize_t size = read(descriptor->get_number(), buffer.data(), buffer.size())) {
    if (size < 0 && errno != EINTR) return make_system_error("read", path);
    contents.append(buffer.data(), std::max<ssize_t>(size, 0));
  }
  return contents;
}

Status replace_whole_file(const std::string& path, std::string_view contents, mode_t permissions) {
  PosixFileSystem file_system;
  const std::string temporary_path = path + ".tmp";
  RETURN_IF_ERROR(file_system.remove_file(temporary_path));
  Result<FileDescriptor> descriptor =
      open_descriptor(temporary_path, O_WRONLY | O_CREAT | O_EXCL, permissions);
  RETURN_IF_ERROR(descriptor);
  PosixFile file(*std::move(descriptor), temporary_path);
  RETURN_IF_ERROR(file.write_at(0, contents));
  RETURN_IF_ERROR(file.sync_data());
  RETURN_IF_ERROR(file_system.rename_file(temporary_path, path));
  return file_system.sync_directory(get_parent_directory(path));
}

}  // namespace epochgraph
