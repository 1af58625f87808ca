#include "query/execution/hash_index.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>

namespace epochgraph {
namespace {

constexpr std::size_t kMinBucketCount = 32;
constexpr std::size_t kSplitBucketCount = 16'384;
// Tables with this many shared bits double instead, which bounds the directory if hashes collide.
constexpr std::uint32_t kMaxDepth = 16;
constexpr std::size_t kMinKeyCount = 16;

}  // namespace

void HashIndex::reset() {
  if (entry_count_ == 0) return;
  entry_count_ = only_table_.entry_count = 0;
  reset_buffer(only_table_.buckets);
  if (std::exchange(depth_, 0) == 0) return;
  context_->discard_segments(tables_);
  reset_buffer(directory_);
}

void HashIndex::reserve_entries(std::size_t entry_count) {
  if (entry_count_ > 0) return;
  // At a low load, the first probe is predictable.
  only_table_.buckets.assign(
      std::clamp(std::bit_ceil(entry_count * 4), kMinBucketCount, kSplitBucketCount), {});
}

void HashIndex::Table::insert_bucket(const Bucket& bucket) {
  const std::size_t mask = buckets.size() - 1;
  std::size_t position = bucket.hash & mask;
  while (buckets[position].entry != kEmpty) position = (position + 1) & mask;
  buckets[position] = bucket;
  ++entry_count;
}

void HashIndex::grow_table(std::uint32_t hash) {
  Table& table = get_table(hash);
  const std::size_t size = table.buckets.size();
  if (size == 0) return table.buckets.assign(kMinBucketCount, {});
  context_->charge_work(static_cast<WorkBudget>(size / 2));
  if (size == kSplitBucketCount && table.depth < kMaxDepth) return split_table(hash);
  Table grown{std::vector<Bucket>(size < kSplitBucketCount ? std::min(size * 8, kSplitBucketCount)
                                                           : size * 2),
              0, table.depth};
  for (const Bucket& bucket : table.buckets) {
    if (bucket.entry != kEmpty) grown.insert_bucket(bucket);
  }
  table = std::move(grown);
}

void HashIndex::split_table(std::uint32_t hash) {
  if (depth_ == 0) {
    tables_.push_back(std::exchange(only_table_, {}));
    directory_.assign(1, 0);
  }
  const std::uint32_t index = directory_[get_directory_index(hash)];
  const std::uint32_t depth = tables_[index].depth + 1;
  if (depth > depth_) {
    directory_.resize(directory_.size() * 2);
    for (std::size_t slot = directory_.size(); slot-- > 0;) directory_[slot] = directory_[slot / 2];
    ++depth_;
  }
  const Table empty{std::vector<Bucket>(kSplitBucketCount), 0, depth};
  const Table full = std::exchange(tables_[index], empty);
  tables_.push_back(empty);
  const std::uint32_t new_bit = std::uint32_t{1} << (32 - depth);
  for (const Bucket& bucket : full.buckets) {
    if (bucket.entry == kEmpty) continue;
    ((bucket.hash & new_bit) != 0 ? tables_.back() : tables_[index]).insert_bucket(bucket);
  }
  const std::size_t slot_count = std::size_t{1} << (depth_ - depth);
  std::fill_n(directory_.data() + (get_directory_index(hash | new_bit) & ~(slot_count - 1)),
              slot_count, static_cast<std::uint32_t>(tables_.size() - 1));
}

void ByteStringSet::reset() {
  if (std::exchange(entry_count_, 0) == 0) return;
  index_.reset();
  Keys& first = keys_.discard_other_segments(memory_.get_context());
  reset_buffer(first.bytes);
  reset_buffer(first.ends);
  memory_.release_all();
}

std::string_view ByteStringSet::get_key(std::uint32_t entry) const {
  const Keys& keys = keys_.get_segment(entry);
  const std::size_t index = entry % kSegmentEntryCount;
  const std::size_t begin = index == 0 ? 0 : keys.ends[index - 1];
  return {keys.bytes.data() + begin, keys.ends[index] - begin};
}

std::pair<std::uint32_t, bool> ByteStringSet::find_or_add(std::string_view key) {
  const auto result =
      index_.find_or_add(XXH3_64bits(key.data(), key.size()),
                         [&](std::uint32_t entry) { return get_key(entry) == key; });
  if (!result.second) return result;
  GRAPH_CHECK(result.first == entry_count_, "a set of {} keys numbered a new one {}", entry_count_,
              result.first);
  Keys& keys = keys_.ensure_segment(entry_count_++);
  if (keys.ends.empty()) keys.ends.reserve(kMinKeyCount);
  keys.bytes.append(key);
  keys.ends.push_back(keys.bytes.size());
  memory_.add_bytes(key.size() + sizeof(std::size_t) + HashIndex::kBytesPerEntry);
  return result;
}

}  // namespace epochgraph
