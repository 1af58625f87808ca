// A value of the query language, in 16 bytes. Null, booleans, numbers, dates and times, node
// references and strings of up to 14 bytes are inline; everything else is an immutable, shared heap
// object.
//
// Threads: reference counts are not atomic, so a Value and all its copies stay on one thread.
// Errors: a constructor throws ErrorException (kLimitExceeded) past the current ValueLimits, which
// bound the stack and the time of every recursive operation on a Value.
#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "cypher/limits.h"
#include "model/node_key.h"
#include "model/scalar.h"

namespace epochgraph {

// In ascending ORDER BY order, except that kInt and kFloat interleave. Part of the wire format.
enum class ValueType : std::uint8_t {
  kMap,
  kNode,
  kEdge,
  kList,
  kPath,
  kDateTime,
  kLocalDateTime,
  kDate,
  kTime,
  kLocalTime,
  kDuration,
  kString,
  kBool,
  kInt,
  kFloat,
  kNull,
};

// The type's name in error messages, such as "INTEGER".
std::string_view get_type_name(ValueType type);

// Invariant: 0 <= nanoseconds < 10^9.
struct DurationValue {
  std::int64_t months = 0;
  std::int64_t days = 0;
  std::int64_t seconds = 0;
  std::int32_t nanoseconds = 0;
  auto operator<=>(const DurationValue&) const = default;
};

// A UTC offset, and the named zone that has this offset at the value's instant.
struct TimeZone {
  std::int32_t offset_seconds = 0;
  std::uint16_t zone_id = 0;  // 0 for a fixed offset. Valid only in this process; see time_zone.h.
};

struct MapEntry;
struct NodeData;
struct EdgeData;

class Value {
 public:
  Value() noexcept = default;  // Null.
  Value(const Value& other) noexcept : word_(other.word_), tail_(other.tail_) {
    if (is_on_heap()) ++get_object()->reference_count;
  }
  Value(Value&& other) noexcept
      : word_(other.word_), tail_(std::exchange(other.tail_, make_tail(ValueType::kNull))) {}
  Value& operator=(Value other) noexcept {
    std::swap(word_, other.word_);
    std::swap(tail_, other.tail_);
    return *this;
  }
  ~Value() {
    if (is_on_heap() && --get_object()->reference_count == 0) [[unlikely]] {
      destroy_object(get_object(), get_type());
    }
  }

  static Value make_bool(bool value) { return {value ? 1U : 0U, make_tail(ValueType::kBool)}; }
  static Value make_int(std::int64_t value) {
    return {static_cast<std::uint64_t>(value), make_tail(ValueType::kInt)};
  }
  static Value make_float(double value) {
    return {std::bit_cast<std::uint64_t>(value), make_tail(ValueType::kFloat)};
  }
  // Only copies keep `tag`, and no comparison, hash or encoding sees it. See decimal.h.
  static Value make_tagged_float(double value, std::uint32_t tag) {
    return {std::bit_cast<std::uint64_t>(value), make_tail(ValueType::kFloat) | tag};
  }
  static Value make_datetime(TimestampMs value, std::int32_t offset_seconds = 0) {
    return make_temporal(ValueType::kDateTime, value, {offset_seconds});
  }
  // `value` is the local date and time minus the offset, in milliseconds since 1970. A type without
  // a date lies on 1970-01-01, one without a time at midnight, and one without a zone in UTC. The
  // zone affects accessors, calendar arithmetic and toString(), never comparisons.
  static Value make_temporal(ValueType type, TimestampMs value, TimeZone zone) {
    return {static_cast<std::uint64_t>(value), make_tail(type) | std::uint64_t{zone.zone_id} << 32 |
                                                   static_cast<std::uint32_t>(zone.offset_seconds)};
  }
  // A value in UTC or without a zone, from a Kafka message. Only copies keep `extra_nanoseconds`,
  // which are below a millisecond, and no comparison sees them.
  static Value make_precise_temporal(const Value& temporal, std::uint32_t extra_nanoseconds) {
    return {temporal.word_, make_tail(temporal.get_type()) | kPreciseBit | extra_nanoseconds};
  }
  // A node reference: its identity without its id or properties.
  static Value make_node(const NodeKey& key) {
    return {key.low,
            make_tail(ValueType::kNode) | key.high | (std::uint64_t{key.label.value} << 32)};
  }
  // A loaded node. It equals, orders and hashes like the reference with the same key.
  static Value make_node(NodeData node);
  static Value make_string(std::string_view text);
  static Value make_duration(const DurationValue& duration);
  static Value make_list(std::vector<Value> elements);
  // Sorts `entries` by key. Of equal keys, the last is kept.
  static Value make_map(std::vector<MapEntry> entries);
  static Value make_edge(EdgeData edge);
  // `elements` is node, edge, node, ..., node.
  static Value make_path(std::vector<Value> elements);
  // Copies the scalar's text.
  static Value from_scalar(const Scalar& scalar) {
    switch (scalar.type) {
      case ScalarType::kInt:
        return make_int(scalar.bits);
      case ScalarType::kFloat:
        return make_float(scalar.get_float());
      case ScalarType::kBool:
        return make_bool(scalar.bits != 0);
      case ScalarType::kString:
        return make_string(scalar.text);
      case ScalarType::kTimestamp:
        return make_datetime(scalar.bits);
      default:
        return {};
    }
  }

  ValueType get_type() const { return static_cast<ValueType>((tail_ >> 56) & 0x7f); }
  bool is_null() const { return get_type() == ValueType::kNull; }
  bool is_bool() const { return get_type() == ValueType::kBool; }
  bool is_int() const { return get_type() == ValueType::kInt; }
  bool is_float() const { return get_type() == ValueType::kFloat; }
  bool is_number() const { return is_int() || is_float(); }
  bool is_string() const { return get_type() == ValueType::kString; }
  bool is_datetime() const { return get_type() == ValueType::kDateTime; }
  // A datetime, local datetime, date, time or local time.
  bool is_temporal() const {
    return get_type() >= ValueType::kDateTime && get_type() <= ValueType::kLocalTime;
  }
  bool is_duration() const { return get_type() == ValueType::kDuration; }
  bool is_list() const { return get_type() == ValueType::kList; }
  bool is_map() const { return get_type() == ValueType::kMap; }
  bool is_node() const { return get_type() == ValueType::kNode; }
  bool is_edge() const { return get_type() == ValueType::kEdge; }
  bool is_path() const { return get_type() == ValueType::kPath; }

  // Each getter requires the matching type. Views and references are valid while this Value is
  // neither moved, assigned nor destroyed.
  bool get_bool() const { return word_ != 0; }
  std::int64_t get_int() const { return static_cast<std::int64_t>(word_); }
  double get_float() const { return std::bit_cast<double>(word_); }
  std::uint32_t get_float_tag() const { return static_cast<std::uint32_t>(tail_); }  // Or 0.
  double get_number() const { return is_int() ? static_cast<double>(get_int()) : get_float(); }
  TimestampMs get_datetime() const { return get_int(); }  // Of any temporal value.
  std::uint32_t get_extra_nanoseconds() const {
    return (tail_ & kPreciseBit) != 0 ? static_cast<std::uint32_t>(tail_) : 0;
  }
  TimeZone get_time_zone() const {
    if ((tail_ & kPreciseBit) != 0) return {};
    return {static_cast<std::int32_t>(tail_), static_cast<std::uint16_t>(tail_ >> 32)};
  }
  std::string_view get_string() const {
    if (is_on_heap()) {
      return {reinterpret_cast<const char*>(get_object() + 1), get_object()->byte_size};
    }
    return {reinterpret_cast<const char*>(this), static_cast<std::size_t>((tail_ >> 48) & 0xff)};
  }
  const DurationValue& get_duration() const { return get_payload<DurationValue>(); }
  // The elements of a list or a path.
  std::span<const Value> get_elements() const;
  // The entries of a map, sorted by key.
  std::span<const MapEntry> get_entries() const;
  // Returns nullptr if the map lacks `key`.
  const Value* find_entry(std::string_view key) const;
  NodeKey get_node_key() const;
  // Returns nullptr for a node reference.
  const NodeData* find_node_data() const;
  const EdgeData& get_edge() const;

  // The memory that this value would take if it shared nothing. O(1).
  std::size_t get_byte_size() const {
    return sizeof(Value) + (is_on_heap() ? sizeof(HeapObject) + get_object()->byte_size : 0);
  }
  // 0 for a value that contains no other. O(1).
  std::size_t get_depth() const { return is_on_heap() ? get_object()->depth : 0; }
  // The heap object, which all copies share, and the number of those copies. Require a heap value.
  const void* get_address() const { return get_object(); }
  std::uint32_t get_reference_count() const { return get_object()->reference_count; }
  // The cache of hash_value, 0 until it is computed. Returns nullptr for an inline value.
  std::uint32_t* find_hash_cache() const { return is_on_heap() ? &get_object()->hash : nullptr; }

  // The wire format, also used by base/codec.h. Its first byte is below 0x80. Malformed input marks
  // `reader` as failed.
  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader) {
    const std::string_view input = reader.get_remaining();
    if (input.starts_with(static_cast<char>(ValueType::kNull))) {
      reader.read_byte();
      *this = {};
      return;
    }
    if (input.size() < kNodeWireBytes || input[0] != static_cast<char>(ValueType::kNode)) {
      return decode_any_type(reader);
    }
    ByteReader key_reader(reader.read_raw(kNodeWireBytes).substr(1));
    NodeKey key;
    key.decode(key_reader);
    *this = make_node(key);
  }
  // Encodes a null, an integer, a temporal value without a named zone or a node reference, the most
  // common values of a row, into at most kMaxSimpleWireBytes, and returns their end. Returns
  // nullptr for any other value.
  static constexpr std::size_t kMaxSimpleWireBytes = 17;
  char* encode_simple_value(char* output) const {
    *output = static_cast<char>(tail_ >> 56);
    if (is_null()) return output + 1;
    if (is_int()) return encode_varint(encode_zigzag(get_int()), output + 1);
    if (is_temporal() && get_time_zone().zone_id == 0) {
      return encode_varint(encode_zigzag(get_time_zone().offset_seconds),
                           encode_varint(encode_zigzag(get_datetime()), output + 1));
    }
    if (!is_node() || is_on_heap()) return nullptr;
    std::memcpy(output + 1, &word_, sizeof(word_));  // As NodeKey::encode.
    std::memcpy(output + 1 + sizeof(word_), &tail_, sizeof(tail_));
    return output + kNodeWireBytes;
  }

  // True implies equivalence. For two integers or two node references, it is the same.
  bool has_same_bits(const Value& other) const {
    return word_ == other.word_ && tail_ == other.tail_;
  }

 private:
  struct alignas(8) HeapObject {
    std::uint32_t reference_count = 1;
    std::uint32_t byte_size = 0;  // Of the payload and everything that it contains.
    std::uint32_t depth = 0;
    std::uint32_t hash = 0;
  };
  template <typename Payload>
  struct TypedObject : HeapObject {
    Payload payload;
  };
  struct Footprint;

  static constexpr std::size_t kNodeWireBytes = 15;
  static constexpr std::uint64_t kHeapBit = std::uint64_t{1} << 63;
  static constexpr std::uint64_t kPreciseBit = std::uint64_t{1} << 48;  // Of a temporal value.
  static constexpr std::uint64_t make_tail(ValueType type) {
    return std::uint64_t{static_cast<std::uint8_t>(type)} << 56;
  }
  template <typename Payload>
  static Value make_object(ValueType type, Payload payload, const Footprint& footprint);

  Value(std::uint64_t word, std::uint64_t tail) : word_(word), tail_(tail) {}
  bool is_on_heap() const { return (tail_ & kHeapBit) != 0; }
  HeapObject* get_object() const { return std::bit_cast<HeapObject*>(word_); }
  template <typename Payload>
  const Payload& get_payload() const {
    return static_cast<const TypedObject<Payload>*>(get_object())->payload;
  }
  // Static, so that a temporary Value needs no address and can stay in registers.
  static void destroy_object(HeapObject* object, ValueType type) noexcept;
  void decode_any_type(ByteReader& reader);

  // Byte 15 is the type and kHeapBit. An inline string is bytes 0-13, with its length in byte 14.
  std::uint64_t word_ = 0;
  std::uint64_t tail_ = make_tail(ValueType::kNull);
};
static_assert(sizeof(Value) == 16);

struct MapEntry {
  std::string key;
  Value value;
};

// Names come from the Schema. `properties` is indexed by PropertyId; missing ones are null.
struct NodeData {
  NodeKey key;
  Value id;
  std::vector<Value> properties;
};

// The identity is (type, from, to, id). In a result, the endpoints are loaded nodes, of which only
// the id is needed.
struct EdgeData {
  EdgeTypeId type;
  Value from;
  Value to;
  Value id;                       // Null if the edge type declares no id.
  std::vector<Value> properties;  // Indexed by PropertyId; missing ones are null.
};

inline std::span<const Value> Value::get_elements() const {
  return get_payload<std::vector<Value>>();
}
inline std::span<const MapEntry> Value::get_entries() const {
  return get_payload<std::vector<MapEntry>>();
}
inline const NodeData* Value::find_node_data() const {
  return is_on_heap() ? &get_payload<NodeData>() : nullptr;
}
inline NodeKey Value::get_node_key() const {
  if (is_on_heap()) return get_payload<NodeData>().key;
  return {word_, static_cast<std::uint32_t>(tail_),
          LabelId(static_cast<std::uint16_t>(tail_ >> 32))};
}
inline const EdgeData& Value::get_edge() const { return get_payload<EdgeData>(); }

// Throws kInternal unless `node` is loaded.
const NodeData& get_node_data(const Value& node);

// Returns the scalar of `type` that equals `value` (17.0 gives the int 17), if there is one. Its
// text points into `value`. For key and index lookups.
std::optional<Scalar> convert_to_scalar(const Value& value, ScalarType type);

// Throws kLimitExceeded if a value of `byte_size` cannot be built. Call before a large allocation.
void check_value_size(std::size_t byte_size);
// Throws kLimitExceeded if a value nested `depth` levels cannot be built.
void check_value_depth(std::size_t depth);

}  // namespace epochgraph
