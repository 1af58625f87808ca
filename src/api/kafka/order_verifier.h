// Checks the order in which the merge has put a node delete and an upsert of that node from another
// partition. There are two kinds of evidence: the timestamps, and a sample of the end offsets that
// includes only one of the messages. It does no I/O.
#pragma once

#include "api/kafka/delete_barrier.h"
#include "api/kafka/invalid_message_gate.h"
#include "api/kafka/recent_map.h"

namespace epochgraph {

class OrderVerifier {
 public:
  // The merger of each session numbers its samples anew.
  void start_session() { sample_base_ = newest_sample_; }
  // Call if the messages below `cursors` were applied without verify_step. Their timestamps are not
  // saved, so each counts as a delete and an upsert at `now`.
  void add_unverified_messages(const std::vector<PartitionCursor>& cursors, TimestampMs now);
  // Call for each message in the order of application; `accesses` are those of its events. Sets the
  // step's anomaly unless its order is proven, and removes upserts that precede an applied delete.
  // Prevents the replay of a quarantined message that may be out of order.
  void verify_step(PartitionStep& step, const NodeAccesses& accesses, TimestampMs now);

 private:
  struct Access {
    std::int64_t offset = -1;  // Negative if there is none.
    TimestampMs timestamp = 0;
    TimestampMs read_time = 0;  // By the gateway's wall clock.
    std::uint64_t release_sample = 0;
    std::size_t partition = 0;
    bool is_broker_time = false;
  };
  // The newest access, and the newest one in another partition than that.
  struct AccessHistory {
    Access newest;
    Access older;

    void add_access(const Access& access);
  };
  // The largest timestamps of one partition's messages that may delete a node, and upsert one.
  struct MaxTimestamps {
    std::optional<TimestampMs> of_deletes;
    std::optional<TimestampMs> of_upserts;
  };

  static const Access* find_access(RecentMap<AccessHistory>& table, std::uint64_t node,
                                   std::size_t excluded_partition);
  void measure_skew(std::size_t partition, TimestampMs timestamp);
  bool is_observed_after(const MessageOrder& order, const Access& earlier) const;
  void check_pair(PartitionStep& step, const Access& earlier, bool is_earlier_a_delete) const;
  bool may_precede_applied_message(const PartitionStep& step) const;

  RecentMap<AccessHistory> deletes_;
  RecentMap<AccessHistory> upserts_;
  std::uint64_t sample_base_ = 0;
  std::uint64_t newest_sample_ = 0;
  std::vector<TimestampMs> last_timestamps_;
  absl::flat_hash_map<std::size_t, MaxTimestamps> max_timestamps_;  // By partition.
  // The largest recent decrease of the timestamps within a partition, and where it occurred.
  TimestampMs skew_ms_ = 0;
  TimestampMs skew_timestamp_ = 0;
};

}  // namespace epochgraph
