// Converts a chunk of messages on several threads, since one thread cannot evaluate a mapping at
// the peak rate. The reader still adds the messages in their order, and judges the invalid ones.
// Threads: the reader's. The pool starts its own when a chunk is long enough for them.
#pragma once

#include <condition_variable>
#include <span>
#include <thread>

#include "kafka/client/topic_entry.h"
#include "kafka/reader/message_converter.h"
#include "kafka/reader/reader_channel.h"

namespace epochgraph {

struct ConvertedMessage {
  EventBatch events;
  absl::InlinedVector<std::size_t, 4> matched_entries;
};

class ConverterPool {
 public:
  // The arguments outlive the pool.
  ConverterPool(const SourceDefinition& definition, const SchemaRegistry* registry,
                const ReaderChannel& channel, std::size_t thread_count)
      : definition_(definition),
        registry_(registry),
        channel_(channel),
        thread_count_(thread_count) {}

  // Returns one element for each entry. It is absent if the caller has to convert the message: the
  // chunk is short, the message is invalid, or its events are much larger than it. The calling
  // thread takes part with `own_converter`, which has `catalog`.
  std::vector<std::optional<ConvertedMessage>> convert_entries(std::span<const TopicEntry> entries,
                                                               const CatalogPtr& catalog,
                                                               MessageConverter& own_converter);

 private:
  void start_threads(std::size_t thread_count);
  void convert_blocks(MessageConverter& converter, std::unique_lock<std::mutex>& lock);

  const SourceDefinition& definition_;
  const SchemaRegistry* registry_;
  const ReaderChannel& channel_;
  const std::size_t thread_count_;

  std::mutex mutex_;  // Guards the members below. A block's results belong to its thread.
  std::condition_variable_any work_condition_;
  std::condition_variable completion_condition_;
  std::span<const TopicEntry> unclaimed_entries_;
  std::span<std::optional<ConvertedMessage>> unclaimed_results_;
  CatalogPtr catalog_;  // Constant while a block is active.
  std::size_t active_block_count_ = 0;
  std::vector<std::jthread> threads_;  // Last, so that they are joined first.
};

}  // namespace epochgraph
