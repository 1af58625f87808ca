// What a storage node's WAL says about the streams of an epoch. It travels as a slice, from cluster
// version 3 on and for every epoch with events. Only `backup recover` decodes it.
// Ownership: views point into the decoded bytes, or into the log entry.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "format/versioned_value.h"

namespace epochgraph {

// Stands in for a partition's id to name the position slice.
inline constexpr PartitionId kPositionSliceId{0xffff'fffe};

// The leader seals an epoch once its batches have this many bytes by count_position_bytes. That
// bounds the slice, which storage servers do not charge to their memory.
inline constexpr std::uint64_t kFullPositionSliceBytes = std::uint64_t{256} << 10;

// An upper bound of what a batch of `stream` adds to the position slice.
constexpr std::uint64_t count_position_bytes(std::string_view stream) {
  constexpr std::uint64_t kMaxBytesWithoutName = 20;
  return stream.size() + kMaxBytesWithoutName;
}

namespace format {

struct StoredLastEvent {
  std::string_view stream;
  std::uint64_t seq = 0;
  std::uint32_t hash = 0;
};

struct StoredPositionSlice {
  static constexpr std::uint32_t kPartitionsPerWord = 64;

  void mark_as_changed(PartitionId partition) {
    const std::size_t index = partition.value / kPartitionsPerWord;
    if (index >= changed_partition_bits.size()) changed_partition_bits.resize(index + 1);
    changed_partition_bits[index] |= std::uint64_t{1} << (partition.value % kPartitionsPerWord);
  }
  bool is_changed(PartitionId partition) const {
    const std::size_t index = partition.value / kPartitionsPerWord;
    return index < changed_partition_bits.size() &&
           ((changed_partition_bits[index] >> (partition.value % kPartitionsPerWord)) & 1) != 0;
  }

  // The partitions whose slice of the epoch is not empty, on any server.
  std::vector<std::uint64_t> changed_partition_bits;
  // Of streams with sequence numbers.
  std::vector<StoredLastEvent> last_events;
};

using VersionedPositionSlice = VersionedValue<StoredPositionSlice, 1>;

}  // namespace format
}  // namespace epochgraph
