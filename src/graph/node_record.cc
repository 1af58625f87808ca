#include "graph/node_record.h"

#include <algorithm>
#include <cstring>
#include <new>

namespace epochgraph::graph_internal {
namespace {

inline Scalar read_tagged_value(ByteReader& reader, std::uint64_t tag) {
  const auto type = static_cast<ScalarType>(tag & 7);
  if (type == ScalarType::kString) return Scalar::make_string(reader.read_string());
  return {type, type == ScalarType::kNull ? 0 : reader.read_signed_varint(), {}};
}

}  // namespace

void write_property(ByteWriter& writer, const PropertyUpdate& property) {
  const Scalar& value = property.value;
  writer.write_varint(std::uint64_t{property.property.value} << 3 |
                      static_cast<std::uint64_t>(value.type));
  if (value.type == ScalarType::kString) {
    writer.write_string(value.text);
  } else if (!value.is_null()) {
    writer.write_signed_varint(value.bits);
  }
}

PropertyUpdate read_property(ByteReader& reader) {
  const std::uint64_t tag = reader.read_varint();
  return {PropertyId(static_cast<std::uint16_t>(tag >> 3)), read_tagged_value(reader, tag)};
}

NodeRecord* NodeRecord::create_record(const NodeKey& key, std::string_view id_text,
                                      NodeRecord* older, Arena& arena) {
  std::string id_prefix;
  ByteWriter(id_prefix).write_varint(id_text.size());
  NodeRecord header;
  header.key = key;
  header.has_history_ = older != nullptr ? 1 : 0;
  header.values_size_ = id_prefix.size() + id_text.size();
  auto* record = new (arena.allocate_bytes(header.get_size())) NodeRecord(header);
  if (older != nullptr) new (&record->get_history()) History{.older = older};
  char* values = reinterpret_cast<char*>(record) + header.get_values_offset();
  std::ranges::copy(id_text, std::ranges::copy(id_prefix, values).out);
  return record;
}

NodeRecord* NodeRecord::insert_bytes(NodeRecord* record, std::size_t size, Arena& arena) {
  const std::size_t old_size = record->get_size();
  const std::size_t offset = record->get_lists_end();
  auto* bytes = static_cast<char*>(arena.resize_bytes(record, old_size, old_size + size));
  std::memmove(bytes + offset + size, bytes + offset, old_size - offset);
  return reinterpret_cast<NodeRecord*>(bytes);
}

NodeRecord* NodeRecord::add_list(NodeRecord* record, const AdjacencyKey& key, Arena& arena) {
  record = insert_bytes(record, sizeof(AdjacencyList), arena);
  ++record->list_count_;
  new (&record->get_lists().back()) AdjacencyList{EdgeTree(), AdjacencyList::pack_key(key), 0};
  return record;
}

NodeRecord* NodeRecord::set_properties(NodeRecord* record, std::string_view properties,
                                       Arena& arena) {
  const std::size_t size = record->get_size();
  const std::size_t offset = size - record->get_properties().size();
  record = static_cast<NodeRecord*>(arena.resize_bytes(record, size, offset + properties.size()));
  record->values_size_ = offset + properties.size() - record->get_values_offset();
  properties.copy(reinterpret_cast<char*>(record) + offset, properties.size());
  return record;
}

NodeRecord* NodeRecord::mark_deleted(NodeRecord* record, UndoPosition position, Arena& arena) {
  if (record->has_history_ == 0) {
    record = insert_bytes(record, sizeof(History), arena);
    record->has_history_ = 1;
    new (&record->get_history()) History;
  }
  record->get_history().deleted_position = position;
  return record;
}

Scalar NodeRecord::get_latest_property(PropertyId property) const {
  for (ByteReader reader(get_properties()); !reader.is_at_end();) {
    const std::uint64_t tag = reader.read_varint();
    if (tag >> 3 > property.value) break;
    const Scalar value = read_tagged_value(reader, tag);
    if (tag >> 3 == property.value) return value;
  }
  return {};
}

Scalar NodeRecord::get_property(PropertyId property, const UndoLog& log, UndoPosition end) const {
  if (undo_head < end) return get_latest_property(property);
  Scalar value = get_latest_property(property);
  for (UndoPosition position = undo_head; position >= end; position = log.get_previous(position)) {
    ByteReader reader(log.get_payload(position));
    const PropertyUpdate old = read_property(reader);
    if (old.property == property) value = old.value;
  }
  return value;
}

}  // namespace epochgraph::graph_internal
