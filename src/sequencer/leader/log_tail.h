// The uncommitted end of a leader's log: the sealed epochs, the open one, and the state that they
// lead to. Batches, commands and the leader's own plans all add to the open epoch.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "raft/messages.h"
#include "sequencer/admission/batch_queue.h"
#include "sequencer/admission/epoch_suppressions.h"
#include "sequencer/clock/epoch_clock.h"

namespace epochgraph {

struct WaitingRequest {
  RequestOrigin origin;
  std::string stream;  // Empty for a command.
  std::uint64_t skipped_count = 0;
  std::optional<ReplaySums> replay_sums;
  std::vector<std::uint32_t> suppressed_indexes;  // See SuppressionReport.
  bool has_request_outcomes = false;              // In the RequestQueue.
};

struct OpenEpoch {
  std::vector<AdmittedBatch> batches;
  std::vector<MetadataUpdate> metadata;
  std::optional<Catalog> catalog;
  std::vector<ServerId> voters;
  Epoch min_epoch;
  TimestampMs min_timestamp = 0;
  std::vector<WaitingRequest> requests;
  std::uint64_t byte_count = 0;
  std::uint64_t broadcast_byte_count = 0;  // An estimate of what slicing adds.
  MonotonicTime first_admission_time;
  std::uint64_t position_byte_count = 0;
  EpochSuppressions suppressions;
  format::StoredRequestGroup request_group;
  format::StoredRequestGroup wall_time_request_group;
};

struct SealedEpoch {
  raft::LogIndex index = 0;
  Epoch epoch;
  std::vector<WaitingRequest> requests;
  MonotonicTime seal_time;
};

struct LogTail {
  // `state` outlives this object.
  explicit LogTail(const ReplicatedState& state) : metadata(state) {}

  Epoch get_open_epoch() const { return std::max(last_epoch + 1, open.min_epoch); }
  const Catalog& get_open_catalog() const { return open.catalog ? *open.catalog : *catalog; }
  // Makes the open epoch log a catalog, and returns it.
  Catalog& edit_catalog() { return open.catalog ? *open.catalog : open.catalog.emplace(*catalog); }
  void add_metadata(std::vector<MetadataUpdate> updates);
  bool is_epoch_full() const;
  // See is_load_epoch.
  bool is_loading() const;
  // Fails if the state of epoch time would make an edge of `records` expire at a wrong time.
  Status check_record_times(std::string_view records, const Schema& schema) const;
  // Fails if a change to `schema` would bring back edges that queries hide by the time offset.
  Status check_ttl_changes(const Schema& schema) const;

  // These three are of the log's last entry, committed or not.
  Epoch last_epoch;
  EpochClock clock;
  CatalogPtr catalog;  // Valid once the leader is ready.

  std::deque<SealedEpoch> sealed;
  OpenEpoch open;
  PendingMetadata metadata;
};

}  // namespace epochgraph
