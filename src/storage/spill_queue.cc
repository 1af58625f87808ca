#include "storage/spill_queue.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <iterator>

#include "base/bytes.h"

namespace epochgraph::storage {
namespace {

// A disk that falls behind gets larger writes, and so fewer syncs.
constexpr std::uint64_t kMaxChunkBytes = 4 * SpillQueue::kChunkBytes;

}  // namespace

struct SpillQueue::SpillFile {
  FileSystem& file_system;
  std::string path;
  std::unique_ptr<File> file;
  std::uint64_t size = 0;

  Result<Chunk> write_chunk(const Records& records) {
    if (!file) {
      // All queues use one path: one thread opens their files, and unlinks each at once.
      Result<std::unique_ptr<File>> created = file_system.open_file(path, OpenMode::kCreate);
      RETURN_IF_ERROR(created);
      RETURN_IF_ERROR(file_system.remove_file(path));
      file = *std::move(created);
    }
    std::string bytes;
    ByteWriter writer(bytes);
    for (const std::string& record : records) writer.write_string(record);
    RETURN_IF_ERROR(file->write_at(size, bytes));
    // Dirty pages would count against a cgroup's memory limit.
    RETURN_IF_ERROR(file->sync_data());
    const Chunk chunk{size, bytes.size(), XXH3_64bits(bytes.data(), bytes.size())};
    size += bytes.size();
    file->drop_cached_pages(size);
    return chunk;
  }

  Result<Records> read_chunk(const Chunk& chunk) const {
    const Result<std::string> bytes = file->read_at(chunk.offset, chunk.size);
    RETURN_IF_ERROR(bytes);
    if (XXH3_64bits(bytes->data(), bytes->size()) != chunk.checksum) {
      return make_error(ErrorCode::kDataLoss, "{}: checksum mismatch at offset {}", path,
                        chunk.offset);
    }
    Records records;
    for (ByteReader reader(*bytes); !reader.is_at_end();)
      records.emplace_back(reader.read_string());
    return records;
  }
};

SpillQueue::SpillQueue(StorageContext& context, Task on_progress)
    : context_(context),
      file_(new SpillFile{context.file_system, context.directory + "/spill"}),
      progress_timer_(context.loop, std::move(on_progress)) {}

SpillQueue::~SpillQueue() {
  // Closing an unlinked file frees its blocks, which can take long.
  if (!has_opened_file_) return;
  context_.loop.run_on_worker(
      WorkerQueue::kBulk, [file = std::move(file_)] { file->file.reset(); }, [] {});
}

bool SpillQueue::can_write() const {
  return !has_write_failed_ && context_.disk.has_room(DiskPriority::kOptional, unwritten_bytes_);
}

void SpillQueue::push_record(std::string record) {
  byte_count_ += record.size();
  unwritten_bytes_ += record.size();
  ++record_count_;
  unwritten_records_.push_back(std::move(record));
  start_write();
}

std::optional<std::string> SpillQueue::try_pop_record() {
  if (has_failed_ || is_empty()) return std::nullopt;
  const bool is_unwritten = read_records_.empty();
  if (is_unwritten && (is_operation_running_ || !chunks_.empty())) {
    is_read_requested_ = true;
    start_read();
    return std::nullopt;
  }
  Records& records = is_unwritten ? unwritten_records_ : read_records_;
  std::string record = std::move(records.front());
  records.pop_front();
  --record_count_;
  byte_count_ -= record.size();
  if (is_unwritten) unwritten_bytes_ -= record.size();
  return record;
}

void SpillQueue::start_write() {
  if (is_operation_running_ || unwritten_bytes_ < kChunkBytes || !can_write()) return;
  std::uint64_t record_bytes = 0;
  auto end = unwritten_records_.begin();
  for (; end != unwritten_records_.end() && record_bytes < kMaxChunkBytes; ++end)
    record_bytes += end->size();
  Result<DiskReservation> reservation =
      context_.disk.reserve_bytes(DiskPriority::kOptional, "a spill file", record_bytes);
  if (!reservation) return;
  const auto records = std::make_shared<Records>(
      std::make_move_iterator(unwritten_records_.begin()), std::make_move_iterator(end));
  unwritten_records_.erase(unwritten_records_.begin(), end);
  is_operation_running_ = has_opened_file_ = true;
  run_for_result(
      context_.loop, WorkerQueue::kBulk,
      [file = file_, records, reservation = *std::move(reservation)] {
        return file->write_chunk(*records);
      },
      scope_.wrap_task([this, records, record_bytes](const Result<Chunk>& chunk) {
        if (chunk) {
          chunks_.push_back(*chunk);
          unwritten_bytes_ -= record_bytes;
        } else {
          spdlog::warn("keeping the data of a copy in memory: {}", chunk.get_error().message);
          has_write_failed_ = true;
          std::move(records->rbegin(), records->rend(), std::front_inserter(unwritten_records_));
        }
        finish_operation();
      }));
}

void SpillQueue::start_read() {
  if (is_operation_running_ || chunks_.empty() || !std::exchange(is_read_requested_, false)) return;
  const bool has_memory = context_.memory_guard.try_charge_bytes(2 * chunks_.front().size);
  if (!has_memory && is_memory_check_enabled_) return;
  is_operation_running_ = true;
  run_for_result(
      context_.loop, WorkerQueue::kBulk,
      [file = file_, chunk = chunks_.front()] { return file->read_chunk(chunk); },
      scope_.wrap_task([this](Result<Records> records) {
        if (records) {
          read_records_ = *std::move(records);
          chunks_.pop_front();
        } else {
          spdlog::error("cannot read the data of a copy: {}", records.get_error().message);
          has_failed_ = true;
        }
        is_read_requested_ = false;
        finish_operation();
      }));
}

void SpillQueue::finish_operation() {
  is_operation_running_ = false;
  start_read();
  start_write();
  progress_timer_.start_if_idle({});
}

}  // namespace epochgraph::storage
