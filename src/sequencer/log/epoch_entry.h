// The payload of one log entry: an epoch or, from cluster version 4 on, a close record.
//
// A close record repeats the epoch and the timestamp of the entry before it, and changes only the
// closed epoch. It is not part of the hash chain, and no storage server receives it.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "rpc/gateway_messages.h"

namespace epochgraph {

// Ownership: the views point into the entry's bytes.
struct LoggedBatch {
  // An entry has at most one such batch. Its records, from IndexBackfill or HubMerge, are no
  // events.
  bool is_backfill() const { return stream.empty(); }

  std::string_view stream;
  StreamKind kind = StreamKind::kSequence;
  std::uint64_t last_position = 0;
  std::string_view records;         // Only events that no earlier batch holds.
  std::string_view restored_state;  // Normally empty. Otherwise it replaces the StreamState.
};

// What the leader has charged some batches beyond their size; see BatchCost.
struct Surcharge {
  std::uint64_t memory_bytes = 0;
  std::uint64_t disk_bytes = 0;
};

struct EpochEntry {
  bool is_close_record(Epoch previous_epoch) const { return epoch == previous_epoch; }

  Epoch epoch;
  TimestampMs timestamp = 0;
  Epoch closed_epoch;
  Epoch horizon;
  std::optional<Catalog> catalog;
  std::vector<MetadataUpdate> metadata;
  std::vector<LoggedBatch> batches;
  Surcharge surcharge;                                // Stored from kFourthClusterVersion on.
  format::StoredRequestGroup request_group;           // Empty before kFourthClusterVersion.
  format::StoredWallTimeRequests wall_time_requests;  // Empty before kFifthClusterVersion.

  // As a format::StoredEpochEntry, in the newest version that `cluster_version` allows.
  void encode(ByteWriter& writer, ClusterVersion cluster_version = kNewestClusterVersion) const;
  void decode(ByteReader& reader);
};

}  // namespace epochgraph
