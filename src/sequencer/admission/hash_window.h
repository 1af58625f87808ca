// The newest hashes of a sequence. Copies share their full blocks.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "model/event_hash.h"

namespace epochgraph {

class HashWindow {
 public:
  std::size_t get_size() const { return size_; }

  // The newest hash has the age 0.
  std::optional<EventHash> find_hash(std::uint64_t age) const {
    if (age >= size_) return std::nullopt;
    const std::size_t index = count_stored_hashes() - 1 - age;
    return age < tail_.size() ? tail_[index % kBlockSize]
                              : (*blocks_[index / kBlockSize])[index % kBlockSize];
  }

  // The oldest first.
  std::vector<EventHash> list_hashes() const {
    std::vector<EventHash> hashes;
    hashes.reserve(count_stored_hashes());
    for (const auto& block : blocks_) hashes.insert(hashes.end(), block->begin(), block->end());
    hashes.insert(hashes.end(), tail_.begin(), tail_.end());
    hashes.erase(hashes.begin(), hashes.end() - static_cast<std::ptrdiff_t>(size_));
    return hashes;
  }

  void append_hash(EventHash hash) {
    ++size_;
    tail_.push_back(hash);
    if (tail_.size() < kBlockSize) return;
    auto block = std::make_shared<Block>();
    std::ranges::copy(tail_, block->begin());
    tail_.clear();
    blocks_.push_back(std::move(block));
  }

  // Discards all but the newest `max_size` hashes.
  void limit_size(std::size_t max_size) {
    size_ = std::min(size_, max_size);
    const auto unused_count =
        static_cast<std::ptrdiff_t>((count_stored_hashes() - size_) / kBlockSize);
    blocks_.erase(blocks_.begin(), blocks_.begin() + unused_count);
    if (blocks_.capacity() > 4 * blocks_.size()) blocks_.shrink_to_fit();
  }

 private:
  static constexpr std::size_t kBlockSize = 1024;
  using Block = std::array<EventHash, kBlockSize>;

  std::size_t count_stored_hashes() const { return blocks_.size() * kBlockSize + tail_.size(); }

  std::size_t size_ = 0;  // Less than kBlockSize below count_stored_hashes().
  std::vector<std::shared_ptr<const Block>> blocks_;
  std::vector<EventHash> tail_;
};

}  // namespace epochgraph
