#include "sequencer/feed/slice_cache.h"

#include "base/codec.h"
#include "sequencer/log/chain_hash.h"

namespace epochgraph {
namespace {

// About 0.3 ms of slicing; more would delay heartbeats and progress reports.
constexpr std::size_t kMaxInlineBytes = std::size_t{128} << 10;
constexpr std::size_t kMaxRunningCount = 4;
// About 0.3 ms of hashing.
constexpr std::size_t kMaxPrefetchBytes = std::size_t{4} << 20;
constexpr TimestampMs kDigestIntervalMs = 1000;

SliceCache::Slices slice_entry(const raft::SharedBytes& payload, const Catalog& catalog) {
  const Result<EpochEntry> entry = decode_from_string<EpochEntry>(payload.get_view());
  std::vector<std::string_view> record_sequences;
  std::string_view backfill_records;
  for (const LoggedBatch& batch : entry->batches) {
    (batch.is_backfill() ? backfill_records : record_sequences.emplace_back()) = batch.records;
  }
  return {payload,
          SlicedRecords(record_sequences, catalog, SliceLayout::kShared, backfill_records)};
}

}  // namespace

bool is_digest_epoch(TimestampMs previous_timestamp, TimestampMs timestamp) {
  return previous_timestamp / kDigestIntervalMs != timestamp / kDigestIntervalMs;
}

std::uint64_t SliceCache::Slices::count_bytes(const std::vector<PartitionId>& partitions) const {
  std::uint64_t byte_count = 0;
  for (const PartitionId partition : partitions)
    byte_count += records.get_max_slice_size(partition);
  return byte_count;
}

std::vector<PartitionSlice> SliceCache::Slices::copy_slices(
    const std::vector<PartitionId>& partitions, std::deque<std::string>& buffers) const {
  std::vector<PartitionSlice> slices;
  for (const PartitionId partition : partitions) {
    std::string slice = records.copy_slice(partition);
    if (!slice.empty()) slices.push_back({partition, buffers.emplace_back(std::move(slice))});
  }
  return slices;
}

std::shared_ptr<const SliceCache::Slices> SliceCache::find_cached_slices(const EntryId& id) const {
  const auto found = epochs_.find(id);
  return found == epochs_.end() ? nullptr : found->second;
}

std::shared_ptr<const SliceCache::Slices> SliceCache::find_slices(raft::LogIndex index) {
  slice_committed_entry(index);
  const EntryId id = get_entry_id(index);
  if (auto slices = find_cached_slices(id)) return slices;
  if (running_ids_.contains(id) && index < history_.get_last_index())
    slice_committed_entry(index + 1);
  return nullptr;
}

void SliceCache::prefetch_slices() {
  const EntryId last_id = get_entry_id(log_.get_last_index());
  if (std::exchange(last_prefetched_id_, last_id) == last_id) return;
  loop_.post_background_task([this] {
    slice_uncommitted_entries();
    if (!uncommitted_epochs_.empty()) on_ready_();
  });
}

void SliceCache::slice_uncommitted_entries() {
  uncommitted_epochs_.clear();
  // The history is behind the log's base while a snapshot is being installed.
  if (history_.get_last_index() < log_.get_base().index) return;
  const raft::LogIndex last_index =
      std::min(log_.get_last_index(), history_.get_last_index() + kMaxPreviewCount);
  DeliveredEpoch header{.position = history_.get_state().position,
                        .timestamp = history_.get_state().timestamp};
  std::size_t byte_count = 0;
  std::size_t needed_count = 0;
  for (raft::LogIndex index = history_.get_last_index() + 1; index <= last_index; ++index) {
    const std::optional<raft::Entry> stored = log_.find_entry(index);
    if (!stored) break;
    const std::string_view payload = stored->payload.get_view();
    byte_count += payload.size();
    if (byte_count > kMaxPrefetchBytes) break;
    const Result<EpochEntry> entry = decode_from_string<EpochEntry>(payload);
    if (!entry || entry->catalog) break;
    header = {header.position,
              {entry->epoch, extend_chain_hash(header.position.chain_hash, payload)},
              entry->timestamp,
              is_digest_epoch(header.timestamp, entry->timestamp)};
    uncommitted_epochs_.push_back({get_entry_id(index), header});
    if (!entry->batches.empty()) needed_count = uncommitted_epochs_.size();
  }
  uncommitted_epochs_.resize(needed_count);
  for (const UncommittedEpoch& epoch : uncommitted_epochs_)
    start_slicing(epoch.id.first, history_.get_state().catalog);
}

void SliceCache::slice_committed_entry(raft::LogIndex index) {
  const EpochRecord& record = history_.get_record(index);
  if (record.has_records) start_slicing(index, record.catalog);
}

void SliceCache::start_slicing(raft::LogIndex index, const CatalogPtr& catalog) {
  const EntryId id = get_entry_id(index);
  if (epochs_.contains(id) || running_ids_.contains(id)) return;
  const std::optional<raft::Entry> entry = log_.find_entry(index);
  if (!entry) return;
  if (entry->payload.get_size() <= kMaxInlineBytes) {
    insert_slices(id, slice_entry(entry->payload, *catalog));
    return;
  }
  // The newest epoch does not wait for subscribers that are catching up.
  const std::size_t running_limit = kMaxRunningCount + (index >= history_.get_last_index() ? 1 : 0);
  if (running_ids_.size() >= running_limit) return;
  running_ids_.insert(id);
  auto slices = std::make_shared<std::optional<Slices>>();
  loop_.run_on_worker(
      select_event_queue(entry->payload.get_size()),
      [slices, payload = entry->payload, catalog] { *slices = slice_entry(payload, *catalog); },
      [this, slices, id] {
        running_ids_.erase(id);
        insert_slices(id, std::move(**slices));
        on_ready_();
      });
}

void SliceCache::insert_slices(EntryId id, Slices slices) {
  byte_count_ += slices.get_memory_size();
  epochs_.emplace(id, std::make_shared<const Slices>(std::move(slices)));
  eviction_order_.push_back(id);
}

void SliceCache::evict_slices(std::uint64_t max_bytes) {
  while (!eviction_order_.empty() &&
         (byte_count_ > max_bytes || eviction_order_.front().first <= history_.get_first_index())) {
    const auto evicted = epochs_.find(eviction_order_.front());
    byte_count_ -= evicted->second->get_memory_size();
    epochs_.erase(evicted);
    eviction_order_.pop_front();
  }
}

}  // namespace epochgraph
