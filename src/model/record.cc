// Layout of a record:
//   operation (1 byte)
//   node operation:  node
//   edge operation:  node, target, tagged(edge_type, edge_id)
//   then, to the end of the record, one tagged(property, value) per update.
// A node is tagged(label, id). tagged(n, value) is the varint n * 8 + ScalarType, then the value:
// nothing for null, 8 bytes for a float, a length-prefixed string, or a signed varint.
#include "model/record.h"

#include <algorithm>

#include "base/bytes.h"

namespace epochgraph {
namespace {

constexpr int kTypeBits = 3;

template <typename Id>
void write_tagged(ByteWriter& writer, Id id, const Scalar& value) {
  writer.write_varint(std::uint64_t{id.value} << kTypeBits | static_cast<std::uint8_t>(value.type));
  if (value.type == ScalarType::kString) {
    writer.write_string(value.text);
  } else if (value.type == ScalarType::kFloat) {
    writer.write_fixed(value.bits);
  } else if (!value.is_null()) {
    writer.write_signed_varint(value.bits);
  }
}

template <typename Id>
[[gnu::always_inline]] inline void read_tagged(ByteReader& reader, Id& id, Scalar& value) {
  const std::uint64_t tag = reader.read_varint();
  id = Id(static_cast<std::uint16_t>(tag >> kTypeBits));
  value = {.type = static_cast<ScalarType>(tag & ((1 << kTypeBits) - 1))};
  if (value.type > ScalarType::kTimestamp || id.value != tag >> kTypeBits) {
    reader.mark_failed();
  } else if (value.type == ScalarType::kString) {
    value.text = reader.read_string();
  } else if (value.type == ScalarType::kFloat) {
    value.bits = reader.read_fixed<std::int64_t>();
  } else if (!value.is_null()) {
    value.bits = reader.read_signed_varint();
  }
}

[[gnu::always_inline]] inline void read_node(ByteReader& reader, NodeReference& node) {
  read_tagged(reader, node.label, node.id);
  if (node.id.type != ScalarType::kInt && node.id.type != ScalarType::kString) reader.mark_failed();
}

template <bool kReadsEdgeValues>
bool decode_fields(std::string_view bytes, Record& record) {
  ByteReader reader(bytes);
  reader.read_byte();
  record.operation = peek_operation(bytes);
  record.is_conditional = is_conditional_record(bytes);
  if (record.is_conditional && !is_upsert(record.operation)) return false;
  if (record.operation > Operation::kSuppressNode) return false;
  record.node = {};
  record.target = {};
  record.edge_type = {};
  record.edge_id = {};
  // Unlike clear(), this keeps the allocation of a record with many properties.
  record.properties.resize(0);
  if (record.operation != Operation::kNoop) read_node(reader, record.node);
  if (record.is_edge_operation()) {
    read_node(reader, record.target);
    if (!kReadsEdgeValues) return reader.is_ok();
    read_tagged(reader, record.edge_type, record.edge_id);
  }
  while (!reader.is_at_end()) {
    PropertyUpdate& update = record.properties.emplace_back();
    read_tagged(reader, update.property, update.value);
  }
  return reader.is_ok();
}

}  // namespace

void append_record(const Record& record, std::string& records) {
  // The length prefix of most records has one byte; a longer one is inserted afterwards.
  const std::size_t start = records.size();
  ByteWriter writer(records);
  writer.write_byte(0);
  writer.write_byte(static_cast<std::uint8_t>(record.operation) |
                    (record.is_conditional ? kConditionalFlag : 0));
  if (record.operation != Operation::kNoop) write_tagged(writer, record.node.label, record.node.id);
  if (record.is_edge_operation()) {
    write_tagged(writer, record.target.label, record.target.id);
    write_tagged(writer, record.edge_type, record.edge_id);
  }
  for (const PropertyUpdate& update : record.properties) {
    write_tagged(writer, update.property, update.value);
  }
  const std::size_t size = records.size() - start - 1;
  if (size < 0x80) {
    records[start] = static_cast<char>(size);
  } else {
    std::string prefix;
    ByteWriter(prefix).write_varint(size);
    records.replace(start, 1, prefix);
  }
}

std::vector<Record> split_record(const Record& record, const Schema& schema,
                                 std::size_t max_bytes) {
  Record common{record.operation, record.node, record.target, record.edge_type, record.edge_id};
  common.is_conditional = record.is_conditional;
  std::vector<PropertyId> repeated_ids;
  if (record.is_edge_operation()) {
    if (const auto& ttl = schema.get_edge_type(record.edge_type).ttl)
      repeated_ids.push_back(ttl->property);
  }
  for (const PropertyDefinition& definition : get_property_definitions(record, schema)) {
    if (definition.merge_rule != MergeRule::kLatestBy) continue;
    repeated_ids.insert(repeated_ids.end(),
                        {definition.order_property, definition.version_property});
  }
  const auto is_repeated = [&](const PropertyUpdate& update) {
    return std::ranges::count(repeated_ids, update.property) > 0;
  };
  std::ranges::copy_if(record.properties, std::back_inserter(common.properties), is_repeated);
  std::vector<Record> parts{common};
  std::size_t byte_count = 0;
  for (const PropertyUpdate& update : record.properties) {
    if (is_repeated(update)) continue;
    const std::size_t size = update.value.text.size();
    if (size > 0 && byte_count > 0 && byte_count + size > max_bytes) {
      parts.push_back(common);
      byte_count = 0;
    }
    byte_count += size;
    auto& properties = parts.back().properties;
    properties.insert(
        std::ranges::lower_bound(properties, update.property, {}, &PropertyUpdate::property),
        update);
  }
  return parts;
}

std::string_view skip_records(std::string_view records, std::uint64_t record_count) {
  ByteReader reader(records);
  for (; record_count > 0 && !reader.is_at_end(); --record_count) reader.read_string();
  return reader.get_remaining();
}

std::size_t count_node_record_bytes(std::string_view records) {
  std::size_t byte_count = 0;
  for (ByteReader reader(records); !reader.is_at_end();) {
    const std::string_view record = reader.read_string();
    const Operation operation = peek_operation(record);
    const bool is_node = operation == Operation::kUpsertNode ||
                         operation == Operation::kDeleteNode ||
                         operation == Operation::kSuppressNode;
    byte_count += is_node ? record.size() : 0;
  }
  return byte_count;
}

std::uint64_t count_node_deletes(std::string_view records) {
  std::uint64_t count = 0;
  for (ByteReader reader(records); !reader.is_at_end();)
    count += peek_operation(reader.read_string()) == Operation::kDeleteNode ? 1 : 0;
  return count;
}

bool decode_record(std::string_view bytes, Record& record) {
  return decode_fields<true>(bytes, record);
}

bool decode_record_for_routing(std::string_view bytes, Record& record) {
  return decode_fields<false>(bytes, record);
}

}  // namespace epochgraph
