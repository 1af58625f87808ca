#include "kafka/reader/converter_pool.h"

#include <pthread.h>

#include <system_error>

#include "io/thread_scheduling.h"

namespace epochgraph {
namespace {

// A chunk holds thousands of messages, whose events may be much larger.
constexpr std::size_t kMaxExtraResultBytes = 256;
constexpr std::size_t kBlockEntryCount = 64;
// Fewer entries take about as long as waking a thread for them.
constexpr std::size_t kEntriesPerThread = 3 * kBlockEntryCount;

std::optional<ConvertedMessage> convert_entry(const TopicEntry& entry,
                                              MessageConverter& converter) {
  if (entry.kind != TopicEntry::Kind::kMessage) return std::nullopt;
  Result<EventBatch> events = converter.convert_message(entry.get_source_message());
  if (!events || events->records.size() > entry.value.value_or("").size() + kMaxExtraResultBytes)
    return std::nullopt;
  const std::span<const std::size_t> matched_entries = converter.get_matched_entries(*events);
  return ConvertedMessage{*std::move(events), {matched_entries.begin(), matched_entries.end()}};
}

}  // namespace

std::vector<std::optional<ConvertedMessage>> ConverterPool::convert_entries(
    std::span<const TopicEntry> entries, const CatalogPtr& catalog,
    MessageConverter& own_converter) {
  std::vector<std::optional<ConvertedMessage>> results(entries.size());
  const std::size_t thread_count = std::min(thread_count_, entries.size() / kEntriesPerThread);
  if (thread_count == 0) return results;
  start_threads(thread_count);
  std::unique_lock lock(mutex_);
  unclaimed_entries_ = entries;
  unclaimed_results_ = results;
  catalog_ = catalog;
  for (std::size_t index = 0; index < thread_count; ++index) work_condition_.notify_one();
  convert_blocks(own_converter, lock);
  completion_condition_.wait(lock, [&] { return active_block_count_ == 0; });
  return results;
}

void ConverterPool::start_threads(std::size_t thread_count) {
  const auto run_thread = [this](const std::stop_token& stop_token) {
    request_batch_scheduling();
    pthread_setname_np(pthread_self(), "kafka-mapper");
    MessageConverter converter(definition_, registry_);
    std::unique_lock lock(mutex_);
    while (work_condition_.wait(lock, stop_token, [&] { return !unclaimed_entries_.empty(); }))
      convert_blocks(converter, lock);
  };
  try {
    while (threads_.size() < thread_count) threads_.emplace_back(run_thread);
  } catch (const std::system_error&) {
    // The process is at a limit of threads or memory. The started threads share the work.
    return;
  }
}

void ConverterPool::convert_blocks(MessageConverter& converter,
                                   std::unique_lock<std::mutex>& lock) {
  while (!unclaimed_entries_.empty()) {
    const std::size_t count = std::min(unclaimed_entries_.size(), kBlockEntryCount);
    const auto entries = std::exchange(unclaimed_entries_, unclaimed_entries_.subspan(count));
    const auto results = std::exchange(unclaimed_results_, unclaimed_results_.subspan(count));
    ++active_block_count_;
    lock.unlock();
    if (converter.set_catalog(catalog_)) {
      for (std::size_t index = 0; index < count && !channel_.is_stopped(); ++index)
        results[index] = convert_entry(entries[index], converter);
    }
    lock.lock();
    --active_block_count_;
  }
  if (active_block_count_ == 0) completion_condition_.notify_one();
}

}  // namespace epochgraph
