// The messages that carry the runs of a bulk load to storage servers, outside the log. A sender
// repeats a request that gets no answer. Each names its load by StoredLoad::begin_epoch.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "format/stored_load.h"
#include "rpc/message_types.h"

namespace epochgraph {

// Appends `piece`, and its checksum unless it is empty, to a part with `header` and `bytes`.
void append_run_piece(std::string_view piece, format::RunPartHeader& header, std::string& bytes);
// Returns the non-empty `piece` without its checksum, or nullopt if it is corrupt.
std::optional<std::string_view> verify_run_piece(std::string_view piece, std::uint64_t run_number);

struct DeliveredRunPart {
  PartitionId partition;  // Or kReplicatedSliceId.
  format::RunPartHeader header;
  std::string_view bytes;  // The pieces, in the order of their buckets.
};

// From a gateway: the parts of one run for all replicas of the server, and the replicated part.
struct RunDelivery {
  static constexpr MessageType kType = MessageType::kRunDelivery;
  std::uint64_t request_id = 0;
  Epoch begin_epoch;
  std::vector<DeliveredRunPart> parts;
};

struct RunReceipt {
  static constexpr MessageType kType = MessageType::kRunReceipt;
  std::uint64_t request_id = 0;
  std::optional<Error> error;  // Absent if all parts are durable.
};

struct LoadReportRequest {
  static constexpr MessageType kType = MessageType::kLoadReportRequest;
  std::uint64_t request_id = 0;
  Epoch begin_epoch;
  bool includes_runs = false;
};

struct ReplicaLoadReport {
  PartitionId partition;
  format::RunTotals stored;
  std::optional<std::uint64_t> state_hash;  // Present once the partition is built.
  std::optional<Error> error;               // Why it cannot be built.
};

// Empty if the server does not know the load, or has not opened its files.
struct LoadReport {
  static constexpr MessageType kType = MessageType::kLoadReport;
  std::uint64_t request_id = 0;
  std::vector<ReplicaLoadReport> replicas;
  std::vector<format::StoredRun> runs;  // Those of which the server has all its parts.
};

// From a storage server that lacks runs of a sealed load, to a peer.
struct RunRepairRequest {
  static constexpr MessageType kType = MessageType::kRunRepairRequest;
  std::uint64_t request_id = 0;
  Epoch begin_epoch;
  PartitionId partition;
  std::vector<std::uint64_t> stored_numbers;  // Ascending.
};

struct RunRepairReply {
  static constexpr MessageType kType = MessageType::kRunRepairReply;
  std::uint64_t request_id = 0;
  std::vector<DeliveredRunPart> parts;  // Empty if the peer has no other run.
};

}  // namespace epochgraph
