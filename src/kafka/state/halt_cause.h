// The text of SourceLease::halt_cause. Its beginning is a stored format, which release 0.2.1 also
// writes: it names the message at which the source has halted.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace epochgraph {

struct MessagePosition {
  std::size_t partition = 0;
  std::int64_t offset = 0;

  bool operator==(const MessagePosition&) const = default;
};

// In the reader, an error with this code halts the source, and any other is retried.
inline constexpr ErrorCode kHaltCode = ErrorCode::kDataLoss;

// `detail` may quote the message's values.
Error make_invalid_message_halt(MessagePosition position, std::string_view detail);
Error make_tombstone_halt(MessagePosition position);
Error make_node_delete_halt(MessagePosition position);
Error make_mapping_halt(std::string_view detail);
// `position` is the first offset of a gap.
Error make_expired_tombstone_halt(MessagePosition position, std::int64_t retention_ms);
bool is_expired_tombstone_halt(std::string_view halt_cause);

// Absent unless the source has halted at a message, and has applied all before it in its partition.
std::optional<MessagePosition> find_halted_message(std::string_view halt_cause);
// Whether the source keeps a consumer, which tests the cause again after each schema change.
bool is_halt_retried(std::string_view halt_cause);
// "invalid_message", "tombstone", "undeclared_node_delete", "invalid_mapping" or "other".
std::string_view classify_halt(std::string_view halt_cause);
// The cause and its remedy. Logs, and tokens without the role admin, get no values of a message.
std::string describe_halt(std::string_view source_name, std::string_view halt_cause,
                          bool includes_values);

}  // namespace epochgraph
