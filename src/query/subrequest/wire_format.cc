#include "query/subrequest/wire_format.h"

#include "base/codec.h"
#include "query/execution/execution_context.h"

namespace epochgraph {

namespace {

// No encoding of a Value starts with one of these.
constexpr std::uint8_t kListTag = 0xfd;
constexpr std::uint8_t kMapTag = 0xfe;
constexpr std::uint8_t kDigestTag = 0xff;

// The flags of a request.
constexpr std::uint8_t kAllRowsFlag = 1;
constexpr std::uint8_t kZoneOverridesFlag = 2;
constexpr std::uint8_t kTimeOffsetFlag = 4;

// Reads a row up to its values.
std::optional<OperatorCursor> decode_cursor(ByteReader& reader) {
  if (reader.read_varint() % 2 == 0) return std::nullopt;
  OperatorCursor cursor;
  decode_value(reader, cursor);
  require_well_formed(cursor.scan.state <= ScanCursor::State::kDone);
  return cursor;
}

constexpr std::size_t kMaxShortValueBytes = 48;

// As Value::encode_simple_value, and also for a string that fits kMaxShortValueBytes, such as a
// UUID. It never replaces one by a digest.
[[gnu::always_inline]] inline char* encode_short_value(const Value& value, char* output) {
  if (!value.is_string()) return value.encode_simple_value(output);
  const std::string_view text = value.get_string();
  if (text.size() > kMaxShortValueBytes - 2) return nullptr;
  output[0] = static_cast<char>(ValueType::kString);
  output[1] = static_cast<char>(text.size());
  return std::ranges::copy(text, output + 2).out;
}

// Encodes `get_value(element)` for each of `elements`.
template <typename Element, typename Getter, typename Encoder>
void encode_value_range(ByteWriter& writer, std::span<const Element> elements, Getter get_value,
                        Encoder encode_other_value) {
  // One append per row is several times faster than one per byte or field.
  std::array<char, 8 * kMaxShortValueBytes> buffer;
  char* end = buffer.data();
  const auto flush_buffer = [&] {
    writer.write_raw({buffer.data(), std::exchange(end, buffer.data())});
  };
  for (const Element& element : elements) {
    const Value& value = get_value(element);
    if (end + kMaxShortValueBytes > buffer.data() + buffer.size()) flush_buffer();
    if (char* value_end = encode_short_value(value, end)) {
      end = value_end;
    } else {
      flush_buffer();
      encode_other_value(value);
    }
  }
  flush_buffer();
}

template <typename Encoder>
void encode_slots(ByteWriter& writer, std::span<const Slot> slots, const Frame& frame,
                  Encoder encode_other_value) {
  encode_value_range(
      writer, slots, [&](Slot slot) -> const Value& { return frame[slot]; }, encode_other_value);
}

void encode_live_value(ByteWriter& writer, const Value& value, bool is_in_reply, int depth,
                       ExecutionContext& context) {
  const Sharing sharing = choose_sharing(value, depth, context.settings.threshold_shift);
  if (sharing == Sharing::kNone) {
    context.charge_bytes(value.get_byte_size());
    value.encode(writer);
  } else if (sharing == Sharing::kWhole) {
    SharedValueTable& table = context.shared_values;
    const ValueDigest digest = table.find_or_add_digest(value, context.budget);
    writer.write_byte(kDigestTag);
    writer.write_fixed(digest);
    ByteWriter definitions(table.reply_definitions);
    if (is_in_reply) encode_definition(definitions, digest, table.defined_values, context);
  } else if (value.is_list()) {
    writer.write_byte(kListTag);
    writer.write_varint(value.get_elements().size());
    for (const Value& element : value.get_elements()) {
      encode_live_value(writer, element, is_in_reply, depth + 1, context);
    }
  } else {
    writer.write_byte(kMapTag);
    writer.write_varint(value.get_entries().size());
    for (const MapEntry& entry : value.get_entries()) {
      writer.write_string(entry.key);
      encode_live_value(writer, entry.value, is_in_reply, depth + 1, context);
    }
  }
}

bool is_at_plain_value(const ByteReader& reader) {
  return reader.is_at_end() || static_cast<std::uint8_t>(reader.get_remaining()[0]) < kListTag;
}

// Appends the digests that it resolves to `digests`.
Value decode_live_value(ByteReader& reader, const ExecutionContext& context, int depth,
                        DigestList& digests) {
  if (is_at_plain_value(reader)) {
    Value value;
    value.decode(reader);
    require_well_formed(reader.is_ok());
    require_declared_elements(value, context.get_schema());
    return value;
  }
  const std::uint8_t tag = reader.read_byte();
  if (tag == kDigestTag) {
    return get_shared_value(digests.emplace_back(reader.read_fixed<ValueDigest>()), context);
  }
  const std::uint64_t count = reader.read_varint();
  require_well_formed(depth < kMaxWrapperDepth && count < kMinSharedListLength);
  if (tag == kListTag) {
    std::vector<Value> elements(count);
    for (Value& element : elements) {
      element = decode_live_value(reader, context, depth + 1, digests);
    }
    return Value::make_list(std::move(elements));
  }
  std::vector<MapEntry> entries(count);
  for (MapEntry& entry : entries) {
    entry = {std::string(reader.read_string()),
             decode_live_value(reader, context, depth + 1, digests)};
  }
  return Value::make_map(std::move(entries));
}

}  // namespace

void throw_malformed_message() {
  throw_error(ErrorCode::kDataLoss, "malformed sub-request or sub-request reply");
}

void encode_request_header(ByteWriter& writer, const RequestHeader& header) {
  // One append is several times faster than one per field.
  std::array<char, 2 + sizeof(PlanFingerprint) + sizeof(header.plan_hash) + 4 * kMaxVarintBytes>
      buffer;
  buffer[0] = static_cast<char>(kRequestHeaderVersion);
  std::memcpy(&buffer[1], &header.fingerprint, sizeof(PlanFingerprint));
  char* end = &buffer[1 + sizeof(PlanFingerprint)];
  std::memcpy(end, &header.plan_hash, sizeof(header.plan_hash));
  end = encode_varint(header.text.size(), end + sizeof(header.plan_hash));
  if (!header.text.empty()) {
    writer.write_raw({buffer.data(), std::exchange(end, buffer.data())});
    writer.write_raw(header.text);
  }
  for (const std::uint32_t field : {header.stage, header.first_operator, header.page_bytes}) {
    end = encode_varint(field, end);
  }
  *end++ = static_cast<char>((header.has_all_rows ? kAllRowsFlag : 0) |
                             (header.zone_overrides.empty() ? 0 : kZoneOverridesFlag) |
                             (header.time_offset_ms == 0 ? 0 : kTimeOffsetFlag));
  writer.write_raw({buffer.data(), end});
  if (!header.zone_overrides.empty()) writer.write_string(header.zone_overrides);
  if (header.time_offset_ms != 0)
    writer.write_varint(static_cast<std::uint64_t>(header.time_offset_ms));
}

RequestHeader decode_request_header(ByteReader& reader) {
  const std::uint8_t version = reader.read_byte();
  if (version != kRequestHeaderVersion) {
    throw_error(ErrorCode::kInternal, "sub-request has format version {}; this server supports {}",
                version, kRequestHeaderVersion);
  }
  RequestHeader header;
  header.fingerprint = reader.read_fixed<PlanFingerprint>();
  header.plan_hash = reader.read_fixed<std::uint64_t>();
  header.text = reader.read_string();
  decode_value(reader, header.stage);
  decode_value(reader, header.first_operator);
  decode_value(reader, header.page_bytes);
  const std::uint8_t flags = reader.read_byte();
  header.has_all_rows = (flags & kAllRowsFlag) != 0;
  if ((flags & kZoneOverridesFlag) != 0) header.zone_overrides = reader.read_string();
  if ((flags & kTimeOffsetFlag) != 0) {
    header.time_offset_ms = static_cast<std::int64_t>(reader.read_varint());
    require_well_formed(header.time_offset_ms > 0 && header.time_offset_ms <= kMaxTimestampMs);
  }
  require_well_formed(reader.is_ok() &&
                      flags <= (kAllRowsFlag | kZoneOverridesFlag | kTimeOffsetFlag));
  return header;
}

bool has_reply_content(std::string_view reply) {
  ByteReader reader(reply);
  if (reader.read_byte() != static_cast<std::uint8_t>(ReplyKind::kRows) ||
      reader.read_byte() != kEndTag) {
    return true;
  }
  reader.read_varint();
  reader.read_varint();
  return !reader.is_ok() || !reader.is_at_end();
}

void require_declared_elements(const Value& value, const Schema& schema) {
  const auto require_properties = [&](const std::vector<Value>& properties,
                                      const auto& definition) {
    require_well_formed(properties.size() <= definition.properties.size());
    for (const Value& property : properties) require_declared_elements(property, schema);
  };
  if (value.is_node()) {
    const LabelId label = value.get_node_key().label;
    require_well_formed(label.value < schema.labels.size());
    if (const NodeData* node = value.find_node_data()) {
      require_declared_elements(node->id, schema);
      require_properties(node->properties, schema.get_label(label));
    }
  } else if (value.is_edge()) {
    const EdgeData& edge = value.get_edge();
    require_well_formed(edge.type.value < schema.edge_types.size());
    for (const Value* part : {&edge.from, &edge.to, &edge.id})
      require_declared_elements(*part, schema);
    require_properties(edge.properties, schema.get_edge_type(edge.type));
  } else if (value.is_list() || value.is_path()) {
    for (const Value& element : value.get_elements()) require_declared_elements(element, schema);
  } else if (value.is_map()) {
    for (const MapEntry& entry : value.get_entries())
      require_declared_elements(entry.value, schema);
  }
}

void encode_global_slots(ByteWriter& writer, std::span<const Slot> slots, const Frame& frame) {
  encode_slots(writer, slots, frame, [&](const Value& value) { value.encode(writer); });
}

void encode_key_value(ByteWriter& writer, const Value& value, ExecutionContext& context) {
  encode_live_value(writer, value, false, 0, context);
}

void encode_row_value(ByteWriter& writer, const Value& value, ExecutionContext& context) {
  encode_live_value(writer, value, context.partitions != nullptr, 0, context);
}

void encode_row_values(ByteWriter& writer, std::span<const Value> values,
                       ExecutionContext& context) {
  context.charge_work(std::ssize(values) / 2);
  encode_value_range(writer, values, std::identity(),
                     [&](const Value& value) { encode_row_value(writer, value, context); });
}

const Value& get_shared_value(const ValueDigest& digest, const ExecutionContext& context) {
  const Value* value = context.shared_values.find_value(digest);
  if (value == nullptr) throw_malformed_message();
  return *value;
}

void encode_definition(ByteWriter& writer, const ValueDigest& digest, DefinedValues& defined_values,
                       ExecutionContext& context) {
  const auto [entry, is_new] =
      defined_values.try_emplace(digest, get_shared_value(digest, context));
  if (!is_new) return;
  context.charge_bytes(entry->second.get_byte_size());
  writer.write_fixed(digest);
  writer.write_string(encode_to_string(entry->second));
}

void decode_definition(ByteReader& reader, DefinedValues& defined_values,
                       ExecutionContext& context) {
  const auto digest = reader.read_fixed<ValueDigest>();
  const std::string_view bytes = reader.read_string();
  require_well_formed(reader.is_ok());
  if (context.shared_values.find_value(digest) == nullptr) {
    const Result<Value> value = decode_from_string<Value>(bytes);
    require_well_formed(value && value->get_byte_size() > sizeof(Value));
    require_declared_elements(*value, context.get_schema());
    context.charge_bytes(2 * value->get_byte_size());
    context.require_value_memory(value->get_byte_size());
    context.shared_values.add_value(digest, *value);
  }
  defined_values.try_emplace(digest, get_shared_value(digest, context));
}

void decode_slots(ByteReader& reader, const ExecutionContext& context, std::span<const Slot> slots,
                  Frame& frame) {
  const Schema& schema = context.get_schema();
  for (const Slot slot : slots) {
    Value& value = frame[slot];
    if (!is_at_plain_value(reader)) [[unlikely]] {
      DigestList digests;
      value = decode_live_value(reader, context, 0, digests);
      continue;
    }
    value.decode(reader);
    if (value.is_node() && value.find_node_data() == nullptr) {
      require_well_formed(value.get_node_key().label.value < schema.labels.size());
    } else if (value.get_type() <= ValueType::kPath) {
      require_declared_elements(value, schema);
    }
  }
  require_well_formed(reader.is_ok());
}

std::string_view RowEncoder::encode_values(std::uint64_t prefix, std::span<const Slot> slots,
                                           const Frame& frame, ValueEncoder encode_other_value) {
  if (kMaxVarintBytes + slots.size() * kMaxShortValueBytes <= short_row_.size()) {
    char* end = encode_varint(prefix, short_row_.data());
    for (std::size_t index = 0; index < slots.size() && end != nullptr; ++index) {
      end = encode_short_value(frame[slots[index]], end);
    }
    if (end != nullptr) return {short_row_.data(), end};
  }
  long_row_.clear();
  context_.charge_work(std::ssize(slots) / 2);
  // A loaded node is not shared and may be very large. Each doubling would copy it again.
  std::size_t node_bytes = 0;
  for (const Slot slot : slots) {
    if (frame[slot].is_node()) node_bytes += frame[slot].get_byte_size();
  }
  if (node_bytes > long_row_.capacity()) long_row_.reserve(node_bytes);
  ByteWriter writer(long_row_);
  writer.write_varint(prefix);
  encode_slots(writer, slots, frame,
               [&](const Value& value) { encode_other_value(writer, value, context_); });
  return long_row_;
}

std::string_view RowEncoder::encode_row(const Stage& stage, std::uint32_t operator_index,
                                        const OperatorCursor* cursor, const Frame& frame) {
  const std::uint64_t prefix = std::uint64_t{operator_index} * 2;
  if (cursor == nullptr) {
    return encode_values(prefix, stage.row_slots[operator_index], frame, encode_row_value);
  }
  long_row_.clear();
  ByteWriter writer(long_row_);
  writer.write_varint(prefix + 1);
  encode_value(writer, *cursor);
  encode_slots(writer, stage.row_slots[operator_index], frame,
               [&](const Value& value) { encode_row_value(writer, value, context_); });
  return long_row_;
}

std::string_view RowEncoder::encode_sink_rows(std::span<const Value* const> columns,
                                              std::size_t& row_count) {
  // Most values are simple, so this usually has room for all rows.
  const std::size_t max_row_bytes = 1 + columns.size() * kMaxShortValueBytes;
  const std::size_t typical_row_bytes = 1 + columns.size() * Value::kMaxSimpleWireBytes;
  long_row_.resize(std::max(long_row_.size(), row_count * typical_row_bytes + max_row_bytes));
  const char* const last_row_begin = long_row_.data() + long_row_.size() - max_row_bytes;
  char* end = long_row_.data();
  std::size_t row = 0;
  for (; row < row_count && end <= last_row_begin; ++row) {
    char* row_end = end;
    *row_end++ = static_cast<char>(kSinkRowTag);
    for (std::size_t index = 0; index < columns.size() && row_end != nullptr; ++index)
      row_end = encode_short_value(columns[index][row], row_end);
    if (row_end == nullptr) break;
    end = row_end;
  }
  row_count = row;
  return {long_row_.data(), end};
}

void RowEncoder::reset() { reset_buffer(long_row_); }

DecodedRow decode_row(const ExecutionContext& context, const Stage& stage, std::string_view row,
                      Frame& frame) {
  ByteReader reader(row);
  DecodedRow decoded{peek_operator_index(stage, row), decode_cursor(reader)};
  decode_slots(reader, context, stage.row_slots[decoded.operator_index], frame);
  require_well_formed(reader.is_at_end());
  return decoded;
}

Value peek_first_value(std::string_view row) {
  ByteReader reader(row);
  decode_cursor(reader);
  Value value;
  value.decode(reader);
  return value;
}

DigestList list_row_digests(std::string_view row, const ExecutionContext& context) {
  DigestList digests;
  ByteReader reader(row);
  decode_cursor(reader);
  while (!reader.is_at_end()) decode_live_value(reader, context, 0, digests);
  return digests;
}

std::uint32_t peek_operator_index(const Stage& stage, std::string_view row) {
  const std::uint64_t operator_index = ByteReader(row).read_varint() / 2;
  require_well_formed(!row.empty() && operator_index <= stage.get_sink_index());
  return static_cast<std::uint32_t>(operator_index);
}

}  // namespace epochgraph
