#include "api/kafka/mapper_pool.h"

namespace epochgraph {
namespace {

// The merge holds thousands of messages, whose events may be much larger.
constexpr std::size_t kMaxExtraCachedBytes = 256;
constexpr std::size_t kBlockEntryCount = 64;
// A shorter run takes about as long as waking the threads.
constexpr std::size_t kMinEntryCount = 4 * kBlockEntryCount;

}  // namespace

void cache_events(TopicEntry& message, EventBatch events, Epoch catalog_version) {
  if (events.records.size() > message.value.value_or("").size() + kMaxExtraCachedBytes) return;
  message.cached_events = std::move(events);
  message.cached_catalog_version = catalog_version;
}

void MapperPool::map_entries(std::span<TopicEntry> entries, const CatalogPtr& catalog,
                             MessageMapper& own_mapper) {
  if (entries.size() < kMinEntryCount || thread_count_ == 0) return;
  while (threads_.size() < thread_count_)
    threads_.emplace_back(
        [this, catalog](const std::stop_token& token) { run_thread(token, catalog); });
  std::unique_lock lock(mutex_);
  unclaimed_entries_ = entries;
  catalog_ = catalog;
  work_condition_.notify_all();
  map_blocks(own_mapper, lock);
  completion_condition_.wait(lock, [&] { return active_block_count_ == 0; });
}

void MapperPool::run_thread(const std::stop_token& stop_token, const CatalogPtr& catalog) {
  // The reader reports a mapping that a schema change has made invalid.
  const auto mapper = MessageMapper::compile_mapping(mapping_json_, catalog);
  std::unique_lock lock(mutex_);
  while (mapper &&
         work_condition_.wait(lock, stop_token, [&] { return !unclaimed_entries_.empty(); }))
    map_blocks(**mapper, lock);
}

void MapperPool::map_blocks(MessageMapper& mapper, std::unique_lock<std::mutex>& lock) {
  while (!unclaimed_entries_.empty()) {
    const std::span<TopicEntry> block =
        unclaimed_entries_.first(std::min(unclaimed_entries_.size(), kBlockEntryCount));
    unclaimed_entries_ = unclaimed_entries_.subspan(block.size());
    if (channel_.is_stopped()) continue;
    ++active_block_count_;
    lock.unlock();
    for (TopicEntry& entry : block) {
      if (entry.kind != TopicEntry::Kind::kMessage) continue;
      Result<EventBatch> events = mapper.map_message(entry.get_source_message(), catalog_->schema);
      if (events) cache_events(entry, *std::move(events), catalog_->version);
    }
    lock.lock();
    --active_block_count_;
  }
  if (active_block_count_ == 0) completion_condition_.notify_one();
}

}  // namespace epochgraph
