// A hash table of bounded size that retains at least the kMinCount most recently written keys.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

namespace epochgraph {

template <typename Value>
class RecentMap {
 public:
  static constexpr std::size_t kMinCount = 100'000;

  // Results are valid until the next call of insert_key.
  Value* find_value(std::uint64_t key) {
    for (auto* generation : {&current_, &previous_}) {
      if (const auto entry = generation->find(key); entry != generation->end())
        return &entry->second;
    }
    return nullptr;
  }

  // Keeps the value of a key that is present.
  Value& insert_key(std::uint64_t key) {
    if (current_.size() >= kMinCount) {
      std::swap(current_, previous_);
      current_.erase(current_.begin(), current_.end());  // Unlike clear(), keeps the capacity.
    }
    const auto [entry, is_new] = current_.try_emplace(key);
    if (!is_new) return entry->second;
    if (const auto old = previous_.find(key); old != previous_.end()) entry->second = old->second;
    return entry->second;
  }

 private:
  absl::flat_hash_map<std::uint64_t, Value> current_;
  absl::flat_hash_map<std::uint64_t, Value> previous_;
};

}  // namespace epochgraph
