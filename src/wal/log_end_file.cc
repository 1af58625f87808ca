#include "wal/log_end_file.h"

#include <xxhash.h>

#include <cstddef>

#include "base/bytes.h"

namespace epochgraph {
namespace {

constexpr std::uint64_t kMagic = 0x444e45'4c41'574745;  // "EGWALEND"
constexpr std::uint64_t kVersion = 1;

struct StoredLogEnd {
  std::uint64_t magic = kMagic;
  std::uint64_t version = kVersion;
  std::uint64_t frame_count = 0;
  std::uint64_t checksum = 0;
};
static_assert(sizeof(StoredLogEnd) == 32);

std::uint64_t compute_checksum(const StoredLogEnd& end) {
  return XXH3_64bits(&end, offsetof(StoredLogEnd, checksum));
}

}  // namespace

Result<std::uint64_t> LogEndFile::read_frame_count() const {
  const auto file = file_system_.open_file(get_path(), OpenMode::kRead);
  if (!file && file.get_error().code == ErrorCode::kNotFound) return std::uint64_t{0};
  RETURN_IF_ERROR(file);
  const Result<std::string> bytes = (*file)->read_at(0, sizeof(StoredLogEnd));
  RETURN_IF_ERROR(bytes);
  ByteReader reader(*bytes);
  const auto end = reader.read_fixed<StoredLogEnd>();
  if (!reader.is_ok() || end.magic != kMagic || end.checksum != compute_checksum(end)) {
    return std::uint64_t{0};
  }
  if (end.version != kVersion) {
    return make_error(ErrorCode::kIoError, "{}: format version is {}; this build reads version {}",
                      get_path(), end.version, kVersion);
  }
  return end.frame_count;
}

Status LogEndFile::write_frame_count(std::uint64_t frame_count) {
  if (!file_) {
    auto file = file_system_.open_file(get_path(), OpenMode::kReadWrite);
    if (!file) file = file_system_.open_file(get_path(), OpenMode::kCreate);
    RETURN_IF_ERROR(file);
    RETURN_IF_ERROR(file_system_.sync_directory(directory_));
    file_ = *std::move(file);
  }
  StoredLogEnd end{.frame_count = frame_count};
  end.checksum = compute_checksum(end);
  std::string bytes;
  ByteWriter(bytes).write_fixed(end);
  RETURN_IF_ERROR(file_->write_at(0, bytes));
  return file_->sync_data();
}

}  // namespace epochgraph
