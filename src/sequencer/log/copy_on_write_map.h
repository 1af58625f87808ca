// An ordered map from strings whose copies share all entries that neither has changed since.
// A copy costs one pointer for each chunk of up to 256 entries. The first change of an entry after
// a copy duplicates that entry and its chunk's pointers.
//
// Threads: one thread changes and copies. A copy that is no longer changed may be read on any.
// Invariants: no chunk is empty. A chunk or entry with the map's generation is not shared.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace epochgraph {

template <typename Value>
class CopyOnWriteMap {
 public:
  CopyOnWriteMap() = default;
  CopyOnWriteMap(const CopyOnWriteMap& other)
      : chunks_(other.chunks_), size_(other.size_), generation_(++other.generation_) {}
  CopyOnWriteMap& operator=(const CopyOnWriteMap&) = delete;
  CopyOnWriteMap(CopyOnWriteMap&&) noexcept = default;
  CopyOnWriteMap& operator=(CopyOnWriteMap&&) noexcept = default;

  std::size_t get_size() const { return size_; }

  // Returns nullptr if `key` is absent.
  const Value* find_value(std::string_view key) const {
    const Location location = locate_key(key);
    return location.is_found ? &chunks_[location.chunk]->entries[location.entry]->value : nullptr;
  }

  // Inserts Value() if `key` is absent. The reference is valid until the next change or copy.
  Value& edit_value(std::string_view key) {
    const Location location = locate_key(key);
    if (chunks_.empty()) chunks_.push_back(std::make_shared<Chunk>(Chunk{generation_}));
    auto& entries = make_exclusive(chunks_[location.chunk]).entries;
    if (location.is_found) return make_exclusive(entries[location.entry]).value;

    const auto entry = std::make_shared<Entry>(Entry{generation_, std::string(key)});
    entries.insert(entries.begin() + location.entry, entry);
    ++size_;
    if (std::ssize(entries) > kMaxChunkSize) {
      auto upper_half = std::make_shared<Chunk>(
          Chunk{generation_, {entries.begin() + kMaxChunkSize / 2, entries.end()}});
      entries.resize(kMaxChunkSize / 2);
      chunks_.insert(chunks_.begin() + location.chunk + 1, std::move(upper_half));
    }
    return entry->value;
  }

  void erase_key(std::string_view key) {
    const Location location = locate_key(key);
    if (!location.is_found) return;
    auto& entries = make_exclusive(chunks_[location.chunk]).entries;
    entries.erase(entries.begin() + location.entry);
    --size_;
    if (entries.empty()) chunks_.erase(chunks_.begin() + location.chunk);
  }

  // Calls `visit(key, value)` for the keys from `first_key` on, in order, until it returns false.
  // Returns false in that case.
  template <typename Visitor>
  bool visit_entries_from(std::string_view first_key, Visitor visit) const {
    for (Location next = locate_key(first_key); next.chunk < std::ssize(chunks_); ++next.chunk) {
      const auto& entries = chunks_[next.chunk]->entries;
      if (!std::all_of(entries.begin() + std::exchange(next.entry, 0), entries.end(),
                       [&](const auto& entry) {
                         return visit(std::as_const(entry->key), std::as_const(entry->value));
                       })) {
        return false;
      }
    }
    return true;
  }

  // Calls `visit(key, value)` for all keys, in order.
  template <typename Visitor>
  void visit_entries(Visitor visit) const {
    visit_entries_from("", [&](const std::string& key, const Value& value) {
      visit(key, value);
      return true;
    });
  }

 private:
  static constexpr std::ptrdiff_t kMaxChunkSize = 256;

  struct Entry {
    std::uint64_t generation = 0;
    std::string key;
    Value value;
  };
  struct Chunk {
    std::uint64_t generation = 0;
    std::vector<std::shared_ptr<Entry>> entries;
  };
  // The indexes at which a key is, or would be inserted.
  struct Location {
    std::ptrdiff_t chunk = 0;
    std::ptrdiff_t entry = 0;
    bool is_found = false;
  };

  Location locate_key(std::string_view key) const {
    if (chunks_.empty()) return {};
    const auto is_before = [&](const auto& entry) { return entry->key < key; };
    const auto chunk =
        std::partition_point(chunks_.begin(), chunks_.end() - 1,
                             [&](const auto& other) { return is_before(other->entries.back()); });
    const auto& entries = (*chunk)->entries;
    const auto entry = std::ranges::partition_point(entries, is_before);
    return {chunk - chunks_.begin(), entry - entries.begin(),
            entry != entries.end() && (*entry)->key == key};
  }

  template <typename Node>
  Node& make_exclusive(std::shared_ptr<Node>& node) {
    if (node->generation != generation_) {
      node = std::make_shared<Node>(*node);
      node->generation = generation_;
    }
    return *node;
  }

  std::vector<std::shared_ptr<Chunk>> chunks_;
  std::size_t size_ = 0;
  // A copy raises it in both maps, above that of everything that they share.
  mutable std::uint64_t generation_ = 0;
};

}  // namespace epochgraph
