// The parts of a Kafka message that a mapping can read.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace epochgraph {

// The code of a message's error if its schema or the source's definition is at fault. The source
// then halts, also with "on_invalid": "skip".
inline constexpr ErrorCode kUnskippableCode = ErrorCode::kInvalidSchema;

struct MessageHeader {
  std::string_view name;
  std::optional<std::string_view> value;
};

// Lists a message's headers only for a mapping that reads them.
struct HeaderList {
  std::vector<MessageHeader> (*list_headers)(void* owner) = nullptr;
  void* owner = nullptr;
};

struct SourceMessage {
  std::optional<std::string_view> key;
  std::optional<std::string_view> value;  // Absent in a tombstone.
  TimestampMs timestamp = -1;             // Negative if the message has none.
  HeaderList headers;
};

}  // namespace epochgraph
