// What a sequencer stores. docs/formats.md says how to change a stored struct.
// Ownership: views point into the decoded bytes, or into the value that was converted.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "format/stored_catalog.h"
#include "format/stored_stream_state.h"

namespace epochgraph::format {

struct StoredVote {
  ServerId member;
  std::uint64_t nonce = 0;
};

struct StoredHardState {
  std::uint64_t term = 0;
  std::optional<StoredVote> voted_for;
  bool may_begin_log = false;
};

// The file `state`.
struct StoredStateFile {
  StoredHardState hard_state;
  bool is_trusted = false;
};

// The file `clock`: during the boot `boot_id`, the time is the host's uptime plus `offset_ms`.
struct StoredClockFile {
  std::string boot_id;
  std::int64_t offset_ms = 0;
  std::int64_t time_ms = 0;  // When the file was written.
};

// One record of the directory `log`.
struct StoredLogRecord {
  std::uint64_t term = 0;
  std::vector<ServerId> voters;
  // A StoredEpochEntry. The hash chain covers these bytes, so no migration rewrites them.
  std::string_view payload;
};

// The first chunk of a file `snapshot-INDEX`. Since version 2, further chunks continue `state`.
struct StoredSnapshotFile {
  std::uint64_t index = 0;
  std::uint64_t term = 0;
  std::vector<ServerId> voters;
  std::string_view state;  // See StoredStateHeader.
};

struct StoredMetadataUpdate {
  std::string_view key;
  std::optional<std::string_view> value;
};

struct StoredBatch {
  std::string_view stream;
  std::uint8_t kind = 0;
  std::uint64_t last_position = 0;
  std::string_view records;
  std::string_view restored_state;  // Empty, or a StoredStreamState.
};

// Follows a version prefix. From version 4 on, a StoredSurcharge follows it, and then a
// StoredRequestGroup and, from version 5 on, a StoredWallTimeRequests. The entry ends where the
// rest of these two is empty.
struct StoredEpochEntry {
  Epoch epoch;
  std::int64_t timestamp_ms = 0;
  Epoch closed_epoch;
  Epoch horizon;
  std::optional<StoredCatalog> catalog;
  std::vector<StoredMetadataUpdate> metadata;
  std::vector<StoredBatch> batches;
};

struct StoredSurcharge {
  std::uint64_t memory_bytes = 0;
  std::uint64_t disk_bytes = 0;
};

// The replicated state is a version prefix, which equals that of `catalog`, then this header, the
// number of streams, each stream's name and StoredStreamState, and a StoredMetadata. Names and keys
// are sorted. Versions 1 and 2 have the same fields. From version 4 on, any number of
// StoredRequestGroup end it. From version 5 on, the StoredTimeRange list of the forgotten requests
// precedes them, and each follows a bool that is true for a group of a StoredWallTimeRequests.
struct StoredStateHeader {
  StoredCatalog catalog;
  Epoch epoch;
  std::uint64_t chain_hash = 0;
  std::int64_t timestamp_ms = 0;
  Epoch closed_epoch;
  Epoch horizon;
};

struct StoredStreamPosition {
  std::string_view stream;
  std::uint64_t position = 0;
};

struct StoredTrimmedEpoch {
  Epoch epoch;
  std::uint64_t chain_hash = 0;
  std::int64_t timestamp_ms = 0;
  std::vector<StoredCatalog> catalog;  // At most one: in a file's first epoch, and after a change.
  std::vector<StoredStreamPosition> positions;
  std::vector<StoredMetadataUpdate> metadata;
};

// A file `history-EPOCH`. The first of `epochs` has no positions or metadata, and the last is
// EPOCH.
struct StoredHistoryFile {
  std::vector<StoredTrimmedEpoch> epochs;
  // The values at the first epoch of what the others change.
  std::vector<StoredStreamPosition> initial_positions;
  std::vector<StoredMetadataUpdate> initial_metadata;
};

struct StoredMetadata {
  std::vector<std::pair<std::string_view, std::string_view>> entries;
  std::uint64_t byte_count = 0;
};

}  // namespace epochgraph::format
