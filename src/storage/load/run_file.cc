#include "storage/load/run_file.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "base/codec.h"

namespace epochgraph::storage {
namespace {

using format::RunPartHeader;

// The prefix is the format version, and the size and the checksum of the encoded headers.
constexpr std::uint64_t kSegmentVersion = 1;
constexpr std::size_t kPrefixBytes = 3 * sizeof(std::uint64_t);

std::uint64_t compute_header_checksum(std::string_view headers, std::uint64_t segment_offset) {
  return XXH3_64bits_withSeed(headers.data(), headers.size(), segment_offset);
}

std::uint32_t get_piece_size(const RunPartHeader& header, std::size_t bucket) {
  return bucket < header.piece_sizes.size() ? header.piece_sizes[bucket] : 0;
}

std::uint64_t count_part_bytes(const RunPartHeader& header) {
  return std::accumulate(header.piece_sizes.begin(), header.piece_sizes.end(), std::uint64_t{0});
}

std::uint64_t sum_piece_sizes(std::span<const RunPartHeader> headers, std::size_t bucket) {
  std::uint64_t byte_count = 0;
  for (const RunPartHeader& header : headers) byte_count += get_piece_size(header, bucket);
  return byte_count;
}

}  // namespace

struct RunFile::Segment {
  Segment(std::vector<RunPartHeader> part_headers, std::uint64_t data_offset)
      : headers(std::move(part_headers)), bucket_offsets{data_offset} {
    for (std::size_t bucket = 0; bucket < kLoadBucketCount; ++bucket)
      bucket_offsets[bucket + 1] = bucket_offsets[bucket] + sum_piece_sizes(headers, bucket);
  }

  std::uint64_t get_bucket_size(std::size_t bucket) const {
    return bucket_offsets[bucket + 1] - bucket_offsets[bucket];
  }
  std::uint64_t get_end_offset() const { return bucket_offsets.back(); }

  std::vector<RunPartHeader> headers;
  std::array<std::uint64_t, kLoadBucketCount + 1> bucket_offsets;
};

bool is_well_formed(const DeliveredRunPart& part) {
  const std::vector<std::uint32_t>& sizes = part.header.piece_sizes;
  return (sizes.empty() || sizes.size() == kLoadBucketCount) &&
         count_part_bytes(part.header) == part.bytes.size();
}

Result<std::shared_ptr<RunFile>> RunFile::open_file(FileSystem& file_system,
                                                    const std::string& path) {
  const std::string directory = get_parent_directory(path);
  RETURN_IF_ERROR(file_system.create_directories(directory));
  Result<std::unique_ptr<File>> file = file_system.open_file(path, OpenMode::kReadWrite);
  if (!file && file.get_error().code == ErrorCode::kNotFound)
    file = file_system.open_file(path, OpenMode::kCreate);
  RETURN_IF_ERROR(file);
  const auto run_file = std::make_shared<RunFile>(path, *std::move(file));
  RETURN_IF_ERROR(run_file->recover_segments());
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  return run_file;
}

Result<RunFile::SegmentPtr> RunFile::read_next_segment(std::uint64_t file_size) const {
  const Result<std::string> prefix = file_->read_at(end_offset_, kPrefixBytes);
  RETURN_IF_ERROR(prefix);
  ByteReader reader(*prefix);
  const auto version = reader.read_fixed<std::uint64_t>();
  const auto header_bytes = reader.read_fixed<std::uint64_t>();
  const auto checksum = reader.read_fixed<std::uint64_t>();
  if (!reader.is_ok() || version != kSegmentVersion || header_bytes > file_size - end_offset_)
    return SegmentPtr();
  const Result<std::string> encoded = file_->read_at(end_offset_ + kPrefixBytes, header_bytes);
  RETURN_IF_ERROR(encoded);
  if (checksum != compute_header_checksum(*encoded, end_offset_)) return SegmentPtr();
  auto headers = decode_from_string<std::vector<RunPartHeader>>(*encoded);
  RETURN_IF_ERROR(headers);
  SegmentPtr segment = std::make_shared<const Segment>(*std::move(headers),
                                                       end_offset_ + kPrefixBytes + header_bytes);
  return segment->get_end_offset() <= file_size ? std::move(segment) : SegmentPtr();
}

Status RunFile::recover_segments() {
  const Result<std::uint64_t> file_size = file_->get_size();
  RETURN_IF_ERROR(file_size);
  if (*file_size == 0) return {};
  while (true) {
    Result<SegmentPtr> segment = read_next_segment(*file_size);
    if (!segment && segment.get_error().code == ErrorCode::kDataLoss) break;
    RETURN_IF_ERROR(segment);
    if (*segment == nullptr) break;
    end_offset_ = (*segment)->get_end_offset();
    segments_.push_back(*std::move(segment));
  }
  // A power loss may have kept the header of the last segment, but not all of its pieces.
  if (const Status status = segments_.empty() ? Status() : verify_segment(segments_.back());
      !status) {
    if (status.get_error().code != ErrorCode::kDataLoss) return status;
    segments_.pop_back();
    end_offset_ = segments_.empty() ? 0 : segments_.back()->get_end_offset();
  }
  RETURN_IF_ERROR(file_->truncate_to(end_offset_));
  RETURN_IF_ERROR(rewrite_last_segment());
  return file_->sync_data();
}

// After a failed sync the kernel keeps that segment in clean pages, which no sync would write.
Status RunFile::rewrite_last_segment() {
  constexpr std::uint64_t kChunkBytes = std::uint64_t{1} << 20;
  std::uint64_t offset = segments_.size() < 2 ? 0 : segments_.end()[-2]->get_end_offset();
  for (; offset < end_offset_; offset += kChunkBytes) {
    const Result<std::string> bytes =
        file_->read_at(offset, std::min(kChunkBytes, end_offset_ - offset));
    RETURN_IF_ERROR(bytes);
    RETURN_IF_ERROR(file_->write_at(offset, *bytes));
  }
  return {};
}

Status RunFile::verify_segment(const SegmentPtr& segment) const {
  for (std::size_t bucket = 0; bucket < kLoadBucketCount; ++bucket)
    RETURN_IF_ERROR(read_pieces(std::span(&segment, 1), bucket));
  return {};
}

Status RunFile::append_segment(std::span<const OwnedRunPart> parts) {
  std::vector<RunPartHeader> headers;
  std::vector<std::string_view> remaining_pieces;
  for (const OwnedRunPart& part : parts) {
    headers.push_back(part.header);
    remaining_pieces.emplace_back(part.bytes);
  }
  const std::string encoded = encode_to_string(headers);
  SegmentPtr segment = std::make_shared<const Segment>(std::move(headers),
                                                       end_offset_ + kPrefixBytes + encoded.size());
  std::string bytes;
  bytes.reserve(segment->get_end_offset() - end_offset_);
  ByteWriter writer(bytes);
  writer.write_fixed(kSegmentVersion);
  writer.write_fixed<std::uint64_t>(encoded.size());
  writer.write_fixed(compute_header_checksum(encoded, end_offset_));
  writer.write_raw(encoded);
  for (std::size_t bucket = 0; bucket < kLoadBucketCount; ++bucket) {
    for (std::size_t index = 0; index < parts.size(); ++index) {
      const std::uint32_t size = get_piece_size(parts[index].header, bucket);
      writer.write_raw(remaining_pieces[index].substr(0, size));
      remaining_pieces[index].remove_prefix(size);
    }
  }
  if (Status status = file_->write_at(end_offset_, bytes); !status) {
    RETURN_IF_ERROR(file_->truncate_to(end_offset_));
    return status;
  }
  RETURN_IF_ERROR(file_->sync_data());
  end_offset_ = segment->get_end_offset();
  const std::lock_guard lock(mutex_);
  segments_.push_back(std::move(segment));
  return {};
}

std::vector<RunFile::SegmentPtr> RunFile::copy_segments() const {
  const std::lock_guard lock(mutex_);
  return segments_;
}

std::vector<RunPartHeader> RunFile::list_headers() const {
  std::vector<RunPartHeader> headers;
  for (const SegmentPtr& segment : copy_segments())
    headers.insert(headers.end(), segment->headers.begin(), segment->headers.end());
  return headers;
}

std::uint64_t RunFile::count_bucket_bytes(std::size_t bucket) const {
  std::uint64_t byte_count = 0;
  for (const SegmentPtr& segment : copy_segments()) byte_count += segment->get_bucket_size(bucket);
  return byte_count;
}

Error RunFile::make_corruption_error(std::uint64_t run_number) const {
  return make_error(ErrorCode::kDataLoss, "{}: a piece of run {} is corrupt", path_, run_number);
}

Result<LoadedBucket> RunFile::read_bucket(std::size_t bucket) const {
  return read_pieces(copy_segments(), bucket);
}

Result<LoadedBucket> RunFile::read_pieces(std::span<const SegmentPtr> segments,
                                          std::size_t bucket) const {
  std::size_t byte_count = 0;
  for (const SegmentPtr& segment : segments) byte_count += segment->get_bucket_size(bucket);
  LoadedBucket loaded{std::make_unique<std::string>()};
  std::string& buffer = *loaded.buffer;
  buffer.reserve(byte_count);
  for (const SegmentPtr& segment : segments) {
    const std::size_t size = segment->get_bucket_size(bucket);
    if (size == 0) continue;
    Result<std::string> bytes = file_->read_at(segment->bucket_offsets[bucket], size);
    RETURN_IF_ERROR(bytes);
    bytes->resize(size);  // A truncated file fails the checksums.
    std::size_t offset = buffer.size();
    buffer += *bytes;
    for (const RunPartHeader& header : segment->headers) {
      const std::string_view piece(buffer.data() + offset, get_piece_size(header, bucket));
      if (piece.empty()) continue;
      const std::optional<std::string_view> contents = verify_run_piece(piece, header.run.number);
      if (!contents) return make_corruption_error(header.run.number);
      loaded.pieces.push_back({header.run.number, *contents});
      offset += piece.size();
    }
  }
  std::ranges::sort(loaded.pieces, {}, &RunPiece::run_number);
  return loaded;
}

Result<OwnedRunPart> RunFile::read_part(const Segment& segment, std::size_t part_index) const {
  OwnedRunPart part{segment.headers[part_index]};
  part.bytes.reserve(count_part_bytes(part.header));
  const std::span preceding_headers = std::span(segment.headers).first(part_index);
  for (std::size_t bucket = 0; bucket < kLoadBucketCount; ++bucket) {
    const std::size_t size = get_piece_size(part.header, bucket);
    if (size == 0) continue;
    const Result<std::string> piece = file_->read_at(
        segment.bucket_offsets[bucket] + sum_piece_sizes(preceding_headers, bucket), size);
    RETURN_IF_ERROR(piece);
    if (piece->size() != size || !verify_run_piece(*piece, part.header.run.number))
      return make_corruption_error(part.header.run.number);
    part.bytes += *piece;
  }
  return part;
}

Result<std::vector<OwnedRunPart>> RunFile::read_parts(
    std::span<const std::uint64_t> excluded_numbers, std::size_t min_bytes,
    absl::FunctionRef<bool(std::uint64_t)> may_read) const {
  std::vector<OwnedRunPart> parts;
  std::size_t byte_count = 0;
  for (const SegmentPtr& segment : copy_segments()) {
    for (std::size_t index = 0; index < segment->headers.size(); ++index) {
      if (std::ranges::binary_search(excluded_numbers, segment->headers[index].run.number))
        continue;
      if (!may_read(count_part_bytes(segment->headers[index]))) {
        if (!parts.empty()) return parts;
        return make_error(ErrorCode::kThrottled, "{}: a part does not fit in memory", path_);
      }
      Result<OwnedRunPart> part = read_part(*segment, index);
      RETURN_IF_ERROR(part);
      byte_count += sizeof(OwnedRunPart) + part->bytes.size();
      parts.push_back(*std::move(part));
      if (byte_count >= min_bytes) return parts;
    }
  }
  return parts;
}

}  // namespace epochgraph::storage
