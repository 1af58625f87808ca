#include "cypher/value/value.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <new>

#include "base/codec.h"
#include "cypher/value/time_zone.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxInlineStringBytes = 14;
// Every other wire tag is a ValueType.
constexpr std::uint8_t kLoadedNodeTag = 0x40;
constexpr std::uint8_t kNamedZoneTag = 0x41;

// Up to 8 bytes as a word. A copy through memory would stall the load that follows it.
std::uint64_t pack_bytes(std::string_view bytes) {
  std::uint64_t word = 0;
  if (bytes.size() == sizeof(word)) return ByteReader(bytes).read_fixed<std::uint64_t>();
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    word |= std::uint64_t{static_cast<std::uint8_t>(bytes[index])} << (8 * index);
  }
  return word;
}

void encode_sequence(ByteWriter& writer, std::span<const Value> values) {
  writer.write_varint(values.size());
  for (const Value& value : values) value.encode(writer);
}

// Throws ErrorException for a value past the limits; other malformed input marks the reader.
class ValueDecoder {
 public:
  explicit ValueDecoder(ByteReader& reader) : reader_(reader) {}

  Value read_value(std::size_t depth) {
    if (depth > kMaxValueDepth) return reject_input();
    const std::uint8_t tag = reader_.read_byte();
    if (!reader_.is_ok()) return {};
    if (tag == kLoadedNodeTag) {
      return Value::make_node(
          NodeData{read_field<NodeKey>(), read_value(depth + 1), read_sequence(depth)});
    }
    if (tag == kNamedZoneTag) return read_temporal(ValueType::kDateTime, true);
    switch (static_cast<ValueType>(tag)) {
      case ValueType::kNull:
        return {};
      case ValueType::kBool:
        return Value::make_bool(read_field<bool>());
      case ValueType::kInt:
        return Value::make_int(reader_.read_signed_varint());
      case ValueType::kFloat:
        return Value::make_float(reader_.read_fixed<double>());
      case ValueType::kString:
        return Value::make_string(reader_.read_string());
      case ValueType::kDateTime:
      case ValueType::kLocalDateTime:
      case ValueType::kDate:
      case ValueType::kTime:
      case ValueType::kLocalTime:
        return read_temporal(static_cast<ValueType>(tag), false);
      case ValueType::kDuration:
        return Value::make_duration(read_field<DurationValue>());
      case ValueType::kNode:
        return Value::make_node(read_field<NodeKey>());
      case ValueType::kList:
        return Value::make_list(read_sequence(depth));
      case ValueType::kMap:
        return read_map(depth);
      case ValueType::kEdge:
        return read_edge(depth);
      case ValueType::kPath:
        return read_path(depth);
    }
    return reject_input();
  }

 private:
  template <typename T>
  T read_field() {
    T field{};
    decode_value(reader_, field);
    return field;
  }

  Value reject_input() {
    reader_.mark_failed();
    return {};
  }

  Value read_temporal(ValueType type, bool has_zone_name) {
    const TimestampMs timestamp = reader_.read_signed_varint();
    TimeZone zone{read_field<std::int32_t>()};
    if (has_zone_name) zone.zone_id = parse_time_zone(reader_.read_string()).zone_id;
    return Value::make_temporal(type, timestamp, zone);
  }

  std::vector<Value> read_sequence(std::size_t depth) {
    const std::uint64_t count = reader_.read_varint();
    std::vector<Value> values;
    values.reserve(std::min<std::uint64_t>(count, 64));
    while (values.size() < count && reader_.is_ok()) values.push_back(read_value(depth + 1));
    return values;
  }

  Value read_map(std::size_t depth) {
    const std::uint64_t count = reader_.read_varint();
    std::vector<MapEntry> entries;
    while (entries.size() < count && reader_.is_ok()) {
      entries.push_back({std::string(reader_.read_string()), read_value(depth + 1)});
    }
    return Value::make_map(std::move(entries));
  }

  Value read_edge(std::size_t depth) {
    EdgeData edge{read_field<EdgeTypeId>(), read_value(depth + 1), read_value(depth + 1),
                  read_value(depth + 1), read_sequence(depth)};
    if (!edge.from.is_node() || !edge.to.is_node()) return reject_input();
    return Value::make_edge(std::move(edge));
  }

  Value read_path(std::size_t depth) {
    std::vector<Value> elements = read_sequence(depth);
    if (elements.size() % 2 == 0) return reject_input();
    for (std::size_t index = 0; index < elements.size(); ++index) {
      const bool is_valid = index % 2 == 0 ? elements[index].is_node() : elements[index].is_edge();
      if (!is_valid) return reject_input();
    }
    return Value::make_path(std::move(elements));
  }

  ByteReader& reader_;
};

}  // namespace

struct Value::Footprint {
  void add_child(const Value& child) {
    byte_size += child.get_byte_size();
    depth = std::max(depth, child.get_depth() + 1);
  }
  void add_children(std::span<const Value> children) {
    for (const Value& child : children) add_child(child);
  }

  std::size_t byte_size = 0;
  std::size_t depth = 0;
};

std::string_view get_type_name(ValueType type) {
  static constexpr std::array<std::string_view, 16> kNames = {
      "MAP",   "NODE", "RELATIONSHIP", "LIST",     "PATH",   "DATETIME", "LOCAL DATETIME",
      "DATE",  "TIME", "LOCAL TIME",   "DURATION", "STRING", "BOOLEAN",  "INTEGER",
      "FLOAT", "NULL"};
  return kNames[static_cast<std::size_t>(type)];
}

void check_value_size(std::size_t byte_size) {
  const std::size_t max_bytes = ValueLimitScope::get_limits().max_bytes;
  if (byte_size > max_bytes) [[unlikely]] {
    throw_error(ErrorCode::kLimitExceeded,
                "a value of {} bytes exceeds the limit max_value_bytes ({})", byte_size, max_bytes);
  }
}

void check_value_depth(std::size_t depth) {
  const std::size_t max_depth = ValueLimitScope::get_limits().max_depth;
  if (depth > max_depth) [[unlikely]] {
    throw_error(ErrorCode::kLimitExceeded,
                "a value is nested more levels than the limit max_value_depth ({})", max_depth);
  }
}

template <typename Payload>
Value Value::make_object(ValueType type, Payload payload, const Footprint& footprint) {
  const std::size_t byte_size = sizeof(Payload) + footprint.byte_size;
  check_value_size(byte_size);
  check_value_depth(footprint.depth);
  const HeapObject header{1, static_cast<std::uint32_t>(byte_size),
                          static_cast<std::uint32_t>(footprint.depth)};
  HeapObject* object = new TypedObject<Payload>{header, std::move(payload)};
  return {std::bit_cast<std::uint64_t>(object), make_tail(type) | kHeapBit};
}

void Value::destroy_object(HeapObject* object, ValueType type) noexcept {
  switch (type) {
    case ValueType::kString:
      return ::operator delete(object);
    case ValueType::kDuration:
      return delete static_cast<TypedObject<DurationValue>*>(object);
    case ValueType::kMap:
      return delete static_cast<TypedObject<std::vector<MapEntry>>*>(object);
    case ValueType::kNode:
      return delete static_cast<TypedObject<NodeData>*>(object);
    case ValueType::kEdge:
      return delete static_cast<TypedObject<EdgeData>*>(object);
    default:
      return delete static_cast<TypedObject<std::vector<Value>>*>(object);
  }
}

Value Value::make_string(std::string_view text) {
  if (text.size() <= kMaxInlineStringBytes) {
    const std::size_t low_size = std::min<std::size_t>(text.size(), 8);
    return {pack_bytes(text.substr(0, low_size)), pack_bytes(text.substr(low_size)) |
                                                      (text.size() << 48) |
                                                      make_tail(ValueType::kString)};
  }
  check_value_size(text.size());
  auto* object = new (::operator new(sizeof(HeapObject) + text.size()))
      HeapObject{1, static_cast<std::uint32_t>(text.size()), 0};
  std::ranges::copy(text, reinterpret_cast<char*>(object + 1));
  return {std::bit_cast<std::uint64_t>(object), make_tail(ValueType::kString) | kHeapBit};
}

Value Value::make_duration(const DurationValue& duration) {
  return make_object(ValueType::kDuration, duration, {});
}

Value Value::make_list(std::vector<Value> elements) {
  Footprint footprint;
  footprint.add_children(elements);
  return make_object(ValueType::kList, std::move(elements), footprint);
}

Value Value::make_path(std::vector<Value> elements) {
  Footprint footprint;
  footprint.add_children(elements);
  return make_object(ValueType::kPath, std::move(elements), footprint);
}

Value Value::make_map(std::vector<MapEntry> entries) {
  if (std::ranges::adjacent_find(entries, std::greater_equal<>(), &MapEntry::key) !=
      entries.end()) {
    std::ranges::reverse(entries);
    std::ranges::stable_sort(entries, {}, &MapEntry::key);
    entries.erase(std::ranges::unique(entries, {}, &MapEntry::key).begin(), entries.end());
  }
  Footprint footprint;
  for (const MapEntry& entry : entries) {
    footprint.byte_size += sizeof(entry.key) + entry.key.size();
    footprint.add_child(entry.value);
  }
  return make_object(ValueType::kMap, std::move(entries), footprint);
}

Value Value::make_node(NodeData node) {
  Footprint footprint;
  footprint.add_child(node.id);
  footprint.add_children(node.properties);
  return make_object(ValueType::kNode, std::move(node), footprint);
}

Value Value::make_edge(EdgeData edge) {
  Footprint footprint;
  footprint.add_child(edge.from);
  footprint.add_child(edge.to);
  footprint.add_child(edge.id);
  footprint.add_children(edge.properties);
  return make_object(ValueType::kEdge, std::move(edge), footprint);
}

const Value* Value::find_entry(std::string_view key) const {
  const std::span<const MapEntry> entries = get_entries();
  const auto entry = std::ranges::lower_bound(entries, key, std::less<>(), &MapEntry::key);
  return entry != entries.end() && entry->key == key ? &entry->value : nullptr;
}

void Value::encode(ByteWriter& writer) const {
  std::array<char, kMaxSimpleWireBytes> buffer;
  if (const char* end = encode_simple_value(buffer.data())) {
    return writer.write_raw({buffer.data(), end});
  }
  if (is_datetime()) {
    writer.write_byte(kNamedZoneTag);
    writer.write_signed_varint(get_datetime());
    encode_value(writer, get_time_zone().offset_seconds);
    return writer.write_string(format_time_zone(get_time_zone()));
  }
  writer.write_byte(is_node() ? kLoadedNodeTag : static_cast<std::uint8_t>(get_type()));
  switch (get_type()) {
    case ValueType::kNull:
    case ValueType::kInt:
    case ValueType::kDateTime:
    case ValueType::kLocalDateTime:
    case ValueType::kDate:
    case ValueType::kTime:
    case ValueType::kLocalTime:
      return;
    case ValueType::kBool:
      return encode_value(writer, get_bool());
    case ValueType::kFloat:
      return writer.write_fixed(get_float());
    case ValueType::kString:
      return writer.write_string(get_string());
    case ValueType::kDuration:
      return encode_value(writer, get_duration());
    case ValueType::kNode:
      return encode_value(writer, *find_node_data());
    case ValueType::kEdge:
      return encode_value(writer, get_edge());
    case ValueType::kList:
    case ValueType::kPath:
      return encode_sequence(writer, get_elements());
    case ValueType::kMap:
      return encode_value(writer, get_payload<std::vector<MapEntry>>());
  }
}

void Value::decode_any_type(ByteReader& reader) {
  const std::string_view input = reader.get_remaining();
  const auto type = input.empty() ? ValueType::kMap : static_cast<ValueType>(input[0]);
  if (type == ValueType::kInt) {
    reader.read_byte();
    *this = make_int(reader.read_signed_varint());
    return;
  }
  // A length of one byte is within every limit.
  if (type == ValueType::kString && input.size() > 1 &&
      static_cast<std::uint8_t>(input[1]) < 0x80) {
    reader.read_byte();
    *this = make_string(reader.read_string());
    return;
  }
  try {
    *this = ValueDecoder(reader).read_value(0);
  } catch (const ErrorException&) {
    reader.mark_failed();
  }
}

const NodeData& get_node_data(const Value& node) {
  const NodeData* data = node.find_node_data();
  if (data == nullptr) throw_error(ErrorCode::kInternal, "a node was read before it was loaded");
  return *data;
}

std::optional<Scalar> convert_to_scalar(const Value& value, ScalarType type) {
  switch (type) {
    case ScalarType::kInt:
      if (value.is_int()) return Scalar::make_int(value.get_int());
      if (value.is_float()) {
        const double number = value.get_float();
        if (number >= -0x1p63 && number < 0x1p63 && std::trunc(number) == number) {
          return Scalar::make_int(static_cast<std::int64_t>(number));
        }
      }
      break;
    case ScalarType::kFloat:
      if (value.is_float() && !std::isnan(value.get_float())) {
        return Scalar::make_float(value.get_float());
      }
      if (value.is_int() && static_cast<__int128>(value.get_number()) == value.get_int()) {
        return Scalar::make_float(value.get_number());
      }
      break;
    case ScalarType::kBool:
      if (value.is_bool()) return Scalar::make_bool(value.get_bool());
      break;
    case ScalarType::kString:
      if (value.is_string()) return Scalar::make_string(value.get_string());
      break;
    case ScalarType::kTimestamp:
      if (value.is_datetime()) return Scalar::make_timestamp(value.get_datetime());
      break;
    case ScalarType::kNull:
      break;
  }
  return std::nullopt;
}

}  // namespace epochgraph
