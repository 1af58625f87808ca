// Validates JSON events against a schema and value_limits.h, and encodes them as records.
// Threads: any; each thread keeps its own parser buffers.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "model/event_hash.h"
#include "model/record.h"
#include "model/schema.h"

namespace epochgraph {

struct EventBatch {
  std::uint64_t first_seq = 0;  // 0 if there are no events, or if they carry no seq.
  std::uint32_t event_count = 0;
  std::string records;  // A record sequence with one record per event, noop included.
  std::vector<AlternativeHash> alternative_hashes;  // By increasing seq.
  // The new upserts of edges whose ttl has ended at `read_time`.
  std::uint32_t expired_count = 0;
  TimestampMs read_time = kMinTimestampMs;
};

// Parses a JSON Lines request body. Fails with kInvalidEvent and the field "line". The stream has
// accepted the events up to `accepted_seq`, so these need only conform to a predecessor of
// `schema`, and their records must only be compared, never applied.
Result<EventBatch> parse_event_lines(std::string_view body, const Schema& schema,
                                     std::uint64_t accepted_seq = 0,
                                     TimestampMs read_time = kMinTimestampMs);

// Parses a message of a source: one event or an array of events, without seq.
Result<EventBatch> parse_event_message(std::string_view message, const Schema& schema);

// Parses the array "events" of a query request. Fails with kInvalidEvent and the field "line",
// which is the number of the event.
Result<EventBatch> parse_request_events(std::string_view json, const Schema& schema);

struct RequestEncodings {
  std::uint32_t event_count = 0;
  std::vector<EventHash> hashes;  // Of the record sequences. Empty if no schema allows the events.
};

// Encodes the array "events" of a query request as `schema` and each of its predecessors would.
RequestEncodings list_request_encodings(std::string_view json, const Schema& schema);

// The parser's rules for values, for a caller that has no JSON text. The first converts `value` to
// `type` if an event may have it there, and otherwise returns false and leaves it unchanged.
[[nodiscard]] bool convert_event_value(Scalar& value, ScalarType type);
// `record` is that of a valid event, with other converted values and any subset of its properties.
// Throws kInvalidEvent, after which `batch` is unusable.
void append_event_record(const Record& record, const Schema& schema, EventBatch& batch,
                         bool keeps_ttl = false);
// The same rules for `record`, which was decoded from `record_bytes` bytes and passes
// is_valid_upsert: sizes, UTF-8, finite floats, and bools of 0 or 1. Throws kInvalidEvent.
void check_decoded_values(const Record& record, std::size_t record_bytes, const Schema& schema);

}  // namespace epochgraph
