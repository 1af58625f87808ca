// One record of a storage server's WAL: an epoch as one subscription delivered it.
// A record names its predecessor's position, so replay applies it to exactly those replicas that
// are at that position, and repeated records and the records of other replicas do no harm.
#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "format/position_slice.h"
#include "model/slicer.h"
#include "storage/replica.h"

namespace epochgraph::storage {

inline bool is_record_slice(const PartitionSlice& slice) {
  return slice.partition != kPositionSliceId;
}

inline bool has_records(const DeliveredEpoch& epoch) {
  return std::ranges::any_of(epoch.slices, is_record_slice);
}

struct LoggedEpoch {
  std::vector<PartitionId> partitions;  // Sorted. Those without a slice have an empty one.
  Epoch horizon;                        // Lets replay release old versions as it proceeds.
  DeliveredEpoch epoch;

  // False for the commit of a bulk load, which replaces the replica instead of changing it.
  bool is_next_epoch_of(const Replica& replica) const {
    return follows_replica(replica) && !commits_load();
  }
  bool is_load_commit_of(const Replica& replica) const {
    return commits_load() && follows_replica(replica);
  }
  bool commits_load() const {
    return epoch.catalog && epoch.catalog->load &&
           epoch.catalog->load->commit_epoch == epoch.position.epoch;
  }
  bool follows_replica(const Replica& replica) const {
    return follows_position(replica.get_id(), replica.get_position());
  }
  bool follows_position(PartitionId partition, const EpochPosition& position) const {
    return position == epoch.previous && std::ranges::binary_search(partitions, partition);
  }
  std::string_view find_slice(PartitionId partition) const {
    const auto slice = std::ranges::find(epoch.slices, partition, &PartitionSlice::partition);
    return slice == epoch.slices.end() ? std::string_view() : slice->records;
  }
};

// A decoded WAL record together with the bytes that its slices point into.
struct PendingEpoch {
  std::unique_ptr<std::string> bytes;
  LoggedEpoch record;
  WalPosition wal_position;    // Directly after the record.
  MonotonicTime enqueue_time;  // Set by EpochApplier.
};

// The bytes are a format::StoredWalRecord.
std::string encode_logged_epoch(const LoggedEpoch& record);
Result<PendingEpoch> decode_logged_epoch(std::string bytes, WalPosition wal_position);

}  // namespace epochgraph::storage
