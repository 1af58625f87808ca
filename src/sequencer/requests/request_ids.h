// The ids of recently applied query requests: the replicated record, and each member's index of it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>
#include <memory>

#include "rpc/request_events.h"

namespace epochgraph {

using RequestGroupPtr = std::shared_ptr<const format::StoredRequestGroup>;

// Part of the ReplicatedState. A copy shares the ids.
// Invariant: it has every applied id whose request_time the leader would still accept.
class RequestIdLog {
 public:
  // No request_time exceeds epoch time by more than the tolerance, so no id stays longer than this.
  static constexpr std::int64_t kMaxRetentionMs = 2 * kRequestTimeToleranceMs;

  // Ignores an empty `group`.
  void append_group(format::StoredRequestGroup group);
  void discard_expired_groups(TimestampMs epoch_time);

  // In log order.
  const std::deque<RequestGroupPtr>& get_groups() const { return groups_; }
  std::size_t get_id_count() const { return id_count_; }
  std::optional<TimestampMs> find_max_request_time() const;

 private:
  std::deque<RequestGroupPtr> groups_;
  std::size_t id_count_ = 0;
};

// Every member keeps it current, so that a new leader need not build it.
class RequestIdIndex {
 public:
  // Takes time in proportion to the ids that `log` has gained and lost since the last call.
  void update_from(const RequestIdLog& log);
  // The result is valid until the next update.
  const format::StoredRequestId* find_id(const format::RequestKey& key) const;

 private:
  struct KeyHash {
    std::size_t operator()(const format::StoredRequestId* id) const {
      return absl::Hash<format::RequestKey>()(id->key);
    }
  };
  struct KeyEqual {
    bool operator()(const format::StoredRequestId* left,
                    const format::StoredRequestId* right) const {
      return left->key == right->key;
    }
  };
  using Shard = absl::flat_hash_set<const format::StoredRequestId*, KeyHash, KeyEqual>;
  // Rehashing one table of millions of ids would stall the log.
  static constexpr std::size_t kShardCount = 256;

  std::deque<RequestGroupPtr> groups_;  // Own the ids.
  std::array<Shard, kShardCount> shards_;
};

}  // namespace epochgraph
