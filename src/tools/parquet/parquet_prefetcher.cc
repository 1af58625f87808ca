#include "tools/parquet/parquet_prefetcher.h"

#include "tools/location.h"

namespace epochgraph {
namespace {

// Of each task. It holds a million rows of six columns, which is a usual row group.
constexpr std::size_t kMaxQueuedBytes = 64 << 20;

}  // namespace

ParquetPrefetcher::ParquetPrefetcher(std::span<const std::unique_ptr<EventMapping>> mappings,
                                     std::size_t thread_count)
    : thread_count_(thread_count) {
  for (std::size_t index = 0; index < mappings.size(); ++index) {
    const auto* mapping = dynamic_cast<const ParquetEventMapping*>(mappings[index].get());
    if (mapping == nullptr) continue;
    // Threads that divided a row group would each download all of it.
    const bool divides_groups = !is_s3_location(mapping->get_header().get_source().path);
    for (const ParquetSegment& segment : mapping->get_layout().segments) {
      if (divides_groups || !segment.is_inside_group) tasks_.push_back({index, mapping});
      tasks_.back().segments.push_back(segment);
    }
  }
  while (threads_.size() < std::min(thread_count, tasks_.size()))
    threads_.emplace_back([this] { decode_segments(); });
}

ParquetPrefetcher::~ParquetPrefetcher() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  condition_.notify_all();
}

void ParquetPrefetcher::decode_segments() {
  std::optional<ParquetReader> reader;
  const ParquetEventMapping* open_mapping = nullptr;
  std::unique_lock lock(mutex_);
  while (true) {
    condition_.wait(lock, [&] { return is_stopped_ || queues_.size() < thread_count_; });
    const std::size_t task_index = first_task_index_ + queues_.size();
    if (is_stopped_ || task_index == tasks_.size()) return;
    const SegmentTask& task = tasks_[task_index];
    SegmentQueue& queue = queues_.emplace_back();
    lock.unlock();
    std::exception_ptr failure;
    try {
      if (std::exchange(open_mapping, task.mapping) != task.mapping) {
        const std::string& path = task.mapping->get_header().get_source().path;
        task.mapping->select_columns(reader.emplace(path, open_for_reading(path), task.mapping));
      }
      for (const ParquetSegment& segment : task.segments) {
        if (!decode_segment(task, segment, *reader, queue)) break;
      }
    } catch (const std::exception&) {
      failure = std::current_exception();
    }
    lock.lock();
    queue.is_finished = true;
    queue.failure = std::move(failure);
    condition_.notify_all();
    if (queue.failure) return;
  }
}

bool ParquetPrefetcher::decode_segment(const SegmentTask& task, const ParquetSegment& segment,
                                       ParquetReader& reader, SegmentQueue& queue) {
  const ParquetLayout& layout = task.mapping->get_layout();
  reader.select_segment(segment);
  for (std::uint64_t row = segment.first_row;;) {
    BlockTask block{.file_index = task.file_index, .block = {.first_line = row}};
    const std::uint64_t row_count = reader.read_rows(kImportBlockBytes, block.block.bytes);
    if (row_count == 0) return true;
    row += row_count;
    block.stored_bytes = layout.byte_count * row_count / layout.row_count;
    std::unique_lock lock(mutex_);
    queue.byte_count += block.block.bytes.size();
    queue.blocks.push_back(std::move(block));
    condition_.notify_all();
    condition_.wait(lock, [&] { return is_stopped_ || queue.byte_count < kMaxQueuedBytes; });
    if (is_stopped_) return false;
  }
}

std::optional<BlockTask> ParquetPrefetcher::take_block(std::size_t file_index) {
  std::unique_lock lock(mutex_);
  for (; first_task_index_ < tasks_.size() && tasks_[first_task_index_].file_index == file_index;
       ++first_task_index_) {
    condition_.wait(lock, [&] {
      return !queues_.empty() && (!queues_.front().blocks.empty() || queues_.front().is_finished);
    });
    condition_.notify_all();
    SegmentQueue& queue = queues_.front();
    if (!queue.blocks.empty()) {
      BlockTask block = std::move(queue.blocks.front());
      queue.blocks.pop_front();
      queue.byte_count -= block.block.bytes.size();
      return block;
    }
    if (queue.failure) std::rethrow_exception(queue.failure);
    queues_.pop_front();
  }
  return std::nullopt;
}

}  // namespace epochgraph
