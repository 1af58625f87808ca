// The bytes of a sub-request and of its reply. Integers are varints.
//
//   request = version fingerprint plan_hash text stage first_operator page_bytes flags
//             [zone-overrides] [time_offset] global-values [next-stage-global-values] [random_seed]
//             {partition row | partition_count definition}
//   row     = length (operator * 2 + has_cursor) [cursor] live-values
//   reply   = [kZoneDigests length zone-digests] body         (see cypher/value/zone_usage.h)
//   body    = kPlanMissing
//           | kError error
//           | [kDefinitions length {definition}]
//             (kRows | kNextStageRows) {tag row | record} kEndTag edge_count node_count
//             {record} [kNextStageTag {record}]
//   record  = kRecordTag partial-result | kSinkRowTag live-values
//   live-value = value | kDigestTag digest                    (see
//   query/subrequest/shared_values.h)
//              | kListTag count {live-value} | kMapTag count {key live-value}
//   definition = digest length value
//
// The tag of a row says where it goes next, so the coordinator forwards it without decoding it.
// What is for the sink mostly follows kEndTag, so the coordinator can postpone it as a whole.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include <absl/container/inlined_vector.h>
#include "base/bytes.h"
#include "graph/scan.h"
#include "query/execution/execution_context.h"
#include "query/plan/plan.h"

namespace epochgraph {

// The layout of RequestHeader, which all versions in one cluster must share.
inline constexpr std::uint8_t kRequestHeaderVersion = 2;
// Part of QueryPlan::plan_hash. Increase it when the bytes after the header, the reply, or the
// meaning of an unchanged plan changes.
inline constexpr std::uint64_t kRowFormatVersion = 2;

// The records of kNextStageRows are for the sink of Stage::local_next_stage.
enum class ReplyKind : std::uint8_t {
  kRows,
  kPlanMissing,
  kError,
  kNextStageRows,
  kDefinitions,
  kZoneDigests
};

struct RequestHeader {
  PlanFingerprint fingerprint{};
  std::uint64_t plan_hash = 0;
  std::string_view text;  // Empty if the receiver probably has the plan.
  std::uint32_t stage = 0;
  std::uint32_t first_operator = 0;  // The least operator index of any row.
  // A reply of this size ends early, and returns its unprocessed rows as deferred rows.
  std::uint32_t page_bytes = 0;
  // The stage has a local_next_stage, and no row outside this request.
  bool has_all_rows = false;
  // Empty unless a reply to this query had the digest of other rules than the gateway's.
  std::string_view zone_overrides;
  std::int64_t time_offset_ms = 0;  // Of QuerySnapshot. Always 0 below cluster version 4.
};

void encode_request_header(ByteWriter& writer, const RequestHeader& header);
RequestHeader decode_request_header(ByteReader& reader);

// True if the request has the global values of the stage's local_next_stage.
inline bool has_next_stage_values(const Stage& stage, const RequestHeader& header) {
  return header.has_all_rows ||
         (stage.grouped_scan && header.first_operator <= *stage.grouped_scan);
}

// Where a row continues.
struct Destination {
  static constexpr std::uint32_t kSink = 0;  // The row is a record, which has its own tag.
  static constexpr std::uint32_t kCoordinator = 1;
  static constexpr std::uint32_t kAllPartitions = 2;
  static constexpr std::uint32_t kFirstPartition = 3;

  std::uint32_t code = kCoordinator;
  // The row is input that the sender did not get to, or the rest of a scan.
  bool is_deferred = false;

  static Destination make_partition(PartitionId partition, bool is_deferred = false) {
    return {kFirstPartition + partition.value, is_deferred};
  }
  std::uint64_t get_tag() const { return std::uint64_t{code} * 2 + (is_deferred ? 1 : 0); }
  static Destination from_tag(std::uint64_t tag) {
    return {static_cast<std::uint32_t>(tag / 2), tag % 2 == 1};
  }
};

inline constexpr std::uint8_t kEndTag = 0;
inline constexpr std::uint8_t kRecordTag = 1;
// These occur only after kEndTag. The records after kNextStageTag are for the sink of
// Stage::local_next_stage. kSinkRowTag is odd, as no other deduplicated row's first number is.
inline constexpr std::uint8_t kNextStageTag = 3;
inline constexpr std::uint8_t kSinkRowTag = 5;
inline void begin_record(ByteWriter& writer) { writer.write_byte(kRecordTag); }

// False if the reply is well formed and has nothing but its counts.
bool has_reply_content(std::string_view reply);

// How far an operator got with one input row.
struct OperatorCursor {
  std::uint64_t index = 0;  // Of the adjacency list, the label or the list element.
  ScanCursor scan;
  std::uint64_t row_count = 0;  // Counted only for Operator::chunk_index.

  // Unlike the assignment of a new cursor, it needs no temporary, whose copy would stall the CPU.
  void restart_at(std::uint64_t next_index) {
    index = next_index;
    scan.state = ScanCursor::State::kStart;
    scan.position = {};
    scan.caller_flags = 0;
    if (next_index == 0) row_count = 0;  // The chunks continue across lists.
  }
  bool is_started() const { return index > 0 || scan.state != ScanCursor::State::kStart; }
  // Of the operator's next row.
  Value get_chunk_index() const {
    return Value::make_int(static_cast<std::int64_t>(row_count / kRowsPerChunk));
  }
};

[[noreturn]] void throw_malformed_message();

inline void require_well_formed(bool condition) {
  if (!condition) [[unlikely]] {
    throw_malformed_message();
  }
}

// Global values travel once per request, so they are never replaced by digests.
void encode_global_slots(ByteWriter& writer, std::span<const Slot> slots, const Frame& frame);
// Encodes a large value as its digest. Equal encodings imply equal values.
void encode_key_value(ByteWriter& writer, const Value& value, ExecutionContext& context);
// As encode_key_value; a storage server also adds the definition to its reply.
void encode_row_value(ByteWriter& writer, const Value& value, ExecutionContext& context);
void encode_row_values(ByteWriter& writer, std::span<const Value> values,
                       ExecutionContext& context);
void decode_slots(ByteReader& reader, const ExecutionContext& context, std::span<const Slot> slots,
                  Frame& frame);

// Does nothing if `defined_values` has the value already.
void encode_definition(ByteWriter& writer, const ValueDigest& digest, DefinedValues& defined_values,
                       ExecutionContext& context);
void decode_definition(ByteReader& reader, DefinedValues& defined_values,
                       ExecutionContext& context);
// Throws if no message has defined `digest`.
const Value& get_shared_value(const ValueDigest& digest, const ExecutionContext& context);

// Throws unless `schema` declares every label, edge type and property that occurs in `value`.
void require_declared_elements(const Value& value, const Schema& schema);

using ValueEncoder = decltype(&encode_row_value);

// Encodes the frame's row, without the length. The result is valid until the next call.
class RowEncoder {
 public:
  // `context` outlives this object.
  explicit RowEncoder(ExecutionContext& context) : context_(context) {}

  // `cursor` may be null.
  std::string_view encode_row(const Stage& stage, std::uint32_t operator_index,
                              const OperatorCursor* cursor, const Frame& frame);
  std::string_view encode_sink_row(const Stage& stage, const Frame& frame) {
    return encode_values(kSinkRowTag, stage.row_slots.back(), frame, encode_row_value);
  }
  // Concatenates the results of encode_sink_row for up to `row_count` rows, whose values are in one
  // array per slot. It stops at a value with a long encoding, and updates `row_count`.
  std::string_view encode_sink_rows(std::span<const Value* const> columns, std::size_t& row_count);
  // As encode_row, for a row that stays on this server.
  std::string_view encode_key(const Stage& stage, std::uint32_t operator_index,
                              const Frame& frame) {
    return encode_values(std::uint64_t{operator_index} * 2, stage.row_slots[operator_index], frame,
                         encode_key_value);
  }
  // Frees a large buffer.
  void reset();

 private:
  std::string_view encode_values(std::uint64_t prefix, std::span<const Slot> slots,
                                 const Frame& frame, ValueEncoder encode_other_value);

  ExecutionContext& context_;
  std::array<char, 400> short_row_;
  std::string long_row_;
};

struct DecodedRow {
  std::uint32_t operator_index = 0;
  std::optional<OperatorCursor> cursor;
};
// Loads the row's values into `frame`.
DecodedRow decode_row(const ExecutionContext& context, const Stage& stage, std::string_view row,
                      Frame& frame);
std::uint32_t peek_operator_index(const Stage& stage, std::string_view row);
// In a subplan with arguments, this is the argument index.
Value peek_first_value(std::string_view row);

using DigestList = absl::InlinedVector<ValueDigest, 2>;
DigestList list_row_digests(std::string_view row, const ExecutionContext& context);

}  // namespace epochgraph
