// The protocol between sequencers and storage servers.
//
// Delivery. A storage server sends Subscribe to any member. The member sends every committed epoch
// after `after`, in order, as EpochDelivery. The server accepts an epoch only if its `previous`
// equals the subscription's last position. It subscribes again, with a new subscription_id,
// - at the same member after a gap (a lost message);
// - at the next member after a connection loss, or after kSubscriptionTimeout without any byte of a
//   new epoch while its window is open. A healthy group commits an epoch at least every 200 ms.
// The replicas of a partition should start at different members, for example at member
// (partition + the server's index in `replicas`) modulo the member count.
// An epoch whose slices exceed one message is sent as SliceParts, followed by its EpochDelivery.
// A server may hold several subscriptions, such as one for each partition that is catching up.
//
// Progress. A server sends ProgressReport to each member at which it has a subscription (to any
// member if it has none) when an epoch becomes durable, and at least every kMaxReportInterval. A
// member forwards reports to the other members, and every member derives the closed epoch.
// While deliveries name the leader, the server sends each report to the leader, and to its member
// only every kFallbackReportInterval or when a part of its window is consumed.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "base/trailing_field.h"
#include "model/catalog.h"
#include "model/index_statistics.h"
#include "resources/resource_headroom.h"
#include "rpc/message_types.h"

namespace epochgraph {

inline constexpr Duration kSubscriptionTimeout = 400ms;
inline constexpr Duration kMaxReportInterval = 250ms;
inline constexpr Duration kFallbackReportInterval = 50ms;

// Identifies an epoch and all epochs before it. The default value is the position of epoch 0.
struct EpochPosition {
  Epoch epoch;
  std::uint64_t chain_hash = 0;
  bool operator==(const EpochPosition&) const = default;
};

struct Subscribe {
  static constexpr MessageType kType = MessageType::kSubscribe;
  std::uint64_t subscription_id = 0;  // Random.
  EpochPosition after;
  std::vector<PartitionId> partitions;
  // The member pauses while this many bytes were sent after the subscription's consumed_epoch.
  // One epoch is always sent whole.
  std::uint64_t window_bytes = std::uint64_t{8} << 20;
};

struct PartitionSlice {
  PartitionId partition;     // Or kReplicatedSliceId, or kPositionSliceId, which has no records.
  std::string_view records;  // A record sequence from SlicedRecords.
};

struct DeliveredEpoch {
  EpochPosition previous;
  EpochPosition position;
  TimestampMs timestamp = 0;
  // About once a second. Replicas report the digest of their state at this epoch.
  bool is_digest_epoch = false;
  std::optional<Catalog> catalog;  // Present if this epoch changes it.
  // Non-empty slices only: those of Subscribe in its order, the replicated and the position slice.
  std::vector<PartitionSlice> slices;
};

struct EpochDelivery {
  static constexpr MessageType kType = MessageType::kEpochDelivery;
  std::uint64_t subscription_id = 0;
  std::vector<DeliveredEpoch> epochs;
  // The member's current values, which may be ahead of `epochs` and behind another member's.
  Epoch committed_epoch;
  Epoch closed_epoch;
  Epoch horizon;  // The oldest epoch that must stay readable.
  // If not 0, this many SliceParts have carried the slices of the only epoch.
  std::uint32_t part_count = 0;
  TrailingField<ServerId> leader;  // Present if the server should report directly to it.
};

// The next records of the slice of `partition` in the subscription's next epoch.
struct SlicePart {
  static constexpr MessageType kType = MessageType::kSlicePart;
  static constexpr MessageType kChannel = EpochDelivery::kType;
  std::uint64_t subscription_id = 0;
  Epoch epoch;
  std::uint32_t part_index = 0;  // Counts through all slices of the epoch.
  PartitionId partition;
  std::string_view records;
};

// Restarts the timeout: the next epoch is being read or sliced, or is queued behind other messages.
struct DeliveryPending {
  static constexpr MessageType kType = MessageType::kDeliveryPending;
  std::uint64_t subscription_id = 0;
};

enum class SubscriptionFailure : std::uint8_t {
  // The log starts after `after`. Copy a peer's state at `oldest_position` or later, then
  // subscribe from there. Members keep their log, within a budget, for a replica that reports.
  kTrimmed,
  // The log has no epoch with the position `after`. The replica must stop and answer nothing.
  kForked,
};

struct SubscriptionRefusal {
  static constexpr MessageType kType = MessageType::kSubscriptionRefusal;
  std::uint64_t subscription_id = 0;
  SubscriptionFailure failure = SubscriptionFailure::kTrimmed;
  EpochPosition oldest_position;  // The oldest value of `after` that this member accepts.
  Catalog catalog;                // The newest one, which names the current peers.
};

// Optional: a member also ends a subscription that a later report of its server does not list.
struct Unsubscribe {
  static constexpr MessageType kType = MessageType::kUnsubscribe;
  static constexpr MessageType kChannel = Subscribe::kType;
  std::uint64_t subscription_id = 0;
};

// The numeric values are part of the wire format. Only a sequencer assigns kDown.
enum class ReplicaState : std::uint8_t { kServing, kRecovering, kDown };

struct ReplicaProgress {
  PartitionId partition;
  ReplicaState state = ReplicaState::kRecovering;
  Epoch applied_epoch;
  // Applied, and every non-empty slice up to it is synced. Gates closing, in any `state`.
  Epoch durable_epoch;
  // The position from which the replica would subscribe after a power loss. Gates log trimming,
  // so it must also advance every few seconds while slices are empty.
  Epoch restart_epoch;
  // Every split node whose prepare_epoch is at most this one is ready for its cutover.
  Epoch prepared_epoch;
  // The replica is loading, being copied or following the log, and nothing blocks that. It may be
  // slow, but it will advance.
  bool is_progressing = false;
  Epoch copied_epoch;  // During a copy, the epoch after which it will need the log.
  bool operator==(const ReplicaProgress&) const = default;
};

struct SubscriptionProgress {
  std::uint64_t subscription_id = 0;
  Epoch consumed_epoch;  // Opens the window.
};

struct HeadroomReport {
  ResourceHeadroom resources;
  Epoch epoch;              // The measurement includes the epochs up to this one.
  bool is_loading = false;  // From its disk, so the measurement lacks a part of the graph.
};

struct DirectRoute {
  ServerId leader;
  EpochPosition position;  // Of the only subscription. The leader compares it with its log.
};

// Replaces the server's previous report, so it lists all hosted partitions, as learner too.
struct ProgressReport {
  static constexpr MessageType kType = MessageType::kProgressReport;
  static constexpr MessageType kChannel = Subscribe::kType;
  std::uint64_t incarnation = 0;    // Random for each start of the server.
  std::uint64_t report_number = 0;  // Increases within an incarnation.
  std::vector<ReplicaProgress> replicas;
  std::vector<SubscriptionProgress> subscriptions;  // All of the server's, at any member.
  std::optional<HeadroomReport> headroom;           // In the first report after each measurement.
  TrailingField<DirectRoute> direct_route;          // Present if the leader gets this report.
};

enum class DigestKind : std::uint8_t {
  kRecords,  // Of the effects of recent records; see Snapshot::get_digest.
  kGraph,    // Of a part of the stored graph; see GraphHasher.
};

struct ReplicaDigest {
  PartitionId partition;
  Epoch epoch;  // A digest epoch.
  std::uint64_t digest = 0;
  DigestKind kind = DigestKind::kRecords;
  std::uint32_t version = 0;  // Of the algorithm. Only equal versions are compared.
  bool operator==(const ReplicaDigest&) const = default;
};

// Sent to any member about once a second. The member forwards it to the leader.
struct ReplicaStatistics {
  static constexpr MessageType kType = MessageType::kReplicaStatistics;
  std::vector<ReplicaDigest> digests;
  // Only release 0.2.1 fills it. Without an epoch, a candidate may have been deleted since.
  std::vector<NodeKey> ignored_hub_candidates;
  std::vector<IndexStatistics> indexes;  // Of the serving replicas.
};

// The replica's digest differs from that of a majority of the partition's replicas.
// The replica must stop and answer nothing.
struct DivergenceNotice {
  static constexpr MessageType kType = MessageType::kDivergenceNotice;
  ReplicaDigest reported;
};

}  // namespace epochgraph
