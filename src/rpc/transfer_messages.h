// Bulk transfer of one epoch of a partition from a storage server, to a recovering replica.
// The receiver pulls numbered batches, one at a time, and repeats a request that got no
// answer. The source pins the epoch from the first request until kTransferLease after the last.
//
// From cluster version 4 on, several peers may send sections of one epoch, each section as a
// transfer of its own. The receiver first asks each peer for an offer, which pins an epoch.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"
#include "base/trailing_field.h"
#include "rpc/log_messages.h"
#include "rpc/message_types.h"

namespace epochgraph {

inline constexpr Duration kTransferLease = 20s;

// The numeric values are part of the wire format.
enum class TransferKind : std::uint8_t {
  kCheckpointAtHorizon,      // The source's oldest epoch that the cluster retains.
  kCheckpointAtClosedEpoch,  // Leaves more time before the log after it is trimmed.
  // From cluster version 5 on: the same without the rate limit, for a receiver that has fallen
  // behind the log although it buffered the epochs during its last copy.
  kUnpacedCheckpointAtClosedEpoch,
};

// See CheckpointSection. A `count` of 0 asks only for an offer. Otherwise
// TransferRequest::min_epoch is the exact epoch.
struct TransferSection {
  std::uint32_t index = 0;
  std::uint32_t count = 0;
};

// The source can send any epoch from `position` to `applied_epoch`.
struct TransferOffer {
  EpochPosition position;
  Epoch applied_epoch;
  std::uint64_t graph_bytes = 0;
};

struct TransferRequest {
  static constexpr MessageType kType = MessageType::kTransferRequest;
  std::uint64_t transfer_id = 0;  // Random.
  PartitionId partition;
  TransferKind kind = TransferKind::kCheckpointAtHorizon;
  Epoch min_epoch;
  std::uint64_t batch_number = 0;  // 0 starts the transfer. Acknowledges all earlier batches.
  bool is_receiving = false;       // A batch is arriving, so this request only renews the lease.
  TrailingField<TransferSection> section;
};

struct TransferBatch {
  static constexpr MessageType kType = MessageType::kTransferBatch;
  std::uint64_t transfer_id = 0;
  std::uint64_t batch_number = 0;
  EpochPosition position;
  bool is_last = false;
  std::uint64_t checksum = 0;  // XXH3 of `bytes`.
  std::string_view bytes;
};

// The source lacks the epoch, is busy, or no longer knows the transfer.
struct TransferRefusal {
  static constexpr MessageType kType = MessageType::kTransferRefusal;
  std::uint64_t transfer_id = 0;
};

// Answers a repeated request whose batch is still being produced, and a request for an offer.
struct TransferPending {
  static constexpr MessageType kType = MessageType::kTransferPending;
  std::uint64_t transfer_id = 0;
  TrailingField<TransferOffer> offer;
};

// Releases the pin before the lease ends.
struct TransferEnd {
  static constexpr MessageType kType = MessageType::kTransferEnd;
  static constexpr MessageType kChannel = TransferRequest::kType;
  std::uint64_t transfer_id = 0;
};

}  // namespace epochgraph
