// The requests and replies of a bulk load, which are also the binary bodies under /v1/load.
//
// A load has a fixed number of shares, one for each loader process. Each loader begins the load,
// sends its runs, finishes its share, and then repeats the commit request until it reports
// kCommitted. Every request is idempotent, and may go to any gateway. Each that changes something
// takes `command_epoch`, so that a late copy leaves a later load alone.
#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/trailing_field.h"
#include "rpc/gateway_messages.h"
#include "rpc/load_command.h"

namespace epochgraph {

inline constexpr std::size_t kMaxLoadPositionCount = 4096;

// The body of PUT /v1/load.
struct LoadRequest {
  std::string stream;  // Names the load. The commit sets its position to the total row count.
  std::uint32_t share_count = 1;
  TrailingField<std::string> schema_json;  // See BeginLoad.
};

// The body of POST /v1/load/runs. Rows combine in the order of (number, index in `records`).
struct LoadRun {
  std::string stream;
  std::uint64_t number = 0;    // Unique in the load; the numbers need not be consecutive.
  std::uint64_t checksum = 0;  // compute_run_checksum
  std::string_view records;    // A record sequence of upserts.
  // The types whose ids come from --id-from. The build fails if an edge of one has two rows.
  TrailingField<std::vector<EdgeTypeId>> unique_edge_types;
};

inline std::uint64_t compute_run_checksum(std::uint64_t number, std::string_view records) {
  return XXH3_64bits_withSeed(records.data(), records.size(), number);
}

// The body of POST /v1/load/shares. All runs of the share have been acknowledged.
struct LoadShare {
  std::string stream;
  std::uint32_t index = 0;
  std::uint64_t run_count = 0;
  std::uint64_t row_count = 0;
  std::uint64_t checksum_sum = 0;            // Of its runs, modulo 2^64.
  TrailingField<std::string> record_stream;  // See FinishLoadShare.
};

// The body of POST /v1/load/commit.
struct LoadCommit {
  std::string stream;
  std::vector<StreamPosition> positions;  // Of further streams, set in the same epoch.
};

// The numeric values are part of the wire format.
enum class LoadPhase : std::uint8_t { kNone, kReceiving, kBuilding, kCommitting, kCommitted };

// The reply of GET /v1/load, PUT /v1/load and POST /v1/load/commit.
struct LoadStatus {
  LoadPhase phase = LoadPhase::kNone;
  std::string stream;
  std::uint32_t share_count = 0;
  std::vector<std::uint32_t> finished_shares;  // Ascending.
  // The most that a majority of the replicas of every partition has stored.
  std::uint64_t stored_run_count = 0;
  std::uint64_t stored_row_count = 0;
  std::uint32_t partition_count = 0;
  std::uint32_t built_partition_count = 0;  // By a majority of their replicas.
  Epoch commit_epoch;                       // From kCommitting on.
  std::vector<std::string> problems;        // One sentence for each, for the operator.
};

// The reply of GET /v1/load/runs: the runs that need not be sent again, ascending by number.
using StoredRun = format::StoredRun;

}  // namespace epochgraph
