// What a storage node stores, apart from the items of a checkpoint
// (graph/checkpoint/checkpoint_format.h). docs/formats.md says how to change a stored struct.
// Ownership: views point into the decoded bytes, or into the value that was converted.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "format/stored_catalog.h"

namespace epochgraph::format {

struct StoredEpochPosition {
  Epoch epoch;
  std::uint64_t chain_hash = 0;
};

struct StoredSlice {
  PartitionId partition;
  std::string_view records;
};

struct StoredWalEpoch {
  StoredEpochPosition previous;
  StoredEpochPosition position;
  std::int64_t timestamp_ms = 0;
  bool is_digest_epoch = false;
  std::optional<StoredCatalog> catalog;
  std::vector<StoredSlice> slices;
};

// One record of the WAL.
struct StoredWalRecord {
  std::vector<PartitionId> partitions;
  Epoch horizon;
  StoredWalEpoch epoch;
};

// The file `topology`.
struct StoredTopologyFile {
  Epoch catalog_epoch;
  StoredTopology topology;
};

// The first chunk of a checkpoint file.
struct StoredCheckpointHeader {
  PartitionId partition;
  StoredEpochPosition position;
};

}  // namespace epochgraph::format
