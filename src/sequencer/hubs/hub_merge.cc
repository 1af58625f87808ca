#include "sequencer/hubs/hub_merge.h"

#include <algorithm>

namespace epochgraph {
namespace {

constexpr std::size_t kMaxRequestCount = 16;
constexpr Duration kMinRequestTimeout = 200ms;
constexpr int kMaxTimeoutDoublingCount = 4;
// About 60,000 edges per second, which take a fifth of the owner's apply time.
constexpr Duration kCopyTimePerKibibyte = 160us;
constexpr Duration kMaxCopyBurst = 50ms;
constexpr Duration kStallTimeout = 60s;
constexpr std::size_t kMaxMemoryBytes = std::size_t{128} << 20;

}  // namespace

HubMerge::HubMerge(const ServerContext& context, const Catalog& catalog)
    : context_(context),
      copier_(catalog),
      first_epoch_(catalog.version),
      replica_indexes_(catalog.get_partition_count()),
      next_copy_time_(context.loop.get_time()),
      last_progress_time_(next_copy_time_) {}

void HubMerge::handle_page(EdgePageReply reply) {
  const auto request = std::ranges::find(requests_, reply.request_id,
                                         [](const auto& entry) { return entry.second.id; });
  if (request != requests_.end()) request->second.page = std::move(reply.page);
}

bool HubMerge::has_failed() const {
  return context_.loop.get_time() - last_progress_time_ > kStallTimeout ||
         copier_.get_memory_size() > kMaxMemoryBytes;
}

void HubMerge::extend_entry(EpochEntry& entry, const Catalog& catalog, bool may_grow,
                            AdmissionCheck admit_records) {
  const MonotonicTime now = context_.loop.get_time();
  copies_ = {};
  if (!may_grow) requests_.clear();
  if (std::ranges::none_of(entry.batches, &LoggedBatch::is_backfill))
    consume_pages(catalog, entry.timestamp, now, admit_records);
  for (const LoggedBatch& batch : entry.batches) {
    if (!batch.is_backfill()) copier_.record_changes(entry.epoch, batch.records, catalog);
  }
  if (!copies_.empty()) entry.batches.push_back({.records = copies_});
  if (may_grow && entry.closed_epoch >= first_epoch_)
    request_pages(catalog, entry.closed_epoch, now);
  Epoch min_page_epoch = entry.closed_epoch;
  for (const auto& [partition, request] : requests_)
    min_page_epoch = std::min(min_page_epoch, request.min_epoch);
  copier_.release_changes(min_page_epoch);
}

void HubMerge::consume_pages(const Catalog& catalog, TimestampMs timestamp, MonotonicTime now,
                             AdmissionCheck admit_records) {
  next_copy_time_ = std::max(next_copy_time_, now - kMaxCopyBurst);
  while (next_copy_time_ <= now && !requests_.empty()) {
    // The oldest page retains the most changes.
    const auto oldest = std::ranges::min_element(requests_, {}, [](const auto& entry) {
      return std::pair(!entry.second.page, entry.second.min_epoch);
    });
    const std::optional<EdgePage>& page = oldest->second.page;
    if (!page || !admit_records(page->copies)) return;
    if (copier_.consume_page(oldest->first, *page, catalog, timestamp, copies_))
      last_progress_time_ = now;
    next_copy_time_ += kCopyTimePerKibibyte * std::ssize(page->copies) / 1024;
    requests_.erase(oldest);
  }
}

void HubMerge::request_pages(const Catalog& catalog, Epoch closed_epoch, MonotonicTime now) {
  for (PartitionId partition;
       partition.value < catalog.get_partition_count() && requests_.size() < kMaxRequestCount;
       ++partition) {
    if (!copier_.is_partition_copied(partition))
      requests_.try_emplace(partition, Request{.deadline = now});
  }
  for (auto& [partition, request] : requests_) {
    if (request.page || now < request.deadline) continue;
    std::size_t& replica_index = replica_indexes_[partition.value];
    if (request.attempt_count > 0) ++replica_index;
    request.id = context_.loop.generate_random();
    request.min_epoch = closed_epoch;
    // A page with very long strings may need more time.
    const int doubling_count = std::min(request.attempt_count++, kMaxTimeoutDoublingCount);
    request.deadline = now + kMinRequestTimeout * (1 << doubling_count);
    const std::vector<ServerId>& replicas = catalog.topology.partitions[partition.value].replicas;
    context_.messenger.send_message(
        replicas[replica_index % replicas.size()],
        EdgePageRequest{request.id, copier_.make_query(partition, closed_epoch)});
  }
}

}  // namespace epochgraph
