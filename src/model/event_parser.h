// Validates JSON events against a schema and value_limits.h, and encodes them as records.
// Threads: any; each thread keeps its own parser buffers.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "model/schema.h"

namespace epochgraph {

struct EventBatch {
  std::uint64_t first_seq = 0;  // 0 if there are no events, or if they carry no seq.
  std::uint32_t event_count = 0;
  std::string records;  // A record sequence with one record per event, noop included.
};

// Parses a JSON Lines request body. Fails with kInvalidEvent and the field "line".
Result<EventBatch> parse_event_lines(std::string_view body, const Schema& schema);

// Parses a message of a source: one event or an array of events, without seq.
Result<EventBatch> parse_event_message(std::string_view message, const Schema& schema);

}  // namespace epochgraph
