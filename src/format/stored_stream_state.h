// The stored state of one stream. Sequencer snapshots and backups contain it.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "format/format_version.h"

namespace epochgraph::format {

// The events whose seq is a multiple of this are sampled.
inline constexpr std::uint64_t kEventSampleInterval = 1000;

// A hash is the low 32 bits of the XXH3 hash of an event's record.
struct StoredStreamState {
  static constexpr FormatVersion kVersion = 3;

  std::uint64_t position = 0;
  std::optional<std::uint32_t> first_hash;
  // Both are consecutive, and end with the last such event at or before `position`.
  std::vector<std::uint32_t> recent_hashes;
  // Since version 2. The migration from version 1 takes them from `recent_hashes`.
  std::vector<std::uint32_t> sampled_hashes;
  // Since version 3, which is written only if there are any. A block is the kEventSampleInterval
  // events that end with a sampled one, and its checksum is the hash of their hashes. They are
  // consecutive, and end with the last complete block.
  std::vector<std::uint32_t> block_checksums;

  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

}  // namespace epochgraph::format
