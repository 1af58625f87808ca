#include "sequencer/log/snapshot_reader.h"

#include <utility>

#include "base/codec.h"
#include "format/sequencer_files.h"

namespace epochgraph {

Result<std::unique_ptr<SnapshotReader>> SnapshotReader::open_file(FileSystem& file_system,
                                                                  const std::string& path) {
  // A file of version 1 is one of version 2 with a single chunk.
  auto file = ChunkFileReader::open_file(file_system, path, {kSnapshotFormat.magic, 1});
  if (!file) file = ChunkFileReader::open_file(file_system, path, kSnapshotFormat);
  RETURN_IF_ERROR(file);
  const Result<std::optional<std::string>> chunk = (*file)->read_chunk();
  RETURN_IF_ERROR(chunk);
  if (!*chunk) return make_error(ErrorCode::kDataLoss, "{} has no chunk", path);
  const auto header = decode_from_string<format::StoredSnapshotFile>(**chunk);
  RETURN_IF_ERROR(header);
  auto reader = std::make_unique<SnapshotReader>();
  reader->file_ = *std::move(file);
  reader->prefix_ = {header->index, header->term, header->voters};
  if (!header->state.empty()) reader->first_part_.emplace(header->state);
  return reader;
}

Result<std::optional<std::string>> SnapshotReader::read_next_part() {
  if (first_part_) return std::exchange(first_part_, std::nullopt);
  return file_->read_chunk();
}

Result<SnapshotLayout> SnapshotReader::read_layout() {
  SnapshotLayout layout{.index = prefix_.index};
  while (true) {
    const std::uint64_t file_offset = file_->get_offset();
    const Result<std::optional<std::string>> part = read_next_part();
    RETURN_IF_ERROR(part);
    if (!*part) break;
    if (!(*part)->empty()) layout.file_offsets[layout.total_bytes] = file_offset;
    layout.total_bytes += (*part)->size();
  }
  if (layout.total_bytes == 0) {
    return make_error(ErrorCode::kDataLoss, "the snapshot at index {} is empty", prefix_.index);
  }
  return layout;
}

Result<raft::SnapshotPart> SnapshotReader::read_part_at(const SnapshotLayout& layout,
                                                        std::uint64_t offset) {
  const auto& [part_offset, file_offset] = *std::prev(layout.file_offsets.upper_bound(offset));
  if (part_offset > 0) first_part_.reset();
  file_->seek_to_chunk(file_offset);
  Result<std::optional<std::string>> part = read_next_part();
  RETURN_IF_ERROR(part);
  if (!*part) {
    return make_error(ErrorCode::kDataLoss, "the snapshot at index {} ends before offset {}",
                      prefix_.index, part_offset);
  }
  return raft::SnapshotPart{prefix_, layout.total_bytes, part_offset,
                            raft::SharedBytes(**std::move(part))};
}

}  // namespace epochgraph
