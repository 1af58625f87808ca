// The replaced versions of one ReplicatedColumn, in the order of their replacement. Those of one
// node form a chain with skip links, so a write appends one entry, and a read at an old epoch takes
// logarithmic time however often the node changes.
// Threads: one writes. Others may call find_version for earlier epochs than it writes, except
// during update_chunks.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>

#include "base/ids.h"
#include "model/node_key.h"

namespace epochgraph::graph_internal {

// One value of a node, and where it begins.
struct Version {
  // For a version that replaces none. Before `epoch`, the value is null.
  static Version make_first(std::int64_t bits, bool is_null, Epoch epoch) {
    return {bits, (epoch.value + 1) << kFlagBits | (is_null ? kNullFlag : 0)};
  }

  bool is_null() const { return (stamp & kNullFlag) != 0; }
  // True if the version has replaced another. Its entry in the log may have expired.
  bool is_logged() const { return (stamp & kLoggedFlag) != 0; }
  Epoch get_first_epoch() const { return Epoch((stamp >> kFlagBits) - 1); }  // Unless is_logged.
  std::uint64_t get_log_index() const { return stamp >> kFlagBits; }         // If is_logged.

  static constexpr std::uint64_t kNullFlag = 1;
  static constexpr std::uint64_t kLoggedFlag = 2;
  static constexpr int kFlagBits = 2;

  std::int64_t bits = 0;            // Of a number, or the address of a string.
  std::uint64_t stamp = kNullFlag;  // Never 0.
};

class VersionLog {
 public:
  struct Entry {
    Version replaced;
    Epoch epoch;  // The first one of the successor of `replaced`.
    std::uint64_t key_low = 0;
    std::uint32_t key_high = 0;
    // The skip link leads to the entry `skip_index` of the same node, 2^skip_level - 1 entries back
    // in its chain. The level is 0 if there is no link.
    std::uint8_t skip_level = 0;
    bool is_successor_null = false;
    std::uint64_t skip_index = 0;
  };

  // The version at `epoch` of the node whose newest one is `newest`.
  Version find_version(const Version& newest, Epoch epoch) const {
    if (!newest.is_logged()) return newest.get_first_epoch() <= epoch ? newest : Version();
    const bool is_settled = newest.get_log_index() < settled_end_ && settled_epoch_.load() <= epoch;
    return is_settled ? newest : search_chain(newest, epoch);
  }
  // `epoch` is at least that of all entries, and above that of the removed ones.
  bool begins_at(const Version& version, Epoch epoch) const;

  // These return a version of `bits` or null. The first begins at `epoch`, which is above that of
  // `replaced`. The second takes the role of `overwritten`, which is then in no epoch.
  Version replace_version(const NodeKey& key, const Version& replaced, std::int64_t bits,
                          bool is_null, Epoch epoch);
  Version overwrite_version(const Version& overwritten, std::int64_t bits, bool is_null);

  // The entries have the indexes from get_first_index() to below get_end_index().
  std::uint64_t get_first_index() const { return first_index_; }
  std::uint64_t get_end_index() const { return end_index_; }
  // Null if it has been removed.
  const Entry* find_entry(std::uint64_t index) const {
    return index >= first_index_ ? &get_entry(index) : nullptr;
  }
  // Null if there is none.
  const Entry* find_first_entry() const {
    return first_index_ < end_index_ ? &get_entry(first_index_) : nullptr;
  }
  // No later read may precede the epoch of that entry.
  void remove_first_entry() { first_index_.store(first_index_ + 1, std::memory_order_relaxed); }

  // True if the next entry has no chunk, or if a chunk is unused. replace_version then calls
  // update_chunks.
  bool must_update_chunks() const {
    return end_index_ / kChunkLength == first_chunk_index_ + chunks_.size() ||
           first_chunk_index_ < first_index_ / kChunkLength;
  }
  void update_chunks();
  std::uint64_t get_memory_bytes() const { return chunks_.size() * sizeof(Chunk); }

 private:
  static constexpr std::size_t kChunkLength = 256;
  using Chunk = std::array<Entry, kChunkLength>;

  Entry& get_entry(std::uint64_t index) const {
    return (*chunks_[index / kChunkLength - first_chunk_index_])[index % kChunkLength];
  }
  const Entry* find_skip_target(const Entry& entry) const {
    return entry.skip_level != 0 ? find_entry(entry.skip_index) : nullptr;
  }
  Version search_chain(Version version, Epoch epoch) const;

  std::deque<std::unique_ptr<Chunk>> chunks_;
  std::uint64_t first_chunk_index_ = 0;
  std::atomic<std::uint64_t> first_index_ = 0;
  std::uint64_t end_index_ = 0;
  // No entry below `settled_end_` follows `settled_epoch_`. A read at a recent epoch thus needs
  // only the newest entries, which are in the CPU cache. The epoch is written first and read last.
  std::atomic<std::uint64_t> settled_end_ = 0;
  std::atomic<Epoch> settled_epoch_;
};

}  // namespace epochgraph::graph_internal
