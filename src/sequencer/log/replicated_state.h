// The sequencers' state machine: a pure function of the log up to one epoch. Its encoding is the
// snapshot. A copy shares all large parts, and may be read on another thread.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "raft/messages.h"
#include "sequencer/admission/stream_state.h"
#include "sequencer/admission/window_budget.h"
#include "sequencer/log/copy_on_write_map.h"
#include "sequencer/log/epoch_entry.h"
#include "sequencer/requests/request_ids.h"

namespace epochgraph {

// Of the entry `payload`, which follows the position with `previous_hash`.
std::uint64_t compute_chain_hash(std::uint64_t previous_hash, std::string_view payload);

struct ReplicatedState {
  EpochPosition position;
  TimestampMs timestamp = 0;
  Epoch closed_epoch;
  Epoch horizon;
  CatalogPtr catalog;
  CopyOnWriteMap<StreamState> streams;
  CopyOnWriteMap<raft::SharedBytes> metadata;
  std::uint64_t metadata_bytes = 0;
  std::uint64_t stream_bytes = 0;  // An upper estimate of the encoding of `streams`.
  WindowUsage window_usage;
  std::uint32_t drop_number = 0;  // The result of find_last_reverted_drop for the schema.
  RequestIdLog request_ids;

  // `entry` is the decoded `payload`.
  void apply_entry(const EpochEntry& entry, std::string_view payload);
  // An unknown stream is at position 0.
  const StreamState& get_stream(std::string_view name) const;
  std::uint64_t get_window_budget() const;
  // No window of a stream is larger.
  std::size_t compute_window_limit() const;
  // The entry kBackupRequestTimeKey for a backup of this state, if it needs one.
  std::optional<MetadataUpdate> make_backup_request_time() const;
  // Without the catalog.
  std::uint64_t estimate_snapshot_bytes() const {
    return metadata_bytes + stream_bytes +
           request_ids.get_id_count() * sizeof(format::StoredRequestId);
  }

  // Passes the encoding to `write_part` in parts of about 1 MiB, until that fails.
  Status encode_in_parts(absl::FunctionRef<Status(std::string_view)> write_part) const;
  // `read_part` returns the encoding in parts of any size, and then nullopt.
  static Result<ReplicatedState> decode_in_parts(
      absl::FunctionRef<Result<std::optional<std::string>>()> read_part);
  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

}  // namespace epochgraph
