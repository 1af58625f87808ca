#include "io/volatile_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>

#include "base/bytes.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxFileBytes = 256;

std::string make_path(std::string_view key) {
  return fmt::format("/dev/shm/epochgraph-{}-{:016x}", geteuid(),
                     XXH3_64bits(key.data(), key.size()));
}

}  // namespace

void VolatileFile::remove_file(std::string_view key) { unlink(make_path(key).c_str()); }

std::unique_ptr<VolatileFile> VolatileFile::open_file(std::string_view key) {
  const std::string path = make_path(key);
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  struct stat status{};
  struct statfs file_system{};
  if (!file.is_open() || fstat(file.get_number(), &status) != 0 || !S_ISREG(status.st_mode) ||
      status.st_uid != geteuid() || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0 ||
      status.st_nlink != 1 || fstatfs(file.get_number(), &file_system) != 0 ||
      file_system.f_type != TMPFS_MAGIC) {
    return nullptr;
  }
  return std::unique_ptr<VolatileFile>(new VolatileFile(std::move(file)));
}

std::optional<std::string> VolatileFile::read_contents() const {
  std::array<char, kMaxFileBytes> buffer{};
  const ssize_t size = pread(file_.get_number(), buffer.data(), buffer.size(), 0);
  if (size <= 0) return std::nullopt;
  ByteReader reader(std::string_view(buffer.data(), static_cast<std::size_t>(size)));
  const auto checksum = reader.read_fixed<std::uint64_t>();
  const std::string_view contents = reader.read_string();
  if (!reader.is_ok() || checksum != XXH3_64bits(contents.data(), contents.size()))
    return std::nullopt;
  return std::string(contents);
}

bool VolatileFile::write_contents(std::string_view contents) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(std::uint64_t{XXH3_64bits(contents.data(), contents.size())});
  writer.write_string(contents);
  return pwrite(file_.get_number(), bytes.data(), bytes.size(), 0) == std::ssize(bytes) ||
         ftruncate(file_.get_number(), 0) == 0;
}

}  // namespace epochgraph
