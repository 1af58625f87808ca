// The replicated state of sources: records in the sequencers' metadata, and stream positions.
// The stream NAME/PARTITION has the position of the next offset to read.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "api/kafka/invalid_counts.h"
#include "api/kafka/source_definition.h"
#include "gateway/view/epoch_timeline.h"
#include "gateway/view/source_watermark.h"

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

// What a mapping reads of a message besides the bytes of its value.
struct MappingInputs {
  TimestampMs timestamp = 0;
  bool is_tombstone = false;
  std::optional<std::string> key;
};

struct QuarantinedMessage {
  std::int32_t partition = 0;
  std::int64_t offset = 0;
  std::string cause;
  std::uint64_t value_size = 0;  // Larger than `value` if that is truncated.
  std::string value;
  std::optional<MappingInputs> mapping_inputs;
  // The next offset of each partition in the merged order. Empty with a mapping, and before cluster
  // version 3.
  PartitionOffsets merge_offsets;
  // With merge_offsets: sum_other_positions() plus read_skip_count(), at an epoch before the
  // message was saved. Neither decreases, so an equal sum shows that both are unchanged.
  std::uint64_t other_position_sum = 0;
};

// Each kind has its own quota of saved anomalies. Of two for one message, the later kind is kept.
enum class AnomalyKind : std::uint8_t {
  kUnprovenOrder,
  kContradictedOrder,  // Against the timestamps.
  kDroppedUpsert,
  kSkippedTombstone,
  kUndecidedCondition,
  kPartialUpsert,
};

// A message whose effect on the graph may not be the one that its producer intended.
struct SourceAnomaly {
  std::string description;  // Quotes no value of a message.
  AnomalyKind kind = AnomalyKind::kUnprovenOrder;
};

// The last message before a partition's position. If the partition still has this message, then it
// is the log that the position refers to.
struct PartitionAnchor {
  std::int64_t offset = 0;
  std::int32_t leader_epoch = -1;
  std::uint64_t fingerprint = 0;  // Of the timestamp and the value.
  bool is_last = true;            // False if the position may be a few messages later.
};

// A partition's log was found not to lead to `offset`, whatever it holds by now.
struct LogDivergence {
  std::uint64_t partition = 0;
  std::int64_t offset = 0;
  std::string cause;

  bool operator==(const LogDivergence&) const = default;
};

// What a consumer has learned about the topic to which a source's positions belong.
struct TopicBinding {
  TopicIdentity identity;
  // Where each partition starts while it has no position: "earliest" as of the first contact,
  // "latest" as of the first PUT, or a given offset. Absent before.
  std::optional<PartitionOffsets> earliest_offsets;
  std::optional<LogDivergence> divergence;

  bool operator==(const TopicBinding&) const = default;
};

// The saved state of one topic partition. Version 0.1.0 has no anchors.
struct PartitionCursor {
  std::int64_t position = 0;
  std::optional<PartitionAnchor> anchor;
  SavedInvalidCounts invalid_counts;
};

// Identifies one invocation of a client, which may send its request to several gateways.
struct CommandIdentity {
  std::uint64_t id = 0;  // Random. 0 for a request without an identity.
  // In a request, a committed epoch from before its first copy was sent. In the record of a
  // source's last command, the newest epoch when that was submitted.
  Epoch epoch;
};

struct SourceState {
  std::string name;
  SourceDefinition definition;
  SourceLease lease;
  SourceProgress progress;
  TopicBinding binding;

  bool is_handover_requested() const { return progress.handover_token == lease.token; }
};

inline constexpr std::string_view kQuarantinePrefix = "source/quarantine/";

// In a halt cause, the text after this marker may quote a message's values.
inline constexpr std::string_view kInvalidMessageMarker = " is invalid";

// For logs, and for tokens without the role admin.
std::string_view remove_message_values(std::string_view halt_cause);

std::string make_definition_key(std::string_view name);
std::string make_progress_key(std::string_view name);
// These outlive the source, as its stream positions do.
std::string make_binding_key(std::string_view name);
std::string make_anchor_key(std::string_view name, std::size_t partition);
std::string make_command_key(std::string_view name);
std::string make_skip_count_key(std::string_view name);
std::string make_invalid_counts_prefix(std::string_view name);
std::string make_invalid_counts_key(std::string_view name, std::size_t partition);
std::string make_quarantine_prefix(std::string_view name);
// Sorts by partition, then offset.
std::string make_quarantine_key(std::string_view name, std::int64_t partition, std::int64_t offset);
std::string make_anomaly_prefix(std::string_view name);
std::string make_anomaly_key(std::string_view name, std::size_t partition, std::int64_t offset);
std::string make_stream_name(std::string_view name, std::size_t partition);
// Its position is the number of messages that were applied from the quarantine.
std::string make_replay_stream_name(std::string_view name);

std::string encode_definition(const SourceDefinition& definition);
// Also accepts the format of version 0.1.0.
Result<SourceDefinition> decode_definition(std::string_view bytes);
std::string encode_quarantined_message(const QuarantinedMessage& message);
// Also accepts the format of version 0.1.0.
Result<QuarantinedMessage> decode_quarantined_message(std::string_view bytes);
// The updates that store `source.progress`, and its watermark if the source counts toward age_ms.
std::vector<MetadataUpdate> make_progress_updates(const SourceState& source);
// The updates that store `source`, except its binding.
std::vector<MetadataUpdate> make_put_updates(const SourceState& source);

// The functions below read the newest committed epoch of `timeline`.
std::vector<std::string> list_source_names(const EpochTimeline& timeline);
// Fails with kNotFound.
Result<SourceState> read_source(const EpochTimeline& timeline, const std::string& name);
// Also of a deleted source. Empty if there is none.
Result<TopicBinding> read_binding(const EpochTimeline& timeline, std::string_view name);
Result<std::vector<PartitionCursor>> read_cursors(const EpochTimeline& timeline,
                                                  std::string_view name);
// The source's anchors as text, for the field `anchors` of a backup's definition.
std::string export_anchors(const EpochTimeline& timeline, std::string_view name);
std::int64_t count_quarantined_messages(const EpochTimeline& timeline, std::string_view name);
std::vector<SourceAnomaly> read_anomalies(const EpochTimeline& timeline, std::string_view name);
// Of the streams that are not those of source `name`. See rpc/replay_guard.h.
std::uint64_t sum_other_positions(const EpochTimeline& timeline, std::string_view name);
// The number of PUTs of source `name` that had a mapping, or a start past the saved offsets. After
// one, the topic no longer shows which events the source has applied.
std::uint64_t read_skip_count(const EpochTimeline& timeline, std::string_view name);
// Holds while the lease of source `name` stays as it is, or stays absent.
MetadataCondition make_lease_condition(const EpochTimeline& timeline, std::string_view name);

// Ends with the last partition whose position at `epoch` is not 0.
PartitionOffsets read_positions(const EpochTimeline& timeline, std::string_view name, Epoch epoch);
// 0 for a partition beyond `offsets`.
std::int64_t get_offset(const PartitionOffsets& offsets, std::size_t partition);
// The offsets at which consumption continues from `positions`. It never moves backwards.
PartitionOffsets compute_next_offsets(const SourceState& source, PartitionOffsets positions);
// The number of offsets from `next_offsets` to `end_offsets`.
std::int64_t compute_lag(const PartitionOffsets& next_offsets, const PartitionOffsets& end_offsets);

}  // namespace epochgraph
