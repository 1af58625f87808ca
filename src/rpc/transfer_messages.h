// Bulk transfer of one epoch of a partition from a storage server, to a recovering replica.
// The first request makes the source pin an epoch and offer it, with all later ones. The receiver
// then names the epoch and pulls sections in increasing order, each as numbered batches within a
// window. It repeats a request that got no answer. The pin lasts until kTransferLease after the
// last request.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"
#include "rpc/log_messages.h"

namespace epochgraph {

inline constexpr Duration kTransferLease = 20s;
inline constexpr std::uint64_t kTransferWindowSize = 6;  // In batches.

// The numeric values are part of the wire format.
enum class TransferKind : std::uint8_t {
  kCheckpointAtHorizon,      // The source's oldest epoch that the cluster retains.
  kCheckpointAtClosedEpoch,  // Leaves more time before the log after it is trimmed.
};

struct TransferRequest {
  static constexpr MessageType kType = 120;
  std::uint64_t transfer_id = 0;  // Random.
  PartitionId partition;
  TransferKind kind = TransferKind::kCheckpointAtHorizon;
  Epoch min_epoch;  // With a section, the exact epoch.
  std::uint32_t section_index = 0;
  std::uint32_t section_count = 0;     // 0 asks only for an offer.
  std::uint64_t batch_number = 0;      // Acknowledges all earlier batches of the section.
  std::uint64_t end_batch_number = 0;  // The source may send the batches below it.
  bool is_batch_missing = false;       // `batch_number` has timed out, and no batch is arriving.
};

struct TransferBatch {
  static constexpr MessageType kType = 121;
  std::uint64_t transfer_id = 0;
  std::uint32_t section_index = 0;
  std::uint64_t batch_number = 0;
  bool is_last = false;
  std::uint64_t checksum = 0;  // XXH3 of `bytes`.
  std::string_view bytes;
};

// The source lacks the epoch, is busy, or no longer knows the transfer.
struct TransferRefusal {
  static constexpr MessageType kType = 122;
  std::uint64_t transfer_id = 0;
};

// Answers the first request, and each one that reports a missing batch.
struct TransferPending {
  static constexpr MessageType kType = 124;
  std::uint64_t transfer_id = 0;
  EpochPosition position;  // The source offers the epochs from it to `applied_epoch`.
  Epoch applied_epoch;
  std::uint64_t graph_bytes = 0;
};

// Releases the pin before the lease ends.
struct TransferEnd {
  static constexpr MessageType kType = 123;
  static constexpr MessageType kChannel = TransferRequest::kType;
  std::uint64_t transfer_id = 0;
};

}  // namespace epochgraph
