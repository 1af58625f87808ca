#include "kafka/reader/quarantine.h"

#include <algorithm>

#include "gateway/freshness/source_watermark.h"

namespace epochgraph {
namespace {

constexpr char kSecondQuarantineVersion = 2;
constexpr char kThirdQuarantineVersion = 3;

struct QuarantinedMessageVersion1 {
  std::int32_t partition = 0;
  std::int64_t offset = 0;
  std::string cause;
  std::uint64_t value_size = 0;
  std::string value;
};

// Release 0.2.1 used the last two fields to replay the message.
struct QuarantinedMessageVersion3 {
  QuarantinedMessage message;
  std::vector<std::int64_t> merge_offsets;
  std::uint64_t other_position_sum = 0;
};

enum class AnomalyKind : std::uint8_t {};

struct SourceAnomaly {
  std::string description;  // Quotes no value of a message.
  AnomalyKind kind{};
};

std::string make_anomaly_prefix(std::string_view name) {
  return fmt::format("source/anomaly/{}/", name);
}

std::string make_unlisted_count_prefix(std::string_view name) {
  return fmt::format("source/unlisted-skips/{}/", name);
}

std::map<std::string, std::int64_t> read_unlisted_counts(const MetadataTable& metadata,
                                                         std::string_view name) {
  std::map<std::string, std::int64_t> counts;
  for (const auto& [key, value] : metadata.find_entries(make_unlisted_count_prefix(name))) {
    if (const auto count = decode_source_record<std::int64_t>(value)) counts[key] = *count;
  }
  return counts;
}

std::int64_t count_listed_messages(const MetadataTable& metadata, std::string_view name) {
  return std::ranges::distance(metadata.find_entries(make_quarantine_prefix(name)));
}

}  // namespace

bool QuarantinedMessage::is_skipped() const {
  return cause == get_error_name(ErrorCode::kInvalidEvent) ||
         cause == get_error_name(ErrorCode::kLimitExceeded);
}

std::string make_quarantine_prefix(std::string_view name) {
  return fmt::format("source/quarantine/{}/", name);
}

std::string make_quarantine_key(std::string_view name, std::int64_t partition,
                                std::int64_t offset) {
  return fmt::format("{}{:08x}{:016x}", make_quarantine_prefix(name), partition, offset);
}

Result<QuarantinedMessage> decode_quarantined_message(std::string_view bytes) {
  if (bytes.starts_with(kThirdQuarantineVersion)) {
    const auto record = decode_from_string<QuarantinedMessageVersion3>(bytes.substr(1));
    RETURN_IF_ERROR(record);
    return record->message;
  }
  if (bytes.starts_with(kSecondQuarantineVersion))
    return decode_from_string<QuarantinedMessage>(bytes.substr(1));
  const auto old = decode_source_record<QuarantinedMessageVersion1>(bytes);
  RETURN_IF_ERROR(old);
  return QuarantinedMessage{old->partition, old->offset, old->cause, old->value_size, old->value};
}

MetadataUpdate make_skip_update(std::string_view name, MessagePosition position, ErrorCode code) {
  const QuarantinedMessage message{static_cast<std::int32_t>(position.partition), position.offset,
                                   std::string(get_error_name(code))};
  return {make_quarantine_key(name, message.partition, message.offset),
          kSecondQuarantineVersion + encode_to_string(message)};
}

std::vector<MetadataUpdate> make_quarantine_removals(const MetadataTable& metadata,
                                                     std::string_view name) {
  std::vector<MetadataUpdate> updates;
  // Releases up to 0.2.1 counted recent invalid messages under the last prefix.
  for (const std::string& prefix :
       {make_quarantine_prefix(name), make_unlisted_count_prefix(name), make_anomaly_prefix(name),
        fmt::format("source/invalid/{}/", name)}) {
    for (const auto& [key, value] : metadata.find_entries(prefix)) updates.push_back({key});
  }
  return updates;
}

std::int64_t count_quarantined_messages(const MetadataTable& metadata, std::string_view name) {
  std::int64_t total_count = count_listed_messages(metadata, name);
  for (const auto& [key, count] : read_unlisted_counts(metadata, name)) total_count += count;
  return total_count;
}

std::vector<std::string> read_anomalies(const MetadataTable& metadata, std::string_view name) {
  std::vector<std::string> descriptions;
  for (const auto& [key, value] : metadata.find_entries(make_anomaly_prefix(name))) {
    const Result<SourceAnomaly> anomaly = decode_source_record<SourceAnomaly>(value);
    descriptions.push_back(anomaly ? anomaly->description : anomaly.get_error().message);
  }
  return descriptions;
}

SkipRecorder::SkipRecorder(const MetadataTable& metadata, std::string name)
    : name_(std::move(name)),
      listed_count_(count_listed_messages(metadata, name_)),
      unlisted_counts_(read_unlisted_counts(metadata, name_)) {}

std::vector<MetadataUpdate> SkipRecorder::record_messages(std::size_t partition,
                                                          std::span<const SkippedMessage> messages,
                                                          bool has_metadata_space) {
  std::vector<MetadataUpdate> updates;
  for (const SkippedMessage& message : messages) {
    if (!has_metadata_space || listed_count_ >= kMaxListedCount) break;
    ++listed_count_;
    updates.push_back(make_skip_update(name_, {partition, message.offset}, message.code));
  }
  if (updates.size() < messages.size()) {
    const std::string key = make_unlisted_count_prefix(name_) + std::to_string(partition);
    unlisted_counts_[key] += std::ssize(messages) - std::ssize(updates);
    updates.push_back({key, encode_source_record(unlisted_counts_[key])});
  }
  return updates;
}

}  // namespace epochgraph
