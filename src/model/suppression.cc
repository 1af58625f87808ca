#include "model/suppression.h"

#include <bit>
#include <limits>

#include <algorithm>

#include "model/export_format.h"

namespace epochgraph {
namespace {

// A relative deadline stores the deadline minus `confirmed_gap_ms`. An unbounded one adds this.
constexpr std::int64_t kUnboundedBias = -(std::int64_t{1} << 52);

// A bounded one has that difference in 42 bits. The 20 bits below it hold the `confirmed_gap_ms` at
// which the postponement ends, as an exponent and a mantissa that is rounded up.
constexpr std::int64_t kBoundedBias = std::numeric_limits<std::int64_t>::min();
constexpr int kDifferenceBits = 42;
constexpr int kBoundBits = 20;
constexpr int kMantissaBits = 14;

std::int64_t encode_gap_bound(std::int64_t bound_ms) {
  const int width = std::bit_width(static_cast<std::uint64_t>(bound_ms));
  const int exponent = std::max(width - kMantissaBits, 0);
  return (std::int64_t{exponent} << kMantissaBits) | (bound_ms >> exponent);
}

std::int64_t decode_gap_bound(std::int64_t stored_deadline) {
  constexpr std::int64_t kMaxExponent = 62 - kMantissaBits;
  const std::int64_t bits = stored_deadline & ((1 << kBoundBits) - 1);
  const std::int64_t mantissa = bits & ((1 << kMantissaBits) - 1);
  return ((mantissa + 1) << std::min(bits >> kMantissaBits, kMaxExponent)) - 1;
}

}  // namespace

std::int64_t SuppressionTime::make_relative_deadline(
    TimestampMs deadline, std::optional<std::int64_t> max_delay_ms) const {
  if (deadline >= kMaxTimestampMs) return deadline;
  const std::int64_t difference_ms = deadline - confirmed_gap_ms;
  if (!max_delay_ms || difference_ms >> kDifferenceBits != 0) return difference_ms + kUnboundedBias;
  return kBoundedBias + (difference_ms << kBoundBits) +
         encode_gap_bound(confirmed_gap_ms + *max_delay_ms);
}

TimestampMs SuppressionTime::resolve_relative_deadline(std::int64_t stored_deadline) const {
  const TimestampMs deadline =
      stored_deadline >= kMinUnboundedDeadline
          ? stored_deadline - kUnboundedBias + confirmed_gap_ms
          : ((stored_deadline - kBoundedBias) >> kBoundBits) +
                std::min(confirmed_gap_ms, decode_gap_bound(stored_deadline));
  return std::min(deadline, kMaxTimestampMs);
}

std::int64_t SuppressionTime::compute_remaining_delay_ms(std::int64_t stored_deadline) const {
  if (stored_deadline >= kMinUnboundedDeadline) return 0;
  return std::max<std::int64_t>(decode_gap_bound(stored_deadline) - confirmed_gap_ms, 0);
}

bool has_suppression(std::string_view records) {
  Record record;
  for (ByteReader reader(records); !reader.is_at_end();) {
    const std::string_view bytes = reader.read_string();
    const Operation operation = peek_operation(bytes);
    if (operation != Operation::kDeleteNode && operation != Operation::kSuppressNode) continue;
    if (decode_record(bytes, record) && is_suppression(record)) return true;
  }
  return false;
}

void make_node_deletes_final(std::string& records) {
  std::string output;
  std::size_t copied_size = 0;
  Record record;
  for (ByteReader reader(records); !reader.is_at_end();) {
    const std::size_t offset = records.size() - reader.get_remaining().size();
    const std::string_view bytes = reader.read_string();
    if (peek_operation(bytes) != Operation::kDeleteNode || !decode_record(bytes, record)) continue;
    output.append(records, copied_size, offset - copied_size);
    record.properties = {{kSuppressionProperty, Scalar::make_int(kEndlessSuppressionMs)}};
    append_record(record, output);
    copied_size = records.size() - reader.get_remaining().size();
  }
  records.replace(0, copied_size, output);
}

Suppression read_suppression(const Record& record, TimestampMs timestamp) {
  const std::int64_t value = record.properties.back().value.bits;
  const auto& [label, id] = record.node;
  if (record.operation == Operation::kDeleteNode)
    return {std::min(timestamp + value, kMaxTimestampMs), make_suppression_key(record.node)};
  return {value, id.type == ScalarType::kString ? parse_id_hash(label, id.text)
                                                : make_suppression_key(record.node)};
}

void append_suppression(const Suppression& suppression, const Schema& schema,
                        std::string& records) {
  IdHashBytes hash_buffer;
  append_record(
      {.operation = Operation::kSuppressNode,
       .node = make_exported_reference(suppression.key, schema, hash_buffer),
       .properties = {{kSuppressionProperty, Scalar::make_timestamp(suppression.deadline)}}},
      records);
}

}  // namespace epochgraph
