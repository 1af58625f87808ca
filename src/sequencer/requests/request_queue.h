// The leader's exactly-once admission of the events of query requests; see rpc/request_events.h.
//
// Each request of a batch has its own outcome. All outcomes are sent when the batch's epoch
// commits, so a repetition or a conflict is reported only once the first attempt is committed.
// A request that lacks room delays no other: its batch is passed over, or, if another request of
// the batch can be answered, it gets kThrottled and the gateway sends it again.
// Ownership: the constructor's arguments outlive the queue.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "sequencer/admission/throttle.h"
#include "sequencer/leader/catalog_memory_checker.h"

namespace epochgraph {

class RequestQueue : private LeaderDependencies {
 public:
  // Further requests are refused with kThrottled. An id takes about 40 bytes.
  static constexpr std::size_t kMaxIdCount = std::size_t{1} << 23;

  RequestQueue(const LeaderDependencies& dependencies, LogTail& tail, BatchQueue& batches,
               const CatalogMemoryChecker& memory_checker)
      : LeaderDependencies(dependencies),
        tail_(tail),
        batches_(batches),
        memory_checker_(memory_checker) {}

  // On an error, the caller refuses the whole batch.
  Status add_batch(const RequestOrigin& origin, SubmitBatch batch, MonotonicTime now);
  // Returns a batch of which a request can be answered, with only the records of the new requests
  // that fit in `room`; without a `room`, none does. Their ids enter the open epoch, and so must
  // the records. `limits` explain the refusals. Requires a ready leader.
  std::optional<AdmittedBatch> admit_batch(std::optional<BatchRoom> room,
                                           const IngestLimits& limits, bool is_growth_throttled,
                                           MonotonicTime now);
  // Gives `entry` the ids of the open epoch, and says which earlier ones the state forgets.
  void move_ids_to(EpochEntry& entry);
  // Call once the epoch of the admitted batch from `origin` is committed.
  std::vector<RequestOutcome> take_outcomes(const RequestOrigin& origin);
  // Removes the batches whose timeout has elapsed.
  std::vector<RequestOrigin> expire_batches(MonotonicTime now);

  bool has_held_batch() const { return !held_batches_.empty(); }
  // Requires has_held_batch().
  const BlockedBatch& get_oldest_batch() const { return held_batches_.begin()->second.size; }
  std::vector<RequestOrigin> list_held_requests() const;

 private:
  struct HeldBatch {
    RequestOrigin origin;
    std::vector<RequestHeader> headers;
    std::string records;
    std::vector<AlternativeHash> lookup_hashes;
    BlockedBatch size;
    MonotonicTime arrival_time;
    MonotonicTime deadline;
    std::vector<BlockedBatch> request_sizes;  // Empty until the whole batch has lacked room.

    std::uint64_t count_bytes() const;
  };
  using HeldBatches = std::map<std::uint64_t, HeldBatch>;  // By arrival number.

  // What decides about the request_time of each request of a batch.
  struct TimeRules {
    RequestClocks clocks;
    RequestTimeSet restored_times;  // See kBackupRequestTimeKey.
  };

  BlockedBatch estimate_size(std::string_view records);
  // Committed or not.
  const format::StoredRequestId* find_id(const format::RequestKey& key) const;
  // True for a lookup and for a known id.
  bool needs_no_room(const RequestHeader& header) const;
  bool has_answerable_request(HeldBatch& held, const std::optional<BatchRoom>& room);
  HeldBatches::iterator find_answerable_batch(const std::optional<BatchRoom>& room,
                                              MonotonicTime now);
  RequestClocks read_clocks() const;
  // Fails if a request with `time` may repeat one whose id the log lacks.
  Status check_time_is_unused(TimestampMs time, const TimeRules& rules) const;
  Status check_new_events(const RequestHeader& header, std::string_view records,
                          bool is_growth_throttled) const;
  // Returns the outcome of request `index` of `held`, or nothing if it is new and valid.
  std::optional<RequestOutcome> find_outcome(const HeldBatch& held, std::size_t index,
                                             std::string_view records, const TimeRules& rules,
                                             bool is_growth_throttled) const;
  // Appends the `records` of a new and valid request to `batch`.
  RequestOutcome admit_request(const RequestHeader& header, std::string_view records,
                               const TimeRules& rules, AdmittedBatch& batch);

  LogTail& tail_;
  BatchQueue& batches_;
  const CatalogMemoryChecker& memory_checker_;
  BatchCostEstimator cost_estimator_;
  HeldBatches held_batches_;
  std::uint64_t next_arrival_number_ = 0;
  // The first arrival number that find_answerable_batch has not examined without a room, and with
  // one. Both return to 0 at `next_rescan_time_`.
  std::array<std::uint64_t, 2> scan_positions_{};
  MonotonicTime next_rescan_time_;
  std::uint64_t held_bytes_ = 0;
  MonotonicTime next_expiry_time_;
  // Of the held batches, which have none yet, and of the uncommitted ones.
  std::map<RequestOrigin, std::vector<RequestOutcome>> outcomes_;
  std::deque<format::StoredRequestId> uncommitted_ids_;  // By position.
  absl::flat_hash_map<format::RequestKey, const format::StoredRequestId*> uncommitted_index_;
};

}  // namespace epochgraph
