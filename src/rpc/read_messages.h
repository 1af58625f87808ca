// Sub-requests of queries, between a gateway and a storage server. A request is idempotent: it may
// be repeated on any replica of its partition.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "base/trailing_field.h"
#include "rpc/message_types.h"

namespace epochgraph {

enum class ReadPriority : std::uint8_t {
  kInteractive,  // Starts at once; continues in the background if it exceeds one slice of work.
  kBackground,   // Part of a query that is known to be expensive. Runs only in the background.
};

// The numeric values are part of the wire format.
enum class ReadKind : std::uint8_t {
  kQuery,             // The payloads are those of src/query.
  kExport,            // The payloads are those of model/export_format.h.
  kSuppressionCount,  // See model/suppression_lookup.h. Since cluster version 4.
};

// Lets the receiver send the rows of its reply to the servers of their next hop. Such a request is
// a branch. It has the same request_id, and its reply goes directly to the gateway.
struct ReadForwarding {
  std::uint64_t route_key = 0;          // See ReplyRouteAnnouncement.
  std::uint64_t branch_id = 0;          // Random; 0 in the gateway's own request.
  std::uint32_t max_request_count = 0;  // Of all branches that descend from this request.
  std::vector<ServerId> servers;        // In the order of the gateway's preference.
};

struct ReadBranch {
  std::uint64_t branch_id = 0;
  ServerId server;
  std::string rows;  // The gateway continues with them if the branch fails.
};

// The replies of branches with `route_key` go to the sender, which repeats this every second.
struct ReplyRouteAnnouncement {
  static constexpr MessageType kType = MessageType::kReplyRouteAnnouncement;
  std::uint64_t route_key = 0;
};

struct ReadRequest {
  static constexpr MessageType kType = MessageType::kReadRequest;
  std::uint64_t request_id = 0;  // Unique among the sender's requests, also across its restarts.
  PartitionId partition;
  Epoch epoch;
  // If false, only replicas that have durably applied `epoch` are read.
  bool is_epoch_closed = false;
  // Counted from the arrival. Afterwards the server abandons the request.
  std::chrono::microseconds timeout{};
  ReadPriority priority = ReadPriority::kInteractive;
  ReadKind kind = ReadKind::kQuery;
  std::string_view payload;
  std::optional<ReadForwarding> forwarding;

  // An interactive branch is refused where another request would be held or become a long read.
  bool is_branch() const { return forwarding && forwarding->branch_id != 0; }
};

// The numeric values are part of the wire format.
enum class ReadStatus : std::uint8_t {
  kOk,
  kQueryError,  // Every replica would fail alike; see ReadReply::error.
  // The replica is behind. A request for an epoch that is about to be applied is first held for up
  // to StorageSettings::read_hold_ms.
  kNotYetApplied,
  kExpired,     // The replica no longer retains the epoch. Another replica may.
  kOverloaded,  // The backlog, the queue of long reads or the connection is full.
  kNotHosted,   // The server is no replica of the partition.
  kRecovering,  // The replica is being loaded or copied, or was copied after the epoch.
  kTimedOut,    // ReadRequest::timeout elapsed.
  // This replica cannot run the sub-request, but another may; see ReadReply::error.
  kDeclined,
};

// Since cluster version 4.
struct ReadReplyTrailer {
  std::chrono::nanoseconds cpu_time{};  // Of the request's execution.
};

struct ReadReply {
  static constexpr MessageType kType = MessageType::kReadReply;
  std::uint64_t request_id = 0;
  ReadStatus status = ReadStatus::kOk;
  Epoch applied_epoch;               // Of the replica, when it replied.
  TimestampMs applied_time = 0;      // With kOk: the timestamp of applied_epoch, or 0 if unknown.
  std::string_view payload;          // With kOk.
  std::optional<Error> error;        // With kQueryError and kDeclined.
  std::uint64_t branch_id = 0;       // Of the request.
  std::vector<ReadBranch> branches;  // With kOk: the requests that have the rest of its rows.
  TrailingField<ReadReplyTrailer> trailer;
};

// Stops a held or running request, which then gets no reply. Worth sending only for long reads.
struct ReadCancel {
  static constexpr MessageType kType = MessageType::kReadCancel;
  std::uint64_t request_id = 0;
};

struct ReadUsage {
  std::chrono::nanoseconds cpu_time{};
  std::uint64_t edge_count = 0;
};

// Sent when a request continues in the background. The replica is alive and working, so the
// gateway does not hedge the request merely because it is slow.
struct ReadDeferred {
  static constexpr MessageType kType = MessageType::kReadDeferred;
  std::uint64_t request_id = 0;
  // Since cluster version 4, the message is repeated with the request's usage so far, which the
  // gateway would otherwise never learn if the query times out.
  TrailingField<ReadUsage> usage;
};

// Sent once when a request for a closed epoch waits, because this replica has not applied it yet. A
// majority of the replicas has, so the gateway need not wait out its hedge delay.
struct ReadHeld {
  static constexpr MessageType kType = MessageType::kReadHeld;
  std::uint64_t request_id = 0;
};

inline constexpr Duration kEpochLeaseDuration = 30s;

// Keeps `epoch` readable beyond the retention period, for kEpochLeaseDuration, in the receiver's
// replicas of `partitions` that still have it. Replaces the lease with the same id, so an empty
// `partitions` ends it. It has no reply: the holder repeats it every few seconds.
struct EpochLease {
  static constexpr MessageType kType = MessageType::kEpochLease;
  std::uint64_t lease_id = 0;
  Epoch epoch;
  std::vector<PartitionId> partitions;
};

}  // namespace epochgraph
