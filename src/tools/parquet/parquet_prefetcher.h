// Decodes the segments of an import's Parquet files on several threads, a bounded distance ahead of
// their use. On one thread, decoding would limit an import (journal/design/warehouse-files.md).
// Threads: one caller at a time.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "tools/parquet/parquet_event_mapping.h"

namespace epochgraph {

class ParquetPrefetcher {
 public:
  // `mappings` outlive this object. Those of other formats are ignored.
  ParquetPrefetcher(std::span<const std::unique_ptr<EventMapping>> mappings,
                    std::size_t thread_count);
  ~ParquetPrefetcher();

  // Returns the next block of file `file_index`, or nullopt after its last. Files are taken in
  // order. Rethrows a failure in place of the block that had it.
  std::optional<BlockTask> take_block(std::size_t file_index);

 private:
  struct SegmentTask {
    std::size_t file_index = 0;
    const ParquetEventMapping* mapping = nullptr;
    std::vector<ParquetSegment> segments;
  };
  struct SegmentQueue {
    std::deque<BlockTask> blocks;
    std::size_t byte_count = 0;
    bool is_finished = false;
    std::exception_ptr failure;
  };

  void decode_segments();
  // Returns false if the prefetcher has stopped.
  bool decode_segment(const SegmentTask& task, const ParquetSegment& segment, ParquetReader& reader,
                      SegmentQueue& queue);

  std::vector<SegmentTask> tasks_;
  const std::size_t thread_count_;
  std::mutex mutex_;  // Guards the members up to `threads_`.
  std::condition_variable condition_;
  std::size_t first_task_index_ = 0;  // Of queues_.front().
  std::deque<SegmentQueue> queues_;   // Of the tasks that have begun, and are not yet consumed.
  bool is_stopped_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace epochgraph
