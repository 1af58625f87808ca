// The stored state of one stream. Sequencer snapshots and backups contain it.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "format/format_version.h"

namespace epochgraph::format {

// A block is this many events, and ends at a seq that is a multiple of it.
inline constexpr std::uint64_t kEventBlockSize = 1000;

// From `first_seq` on, the stream's records have no id that a drop up to `drop_number` has retired.
struct StoredEncodingChange {
  std::uint64_t first_seq = 0;
  std::uint32_t drop_number = 0;
};

// A hash is the low 32 bits of the XXH3 hash of an event's record. The encoding has the oldest
// version from 2 on that holds all of the fields that are not empty.
struct StoredStreamState {
  static constexpr FormatVersion kVersion = 4;

  std::uint64_t position = 0;
  std::optional<std::uint32_t> first_hash;
  // Consecutive, and the last is that of the event at `position`.
  std::vector<std::uint32_t> recent_hashes;
  // Since version 2. Releases 0.2.x stored the hash of each block's last event. They are ignored.
  std::vector<std::uint32_t> sampled_hashes;
  // Since version 3. A block's checksum is the hash of its events' hashes. They are consecutive,
  // and end with the last complete block.
  std::vector<std::uint32_t> block_checksums;
  // Since version 4. Over all events; absent if it is unknown or follows from `recent_hashes`.
  std::optional<std::uint64_t> sum;
  // Since version 4. Both fields ascend.
  std::vector<StoredEncodingChange> encoding_changes;

  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

}  // namespace epochgraph::format
