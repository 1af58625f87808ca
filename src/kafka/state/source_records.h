// The replicated state of sources: records in the sequencers' metadata, and stream positions.
// The stream NAME/PARTITION has the position of the next offset to read.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/freshness/source_watermark.h"
#include "gateway/view/epoch_timeline.h"
#include "kafka/state/source_definition.h"

namespace epochgraph {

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
  // "latest" as of the first PUT, or a given offset. Absent before. It is also the offset
  // after a message that `source skip` has passed, until the position reaches that.
  std::optional<PartitionOffsets> earliest_offsets;
  std::optional<LogDivergence> divergence;

  bool operator==(const TopicBinding&) const = default;
};

// The saved state of one topic partition. Version 0.1.0 has no anchors.
struct PartitionCursor {
  std::int64_t position = 0;
  std::optional<PartitionAnchor> anchor;

  // The anchor of `start_offset`, if that is `position` or follows it by one skipped message.
  std::optional<PartitionAnchor> find_anchor(std::int64_t start_offset) const;
};

// A source has observed no delete.retention.ms.
inline constexpr std::int64_t kUnknownRetentionMs = INT64_MAX;

// The fields of SourceState that decide whether a tombstone may have expired unread.
struct CatchUpState {
  std::optional<TimestampMs> caught_up_time;
  std::int64_t min_tombstone_retention_ms = kUnknownRetentionMs;
};

struct SourceState {
  std::string name;
  SourceDefinition definition;
  SourceLease lease;
  SourceProgress progress;
  TopicBinding binding;
  // The wall time at which the source last caught up, or began to read. Compaction keeps each
  // unread tombstone of an applied message for the topic's delete.retention.ms from then on. Absent
  // before the first batch, and in the state of release 0.3.0.
  std::optional<TimestampMs> caught_up_time;
  // The lowest delete.retention.ms that was observed since then, or 0 after a halt for an expired
  // tombstone. Raising the setting restores no tombstone.
  std::int64_t min_tombstone_retention_ms = kUnknownRetentionMs;

  bool is_handover_requested() const { return progress.handover_token == lease.token; }
};

// Fails with kHaltCode if `actual` differs in an id that `expected` knows.
Status compare_identities(std::string_view topic, const TopicIdentity& expected,
                          const TopicIdentity& actual);

std::string make_definition_key(std::string_view name);
// These outlive the source, as its stream positions do.
std::string make_binding_key(std::string_view name);
std::string make_caught_up_time_key(std::string_view name);
std::string make_tombstone_retention_key(std::string_view name);
std::string make_value_rules_key(std::string_view name);
std::string make_anchor_key(std::string_view name, std::size_t partition);
std::string make_stream_name(std::string_view name, std::size_t partition);

std::string encode_definition(const SourceDefinition& definition);
// Accepts the formats of all releases.
Result<SourceDefinition> decode_definition(std::string_view bytes);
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
// Also of a deleted source. A name without a record has the rules of release 0.3.0.
Result<ValueRules> read_value_rules(const EpochTimeline& timeline, std::string_view name);
// Stores the rules that `requested` has, and keeps the name's others. Fails with kInvalidRequest if
// it has any below cluster version 5, where the result is empty.
Result<std::vector<MetadataUpdate>> make_value_rule_updates(const EpochTimeline& timeline,
                                                            std::string_view name,
                                                            const ValueRules& requested,
                                                            bool is_new_name);
Result<std::vector<PartitionCursor>> read_cursors(const EpochTimeline& timeline,
                                                  std::string_view name);
// The source's anchors as text, for the field `anchors` of a backup's definition.
std::string export_anchors(const EpochTimeline& timeline, std::string_view name);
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
