#include "sequencer/feed/slice_cache.h"

#include "base/codec.h"
#include "sequencer/feed/position_slicer.h"

namespace epochgraph {
namespace {

// About 0.3 ms of slicing; more would delay heartbeats and progress reports.
constexpr std::size_t kMaxInlineBytes = std::size_t{128} << 10;
constexpr std::size_t kMaxRunningCount = 4;

SliceCache::Slices slice_entry(const raft::SharedBytes& payload, const EpochRecord& epoch) {
  const Catalog& catalog = *epoch.catalog;
  const Result<EpochEntry> entry = decode_from_string<EpochEntry>(payload.get_view());
  std::vector<std::string_view> record_sequences;
  std::string_view backfill_records;
  for (const LoggedBatch& batch : entry->batches) {
    (batch.is_backfill() ? backfill_records : record_sequences.emplace_back()) = batch.records;
  }
  SlicedRecords records(record_sequences, catalog, SliceLayout::kShared, backfill_records);
  std::string position_slice = encode_position_slice(epoch, &records);
  return {payload, std::move(records), std::move(position_slice)};
}

}  // namespace

std::shared_ptr<const SliceCache::Slices> SliceCache::find_slices(raft::LogIndex index) {
  auto found = epochs_.find(index);
  if (found != epochs_.end()) return found->second;
  start_slicing(index);
  found = epochs_.find(index);
  if (found != epochs_.end()) return found->second;
  const Epoch epoch = history_.get_record(index).position.epoch;
  if (running_indexes_.contains(index) && epoch < history_.get_last_epoch())
    start_slicing(history_.find_index(epoch) + 1);
  return nullptr;
}

void SliceCache::start_slicing(raft::LogIndex index) {
  const EpochRecord& record = history_.get_record(index);
  if (!record.has_records || epochs_.contains(index) || running_indexes_.contains(index)) return;
  const std::optional<raft::Entry> entry = log_.find_entry(index);
  if (!entry) return;
  if (entry->payload.get_size() <= kMaxInlineBytes) {
    insert_slices(index, slice_entry(entry->payload, record));
    return;
  }
  // The newest epoch does not wait for subscribers that are catching up.
  const std::size_t running_limit =
      kMaxRunningCount + (record.position.epoch == history_.get_last_epoch() ? 1 : 0);
  if (running_indexes_.size() >= running_limit) return;
  running_indexes_.insert(index);
  auto slices = std::make_shared<std::optional<Slices>>();
  loop_.run_on_worker(
      select_event_queue(entry->payload.get_size()),
      [slices, payload = entry->payload, record] { *slices = slice_entry(payload, record); },
      [this, slices, index] {
        running_indexes_.erase(index);
        insert_slices(index, std::move(**slices));
        on_ready_();
      });
}

void SliceCache::insert_slices(raft::LogIndex index, Slices slices) {
  byte_count_ += slices.get_memory_size();
  epochs_.emplace(index, std::make_shared<const Slices>(std::move(slices)));
  eviction_order_.push_back(index);
}

void SliceCache::evict_slices(std::uint64_t max_bytes) {
  while (!eviction_order_.empty() &&
         (byte_count_ > max_bytes || eviction_order_.front() <= history_.get_first_index())) {
    const auto evicted = epochs_.find(eviction_order_.front());
    byte_count_ -= evicted->second->get_memory_size();
    epochs_.erase(evicted);
    eviction_order_.pop_front();
  }
}

}  // namespace epochgraph
