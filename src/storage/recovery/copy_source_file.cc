#include "storage/recovery/copy_source_file.h"

#include <spdlog/spdlog.h>

#include "wal/chunk_file.h"

namespace epochgraph::storage {
namespace {

constexpr FileFormat kCopySourceFormat{"EGCOPSRC", 1};

struct StoredCopySource {
  PartitionId partition;
  ServerId source;
};

Result<std::vector<StoredCopySource>> read_sources(FileSystem& file_system,
                                                   const std::string& path) {
  const Result<std::string> bytes = read_checked_file(file_system, path, kCopySourceFormat);
  RETURN_IF_ERROR(bytes);
  return decode_from_string<std::vector<StoredCopySource>>(*bytes);
}

}  // namespace

std::string encode_copy_sources(const CopySources& sources) {
  std::vector<StoredCopySource> stored;
  for (const auto& [partition, source] : sources) stored.push_back({partition, source});
  return encode_to_string(stored);
}

CopySourceFile::CopySourceFile(StorageContext& context)
    : context_(context), path_(context.directory + "/copy_sources") {
  const auto stored = read_sources(context.file_system, path_);
  if (stored) {
    for (const auto& [partition, source] : *stored) sources_[partition] = source;
  } else if (stored.get_error().code != ErrorCode::kNotFound) {
    spdlog::warn("ignoring the sources of copied replicas: {}", stored.get_error().message);
    has_write_failed_ = true;
  }
}

void CopySourceFile::store_sources(CopySources sources) {
  if (!std::exchange(has_write_failed_, false) && sources == sources_) return;
  sources_ = std::move(sources);
  run_for_result(
      context_.loop, WorkerQueue::kBulk,
      [&file_system = context_.file_system, path = path_, bytes = encode_copy_sources(sources_)] {
        return write_checked_file(file_system, path, kCopySourceFormat, bytes);
      },
      scope_.wrap_task([this](const Status& status) { has_write_failed_ |= !status; }));
}

}  // namespace epochgraph::storage
