// The cluster version says which formats the nodes may send to each other and put into the log.
// It is part of the catalog. The sequencer leader raises it once every node supports a higher one,
// and it never decreases (docs/formats.md).
#pragma once

#include <cstdint>

namespace epochgraph {

using ClusterVersion = std::uint32_t;

// Release 0.1.0, whose log entries, snapshots and catalogs carry no format version.
inline constexpr ClusterVersion kFirstClusterVersion = 1;
// The first with the formats of release 0.2.1; release 0.2.0 has the version 2.
inline constexpr ClusterVersion kThirdClusterVersion = 3;
// The first with the formats of release 0.3.0.
inline constexpr ClusterVersion kFourthClusterVersion = 4;
// The first with the formats of release 0.3.1.
inline constexpr ClusterVersion kFifthClusterVersion = 5;
// The highest that this build supports, and that of a cluster that it creates.
inline constexpr ClusterVersion kNewestClusterVersion = kFifthClusterVersion;

struct VersionRange {
  ClusterVersion oldest = 0;
  ClusterVersion newest = 0;
  bool operator==(const VersionRange&) const = default;
};

}  // namespace epochgraph
