// The ids of recently applied query requests: the replicated record, and each member's index of it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>
#include <memory>

#include "sequencer/requests/request_times.h"

namespace epochgraph {

using RequestGroupPtr = std::shared_ptr<const format::StoredRequestGroup>;

// The clock that the requests of a group follow; see RequestClocks.
enum class RequestClock : std::uint8_t { kEpochTime, kWallTime };
inline constexpr std::array kRequestClocks{RequestClock::kEpochTime, RequestClock::kWallTime};

// Part of the ReplicatedState. A copy shares the ids.
// Invariant: the id of an applied request is in a group, or its time is in get_forgotten_times().
// Exactly-once admission rests on this alone, so no clock can break it.
class RequestIdLog {
 public:
  // No id of RequestClock::kEpochTime stays longer than this.
  static constexpr std::int64_t kMaxRetentionMs = 2 * kRequestTimeToleranceMs;
  // If the wall clocks are ahead and wrong, new requests will later have the times of earlier ones.
  // Within these limits, the ids of RequestClock::kWallTime therefore stay until epoch time passes.
  static constexpr std::size_t kMaxSpareIdCount = std::size_t{1} << 20;
  static constexpr std::size_t kMaxSpareGroupCount = std::size_t{1} << 16;

  // Ignores an empty `group`.
  void append_group(format::StoredRequestGroup group,
                    RequestClock clock = RequestClock::kEpochTime);
  // `forgotten_position` is that of a format::StoredWallTimeRequests.
  void discard_expired_groups(TimestampMs epoch_time, std::uint64_t forgotten_position = 0);
  // Returns the greatest `forgotten_position` that is due at `clocks`, or 0.
  std::uint64_t find_forgettable_position(const RequestClocks& clocks) const;
  // Returns this log without the groups that `later` has discarded, if it has any.
  std::optional<RequestIdLog> drop_groups_absent_from(const RequestIdLog& later,
                                                      TimestampMs epoch_time) const;
  void set_forgotten_times(RequestTimeSet times) { forgotten_times_ = std::move(times); }

  // In log order.
  const std::deque<RequestGroupPtr>& get_groups(RequestClock clock) const {
    return get_queue(clock).groups;
  }
  std::size_t get_id_count() const { return queues_[0].id_count + queues_[1].id_count; }
  const RequestTimeSet& get_forgotten_times() const { return forgotten_times_; }
  // Contains the time of every applied request.
  RequestTimeSet collect_request_times(TimestampMs epoch_time) const;
  // Of the remembered ids of RequestClock::kEpochTime.
  std::optional<TimestampMs> find_max_request_time() const;

 private:
  struct GroupQueue {
    std::deque<RequestGroupPtr> groups;
    std::size_t id_count = 0;
  };

  const GroupQueue& get_queue(RequestClock clock) const {
    return queues_[static_cast<std::size_t>(clock)];
  }
  // Discards the oldest groups of `clock` while `is_expired` holds for them.
  template <typename Predicate>
  void discard_groups(RequestClock clock, TimestampMs epoch_time, Predicate is_expired);

  std::array<GroupQueue, kRequestClocks.size()> queues_;
  RequestTimeSet forgotten_times_;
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

  // Indexed by RequestClock. They own the ids.
  std::array<std::deque<RequestGroupPtr>, kRequestClocks.size()> groups_;
  std::array<Shard, kShardCount> shards_;
};

}  // namespace epochgraph
