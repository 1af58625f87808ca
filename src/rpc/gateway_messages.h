// The protocol between sequencers and gateways.
//
// Leader. SubmitBatch, SubmitCommand and FreshnessProbe go to the leader. Any other member answers
// kNotLeader with a hint. A new leader sends LeaderAnnouncement to every gateway, and every
// FeedUpdate has a hint too; believe the hint with the highest term. When the leader changes or its
// connection breaks, send all unanswered requests again, in order: each is idempotent. Any message
// may be lost, so also repeat a request that has had no reply for a few seconds.
//
// Acknowledgement. kAccepted means committed. The events are saved once the feed shows the stream
// at or past the batch's last position at the saved epoch, at the latest when the reply's `epoch`
// is saved. The feed alone is not enough, since it does not reveal a conflict.
//
// Feed. A gateway sends FeedSubscribe to any member, which then sends a FeedUpdate for each change
// and at least every 100 ms. While a close is about to be saved, the leader sends other changes
// together with it, unless a probe that is not periodic asks for them. Subscribe again, with a new
// subscription_id, after a gap in `previous_epoch`; and at another member after a connection loss,
// or after kFeedTimeout without a new epoch. A member that is still catching up stays silent.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "base/trailing_field.h"
#include "model/catalog.h"
#include "model/event_hash.h"
#include "model/suppression_lookup.h"
#include "rpc/command_condition.h"
#include "rpc/ingest_priority.h"
#include "rpc/load_command.h"
#include "rpc/log_messages.h"
#include "rpc/message_types.h"
#include "rpc/replay_sums.h"
#include "rpc/request_events.h"

namespace epochgraph {

inline constexpr Duration kFeedTimeout = 400ms;
inline constexpr std::size_t kMaxBatchBytes = std::size_t{128} << 20;
inline constexpr std::size_t kMaxStreamNameBytes = 512;

struct LeaderHint {
  std::uint64_t term = 0;
  std::optional<ServerId> leader;  // Absent if the member knows no leader of `term`.
};

struct LeaderAnnouncement {
  static constexpr MessageType kType = MessageType::kLeaderAnnouncement;
  LeaderHint hint;
};

// A change to the replicated key-value metadata, which holds such things as source definitions.
struct MetadataUpdate {
  std::string key;
  std::optional<std::string> value;  // Absent: removes the key.
};

// Makes a write conditional: it is refused with kSequenceConflict unless `key` has `value`.
struct MetadataCondition {
  std::string key;
  std::optional<std::string> value;  // Absent: the key must not exist.
};

enum class StreamKind : std::uint8_t {
  // The position is the last accepted seq, and the batch has one record for each position after
  // previous_position (its first seq - 1). Accepted events are compared and skipped.
  kSequence,
  // Compare-and-set: accepted only if the position equals previous_position (0 for a new stream).
  // last_position is any larger number. If the position is already past previous_position, the
  // outcome is kSequenceConflict with the current `position`, also for a repeated batch.
  kOffset,
};

// The schema under which a batch's events were encoded. If a later one makes a new event invalid,
// the batch is refused with kUnavailable and kStaleSchemaErrorField.
struct BatchValidation {
  Epoch catalog_version;
  std::vector<AlternativeHash> alternative_hashes;  // By increasing seq.
  std::vector<RequestHeader> requests;  // Only for kRequestStream, whose batches have no positions.
};
inline constexpr const char* kStaleSchemaErrorField = "catalog_epoch";

// All new events of a live batch enter one epoch. The leader holds a batch that is early, from any
// gateway, or throttled, for up to `timeout`.
struct SubmitBatch {
  static constexpr MessageType kType = MessageType::kSubmitBatch;
  std::uint64_t request_id = 0;  // Unique across the gateway's restarts: start at a random value.
  Duration timeout{};            // Leave time for the reply within the client's timeout.
  std::string stream;
  StreamKind kind = StreamKind::kSequence;
  std::uint64_t previous_position = 0;
  std::uint64_t last_position = 0;
  std::string_view records;              // A record sequence, with noops.
  std::vector<MetadataUpdate> metadata;  // Applied in the same epoch as the new events.
  std::optional<MetadataCondition> condition;
  TrailingField<BatchValidation> validation;  // LeaderSubmitter omits it below cluster version 4.
  TrailingField<IngestPriority> priority;     // Requires `validation`. Absent: kLive.
};

struct ExtendSchema {
  Schema schema;
  SchemaConsent consent = SchemaConsent::kAddition;

  bool needs_fourth_version() const {
    return consent != SchemaConsent::kAddition || has_rules_or_drops(schema);
  }
  // `consent` ends the message, and is omitted if it has its default.
  void encode(ByteWriter& writer) const {
    schema.encode(writer);
    if (consent != SchemaConsent::kAddition) encode_value(writer, consent);
  }
  void decode(ByteReader& reader) {
    schema.decode(reader);
    if (!reader.is_at_end()) decode_value(reader, consent);
  }
};
struct UpdateMetadata {
  std::vector<MetadataUpdate> updates;
  std::optional<MetadataCondition> condition;
};
struct StreamPosition {
  std::string stream;
  std::uint64_t position = 0;
  bool operator==(const StreamPosition&) const = default;
};
// A restore loads its data through a stream with this prefix, which positions and the status omit.
inline constexpr std::string_view kRestoreStreamPrefix = "epochgraph-restore-";
struct SavedStream {
  std::string stream;
  std::uint64_t position = 0;
  // The sequencers' encoded StreamState, with the hashes of events. If empty, replays of the events
  // up to `position` are refused.
  std::string state;
};
// For restore: raises the epoch number and the streams' positions to at least these values.
struct AdvancePositions {
  Epoch epoch;
  std::vector<SavedStream> streams;
};
// The server starts without replicas; a sequencer votes once it has caught up. Adding a draining
// server again cancels its drain.
struct AddServer {
  ServerDescriptor server;
  TrailingField<std::string> site;  // Of `server`, whose own encoding omits it.
};
// Starts to move the server's replicas and vote elsewhere. The server may be down.
struct DrainServer {
  ServerId server;
};
// Refused with kUnavailable until the server's drain is complete.
struct RemoveServer {
  ServerId server;
};
// Sets Topology::is_rebalancing until no move would even out the servers' replica counts.
struct RebalanceReplicas {};
// The operator's statement of the current time. If the wall clocks of a majority of the sequencers
// agree with it, epoch time adopts their step at once.
struct ConfirmTime {
  TimestampMs time = 0;
};
// Append only.
using Command = std::variant<ExtendSchema, UpdateMetadata, AdvancePositions, AddServer, DrainServer,
                             RemoveServer, RebalanceReplicas, ConfirmTime, ChangeLoad>;

struct SubmitCommand {
  static constexpr MessageType kType = MessageType::kSubmitCommand;
  std::uint64_t request_id = 0;
  Command command;
  std::optional<CommandCondition> condition;

  // Without a condition, the encoding is that of cluster version 4.
  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

enum class SubmitOutcome : std::uint8_t {
  kAccepted,
  kNotLeader,  // The request may or may not have been committed.
  // See `error`: kSequenceGap (with the field expected_seq), kSequenceConflict (with the field
  // seq), kThrottled (the message has the reason), kInvalidSchema, kInvalidRequest, kLimitExceeded.
  kRefused,
};

// From cluster version 4 on.
struct BatchDetails {
  std::optional<ReplaySums> replay_sums;  // Of the skipped events.
  // For a batch with new events, once Catalog::has_suppressions holds.
  std::optional<SuppressionReport> suppression;
  std::vector<RequestOutcome> request_outcomes;  // One for each of BatchValidation::requests.
};

// Answers SubmitBatch and SubmitCommand.
struct SubmitReply {
  static constexpr MessageType kType = MessageType::kSubmitReply;
  std::uint64_t request_id = 0;
  SubmitOutcome outcome = SubmitOutcome::kNotLeader;
  Epoch epoch;                 // A committed epoch that includes the request.
  std::uint64_t position = 0;  // The stream's position at `epoch`.
  std::optional<Error> error;
  LeaderHint hint;
  std::uint64_t skipped_count = 0;      // The batch's events that the stream had already accepted.
  TrailingField<BatchDetails> details;  // Present if one of its fields is.
};

// Probes that arrive together share one quorum round.
struct FreshnessProbe {
  static constexpr MessageType kType = MessageType::kFreshnessProbe;
  std::uint64_t probe_id = 0;  // Unique across the gateway's restarts.
  // From cluster version 4 on. True if no request waits for the reply, so that the probe may wait
  // for the round of the next log entry.
  TrailingField<bool> is_periodic;
  // From kFifthClusterVersion on, and only after `is_periodic`. See UncommittedEpoch.
  TrailingField<Epoch> uncommitted_epoch;
};

struct FreshnessReply {
  static constexpr MessageType kType = MessageType::kFreshnessReply;
  std::uint64_t probe_id = 0;
  // Includes everything committed before the probe was sent. Absent if the member is no leader.
  std::optional<Epoch> committed_epoch;
  Epoch closed_epoch;
  LeaderHint hint;
  // The newest close that the committed log records. A close record repeats the number of the epoch
  // before it, so `committed_epoch` does not imply it. Sent from kFifthClusterVersion on.
  TrailingField<Epoch> recorded_closed_epoch;
  // Only after `recorded_closed_epoch`. See UncommittedEpochTracker.
  TrailingField<Epoch> uncommitted_epoch;
};

// Replaces the gateway's previous subscription at that member.
struct FeedSubscribe {
  static constexpr MessageType kType = MessageType::kFeedSubscribe;
  std::uint64_t subscription_id = 0;  // Random.
  std::optional<Epoch> after;         // The gateway's newest epoch; absent after its start.
  Epoch closed_epoch;                 // The newest that the gateway knows.
};

// What one epoch changes besides the graph.
struct EpochSummary {
  Epoch epoch;
  TimestampMs timestamp = 0;
  std::vector<StreamPosition> positions;  // The new positions of the streams that advanced.
  std::optional<Catalog> catalog;
  std::vector<MetadataUpdate> metadata;
};

// A partition of which no majority has made progress for about 250 ms, although epochs wait.
// After such a stall it is listed until it is less than a second behind.
struct StalledPartition {
  PartitionId partition;
  Epoch newest_durable_epoch;  // Of its most advanced replica.
  bool operator==(const StalledPartition&) const = default;
};

struct ImpairedReplica {
  PartitionId partition;
  ServerId server;
  ReplicaState state = ReplicaState::kDown;  // kServing if it only lags behind the closed epoch.
  bool operator==(const ImpairedReplica&) const = default;
};

// A hint, as the member sees it. Both lists are empty in a healthy cluster.
struct ClusterHealth {
  std::vector<StalledPartition> stalled_partitions;
  std::vector<ImpairedReplica> impaired_replicas;
  bool operator==(const ClusterHealth&) const = default;
};

struct FeedUpdate {
  static constexpr MessageType kType = MessageType::kFeedUpdate;
  std::uint64_t subscription_id = 0;
  // Present if the gateway has no epoch or one below the horizon: the whole state near the horizon
  // (all positions, all metadata, the catalog). It replaces the gateway's history.
  std::optional<EpochSummary> base;
  Epoch previous_epoch;  // The epoch before `epochs`: that of `base`, or the last one sent.
  std::vector<EpochSummary> epochs;  // Committed and consecutive; may be empty.
  // Another member may know smaller values: keep the maximum. None exceeds the last epoch sent.
  Epoch closed_epoch;
  // The newest epoch that a committed entry records as closed, so that no restart forgets it.
  Epoch saved_epoch;
  Epoch horizon;
  LeaderHint hint;
  std::optional<ClusterHealth> health;  // In the first update and after each change.
};

// Any member answers. Only the leader knows `throttle_reason` and `held_bytes`.
struct ClusterStatusRequest {
  static constexpr MessageType kType = MessageType::kClusterStatusRequest;
  std::uint64_t request_id = 0;
};

struct ClockStatus {
  // The member's wall clock minus the time that a new epoch would have.
  std::int64_t skew_ms = 0;
  // The largest step of the wall clock, of over a second, in the last 10 minutes; otherwise 0.
  std::int64_t recent_step_ms = 0;
};

struct SequencerStatus {
  ServerId server;
  ReplicaState state = ReplicaState::kDown;
  Epoch committed_epoch;
  ClockStatus clock;
};

struct ReplicaStatus {
  ServerId server;
  bool is_learner = false;
  ReplicaProgress progress;
};

struct ClusterStatusReply {
  static constexpr MessageType kType = MessageType::kClusterStatusReply;
  std::uint64_t request_id = 0;
  LeaderHint hint;
  Epoch committed_epoch;
  Epoch closed_epoch;
  Epoch horizon;
  std::optional<PartitionId> blocking_partition;  // The stalled partition that is furthest behind.
  std::string throttle_reason;                    // Empty if ingestion is not throttled.
  std::uint64_t held_bytes = 0;                   // Of batches that wait at the leader.
  std::uint64_t unclosed_bytes = 0;               // Of the log after the closed epoch.
  std::vector<SequencerStatus> sequencers;
  std::vector<ReplicaStatus> replicas;  // Sorted by partition.
  ClusterVersion cluster_version = 0;
  std::vector<std::string> clock_problems;  // One sentence for each, for the operator.
};

}  // namespace epochgraph
