// Hash tables that number their entries in insertion order. Unlike a general hash set, they never
// hash a key twice, their iteration order is the same in every process, and they grow in short
// steps.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "query/execution/segment_list.h"

namespace epochgraph {

// Maps hashes to entry numbers; the caller stores the keys. A small index is one table with linear
// probing. A large one uses extendible hashing: it splits one table at a time.
class HashIndex {
 public:
  static constexpr std::size_t kBytesPerEntry = 24;

  explicit HashIndex(ExecutionContext& context) : context_(&context) {}
  void reset();
  // Does nothing unless the index is empty.
  void reserve_entries(std::size_t entry_count);

  // Returns the entry for which `is_equal(entry)` holds, or else a new one, and whether it is new.
  template <typename Predicate>
  [[gnu::always_inline]] std::pair<std::uint32_t, bool> find_or_add(std::uint64_t hash,
                                                                    Predicate is_equal) {
    const std::uint32_t short_hash = shorten_hash(hash);
    Table* table = &get_table(short_hash);
    while (table->entry_count * std::size_t{2} >= table->buckets.size()) [[unlikely]] {
      grow_table(short_hash);
      table = &get_table(short_hash);
    }
    const std::size_t mask = table->buckets.size() - 1;
    for (std::size_t position = short_hash & mask;; position = (position + 1) & mask) {
      Bucket& bucket = table->buckets[position];
      if (bucket.entry == kEmpty) {
        bucket = {short_hash, entry_count_};
        ++table->entry_count;
        return {entry_count_++, true};
      }
      if (bucket.hash == short_hash && is_equal(bucket.entry)) return {bucket.entry, false};
    }
  }

  // Hints for prefetching. The second returns the entry that find_or_add would test first, if that
  // is in the first bucket.
  void prefetch_bucket(std::uint64_t hash) const { __builtin_prefetch(find_first_bucket(hash)); }
  std::optional<std::uint32_t> find_first_entry(std::uint64_t hash) const {
    const Bucket* bucket = find_first_bucket(hash);
    if (bucket == nullptr || bucket->entry == kEmpty || bucket->hash != shorten_hash(hash))
      return std::nullopt;
    return bucket->entry;
  }

 private:
  static constexpr std::uint32_t kEmpty = ~std::uint32_t{0};
  struct Bucket {
    std::uint32_t hash = 0;
    std::uint32_t entry = kEmpty;
  };
  struct Table {
    void insert_bucket(const Bucket& bucket);

    std::vector<Bucket> buckets;
    std::uint32_t entry_count = 0;
    std::uint32_t depth = 0;  // The number of leading hash bits that its entries share.
  };

  std::size_t get_directory_index(std::uint32_t hash) const {
    return std::uint64_t{hash} << depth_ >> 32;
  }
  static std::uint32_t shorten_hash(std::uint64_t hash) {
    return static_cast<std::uint32_t>(hash ^ (hash >> 32));
  }
  const Bucket* find_first_bucket(std::uint64_t hash) const {
    const std::uint32_t short_hash = shorten_hash(hash);
    const std::vector<Bucket>& buckets =
        (depth_ == 0 ? only_table_ : tables_[directory_[get_directory_index(short_hash)]]).buckets;
    return buckets.empty() ? nullptr : &buckets[short_hash & (buckets.size() - 1)];
  }
  Table& get_table(std::uint32_t hash) {
    if (depth_ == 0) return only_table_;
    context_->charge_work(kCacheMissCost);
    return tables_[directory_[get_directory_index(hash)]];
  }
  void grow_table(std::uint32_t hash);
  void split_table(std::uint32_t hash);

  ExecutionContext* context_;
  std::uint32_t entry_count_ = 0;
  std::uint32_t depth_ = 0;
  Table only_table_;  // While `depth_` is 0.
  std::vector<Table> tables_;
  std::vector<std::uint32_t> directory_;  // By the leading `depth_` bits of the hash.
};

// A set of encoded rows.
class ByteStringSet {
 public:
  explicit ByteStringSet(ExecutionContext& context) : memory_(context), index_(context) {}

  void reset();
  // Returns the entry of `key`, and whether it is new.
  std::pair<std::uint32_t, bool> find_or_add(std::string_view key);
  std::size_t get_entry_count() const { return entry_count_; }

 private:
  struct Keys {
    std::string bytes;
    std::vector<std::size_t> ends;
  };

  std::string_view get_key(std::uint32_t entry) const;

  std::size_t entry_count_ = 0;
  MemoryAccount memory_;
  HashIndex index_;
  SegmentList<Keys> keys_;
};

}  // namespace epochgraph
