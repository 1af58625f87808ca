#include "graph/nodes/node_record.h"

#include <fmt/core.h>
#define XXH_INLINE_ALL  // A call into the shared library costs as much as the hash of a few bytes.
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <new>

#include "graph/memory/checksum.h"

namespace epochgraph::graph_internal {

std::uint64_t NodeRecord::compute_checksum() const {
  return XXH3_64bits(reinterpret_cast<const char*>(this) + get_values_offset(), values_size_) >>
         (64 - kChecksumBits);
}

std::string_view NodeRecord::get_values() const {
  if (compute_checksum() != checksum_) [[unlikely]]
    abort_on_checksum_mismatch(fmt::format("a node with label id {}", key.label.value));
  return {reinterpret_cast<const char*>(this) + get_values_offset(), values_size_};
}

NodeRecord* NodeRecord::create_record(const NodeKey& key, std::string_view id_text, Arena& arena) {
  thread_local std::string values;
  values.clear();
  ByteWriter writer(values);
  write_text(writer, store_text(id_text, arena));
  NodeRecord header;
  header.key = key;
  header.has_external_text_ = is_external_text(id_text) ? 1 : 0;
  header.values_size_ = values.size();
  auto* record = new (arena.allocate_bytes(header.get_size())) NodeRecord(header);
  std::ranges::copy(values, reinterpret_cast<char*>(record) + header.get_values_offset());
  record->checksum_ = record->compute_checksum();
  return record;
}

template <typename Visitor>
void NodeRecord::visit_external_texts(Visitor visitor) {
  if (!may_have_external_text()) return;
  ByteReader reader(get_values());
  const auto visit_text = [&](std::string_view text) {
    if (is_external_text(text)) visitor(text, const_cast<char*>(reader.get_remaining().data()));
  };
  visit_text(read_text(reader));
  while (!reader.is_at_end()) visit_text(read_property(reader).value.text);
}

void NodeRecord::free_record(NodeRecord* record, Arena& arena) {
  record->visit_external_texts(
      [&](std::string_view text, char*) { free_text_cell(get_text_cell(text), arena); });
  arena.free_bytes(record, record->get_size());
}

NodeRecord* NodeRecord::compact_record(NodeRecord* record, Arena& arena) {
  // Undo records refer only to strings that the node no longer has.
  record->visit_external_texts([&](std::string_view text, char* end) {
    const Cell cell = compact_text_cell(get_text_cell(text), arena);
    const auto address = reinterpret_cast<std::uintptr_t>(get_cell_text(cell.value).data());
    std::memcpy(end - sizeof(address), &address, sizeof(address));
  });
  if (record->may_have_external_text()) record->checksum_ = record->compute_checksum();
  return static_cast<NodeRecord*>(arena.compact_bytes(record, record->get_size()));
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
                                       bool adds_external_text, Arena& arena) {
  const std::size_t size = record->get_size();
  const std::size_t offset = size - record->get_properties().size();
  record = static_cast<NodeRecord*>(arena.resize_bytes(record, size, offset + properties.size()));
  record->values_size_ = offset + properties.size() - record->get_values_offset();
  if (adds_external_text) record->has_external_text_ = 1;
  properties.copy(reinterpret_cast<char*>(record) + offset, properties.size());
  record->checksum_ = record->compute_checksum();
  return record;
}

NodeRecord* NodeRecord::mark_deleted(NodeRecord* record, UndoPosition position, Arena& arena) {
  record = insert_bytes(record, sizeof(position), arena);
  record->is_deleted_ = 1;
  new (reinterpret_cast<char*>(record) + record->get_lists_end()) UndoPosition(position);
  return record;
}

Scalar NodeRecord::get_latest_property(PropertyId property) const {
  std::string_view list = get_properties();
  return seek_property(list, property);
}

}  // namespace epochgraph::graph_internal
