// The version prefix of a stored value.
//
// Version 1 has no prefix, and its first field is a varint. A later version starts with the bytes
// 0x80 0x00, a two-byte varint of zero that ByteWriter never produces, and then its number.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"
#include "format/cluster_version.h"

namespace epochgraph::format {

using FormatVersion = std::uint32_t;

void write_format_version(ByteWriter& writer, FormatVersion version);
// If the version exceeds `newest_version`, fails `reader` so that decode_from_string reports a
// newer format, and not corruption.
FormatVersion read_format_version(ByteReader& reader, FormatVersion newest_version);

// Log entries, sequencer snapshots and catalogs pass between nodes, and share their version.
inline constexpr FormatVersion kNewestReplicatedFormat = 5;
// The newest version of these that every node of a cluster at `cluster_version` reads.
constexpr FormatVersion select_replicated_format(ClusterVersion cluster_version) {
  return std::min(cluster_version, kNewestReplicatedFormat);
}

}  // namespace epochgraph::format
