// A source's quarantine: the messages that it has passed without applying them. A skipped message
// is listed by its offset and error code. Releases up to 0.2.1 also stored values and anomalies,
// which stay readable until the quarantine is cleared. No message is ever applied from it.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "gateway/view/metadata_table.h"
#include "kafka/state/halt_cause.h"

namespace epochgraph {

// What a mapping reads of a message besides the bytes of its value.
struct MappingInputs {
  TimestampMs timestamp = 0;
  bool is_tombstone = false;
  std::optional<std::string> key;
};

struct QuarantinedMessage {
  std::int32_t partition = 0;
  std::int64_t offset = 0;
  std::string cause;             // Of a skipped message, the name of its error code.
  std::uint64_t value_size = 0;  // Larger than `value` if that is truncated.
  std::string value;
  std::optional<MappingInputs> mapping_inputs;

  // Whether only the first three fields are set.
  bool is_skipped() const;
};

struct SkippedMessage {
  std::int64_t offset = 0;
  ErrorCode code = ErrorCode::kInvalidEvent;
};

std::string make_quarantine_prefix(std::string_view name);
// Sorts by partition, then offset.
std::string make_quarantine_key(std::string_view name, std::int64_t partition, std::int64_t offset);
// Accepts the formats of all releases.
Result<QuarantinedMessage> decode_quarantined_message(std::string_view bytes);
MetadataUpdate make_skip_update(std::string_view name, MessagePosition position, ErrorCode code);
std::vector<MetadataUpdate> make_quarantine_removals(const MetadataTable& metadata,
                                                     std::string_view name);

// Includes the skipped messages that are not listed.
std::int64_t count_quarantined_messages(const MetadataTable& metadata, std::string_view name);
std::vector<std::string> read_anomalies(const MetadataTable& metadata, std::string_view name);

// Lists the messages that one consumer skips, and only counts those beyond the limits.
class SkipRecorder {
 public:
  static constexpr std::int64_t kMaxListedCount = 10'000;

  // `metadata` has every batch of the earlier consumers.
  SkipRecorder(const MetadataTable& metadata, std::string name);

  // The updates that the batch of `messages` carries. Call it in the order of the batches.
  std::vector<MetadataUpdate> record_messages(std::size_t partition,
                                              std::span<const SkippedMessage> messages,
                                              bool has_metadata_space);

 private:
  std::string name_;
  std::int64_t listed_count_;
  std::map<std::string, std::int64_t> unlisted_counts_;  // By the key of a partition.
};

}  // namespace epochgraph
