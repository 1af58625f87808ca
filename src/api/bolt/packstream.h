// PackStream, the value encoding of Bolt, and the chunked framing of its messages.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "cypher/value/value.h"

namespace epochgraph::bolt {

// The tags of messages and of structured values, as the Bolt specification assigns them.
enum class Tag : std::uint8_t {
  kHello = 0x01,
  kGoodbye = 0x02,
  kReset = 0x0f,
  kRun = 0x10,
  kBegin = 0x11,
  kCommit = 0x12,
  kRollback = 0x13,
  kDiscard = 0x2f,
  kPull = 0x3f,
  kTelemetry = 0x54,
  kRoute = 0x66,
  kLogon = 0x6a,
  kLogoff = 0x6b,
  kSuccess = 0x70,
  kRecord = 0x71,
  kIgnored = 0x7e,
  kFailure = 0x7f,

  kNode = 'N',
  kRelationship = 'R',
  kUnboundRelationship = 'r',
  kPath = 'P',
  kDuration = 'E',
  kDateTime = 'I',
  kZonedDateTime = 'i',
  kLocalDateTime = 'd',
  kDate = 'D',
  kTime = 'T',
  kLocalTime = 't',
  // Bolt 4.4 without the "utc" patch.
  kLocalSecondsDateTime = 'F',
  kLocalSecondsZonedDateTime = 'f',
};

// Appends to `output`, which outlives the writer. A container's header is followed by its contents.
class PackStreamWriter {
 public:
  explicit PackStreamWriter(std::string& output) : output_(output) {}

  PackStreamWriter& write_null();
  PackStreamWriter& write_bool(bool value);
  PackStreamWriter& write_integer(std::int64_t value);
  PackStreamWriter& write_float(double value);
  PackStreamWriter& write_string(std::string_view text);
  PackStreamWriter& begin_list(std::size_t element_count);
  PackStreamWriter& begin_map(std::size_t entry_count);
  PackStreamWriter& begin_structure(Tag tag, std::size_t field_count);

 private:
  void write_marker(std::uint8_t marker, std::uint64_t argument, int argument_bytes);
  void write_size(std::uint8_t tiny_marker, std::uint8_t first_sized_marker, std::size_t size);

  std::string& output_;
};

struct Message {
  Tag tag{};
  std::vector<Value> fields;
};

// Fails with kInvalidRequest, or with kLimitExceeded past the limits of a Value.
Result<Message> decode_message(std::string_view bytes);

// Appends `message` in chunks, with the end marker.
void append_chunked(std::string_view message, std::string& output);

// Moves whole chunks from the front of `input` to `message`. Returns true at the message's end.
bool consume_chunks(std::string_view& input, std::string& message);

}  // namespace epochgraph::bolt
