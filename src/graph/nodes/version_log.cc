#include "graph/nodes/version_log.h"

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kUnsettledEntryCount = 1024;

}  // namespace

void VersionLog::update_chunks() {
  if (end_index_ / kChunkLength == first_chunk_index_ + chunks_.size())
    chunks_.push_back(std::make_unique<Chunk>());
  for (; first_chunk_index_ < first_index_ / kChunkLength; ++first_chunk_index_)
    chunks_.pop_front();
}

bool VersionLog::begins_at(const Version& version, Epoch epoch) const {
  if (!version.is_logged()) return version.get_first_epoch() == epoch;
  if (version.get_log_index() < settled_end_ && settled_epoch_.load() < epoch) return false;
  const Entry* entry = find_entry(version.get_log_index());
  return entry != nullptr && entry->epoch == epoch;
}

Version VersionLog::search_chain(Version version, Epoch epoch) const {
  while (version.is_logged()) {
    const Entry* entry = find_entry(version.get_log_index());
    if (entry == nullptr || entry->epoch <= epoch) return version;
    for (const Entry* target = find_skip_target(*entry); target != nullptr && target->epoch > epoch;
         target = find_skip_target(*entry)) {
      entry = target;
    }
    version = entry->replaced;
  }
  return version.get_first_epoch() <= epoch ? version : Version();
}

Version VersionLog::replace_version(const NodeKey& key, const Version& replaced, std::int64_t bits,
                                    bool is_null, Epoch epoch) {
  Entry entry{replaced, epoch, key.low, key.high, 0, is_null};
  // The lengths of the links are the digits of a skew binary number: two equal ones are merged.
  if (const Entry* previous =
          replaced.is_logged() ? find_entry(replaced.get_log_index()) : nullptr) {
    const Entry* target = find_skip_target(*previous);
    const bool is_merged = target != nullptr && target->skip_level == previous->skip_level;
    entry.skip_level = static_cast<std::uint8_t>(is_merged ? previous->skip_level + 1 : 1);
    entry.skip_index = is_merged ? target->skip_index : replaced.get_log_index();
  }
  if (must_update_chunks()) update_chunks();
  const std::uint64_t index = end_index_++;
  get_entry(index) = entry;
  if (end_index_ - first_index_ > kUnsettledEntryCount) {
    const std::uint64_t settled_end = end_index_ - kUnsettledEntryCount;
    settled_epoch_.store(get_entry(settled_end - 1).epoch, std::memory_order_release);
    settled_end_.store(settled_end, std::memory_order_release);
  }
  return {bits,
          index << Version::kFlagBits | Version::kLoggedFlag | (is_null ? Version::kNullFlag : 0)};
}

Version VersionLog::overwrite_version(const Version& overwritten, std::int64_t bits, bool is_null) {
  if (overwritten.is_logged()) get_entry(overwritten.get_log_index()).is_successor_null = is_null;
  return {bits, (overwritten.stamp & ~Version::kNullFlag) | (is_null ? Version::kNullFlag : 0)};
}

}  // namespace epochgraph::graph_internal
