// The replicated state of sources: records in the sequencers' metadata, and stream positions.
// The stream NAME/PARTITION has the position of the next offset to read.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "api/kafka/source_definition.h"
#include "gateway/epoch_timeline.h"
#include "gateway/source_watermark.h"

namespace epochgraph {

// Names the consumer of a source. Every write that concerns the source is conditional on this
// record, and a PUT, a DELETE, a takeover and a halt each replace it, which fences the previous
// consumer. It exists exactly while the source does.
struct SourceLease {
  ServerId gateway;
  std::uint64_t token = 0;  // Random, so that no value recurs.
  std::string halt_cause;   // Not empty if the source is halted.
};

// The consumer's heartbeat.
struct SourceProgress {
  std::uint64_t heartbeat_id = 0;  // Random.
  SourceWatermark watermark;
  PartitionOffsets end_offsets;   // As last reported by the brokers.
  std::string error;              // Why the consumer is retrying; empty if it is not.
  bool has_client_error = false;  // Another gateway may succeed where this one fails.
  // The token of a lease whose gateway is stopping, and asks the others to take it over.
  std::optional<std::uint64_t> handover_token;
};

struct QuarantinedMessage {
  std::int32_t partition = 0;
  std::int64_t offset = 0;
  std::string cause;
  std::uint64_t value_size = 0;  // Larger than `value` if that is truncated.
  std::string value;
};

struct SourceState {
  std::string name;
  SourceDefinition definition;
  SourceLease lease;
  SourceProgress progress;

  bool is_handover_requested() const { return progress.handover_token == lease.token; }
};

inline constexpr std::string_view kQuarantinePrefix = "source/quarantine/";

std::string make_definition_key(std::string_view name);
std::string make_progress_key(std::string_view name);
// Outlives the source, as its stream positions do.
std::string make_topic_key(std::string_view name);
std::string make_quarantine_prefix(std::string_view name);
// Sorts by partition, then offset.
std::string make_quarantine_key(std::string_view name, std::int64_t partition, std::int64_t offset);
std::string make_stream_name(std::string_view name, std::size_t partition);

// The functions below read the newest committed epoch of `timeline`.
std::vector<std::string> list_source_names(const EpochTimeline& timeline);
// Fails with kNotFound.
Result<SourceState> read_source(const EpochTimeline& timeline, const std::string& name);
std::int64_t count_quarantined_messages(const EpochTimeline& timeline, std::string_view name);
// Holds while the lease of source `name` stays as it is, or stays absent.
MetadataCondition make_lease_condition(const EpochTimeline& timeline, std::string_view name);

// Ends with the last partition whose position at `epoch` is not 0.
PartitionOffsets read_positions(const EpochTimeline& timeline, std::string_view name, Epoch epoch);
// 0 for a partition beyond `offsets`.
std::int64_t get_offset(const PartitionOffsets& offsets, std::size_t partition);
// The offsets at which consumption continues from `positions`. It never moves backwards.
PartitionOffsets compute_next_offsets(const SourceDefinition& definition,
                                      PartitionOffsets positions);
// The number of offsets from `next_offsets` to `end_offsets`.
std::int64_t compute_lag(const PartitionOffsets& next_offsets, const PartitionOffsets& end_offsets);

}  // namespace epochgraph
