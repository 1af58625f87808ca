#include "wal/chunk_file.h"

#include <xxhash.h>

#include <limits>

#include "base/bytes.h"
#include "wal/file_checksum.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMagicBytes = 8;
constexpr std::size_t kFileHeaderBytes = kMagicBytes + 2 * sizeof(std::uint32_t);
constexpr std::uint64_t kEndMarker = std::numeric_limits<std::uint64_t>::max();
constexpr std::uint64_t kSyncIntervalBytes = std::uint64_t{2} << 20;

struct ChunkHeader {
  std::uint64_t size = 0;  // kEndMarker after the last chunk.
  std::uint64_t checksum = 0;
};

// Depends on the offset, so that a chunk is valid only at its own position.
std::uint64_t compute_chunk_seed(std::uint64_t offset, std::uint64_t size_field) {
  return offset ^ std::rotl(size_field, 32);
}

std::uint64_t compute_chunk_checksum(std::uint64_t offset, std::uint64_t size_field,
                                     std::string_view chunk) {
  return XXH3_64bits_withSeed(chunk.data(), chunk.size(), compute_chunk_seed(offset, size_field));
}

std::string encode_file_header(FileFormat format) {
  GRAPH_CHECK(format.magic.size() == kMagicBytes, "magic '{}' is not 8 bytes", format.magic);
  std::string bytes(format.magic);
  ByteWriter writer(bytes);
  writer.write_fixed(format.version);
  writer.write_fixed(static_cast<std::uint32_t>(XXH3_64bits(bytes.data(), bytes.size())));
  return bytes;
}

}  // namespace

Result<std::unique_ptr<ChunkFileWriter>> ChunkFileWriter::create_file(FileSystem& file_system,
                                                                      const std::string& path,
                                                                      FileFormat format) {
  auto file = file_system.open_file(path + std::string(kTemporaryFileSuffix), OpenMode::kCreate);
  RETURN_IF_ERROR(file);
  RETURN_IF_ERROR((*file)->write_at(0, encode_file_header(format)));
  std::unique_ptr<ChunkFileWriter> writer(new ChunkFileWriter(file_system, path, *std::move(file)));
  writer->offset_ = kFileHeaderBytes;
  return writer;
}

Status ChunkFileWriter::write_chunk(std::uint64_t size_field, std::string_view chunk) {
  std::string header;
  ByteWriter(header).write_fixed(
      ChunkHeader{size_field, compute_chunk_checksum(offset_, size_field, chunk)});
  RETURN_IF_ERROR(file_->write_at(offset_, header));
  if (!chunk.empty()) RETURN_IF_ERROR(file_->write_at(offset_ + header.size(), chunk));
  offset_ += header.size() + chunk.size();
  return {};
}

Status ChunkFileWriter::append_chunk(std::string_view chunk) {
  RETURN_IF_ERROR(write_chunk(chunk.size(), chunk));
  if (offset_ - synced_offset_ < kSyncIntervalBytes) return {};
  RETURN_IF_ERROR(file_->sync_data());
  file_->drop_cached_pages(offset_);
  synced_offset_ = offset_;
  return {};
}

Status ChunkFileWriter::commit_file() {
  RETURN_IF_ERROR(write_chunk(kEndMarker, {}));
  RETURN_IF_ERROR(file_->sync_data());
  RETURN_IF_ERROR(file_system_.rename_file(path_ + std::string(kTemporaryFileSuffix), path_));
  return file_system_.sync_directory(get_parent_directory(path_));
}

ChunkFileReader::ChunkFileReader(std::string path, std::unique_ptr<File> file,
                                 std::uint64_t byte_count)
    : path_(std::move(path)),
      file_(std::move(file)),
      byte_count_(byte_count),
      offset_(kFileHeaderBytes) {}

Result<std::unique_ptr<ChunkFileReader>> ChunkFileReader::open_file(FileSystem& file_system,
                                                                    const std::string& path,
                                                                    FileFormat format) {
  auto file = file_system.open_file(path, OpenMode::kRead);
  RETURN_IF_ERROR(file);
  const Result<std::uint64_t> byte_count = (*file)->get_size();
  RETURN_IF_ERROR(byte_count);
  const Result<std::string> header = (*file)->read_at(0, kFileHeaderBytes);
  RETURN_IF_ERROR(header);
  ByteReader reader(*header);
  reader.read_raw(kMagicBytes);
  const auto version = reader.read_fixed<std::uint32_t>();
  if (*header != encode_file_header({format.magic, version})) {
    return make_error(ErrorCode::kDataLoss, "{}: corrupt header, or not a {} file", path,
                      format.magic);
  }
  if (version != format.version) {
    return make_error(ErrorCode::kIoError, "{}: format version is {}; this build reads version {}",
                      path, version, format.version);
  }
  return std::unique_ptr<ChunkFileReader>(new ChunkFileReader(path, *std::move(file), *byte_count));
}

Result<std::optional<std::string>> ChunkFileReader::read_chunk(
    absl::FunctionRef<bool(std::uint64_t)> may_allocate) {
  const auto make_corruption_error = [&] {
    return make_error(ErrorCode::kDataLoss, "{}: corrupt or truncated chunk at offset {}", path_,
                      offset_);
  };
  if (offset_ > byte_count_ || byte_count_ - offset_ < sizeof(ChunkHeader)) {
    return make_corruption_error();
  }
  const Result<std::string> header_bytes = file_->read_at(offset_, sizeof(ChunkHeader));
  RETURN_IF_ERROR(header_bytes);
  const auto header = ByteReader(*header_bytes).read_fixed<ChunkHeader>();
  const std::uint64_t chunk_offset = offset_ + sizeof(ChunkHeader);
  const std::uint64_t size = header.size == kEndMarker ? 0 : header.size;
  if (size > byte_count_ - chunk_offset) return make_corruption_error();
  if (size > 0 && !may_allocate(size)) {
    return make_error(ErrorCode::kThrottled, "{}: a chunk of {} bytes does not fit in memory",
                      path_, size);
  }
  Result<std::string> chunk = file_->read_at(chunk_offset, size);
  RETURN_IF_ERROR(chunk);
  if (header.checksum != compute_chunk_checksum(offset_, header.size, *chunk)) {
    return make_corruption_error();
  }
  if (header.size == kEndMarker) return std::optional<std::string>();
  offset_ = chunk_offset + size;
  return std::optional(*std::move(chunk));
}

Result<std::optional<std::uint64_t>> verify_chunks(FileSystem& file_system, const std::string& path,
                                                   std::uint64_t offset, std::uint64_t max_bytes) {
  const auto opened = file_system.open_file(path, OpenMode::kRead);
  if (!opened && opened.get_error().code == ErrorCode::kNotFound) return opened.get_error();
  if (!opened) return std::optional<std::uint64_t>();
  File& file = **opened;
  const Result<std::uint64_t> byte_count = file.get_size();
  RETURN_IF_ERROR(byte_count);
  if (offset == 0) {
    file.drop_cached_pages(*byte_count);
    const Result<std::string> header = file.read_at(0, kFileHeaderBytes);
    RETURN_IF_ERROR(header);
    ByteReader reader(*header);
    const FileFormat format{reader.read_raw(kMagicBytes), reader.read_fixed<std::uint32_t>()};
    if (!reader.is_ok() || *header != encode_file_header(format)) {
      return make_error(ErrorCode::kDataLoss, "{}: corrupt header", path);
    }
    offset = kFileHeaderBytes;
  }
  bool is_at_end = false;
  for (const std::uint64_t end_offset = offset + max_bytes; offset < end_offset && !is_at_end;) {
    const Result<std::string> header_bytes = file.read_at(offset, sizeof(ChunkHeader));
    RETURN_IF_ERROR(header_bytes);
    const auto header = ByteReader(*header_bytes).read_fixed<ChunkHeader>();
    is_at_end = header.size == kEndMarker;
    const std::uint64_t size = is_at_end ? 0 : std::min(header.size, *byte_count);
    const Result<std::uint64_t> checksum = compute_file_checksum(
        file, offset + sizeof(ChunkHeader), size, compute_chunk_seed(offset, header.size));
    RETURN_IF_ERROR(checksum);
    if (header_bytes->size() != sizeof(ChunkHeader) || *checksum != header.checksum) {
      return make_error(ErrorCode::kDataLoss, "{}: corrupt or truncated chunk at offset {}", path,
                        offset);
    }
    offset += sizeof(ChunkHeader) + size;
  }
  file.drop_cached_pages(offset);
  return is_at_end ? std::nullopt : std::optional(offset);
}

Status write_checked_file(FileSystem& file_system, const std::string& path, FileFormat format,
                          std::string_view contents) {
  const auto writer = ChunkFileWriter::create_file(file_system, path, format);
  RETURN_IF_ERROR(writer);
  RETURN_IF_ERROR((*writer)->append_chunk(contents));
  return (*writer)->commit_file();
}

Result<std::string> read_checked_file(FileSystem& file_system, const std::string& path,
                                      FileFormat format) {
  const auto reader = ChunkFileReader::open_file(file_system, path, format);
  RETURN_IF_ERROR(reader);
  Result<std::optional<std::string>> chunk = (*reader)->read_chunk();
  RETURN_IF_ERROR(chunk);
  if (!*chunk) return make_error(ErrorCode::kDataLoss, "{}: no contents", path);
  return **std::move(chunk);
}

}  // namespace epochgraph
