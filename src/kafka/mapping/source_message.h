// The parts of a Kafka message that a mapping can read.
#pragma once

#include <optional>
#include <string_view>

#include "base/time.h"

namespace epochgraph {

struct SourceMessage {
  std::optional<std::string_view> key;
  std::optional<std::string_view> value;  // Absent in a tombstone.
  TimestampMs timestamp = -1;             // Negative if the message has none.
};

}  // namespace epochgraph
