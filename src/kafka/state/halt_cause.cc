#include "kafka/state/halt_cause.h"

#include <charconv>

namespace epochgraph {
namespace {

constexpr std::string_view kOffsetPrefix = "the message at offset ";
constexpr std::string_view kPartitionPrefix = " of partition ";
constexpr std::string_view kMappingPrefix = "the mapping does not compile: ";
constexpr std::string_view kExpiredTombstonePrefix = "a tombstone may have expired unread: ";
// The text after this marker may quote a message's values.
constexpr std::string_view kInvalidMarker = " is invalid";
constexpr std::string_view kTombstoneMarker = " is a tombstone";
constexpr std::string_view kNodeDeleteMarker = " deletes a node";

Error make_message_halt(MessagePosition position, std::string_view marker,
                        std::string_view detail) {
  return make_error(kHaltCode, "{}{}{}{}{}: {}", kOffsetPrefix, position.offset, kPartitionPrefix,
                    position.partition, marker, detail);
}

template <typename Integer>
bool consume_integer(std::string_view& text, std::string_view prefix, Integer& value) {
  if (!text.starts_with(prefix)) return false;
  const auto [end, error] = std::from_chars(text.begin() + prefix.size(), text.end(), value);
  text = {end, text.end()};
  return error == std::errc();
}

std::optional<MessagePosition> consume_position(std::string_view& text) {
  MessagePosition position;
  if (consume_integer(text, kOffsetPrefix, position.offset) &&
      consume_integer(text, kPartitionPrefix, position.partition)) {
    return position;
  }
  return std::nullopt;
}

// Releases up to 0.2.1 halted with these causes instead of quarantining a message.
bool is_quarantine_refusal(std::string_view halt_cause) {
  return halt_cause.starts_with("too many invalid messages") ||
         halt_cause.starts_with("JSON of over ");
}

}  // namespace

Error make_invalid_message_halt(MessagePosition position, std::string_view detail) {
  return make_message_halt(position, kInvalidMarker, detail);
}

Error make_tombstone_halt(MessagePosition position) {
  return make_message_halt(position, kTombstoneMarker,
                           R"(map tombstones to deletes, or set "tombstones": "ignore")");
}

Error make_node_delete_halt(MessagePosition position) {
  return make_message_halt(
      position, kNodeDeleteMarker,
      R"(the topic has several partitions, so set "node_deletes" to "final" if a deleted id never )"
      R"(returns, or to "ordered" if all events that name a node share a partition)");
}

Error make_mapping_halt(std::string_view detail) {
  return make_error(kHaltCode, "{}{}", kMappingPrefix, detail);
}

Error make_expired_tombstone_halt(MessagePosition position, std::int64_t retention_ms) {
  return make_error(
      kHaltCode,
      "{}compaction has removed a record of partition {} from offset {} on, and the source is not "
      "known to have caught up within the topic's delete.retention.ms ({}), or an earlier, lower "
      "value of it. Delete the nodes and edges whose keys the topic no longer has, and give the "
      R"(next offsets as "start")",
      kExpiredTombstonePrefix, position.partition, position.offset, retention_ms);
}

bool is_expired_tombstone_halt(std::string_view halt_cause) {
  return halt_cause.starts_with(kExpiredTombstonePrefix);
}

std::optional<MessagePosition> find_halted_message(std::string_view halt_cause) {
  return consume_position(halt_cause);
}

bool is_halt_retried(std::string_view halt_cause) { return classify_halt(halt_cause) != "other"; }

std::string_view classify_halt(std::string_view halt_cause) {
  if (halt_cause.starts_with(kMappingPrefix)) return "invalid_mapping";
  if (is_quarantine_refusal(halt_cause)) return "invalid_message";
  if (!consume_position(halt_cause)) return "other";
  if (halt_cause.starts_with(kTombstoneMarker)) return "tombstone";
  return halt_cause.starts_with(kNodeDeleteMarker) ? "undeclared_node_delete" : "invalid_message";
}

std::string describe_halt(std::string_view source_name, std::string_view halt_cause,
                          bool includes_values) {
  std::string description(halt_cause);
  if (const std::size_t index = halt_cause.find(kInvalidMarker);
      !includes_values && index != std::string_view::npos) {
    description.resize(index + kInvalidMarker.size());
  }
  if (const std::optional<MessagePosition> position = find_halted_message(halt_cause)) {
    description += fmt::format(
        "; the source retries after each change of the schema or of its definition, and "
        "`epochgraph source skip {} {} {}` passes the message",
        source_name, position->partition, position->offset);
  }
  return description;
}

}  // namespace epochgraph
