// Maps a run of messages on several threads, for a consumer whose reader thread is not enough. The
// reader still orders the messages and judges the invalid ones.
// Threads: the reader's. The pool starts its own when it first gets a long run.
#pragma once

#include <span>
#include <thread>

#include "api/kafka/message_mapper.h"
#include "api/kafka/reader_channel.h"
#include "api/kafka/topic_entry.h"

namespace epochgraph {

// Keeps `events` in `message`, unless they are much larger than it.
void cache_events(TopicEntry& message, EventBatch events, Epoch catalog_version);

class MapperPool {
 public:
  // `channel` outlives it.
  MapperPool(std::string mapping_json, const ReaderChannel& channel, std::size_t thread_count)
      : mapping_json_(std::move(mapping_json)), channel_(channel), thread_count_(thread_count) {}

  // Caches the events of valid messages, unless `entries` is short. The calling thread takes part,
  // with `own_mapper`.
  void map_entries(std::span<TopicEntry> entries, const CatalogPtr& catalog,
                   MessageMapper& own_mapper);

 private:
  void run_thread(const std::stop_token& stop_token, const CatalogPtr& catalog);
  void map_blocks(MessageMapper& mapper, std::unique_lock<std::mutex>& lock);

  const std::string mapping_json_;
  const ReaderChannel& channel_;
  const std::size_t thread_count_;

  std::mutex mutex_;
  std::condition_variable_any work_condition_;
  std::condition_variable completion_condition_;
  std::span<TopicEntry> unclaimed_entries_;
  CatalogPtr catalog_;  // Constant while a block is active.
  std::size_t active_block_count_ = 0;
  std::vector<std::jthread> threads_;  // Last, so that they are joined first.
};

}  // namespace epochgraph
