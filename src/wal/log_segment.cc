#include "wal/log_segment.h"

#include <xxhash.h>

#include <cstddef>
#include <cstring>
#include <limits>
#include <memory>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "wal/file_checksum.h"

namespace epochgraph {
namespace {

constexpr std::uint64_t kSegmentMagic = 0x474553'4c41'574745;  // "EGWALSEG"
constexpr std::uint64_t kSegmentVersion = 1;

struct SegmentHeader {
  std::uint64_t magic = kSegmentMagic;
  std::uint64_t version = kSegmentVersion;
  std::uint64_t salt = 0;
  std::uint64_t first_frame_number = 0;
  std::uint64_t checksum = 0;
};
static_assert(sizeof(SegmentHeader) == 40);

// Followed by the payload: each record as a varint size and its bytes.
struct FrameHeader {
  std::uint64_t salt = 0;
  std::uint64_t frame_number = 0;
  std::uint64_t first_index = 0;
  std::uint64_t payload_size = 0;
  std::uint64_t payload_checksum = 0;
  FrameKind kind = FrameKind::kAppend;
  std::uint32_t checksum = 0;
};
static_assert(sizeof(FrameHeader) == 48);

template <typename Header>
auto compute_header_checksum(const Header& header) {
  return static_cast<decltype(header.checksum)>(XXH3_64bits(&header, offsetof(Header, checksum)));
}

// `parts` are a whole frame; the first one includes the header.
std::uint64_t compute_payload_checksum(std::span<const std::string_view> parts) {
  const std::string_view first = parts.front().substr(sizeof(FrameHeader));
  if (parts.size() == 1) return XXH3_64bits(first.data(), first.size());
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       &XXH3_freeState);
  GRAPH_CHECK(state != nullptr, "cannot allocate the state of a checksum");
  XXH3_64bits_reset(state.get());
  XXH3_64bits_update(state.get(), first.data(), first.size());
  for (const std::string_view part : parts.subspan(1))
    XXH3_64bits_update(state.get(), part.data(), part.size());
  return XXH3_64bits_digest(state.get());
}

std::optional<FrameHeader> parse_frame_header(std::string_view bytes, std::uint64_t salt) {
  ByteReader reader(bytes);
  const auto header = reader.read_fixed<FrameHeader>();
  if (!reader.is_ok() || header.salt != salt) return std::nullopt;
  if (header.checksum != compute_header_checksum(header)) return std::nullopt;
  return header;
}

// `payload` has the size that `header` states, and the frame starts at `start_offset` of its file.
std::optional<FrameSummary> summarize_frame(const FrameHeader& header, std::string_view payload,
                                            std::uint64_t start_offset) {
  FrameSummary frame{.kind = header.kind,
                     .first_index = header.first_index,
                     .start_offset = start_offset,
                     .end_offset = start_offset + sizeof(FrameHeader) + payload.size()};
  for (ByteReader reader(payload); !reader.is_at_end();) {
    const std::string_view record = reader.read_string();
    if (!reader.is_ok()) return std::nullopt;
    frame.records.push_back({frame.end_offset - reader.get_remaining().size() - record.size(),
                             static_cast<std::uint32_t>(record.size()),
                             compute_record_checksum(record)});
  }
  return frame;
}

std::optional<FrameSummary> parse_next_frame(std::string_view bytes,
                                             const SegmentContents& segment) {
  const std::optional<FrameHeader> header =
      parse_frame_header(bytes.substr(segment.end_offset), segment.salt);
  if (!header || header->frame_number != segment.first_frame_number + segment.frames.size()) {
    return std::nullopt;
  }
  const std::string_view payload =
      bytes.substr(segment.end_offset + sizeof(FrameHeader), header->payload_size);
  if (payload.size() != header->payload_size ||
      XXH3_64bits(payload.data(), payload.size()) != header->payload_checksum) {
    return std::nullopt;
  }
  return summarize_frame(*header, payload, segment.end_offset);
}

// A frame is written only after its predecessor was synced, so even the header of a later frame
// proves that the invalid frame at segment.end_offset was once durable.
bool has_later_frame(std::string_view bytes, const SegmentContents& segment) {
  const std::string_view marker(reinterpret_cast<const char*>(&segment.salt), sizeof(segment.salt));
  const std::uint64_t invalid_frame_number = segment.first_frame_number + segment.frames.size();
  for (std::size_t offset = bytes.find(marker, segment.end_offset);
       offset != std::string_view::npos; offset = bytes.find(marker, offset + 1)) {
    const std::optional<FrameHeader> header =
        parse_frame_header(bytes.substr(offset), segment.salt);
    if (header && header->frame_number > invalid_frame_number) return true;
  }
  return false;
}

}  // namespace

std::uint32_t compute_record_checksum(std::string_view record) {
  return static_cast<std::uint32_t>(XXH3_64bits(record.data(), record.size()));
}

Result<SegmentContents> parse_segment(std::string_view bytes, std::string_view path) {
  ByteReader reader(bytes);
  const auto header = reader.read_fixed<SegmentHeader>();
  if (!reader.is_ok() || header.magic != kSegmentMagic ||
      header.checksum != compute_header_checksum(header)) {
    return make_error(ErrorCode::kDataLoss, "{}: corrupt segment header", path);
  }
  if (header.version != kSegmentVersion) {
    return make_error(ErrorCode::kIoError, "{}: format version is {}; this build reads version {}",
                      path, header.version, kSegmentVersion);
  }
  SegmentContents segment{.salt = header.salt,
                          .first_frame_number = header.first_frame_number,
                          .end_offset = sizeof(SegmentHeader)};
  while (std::optional<FrameSummary> frame = parse_next_frame(bytes, segment)) {
    segment.end_offset = frame->end_offset;
    segment.frames.push_back(*std::move(frame));
  }
  if (has_later_frame(bytes, segment)) {
    return make_error(ErrorCode::kDataLoss, "{}: corrupt frame at offset {}, before valid frames",
                      path, segment.end_offset);
  }
  return segment;
}

Result<std::optional<FrameCursor>> verify_frames(File& file, FrameCursor cursor,
                                                 std::uint64_t max_bytes, std::uint64_t end_offset,
                                                 std::string_view path) {
  const Result<std::string> segment_header = file.read_at(0, sizeof(SegmentHeader));
  RETURN_IF_ERROR(segment_header);
  const Result<SegmentContents> segment = parse_segment(*segment_header, path);
  RETURN_IF_ERROR(segment);
  const std::uint64_t start_offset = segment->end_offset + cursor.byte_count;
  for (std::uint64_t offset = start_offset; offset < end_offset; ++cursor.frame_count) {
    if (offset - start_offset >= max_bytes)
      return std::optional(FrameCursor{cursor.frame_count, offset - segment->end_offset});
    const std::uint64_t frame_number = segment->first_frame_number + cursor.frame_count;
    const auto make_corruption_error = [&] {
      return make_error(ErrorCode::kDataLoss, "{}: corrupt frame at offset {}", path, offset);
    };
    const Result<std::string> bytes = file.read_at(offset, sizeof(FrameHeader));
    RETURN_IF_ERROR(bytes);
    const std::optional<FrameHeader> header = parse_frame_header(*bytes, segment->salt);
    if (!header || header->frame_number != frame_number) return make_corruption_error();
    const Result<std::uint64_t> checksum =
        compute_file_checksum(file, offset + sizeof(FrameHeader), header->payload_size, 0);
    RETURN_IF_ERROR(checksum);
    if (*checksum != header->payload_checksum) return make_corruption_error();
    offset += sizeof(FrameHeader) + header->payload_size;
  }
  return std::optional<FrameCursor>();
}

Status SegmentWriter::write_header(std::uint64_t first_frame_number) {
  SegmentHeader header{.salt = salt_, .first_frame_number = first_frame_number};
  header.checksum = compute_header_checksum(header);
  std::string bytes;
  ByteWriter(bytes).write_fixed(header);
  RETURN_IF_ERROR(file_->write_at(0, bytes));
  end_offset_ = bytes.size();
  return file_->sync_data();
}

Result<FrameSummary> SegmentWriter::write_frame(std::uint64_t frame_number, FrameKind kind,
                                                std::uint64_t first_index,
                                                std::span<const std::string> records) {
  constexpr std::size_t kMaxSizeFieldBytes = 5;
  std::size_t capacity = sizeof(FrameHeader);
  for (const std::string& record : records) {
    GRAPH_CHECK(record.size() <= std::numeric_limits<std::uint32_t>::max(),
                "WAL record of {} bytes", record.size());
    capacity += kMaxSizeFieldBytes + (record.size() > kMaxCopiedRecordBytes ? 0 : record.size());
  }
  // `bytes` is never reallocated, so `parts` can point into it.
  std::string bytes;
  bytes.reserve(capacity);
  bytes.resize(sizeof(FrameHeader));
  std::vector<std::string_view> parts;
  std::size_t part_offset = 0;
  FrameSummary frame{.kind = kind, .first_index = first_index, .start_offset = end_offset_};
  std::uint64_t uncopied_bytes = 0;
  for (const std::string& record : records) {
    ByteWriter(bytes).write_varint(record.size());
    frame.records.push_back({end_offset_ + bytes.size() + uncopied_bytes,
                             static_cast<std::uint32_t>(record.size()),
                             compute_record_checksum(record)});
    if (record.size() <= kMaxCopiedRecordBytes) {
      bytes += record;
      continue;
    }
    parts.push_back(std::string_view(bytes).substr(std::exchange(part_offset, bytes.size())));
    parts.emplace_back(record);
    uncopied_bytes += record.size();
  }
  if (part_offset < bytes.size()) parts.push_back(std::string_view(bytes).substr(part_offset));
  frame.end_offset = end_offset_ + bytes.size() + uncopied_bytes;

  FrameHeader header{.salt = salt_,
                     .frame_number = frame_number,
                     .first_index = first_index,
                     .payload_size = frame.end_offset - end_offset_ - sizeof(FrameHeader),
                     .payload_checksum = compute_payload_checksum(parts),
                     .kind = kind};
  header.checksum = compute_header_checksum(header);
  std::memcpy(bytes.data(), &header, sizeof(header));

  std::uint64_t offset = end_offset_;
  for (const std::string_view part : parts) {
    RETURN_IF_ERROR(file_->write_at(offset, part));
    offset += part.size();
  }
  RETURN_IF_ERROR(file_->sync_data());
  end_offset_ = frame.end_offset;
  return frame;
}

}  // namespace epochgraph
