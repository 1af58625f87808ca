#include "graph/nodes/replicated_column.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>

#include "graph/memory/arena.h"
#include "graph/nodes/bloom_filter.h"
#include "model/suppression.h"

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kSlotsPerFilterWord = 4;
constexpr WorkBudget kSlotCost = 15;
constexpr WorkBudget kOldVersionCost = 10;
constexpr std::uint64_t kMaxEncodedNumberBytes = 10;
constexpr std::size_t kProbeBytes = 96;  // Covers most probe sequences.

using TextSize = std::uint32_t;  // Precedes the bytes of a string.

std::size_t count_slot_words(ScalarType id_type) { return id_type == ScalarType::kString ? 4 : 3; }

std::size_t count_shard_words(std::size_t capacity, ScalarType id_type) {
  return capacity * count_slot_words(id_type);
}

std::size_t get_shard_index(std::uint64_t hash) {
  return hash >> (64 - ReplicatedColumn::kShardBits);
}

// The order differs for each capacity. Otherwise the keys of a checkpoint, which arrive in the
// order of a larger shard, would form one cluster.
std::size_t get_home_index(std::uint64_t hash, std::size_t capacity) {
  return scale_hash(mix_bits(hash + capacity), capacity);
}

}  // namespace

// Refers to these words: NodeKey::low, the newest Version, and for a string id NodeKey::high.
struct ReplicatedColumn::Slot {
  static Version make_expired_version() { return Version::make_first(0, true, Epoch()); }

  bool is_empty() const { return words[2] == 0; }
  bool is_expired() const { return words[2] == make_expired_version().stamp; }
  // A reader that races with set_version may get the new stamp with the old bits, but not the
  // reverse. The new stamp is null or later than its epoch, so it does not use those bits.
  Version get_version() const {
    const auto bits = static_cast<std::int64_t>(words[1].load());
    return {bits, words[2].load()};
  }
  void set_version(const Version& version) const {
    words[2].store(version.stamp, std::memory_order_release);
    words[1].store(static_cast<std::uint64_t>(version.bits), std::memory_order_release);
  }

  Word* words;
};

ReplicatedColumn::ReplicatedColumn(const Catalog& catalog, const ReplicatedProperty& property,
                                   SharedLatch& latch)
    : latch_(latch),
      label_(property.label),
      id_type_(catalog.schema.get_label(label_).id_type),
      type_(property.property == kSuppressionProperty
                ? ScalarType::kTimestamp
                : catalog.schema.get_label(label_).properties[property.property.value].type),
      seed_(XXH3_64bits(catalog.id_hash_key.data(), catalog.id_hash_key.size())) {}

ReplicatedColumn::~ReplicatedColumn() {
  if (type_ != ScalarType::kString) return;
  for (std::uint64_t index = old_versions_.get_first_index(); index < old_versions_.get_end_index();
       ++index)
    free_version(old_versions_.find_entry(index)->replaced);
  for (const Shard& shard : shards_) {
    for (std::size_t index = 0; index < shard.capacity; ++index) {
      if (const Slot slot = get_slot(shard, index); !slot.is_empty())
        free_version(slot.get_version());
    }
  }
}

std::uint64_t ReplicatedColumn::estimate_value_bytes(ScalarType id_type, const Scalar& value) {
  if (value.is_null()) return 0;
  // A shard is 70% to 87.5% full, and has a filter.
  const std::size_t slot_bytes = count_slot_words(id_type) * sizeof(std::uint64_t) * 11 / 8;
  return slot_bytes + (value.type == ScalarType::kString ? 8 + value.text.size() : 0);
}

std::uint64_t ReplicatedColumn::get_memory_bytes() const {
  return allocated_bytes_ + (shards_.empty() ? 0 : filter_.size()) * sizeof(std::uint64_t) +
         shards_.size() * sizeof(Shard) + old_versions_.get_memory_bytes();
}

std::uint64_t ReplicatedColumn::estimate_checkpoint_bytes() const {
  // The tag, the key and the property's id.
  const std::uint64_t head_bytes = id_type_ == ScalarType::kString ? 17 : 13;
  if (type_ != ScalarType::kString) return key_count_ * (head_bytes + kMaxEncodedNumberBytes);
  // A checkpoint has one version of each key, and `text_bytes_` includes the others.
  return key_count_ * (head_bytes + sizeof(TextSize)) +
         std::min(text_bytes_, key_count_ * max_text_bytes_);
}

inline bool ReplicatedColumn::passes_filter(std::uint64_t hash) const {
  return has_filter_bits(filter_[scale_hash(hash, filter_.size())], hash);
}

inline ReplicatedColumn::Slot ReplicatedColumn::get_slot(const Shard& shard,
                                                         std::size_t index) const {
  return {shard.words.get() + index * count_slot_words(id_type_)};
}

inline NodeKey ReplicatedColumn::get_key(const Slot& slot) const {
  const std::uint64_t high = id_type_ == ScalarType::kString ? slot.words[3].load() : 0;
  return {slot.words[0], static_cast<std::uint32_t>(high), label_};
}

inline ReplicatedColumn::Slot ReplicatedColumn::find_slot(const Shard& shard, const NodeKey& key,
                                                          std::uint64_t hash) const {
  for (std::size_t index = get_home_index(hash, shard.capacity);;
       index = index + 1 == shard.capacity ? 0 : index + 1) {
    const Slot slot = get_slot(shard, index);
    if (slot.is_empty() || get_key(slot) == key) return slot;
  }
}

ReplicatedColumn::Slot ReplicatedColumn::insert_slot(Shard& shard, const NodeKey& key,
                                                     std::uint64_t hash) {
  Word& filter_word = filter_[scale_hash(hash, filter_.size())];
  filter_word.store(filter_word | make_filter_mask(hash), std::memory_order_relaxed);
  ++shard.used_count;
  const Slot slot = find_slot(shard, key, hash);
  slot.words[0].store(key.low, std::memory_order_relaxed);
  if (id_type_ == ScalarType::kString) slot.words[3].store(key.high, std::memory_order_relaxed);
  return slot;
}

// A word keeps all bits of the words that it replaces, until its shard is rebuilt.
void ReplicatedColumn::resize_filter() {
  const std::size_t ideal_size = std::max(total_capacity_ / kSlotsPerFilterWord, kShardCount);
  if (filter_.size() < kShardCount) filter_ = std::vector<Word>(kShardCount);
  const std::size_t old_size = filter_.size();
  if (2 * ideal_size <= 3 * old_size && 2 * ideal_size > old_size) return;
  std::vector<Word> resized(ideal_size > old_size ? 2 * old_size : old_size / 2);
  for (std::size_t index = 0; index < resized.size(); ++index) {
    resized[index].store(ideal_size > old_size ? filter_[index / 2].load()
                                               : filter_[2 * index] | filter_[2 * index + 1],
                         std::memory_order_relaxed);
  }
  record_work(std::ssize(resized) / 8);
  filter_ = std::move(resized);
}

void ReplicatedColumn::rebuild_shard(Shard& shard, WorkBudget& budget) {
  const std::lock_guard lock(latch_);
  const Shard old = std::exchange(shard, {});
  charge_work(budget, 2 * WorkBudget{old.capacity});
  const auto is_kept = [](const Slot& slot) { return !slot.is_empty() && !slot.is_expired(); };
  std::size_t kept_count = 0;
  for (std::size_t index = 0; index < old.capacity; ++index)
    kept_count += is_kept(get_slot(old, index)) ? 1 : 0;
  shard.capacity = (kept_count * 10 / 7 / kSlotsPerFilterWord + 2) * kSlotsPerFilterWord;
  total_capacity_ += std::size_t{shard.capacity} - old.capacity;
  resize_filter();
  const std::size_t filter_word_count = filter_.size() / kShardCount;
  for (Word& word :
       std::span(filter_).subspan((&shard - shards_.data()) * filter_word_count, filter_word_count))
    word.store(0, std::memory_order_relaxed);
  const std::size_t word_count = count_shard_words(shard.capacity, id_type_);
  shard.words = std::make_unique<Word[]>(word_count);
  allocated_bytes_ +=
      (word_count - count_shard_words(old.capacity, id_type_)) * sizeof(std::uint64_t);
  for (std::size_t index = 0; index < old.capacity; ++index) {
    const Slot slot = get_slot(old, index);
    if (!is_kept(slot)) continue;
    const NodeKey key = get_key(slot);
    insert_slot(shard, key, compute_hash(key.low)).set_version(slot.get_version());
  }
}

void ReplicatedColumn::update_log_chunks() {
  if (!old_versions_.must_update_chunks()) return;
  const std::lock_guard lock(latch_);
  old_versions_.update_chunks();
}

void ReplicatedColumn::expire_slot(Shard& shard, const Slot& slot, WorkBudget& budget) {
  slot.set_version(Slot::make_expired_version());
  --key_count_;
  if (++shard.expired_count > shard.used_count / 4) rebuild_shard(shard, budget);
}

inline Version ReplicatedColumn::find_version(const Slot& slot, Epoch epoch) const {
  return slot.is_empty() ? Version() : old_versions_.find_version(slot.get_version(), epoch);
}

std::int64_t ReplicatedColumn::store_value(const Scalar& value) {
  if (value.is_null() || type_ != ScalarType::kString) return value.bits;
  const auto size = static_cast<TextSize>(value.text.size());
  auto* bytes = new char[sizeof(size) + size];
  std::memcpy(bytes, &size, sizeof(size));
  value.text.copy(bytes + sizeof(size), size);
  allocated_bytes_ += sizeof(size) + size;
  text_bytes_ += size;
  max_text_bytes_ = std::max<std::uint64_t>(max_text_bytes_, size);
  return reinterpret_cast<std::intptr_t>(bytes);
}

void ReplicatedColumn::free_version(const Version& version) {
  if (version.is_null() || type_ != ScalarType::kString) return;
  const std::size_t size = decode_version(version).text.size();
  allocated_bytes_ -= sizeof(TextSize) + size;
  text_bytes_ -= size;
  delete[] reinterpret_cast<char*>(version.bits);
}

inline Scalar ReplicatedColumn::decode_version(const Version& version) const {
  if (version.is_null()) return {};
  if (type_ != ScalarType::kString) return {type_, version.bits, {}};
  const auto* bytes = reinterpret_cast<const char*>(version.bits);
  TextSize size = 0;
  std::memcpy(&size, bytes, sizeof(size));
  return Scalar::make_string({bytes + sizeof(size), size});
}

Scalar ReplicatedColumn::get_value(const NodeKey& key, Epoch epoch) const {
  const std::uint64_t hash = compute_hash(key.low);
  if (!passes_filter(hash)) return {};
  return decode_version(find_version(find_slot(shards_[get_shard_index(hash)], key, hash), epoch));
}

void ReplicatedColumn::prefetch_values(std::span<const std::uint64_t> key_lows) const {
  // For a few keys, waiting for the filter costs more than fetching the slots of absent ones.
  constexpr std::size_t kMaxUnfilteredKeyCount = 8;
  constexpr std::size_t kMaxCachedCapacity = 1 << 16;
  const bool skips_filter =
      key_lows.size() <= kMaxUnfilteredKeyCount && total_capacity_ > kMaxCachedCapacity;
  // The first pass has no branch on a filter word, so that their cache misses overlap.
  for (const std::uint64_t key_low : key_lows)
    prefetch_bytes(&filter_[scale_hash(compute_hash(key_low), filter_.size())], 1);
  for (const std::uint64_t key_low : key_lows) {
    const std::uint64_t hash = compute_hash(key_low);
    if (!skips_filter && !passes_filter(hash)) continue;
    const Shard& shard = shards_[get_shard_index(hash)];
    prefetch_bytes(get_slot(shard, get_home_index(hash, shard.capacity)).words, kProbeBytes);
  }
}

void ReplicatedColumn::read_values(
    std::span<const NodeKey> keys, Epoch epoch,
    absl::FunctionRef<void(std::size_t, const Scalar&)> visitor) const {
  std::array<std::uint64_t, 64> hashes;
  GRAPH_CHECK(keys.size() <= hashes.size(), "a read has {} keys", keys.size());
  // Neither of the first two loops has a branch on a filter word, so their cache misses overlap.
  for (std::size_t index = 0; index < keys.size(); ++index) {
    hashes[index] = compute_hash(keys[index].low);
    __builtin_prefetch(&filter_[scale_hash(hashes[index], filter_.size())]);
  }
  std::array<std::uint8_t, hashes.size()> admitted;
  std::size_t admitted_count = 0;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const std::uint64_t hash = hashes[index];
    admitted[admitted_count] = static_cast<std::uint8_t>(index);
    admitted_count += passes_filter(hash) ? 1 : 0;
  }
  for (const std::size_t index : std::span(admitted).first(admitted_count)) {
    const Shard& shard = shards_[get_shard_index(hashes[index])];
    prefetch_bytes(get_slot(shard, get_home_index(hashes[index], shard.capacity)).words,
                   kProbeBytes);
  }
  for (const std::size_t index : std::span(admitted).first(admitted_count)) {
    const Slot slot =
        find_slot(shards_[get_shard_index(hashes[index])], keys[index], hashes[index]);
    if (const Scalar value = decode_version(find_version(slot, epoch)); !value.is_null())
      visitor(index, value);
  }
}

void ReplicatedColumn::read_shard(std::size_t shard_index, Epoch epoch, bool verifies_lookups,
                                  std::vector<Entry>& entries) const {
  if (shards_.empty()) return;
  const Shard& shard = shards_[shard_index];
  const auto is_findable = [&](const Slot& slot) {
    const std::uint64_t hash = compute_hash(get_key(slot).low);
    return passes_filter(hash) &&
           find_slot(shards_[get_shard_index(hash)], get_key(slot), hash).words == slot.words;
  };
  for (std::size_t index = 0; index < shard.capacity; ++index) {
    const Slot slot = get_slot(shard, index);
    const Version version = find_version(slot, epoch);
    if (!version.is_null() && (!verifies_lookups || is_findable(slot)))
      entries.push_back({get_key(slot), decode_version(version)});
  }
}

void ReplicatedColumn::set_value(const NodeKey& key, const Scalar& value, Epoch epoch,
                                 WorkBudget& budget) {
  charge_work(budget, kSlotCost + compute_byte_cost(value.text.size()));
  if (value == get_value(key, epoch)) return;
  if (shards_.empty()) {
    const std::lock_guard lock(latch_);
    shards_.resize(kShardCount);
  }
  const std::uint64_t hash = compute_hash(key.low);
  Shard& shard = shards_[get_shard_index(hash)];
  if (std::size_t{shard.used_count} * 8 + 8 > std::size_t{shard.capacity} * 7)
    rebuild_shard(shard, budget);
  const Slot slot = find_slot(shard, key, hash);
  const Version old_version = slot.get_version();
  if (slot.is_empty() || slot.is_expired()) {
    slot.is_empty() ? void(insert_slot(shard, key, hash)) : void(--shard.expired_count);
    ++key_count_;
    slot.set_version(Version::make_first(store_value(value), value.is_null(), epoch));
  } else if (old_versions_.begins_at(old_version, epoch)) {
    free_version(old_version);
    if (value.is_null() && !old_version.is_logged()) return expire_slot(shard, slot, budget);
    slot.set_version(
        old_versions_.overwrite_version(old_version, store_value(value), value.is_null()));
  } else {
    charge_work(budget, kOldVersionCost);
    update_log_chunks();
    slot.set_version(old_versions_.replace_version(key, old_version, store_value(value),
                                                   value.is_null(), epoch));
  }
}

void ReplicatedColumn::free_oldest_version(WorkBudget& budget) {
  charge_work(budget, kOldVersionCost);
  const VersionLog::Entry entry = *old_versions_.find_first_entry();
  const std::uint64_t index = old_versions_.get_first_index();
  old_versions_.remove_first_entry();
  update_log_chunks();
  free_version(entry.replaced);
  if (!entry.is_successor_null) return;
  charge_work(budget, kSlotCost);
  const std::uint64_t hash = compute_hash(entry.key_low);
  Shard& shard = shards_[get_shard_index(hash)];
  const Slot slot = find_slot(shard, {entry.key_low, entry.key_high, label_}, hash);
  const Version newest = slot.get_version();
  if (newest.is_logged() && newest.get_log_index() == index) expire_slot(shard, slot, budget);
}

}  // namespace epochgraph::graph_internal
