// The sizes of replicas, and the claims of servers that share a file system. These messages are
// sent from kFourthClusterVersion on.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "base/trailing_field.h"
#include "resources/resource_headroom.h"
#include "rpc/message_types.h"

namespace epochgraph {

// What a copy of the replica takes on another server.
struct ReplicaSize {
  PartitionId partition;
  std::uint64_t memory_bytes = 0;
  std::uint64_t checkpoint_bytes = 0;
};

// From each storage server and sequencer to all sequencers, after each measurement.
struct CapacityReport {
  static constexpr MessageType kType = MessageType::kCapacityReport;
  bool is_sequencer = false;         // A server with both roles sends two reports.
  std::uint64_t file_system_id = 0;  // See DiskSpace.
  std::uint64_t claimed_bytes = 0;   // See DiskAccount.
  std::vector<ReplicaSize> replicas;
  std::uint64_t replicated_index_bytes = 0;  // The memory that all replicas of the server share.
  ResourceHeadroom headroom;  // Of a storage server, measured together with `replicas`.
};

// The leader's answer to the CapacityReport of a storage server whose file system is known.
struct NeighborClaims {
  static constexpr MessageType kType = MessageType::kNeighborClaims;
  std::uint64_t claimed_bytes = 0;  // Of the other servers on the file system.
  std::uint32_t storage_count = 0;  // Of those servers, the ones that have replicas.
  // From cluster version 5 on: LogAmplification::disk without the servers of the host that report
  // another file system.
  TrailingField<std::uint64_t> disk_amplification;
};

}  // namespace epochgraph
