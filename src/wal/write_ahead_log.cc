#include "wal/write_ahead_log.h"

#include <absl/strings/numbers.h>
#include <xxhash.h>

#include <algorithm>
#include <optional>

#include "resources/disk_budget.h"

namespace epochgraph {
namespace {

constexpr std::string_view kSegmentSuffix = ".wal";
constexpr std::string_view kSpareSuffix = ".spare";
// A segment before its header is durable.
constexpr std::string_view kNewSegmentName = "/segment.new";
// Exists while remove_files is in progress, so that a crash leaves no part of the log in use.
constexpr std::string_view kRemovalMarkerName = "removing";
// Enough for all that one trim typically releases, so that the steady state allocates nothing.
constexpr std::size_t kMaxSpareCount = 16;
constexpr std::uint64_t kMaxSpareBytes = std::uint64_t{256} << 20;
constexpr std::uint64_t kMaxSmallFrameBytes = std::uint64_t{64} << 10;
constexpr std::uint64_t kMinSegmentsPerDisk = 64;

std::optional<std::uint64_t> parse_file_number(std::string_view name, std::string_view suffix) {
  std::uint64_t number = 0;
  if (!name.ends_with(suffix)) return std::nullopt;
  if (!absl::SimpleAtoi({name.data(), name.size() - suffix.size()}, &number)) return std::nullopt;
  return number;
}

Result<std::string> read_whole_file(File& file) {
  const Result<std::uint64_t> size = file.get_size();
  RETURN_IF_ERROR(size);
  return file.read_at(0, *size);
}

}  // namespace

WriteAheadLog::WriteAheadLog(FileSystem& file_system, std::string directory,
                             const WalOptions& options)
    : file_system_(file_system), directory_(std::move(directory)), options_(options) {}

Result<std::unique_ptr<WriteAheadLog>> WriteAheadLog::open_directory(FileSystem& file_system,
                                                                     const std::string& directory,
                                                                     const WalOptions& options) {
  RETURN_IF_ERROR(file_system.create_directories(directory));
  if (file_system.open_file(fmt::format("{}/{}", directory, kRemovalMarkerName), OpenMode::kRead)) {
    RETURN_IF_ERROR(remove_files(file_system, directory));
  }
  WalOptions limited_options = options;
  if (const std::optional<DiskSpace> disk = file_system.read_disk_space(directory)) {
    limited_options.segment_bytes =
        std::min(options.segment_bytes, disk->size_bytes / kMinSegmentsPerDisk + 1);
  }
  std::unique_ptr<WriteAheadLog> log(new WriteAheadLog(file_system, directory, limited_options));
  RETURN_IF_ERROR(log->recover_segments());
  return log;
}

Status WriteAheadLog::remove_files(FileSystem& file_system, const std::string& directory) {
  const auto names = file_system.list_directory(directory);
  RETURN_IF_ERROR(names);
  if (names->empty()) return {};
  const std::string marker_path = fmt::format("{}/{}", directory, kRemovalMarkerName);
  RETURN_IF_ERROR(file_system.open_file(marker_path, OpenMode::kCreate));
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  for (const std::string& name : *names) {
    if (name == kRemovalMarkerName) continue;
    RETURN_IF_ERROR(file_system.remove_file(fmt::format("{}/{}", directory, name)));
  }
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  RETURN_IF_ERROR(file_system.remove_file(marker_path));
  return file_system.sync_directory(directory);
}

Status WriteAheadLog::recover_segments() {
  const auto names = file_system_.list_directory(directory_);
  RETURN_IF_ERROR(names);
  std::vector<std::uint64_t> segment_numbers;
  for (const std::string& name : *names) {
    if (const auto number = parse_file_number(name, kSegmentSuffix)) {
      segment_numbers.push_back(*number);
    } else if (const auto spare_number = parse_file_number(name, kSpareSuffix)) {
      spare_paths_.push_back(get_path(*spare_number, kSpareSuffix));
      next_spare_number_ = *spare_number + 1;
    }
  }

  for (const std::uint64_t number : segment_numbers) {
    const std::string path = get_path(number, kSegmentSuffix);
    auto file = file_system_.open_file(path, OpenMode::kReadWrite);
    RETURN_IF_ERROR(file);
    const Result<std::string> bytes = read_whole_file(**file);
    RETURN_IF_ERROR(bytes);
    const Result<SegmentContents> segment = parse_segment(*bytes, path);
    RETURN_IF_ERROR(segment);
    if (!segments_.empty() && (segment->first_frame_number != next_frame_number_ ||
                               number != segments_.back().number + 1)) {
      return make_error(ErrorCode::kDataLoss,
                        "{}: starts at frame {}, but the preceding segments end before frame {}",
                        path, segment->first_frame_number, next_frame_number_);
    }
    segments_.push_back({number, 0});
    for (const FrameSummary& frame : segment->frames) index_frame(number, frame);
    next_frame_number_ = segment->first_frame_number + segment->frames.size();
    if (number != segment_numbers.back()) continue;

    if (!segment->frames.empty()) {
      // After a failed sync the kernel keeps the frame in clean pages, which no sync would write.
      const FrameSummary& frame = segment->frames.back();
      RETURN_IF_ERROR((*file)->write_at(
          frame.start_offset, std::string_view(*bytes).substr(
                                  frame.start_offset, frame.end_offset - frame.start_offset)));
      RETURN_IF_ERROR((*file)->sync_data());
    }
    writer_ = std::make_unique<SegmentWriter>(*std::move(file), segment->salt, segment->end_offset);
  }
  const Result<std::uint64_t> synced_frame_count = end_file_.read_frame_count();
  RETURN_IF_ERROR(synced_frame_count);
  if (next_frame_number_ < *synced_frame_count) {
    return make_error(ErrorCode::kDataLoss,
                      "{}: the last {} of {} synced frames are corrupt or missing", directory_,
                      *synced_frame_count - next_frame_number_, *synced_frame_count);
  }
  return file_system_.sync_directory(directory_);
}

Status WriteAheadLog::append_records(std::uint64_t first_index,
                                     std::span<const std::string> records) {
  GRAPH_CHECK(first_index <= get_next_index(), "first_index {} exceeds next index {}", first_index,
              get_next_index());
  return append_frame(FrameKind::kAppend, first_index, records);
}

Status WriteAheadLog::reset_to(std::uint64_t next_index) {
  return append_frame(FrameKind::kReset, next_index, {});
}

Status WriteAheadLog::append_frame(FrameKind kind, std::uint64_t first_index,
                                   std::span<const std::string> records) {
  // Replicas log the same bytes. With equal limits they would all start a segment, which takes two
  // more syncs, at the same epoch.
  const std::uint64_t limit_bytes =
      options_.segment_bytes - options_.random_seed % (options_.segment_bytes / 4 + 1);
  const auto is_active_segment_retired = [this] {
    const std::lock_guard lock(state_mutex_);
    return segments_.back().is_retired && segments_.back().frame_count > 0;
  };
  if (!writer_ || writer_->get_end_offset() >= limit_bytes || is_active_segment_retired()) {
    RETURN_IF_ERROR(start_segment());
  }
  const Result<FrameSummary> frame =
      writer_->write_frame(next_frame_number_, kind, first_index, records);
  RETURN_IF_ERROR(frame);
  ++next_frame_number_;
  const std::lock_guard lock(state_mutex_);
  index_frame(segments_.back().number, *frame);
  GRAPH_CHECK(first_index_ + locations_.size() == first_index + records.size(),
              "the next index is {} after {} records at index {}", first_index_ + locations_.size(),
              records.size(), first_index);
  return {};
}

Status WriteAheadLog::start_segment() {
  std::uint64_t number = 1;
  std::string source_path = directory_ + std::string(kNewSegmentName);
  OpenMode mode = OpenMode::kCreate;
  std::uint64_t retirement_count = 0;
  {
    const std::lock_guard lock(state_mutex_);
    retirement_count = retirement_count_;
    if (!segments_.empty()) number = segments_.back().number + 1;
    if (!spare_paths_.empty()) {
      source_path = std::move(spare_paths_.front());
      spare_paths_.pop_front();
      mode = OpenMode::kReadWrite;
    }
  }
  auto file = file_system_.open_file(source_path, mode);
  RETURN_IF_ERROR(file);
  const std::uint64_t salt = XXH3_64bits_withSeed(&number, sizeof(number), options_.random_seed);
  auto writer = std::make_unique<SegmentWriter>(*std::move(file), salt, 0);
  RETURN_IF_ERROR(writer->write_header(next_frame_number_));
  RETURN_IF_ERROR(file_system_.rename_file(source_path, get_path(number, kSegmentSuffix)));
  RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  writer_ = std::move(writer);
  const std::lock_guard lock(state_mutex_);
  segments_.push_back({.number = number, .is_retired = retirement_count != retirement_count_});
  return {};
}

void WriteAheadLog::index_frame(std::uint64_t segment_number, const FrameSummary& frame) {
  GRAPH_CHECK(segments_.back().number == segment_number, "segment {} is not the last, which is {}",
              segment_number, segments_.back().number);
  GRAPH_CHECK(frame.end_offset > segments_.back().byte_count,
              "a frame ends at offset {}, within the {} valid bytes of its segment",
              frame.end_offset, segments_.back().byte_count);
  const bool continues_log = frame.kind == FrameKind::kAppend &&
                             frame.first_index >= first_index_ &&
                             frame.first_index - first_index_ <= locations_.size();
  if (!continues_log) first_index_ = frame.first_index;
  locations_.resize(frame.first_index - first_index_);
  for (const RecordExtent& extent : frame.records) locations_.push_back({segment_number, extent});
  segments_.back().byte_count = frame.end_offset;
  ++segments_.back().frame_count;
}

Result<std::vector<std::string>> WriteAheadLog::read_records(std::uint64_t first_index,
                                                             std::size_t max_bytes) {
  const std::lock_guard maintenance_lock(maintenance_mutex_);
  std::vector<RecordLocation> locations;
  {
    const std::lock_guard lock(state_mutex_);
    if (first_index < first_index_ || first_index - first_index_ >= locations_.size()) {
      return make_error(ErrorCode::kNotFound, "{}: index {} is outside [{}, {})", directory_,
                        first_index, first_index_, first_index_ + locations_.size());
    }
    std::size_t byte_count = 0;
    for (std::size_t position = first_index - first_index_; position < locations_.size();
         ++position) {
      byte_count += locations_[position].extent.size;
      if (!locations.empty() && byte_count > max_bytes) break;
      locations.push_back(locations_[position]);
    }
  }

  std::vector<std::string> records;
  for (auto begin = locations.begin(); begin != locations.end();) {
    const auto end = std::find_if(begin, locations.end(), [&](const RecordLocation& location) {
      return location.segment_number != begin->segment_number;
    });
    const std::string path = get_path(begin->segment_number, kSegmentSuffix);
    const auto file = file_system_.open_file(path, OpenMode::kRead);
    if (!file) return make_error(ErrorCode::kIoError, "{}", file.get_error().message);
    const std::uint64_t start_offset = begin->extent.offset;
    const RecordExtent& last = std::prev(end)->extent;
    const std::size_t size = last.offset + last.size - start_offset;
    const Result<std::string> bytes = (*file)->read_at(start_offset, size);
    RETURN_IF_ERROR(bytes);
    if (bytes->size() != size) return make_error(ErrorCode::kDataLoss, "{}: truncated", path);
    for (; begin != end; ++begin) {
      records.push_back(bytes->substr(begin->extent.offset - start_offset, begin->extent.size));
      if (compute_record_checksum(records.back()) != begin->extent.checksum) {
        return make_error(ErrorCode::kDataLoss, "{}: corrupt record at offset {}", path,
                          begin->extent.offset);
      }
    }
  }
  return records;
}

Status WriteAheadLog::trim_prefix(std::uint64_t index, std::uint64_t reusable_bytes) {
  const std::lock_guard maintenance_lock(maintenance_mutex_);
  const bool keeps_spares = has_space_for_spares();
  if (!keeps_spares) RETURN_IF_ERROR(remove_spare_segments());
  while (true) {
    std::uint64_t number = 0;
    bool becomes_spare = false;
    {
      const std::lock_guard lock(state_mutex_);
      // A remaining segment needs a frame: it restores the next index after a restart.
      if (segments_.size() < 2 || segments_[1].byte_count == 0) return {};
      number = segments_.front().number;
      const auto end = std::partition_point(
          locations_.begin(), locations_.end(),
          [&](const RecordLocation& location) { return location.segment_number == number; });
      const auto record_count = static_cast<std::uint64_t>(end - locations_.begin());
      if (record_count > 0 && first_index_ + record_count > index) return {};
      locations_.erase(locations_.begin(), end);
      first_index_ += record_count;
      const std::uint64_t spare_bytes = spare_paths_.size() * options_.segment_bytes;
      becomes_spare = keeps_spares && !segments_.front().is_retired &&
                      (spare_bytes < reusable_bytes ||
                       (spare_paths_.size() < kMaxSpareCount && spare_bytes < kMaxSpareBytes)) &&
                      segments_.front().byte_count <= 2 * options_.segment_bytes;
      segments_.pop_front();
    }
    const std::string path = get_path(number, kSegmentSuffix);
    const std::string spare_path = get_path(next_spare_number_++, kSpareSuffix);
    RETURN_IF_ERROR(becomes_spare ? file_system_.rename_file(path, spare_path)
                                  : file_system_.remove_file(path));
    // One sync for each segment, or a power loss could leave a gap between the remaining ones.
    RETURN_IF_ERROR(file_system_.sync_directory(directory_));
    if (becomes_spare) {
      const std::lock_guard lock(state_mutex_);
      spare_paths_.push_back(spare_path);
    }
  }
}

Status WriteAheadLog::retire_segments() {
  const std::lock_guard maintenance_lock(maintenance_mutex_);
  RETURN_IF_ERROR(remove_spare_segments());
  const std::lock_guard lock(state_mutex_);
  ++retirement_count_;
  for (SegmentEntry& segment : segments_) segment.is_retired = true;
  return {};
}

Result<std::optional<FrameCursor>> WriteAheadLog::verify_segment(std::uint64_t number,
                                                                 FrameCursor cursor,
                                                                 std::uint64_t max_bytes) {
  const std::lock_guard maintenance_lock(maintenance_mutex_);
  std::uint64_t byte_count = 0;
  {
    const std::lock_guard lock(state_mutex_);
    const auto segment = std::ranges::find(segments_, number, &SegmentEntry::number);
    if (segment == segments_.end()) return std::optional<FrameCursor>();
    byte_count = segment->byte_count;
  }
  const std::string path = get_path(number, kSegmentSuffix);
  const auto file = file_system_.open_file(path, OpenMode::kRead);
  if (!file && file.get_error().code == ErrorCode::kNotFound) return file.get_error();
  if (!file) return std::optional<FrameCursor>();
  // Later steps keep the pages that the kernel has read ahead.
  if (byte_count > 0 && cursor.frame_count == 0) (*file)->drop_cached_pages(byte_count);
  return verify_frames(**file, cursor, max_bytes, byte_count, path);
}

SegmentRange WriteAheadLog::get_segment_range() const {
  const std::lock_guard lock(state_mutex_);
  if (segments_.empty()) return {};
  return {segments_.front().number, segments_.back().number + 1};
}

bool WriteAheadLog::has_space_for_spares() const {
  if (options_.disk == nullptr) return true;
  options_.disk->measure_space();
  // Spare segments go one reserve before the sequencers shorten their log.
  const std::optional<DiskSpace> space = options_.disk->get_space();
  return !space || options_.disk->has_room(DiskPriority::kOptional, space->get_reserve_bytes());
}

Status WriteAheadLog::remove_spare_segments() {
  std::deque<std::string> paths;
  {
    const std::lock_guard lock(state_mutex_);
    paths.swap(spare_paths_);
  }
  for (const std::string& path : paths) RETURN_IF_ERROR(file_system_.remove_file(path));
  return paths.empty() ? Status() : file_system_.sync_directory(directory_);
}

bool WriteAheadLog::needs_spare_segment() const {
  const std::lock_guard lock(state_mutex_);
  if (!spare_paths_.empty() || segments_.empty()) return false;
  const SegmentEntry& active = segments_.back();
  return active.number != unprepared_segment_number_ &&
         active.byte_count >= options_.segment_bytes / 2 &&
         active.byte_count <= active.frame_count * kMaxSmallFrameBytes;
}

Status WriteAheadLog::prepare_spare_segment() {
  constexpr std::uint64_t kWriteBytes = std::uint64_t{1} << 20;
  const std::lock_guard maintenance_lock(maintenance_mutex_);
  if (!needs_spare_segment()) return {};
  if (!has_space_for_spares()) {
    const std::lock_guard lock(state_mutex_);
    unprepared_segment_number_ = segments_.back().number;
    return {};
  }
  const std::string path = get_path(next_spare_number_++, kSpareSuffix);
  const auto file = file_system_.open_file(path, OpenMode::kCreate);
  RETURN_IF_ERROR(file);
  const std::string zeros(std::min(kWriteBytes, options_.segment_bytes), '\0');
  for (std::uint64_t offset = 0; offset < options_.segment_bytes; offset += zeros.size()) {
    const Status status = (*file)->write_at(offset, zeros);
    // A shorter file is a valid spare segment too.
    if (!status && is_disk_full(status.get_error())) break;
    RETURN_IF_ERROR(status);
    RETURN_IF_ERROR((*file)->sync_data());
  }
  const std::lock_guard lock(state_mutex_);
  spare_paths_.push_back(path);
  return {};
}

std::uint64_t WriteAheadLog::get_first_index() const {
  const std::lock_guard lock(state_mutex_);
  return first_index_;
}

std::uint64_t WriteAheadLog::get_next_index() const {
  const std::lock_guard lock(state_mutex_);
  return first_index_ + locations_.size();
}

std::uint64_t WriteAheadLog::get_byte_count() const {
  const std::lock_guard lock(state_mutex_);
  std::uint64_t byte_count = 0;
  for (const SegmentEntry& segment : segments_) byte_count += segment.byte_count;
  return byte_count;
}

std::string WriteAheadLog::get_path(std::uint64_t number, std::string_view suffix) const {
  return fmt::format("{}/{:016}{}", directory_, number, suffix);
}

}  // namespace epochgraph
