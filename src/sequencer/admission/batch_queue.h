// The leader's exactly-once admission of batches: it holds those that are early or throttled,
// drops the events that a stream already has, and refuses replays that differ.
//
// Only positions are tracked ahead of the committed state. A batch that overlaps uncommitted events
// waits for their commit, so every comparison and every refusal rests on committed events.
//
// A stream whose next batch costs more than the throttle allows is blocked. Other streams pass
// it, and batches that add no data have a reserve of memory, so deletes continue in a full cluster.
// Ownership: `state`, `settings` and `metadata` outlive the queue.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "resources/memory_reservation.h"
#include "rpc/relay_messages.h"
#include "sequencer/admission/batch_cost.h"
#include "sequencer/admission/pending_metadata.h"
#include "sequencer/log/replicated_state.h"
#include "sequencer/settings.h"

namespace epochgraph {

struct RequestOrigin {
  GatewayRoute route;
  std::uint64_t request_id = 0;
  auto operator<=>(const RequestOrigin&) const = default;
};

struct AddressedReply {
  GatewayRoute route;
  SubmitReply reply;
};

AddressedReply make_refusal(const RequestOrigin& origin, Error error, std::uint64_t position = 0);

struct AdmittedBatch {
  RequestOrigin origin;
  std::string stream;
  StreamKind kind = StreamKind::kSequence;
  std::uint64_t last_position = 0;
  std::string records;
  std::vector<MetadataUpdate> metadata;
  std::optional<MetadataCondition> condition;
  std::string restored_state;
  std::uint64_t skipped_count = 0;  // Leading events that were removed from `records`.
  BatchCost cost;
  std::optional<ReplaySums> replay_sums;  // Of the skipped events.
  // Its catalog_version is the newest under which the batch is known to be valid.
  BatchValidation validation;
  MonotonicTime arrival_time;
  IngestPriority priority = IngestPriority::kLive;
};

struct BlockedBatch {
  BatchCost cost;
  bool adds_data = false;
};

class BatchQueue {
 public:
  BatchQueue(const ReplicatedState& state, const SequencerSettings& settings,
             const PendingMetadata& metadata, MemoryReservation reservation = {})
      : state_(state),
        settings_(settings),
        metadata_(metadata),
        reservation_(std::move(reservation)) {}

  // An error in `catalog_status` refuses a valid batch, unless it is already held or admitted.
  void add_batch(const GatewayRoute& route, SubmitBatch batch, MonotonicTime now,
                 const Status& catalog_status = {});
  // Answers replays and conflicts. This call and the next require that `state` includes every
  // entry of earlier terms.
  void check_batches();
  // Returns the next batch with new events, taking the streams of `priority` in turn. It must enter
  // the log. It must fit in `room`, or its stream is blocked. A stream has the priority of its next
  // batch at the time when it is queued, so the result may have the other one.
  std::optional<AdmittedBatch> admit_batch(const BatchRoom& room,
                                           IngestPriority priority = IngestPriority::kLive);
  // Queues the blocked streams whose next batch fits in `room`, oldest first.
  void unblock_streams(const BatchRoom& room);
  // Returns false if `stream` is at or past `position`; otherwise the jump must enter the log.
  bool admit_jump(const std::string& stream, std::uint64_t position);
  // Call after `state` has advanced in `stream`.
  void handle_commit(const std::string& stream);
  // Refuses the batches whose timeout has elapsed. `describe_block` gives the reason for those of a
  // blocked stream.
  void expire_batches(std::string_view limit_reason,
                      absl::FunctionRef<std::string(const BlockedBatch&)> describe_block,
                      MonotonicTime now);
  // Call for each schema change before its commit. `catalog` has the epoch of the change.
  void set_pending_catalog(Catalog catalog) { pending_catalog_ = std::move(catalog); }
  // While set, early batches of backfill leave most of the memory to live ones.
  void set_has_live_traffic(bool has_live_traffic) { has_live_traffic_ = has_live_traffic; }
  // Why batches wait now, for the refusals of a full queue. May be empty.
  void set_throttle_reason(std::string reason) { throttle_reason_ = std::move(reason); }

  // These three describe the streams as they will be once every admitted batch is committed.
  std::uint64_t get_position(const std::string& name) const;
  bool ends_with_event(const std::string& name) const;
  // Returns a stream whose position is not 0, whose name has `prefix`, and that `matches` accepts.
  std::optional<std::string> find_stream(const std::string& prefix,
                                         absl::FunctionRef<bool(const std::string&)> matches) const;

  std::vector<AddressedReply> take_replies() { return std::exchange(replies_, {}); }
  std::vector<RequestOrigin> list_held_requests() const;
  bool has_admissible_batch(IngestPriority priority = IngestPriority::kLive) const {
    return !admissible_streams_[static_cast<std::size_t>(priority)].empty();
  }
  bool has_blocked_stream() const { return !blocked_streams_.empty(); }
  // Requires has_blocked_stream().
  const BlockedBatch& get_oldest_blocked_batch() const {
    return blocked_streams_.begin()->second.next_batch;
  }
  std::uint64_t get_held_bytes() const { return held_bytes_ + reserve_bytes_; }

 private:
  using BatchKey = std::pair<std::uint64_t, RequestOrigin>;  // Starts with previous_position.
  struct HeldBatch {
    AdmittedBatch batch;
    MonotonicTime deadline;
    std::uint64_t last_upsert_position = 0;  // The batch adds data while its stream is before it.
    std::uint64_t byte_count = 0;
    bool uses_reserve = false;
    Epoch catalog_version;  // Of the catalog with which `batch.cost` was estimated.
  };
  struct Stream {
    std::map<BatchKey, HeldBatch> batches;
    std::uint64_t admitted_position = 0;    // Ahead of `state` while batches are uncommitted.
    std::uint64_t reserved_hash_count = 0;  // What those batches add to the minimum window.
    bool has_admitted_event = false;
    bool is_queued = false;                           // In admissible_streams_.
    IngestPriority priority = IngestPriority::kLive;  // Of its next batch, if queued or blocked.
    bool is_new = false;                              // Counted in new_stream_count_.
    std::uint64_t block_number = 0;  // Its key in blocked_streams_, until a batch is admitted.
  };
  using StreamMap = std::map<std::string, Stream>;
  struct BlockedStream {
    StreamMap::iterator stream;
    BlockedBatch next_batch;
  };

  std::uint64_t get_max_held_bytes() const;
  Status check_batch_memory(std::uint64_t byte_count, MonotonicTime now);
  Status check_held_bytes(bool is_early, IngestPriority priority, bool may_use_reserve,
                          MonotonicTime now);
  void queue_stream(StreamMap::iterator stream);
  // Answers the stream's leading batches that have no new events. Returns the next batch that can
  // be admitted.
  std::optional<BatchKey> answer_replayed_batches(StreamMap::iterator stream);
  Status check_replay_guard(const AdmittedBatch& batch) const;
  // Sets `batch.replay_sums`.
  std::optional<Error> find_refusal(AdmittedBatch& batch, std::uint64_t previous_position);
  // Checks the events of `batch` after its first `skipped_count` against the newest schema.
  Status check_event_schema(AdmittedBatch& batch, std::uint64_t skipped_count);
  Status check_window_budget(const AdmittedBatch& batch) const;
  void update_reserved_hashes(StreamMap::iterator stream);
  void check_stream(StreamMap::iterator stream);
  AdmittedBatch take_new_events(StreamMap::iterator stream, const BatchKey& key);
  void advance_stream(StreamMap::iterator stream, std::uint64_t position);
  AdmittedBatch remove_batch(StreamMap::iterator stream, const BatchKey& key);

  const ReplicatedState& state_;
  const SequencerSettings& settings_;
  const PendingMetadata& metadata_;
  MemoryReservation reservation_;  // Of the held batches. Its queue limit lowers max_held_bytes.
  std::optional<Catalog> pending_catalog_;
  BatchCostEstimator cost_estimator_;
  StreamMap streams_;
  std::set<std::string> unchecked_streams_;
  std::array<std::deque<std::string>, 2> admissible_streams_;  // By IngestPriority.
  std::map<std::uint64_t, BlockedStream> blocked_streams_;
  std::uint64_t last_block_number_ = 0;
  std::set<std::tuple<MonotonicTime, std::string, BatchKey>> deadlines_;
  std::uint64_t held_bytes_ = 0;
  std::uint64_t reserve_bytes_ = 0;
  std::size_t new_stream_count_ = 0;
  std::uint64_t reserved_hash_count_ = 0;  // Of all streams.
  std::optional<MonotonicTime> last_throttle_time_;
  std::string last_refusal_reason_;  // At last_throttle_time_.
  std::string throttle_reason_;
  bool has_live_traffic_ = false;
  std::vector<AddressedReply> replies_;
};

}  // namespace epochgraph
