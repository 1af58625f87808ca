// The ids of the subscriptions that a subscriber has replaced most recently. It still accepts their
// epochs, which are committed. Otherwise a member that needs longer than the subscriber's timeout
// for one message would repeat that message for each new subscription, and none would be accepted.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

namespace epochgraph {

class AbandonedSubscriptions {
 public:
  void add_id(std::uint64_t id) {
    if (ids_.size() == kMaxIdCount) ids_.pop_front();
    ids_.push_back(id);
  }
  bool contains_id(std::uint64_t id) const { return std::ranges::count(ids_, id) != 0; }

 private:
  // About a minute of timeouts.
  static constexpr std::size_t kMaxIdCount = 256;

  std::deque<std::uint64_t> ids_;
};

}  // namespace epochgraph
