// What a storage node's WAL says about the streams of an epoch. It travels as a slice: at cluster
// version 3 for every epoch with events, and later for every epoch that changes what it holds. Only
// `backup recover` decodes it.
// Ownership: views point into the decoded bytes, or into the log entry.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "format/sequencer_files.h"

namespace epochgraph {

// Stands in for a partition's id to name the position slice.
inline constexpr PartitionId kPositionSliceId{0xffff'fffe};

// The leader seals an epoch once its batches have this many bytes by count_position_bytes. That
// bounds the slice, which storage servers do not charge to their memory.
inline constexpr std::uint64_t kFullPositionSliceBytes = std::uint64_t{256} << 10;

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

  void encode(ByteWriter& writer) const {
    write_format_version(writer, version);
    encode_values(writer, changed_partition_bits, last_events);
    if (version >= 2) encode_values(writer, sums, offsets, metadata, is_partial);
  }
  void decode(ByteReader& reader) {
    version = read_format_version(reader, 2);
    decode_values(reader, changed_partition_bits, last_events);
    if (version < 2) return;
    decode_values(reader, sums, offsets, metadata, is_partial);
    if (sums.size() != last_events.size()) reader.mark_failed();
  }

  FormatVersion version = 1;  // 2 from cluster version 4 on.
  // The partitions whose slice of the epoch is not empty, on any server.
  std::vector<std::uint64_t> changed_partition_bits;
  // Of streams with sequence numbers.
  std::vector<StoredLastEvent> last_events;

  // The rest is since version 2.
  std::vector<std::optional<std::uint64_t>> sums;  // Of the streams of `last_events`.
  std::vector<StoredStreamPosition> offsets;       // Of Kafka sources and bulk loads.
  std::vector<StoredMetadataUpdate> metadata;      // Such as the anchors of those offsets.
  bool is_partial = false;  // The epoch changes further positions or metadata, as in a restore.
};

}  // namespace format
}  // namespace epochgraph
