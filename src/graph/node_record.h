// One incarnation of a node, in one allocation: this header, its adjacency lists, a History if it
// needs one, the length-prefixed text of a string id, and its latest non-null properties. A delete
// ends an incarnation in constant time, whatever its degree; if the id is used again, a new one is
// chained in front of it.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "graph/arena.h"
#include "graph/edge_tree.h"
#include "graph/undo_log.h"
#include "model/record.h"

namespace epochgraph::graph_internal {

struct AdjacencyList {
  static std::uint64_t pack_key(const AdjacencyKey& key) {
    return std::uint64_t{key.edge_type.value} << 12 | std::uint64_t{key.neighbor_label.value} << 1 |
           static_cast<std::uint64_t>(key.direction);
  }
  AdjacencyKey get_key() const {
    return {EdgeTypeId(packed_key >> 12), static_cast<EdgeDirection>(packed_key & 1),
            LabelId((packed_key >> 1) & 0x7ff)};
  }

  EdgeTree tree;
  std::uint64_t packed_key : 24;
  std::uint64_t row_count : 40;
};
static_assert(sizeof(AdjacencyList) == 16 && kMaxLabelCount <= 2048 && kMaxEdgeTypeCount <= 4096);

// A property list is a concatenation of these, in increasing order of property.
void write_property(ByteWriter& writer, const PropertyUpdate& property);
PropertyUpdate read_property(ByteReader& reader);

// The static functions that take a record may move it, and return its new address.
class NodeRecord {
 public:
  // `older` is the preceding incarnation, or null.
  static NodeRecord* create_record(const NodeKey& key, std::string_view id_text, NodeRecord* older,
                                   Arena& arena);
  // The record's trees are null.
  static void free_record(NodeRecord* record, Arena& arena) {
    arena.free_bytes(record, record->get_size());
  }
  static NodeRecord* compact_record(NodeRecord* record, Arena& arena) {
    return static_cast<NodeRecord*>(arena.compact_bytes(record, record->get_size()));
  }
  // Appends an empty list. Lists are never removed or reordered.
  static NodeRecord* add_list(NodeRecord* record, const AdjacencyKey& key, Arena& arena);
  static NodeRecord* set_properties(NodeRecord* record, std::string_view properties, Arena& arena);
  static NodeRecord* mark_deleted(NodeRecord* record, UndoPosition position, Arena& arena);

  UndoPosition get_deleted_position() const {
    return has_history_ != 0 ? get_history().deleted_position : kNever;
  }
  bool is_deleted() const { return get_deleted_position() != kNever; }
  NodeRecord* get_older() const { return has_history_ != 0 ? get_history().older : nullptr; }
  // Requires get_older() != nullptr.
  void replace_older(NodeRecord* older) { get_history().older = older; }
  std::span<AdjacencyList> get_lists() {
    return {reinterpret_cast<AdjacencyList*>(this + 1), list_count_};
  }
  std::span<const AdjacencyList> get_lists() const {
    return {reinterpret_cast<const AdjacencyList*>(this + 1), list_count_};
  }
  const AdjacencyList* find_list(const AdjacencyKey& list_key) const {
    const std::uint64_t packed_key = AdjacencyList::pack_key(list_key);
    for (const AdjacencyList& list : get_lists()) {
      if (list.packed_key == packed_key) return &list;
    }
    return nullptr;
  }
  AdjacencyList* find_list(const AdjacencyKey& list_key) {
    return const_cast<AdjacencyList*>(std::as_const(*this).find_list(list_key));
  }

  std::string_view get_id_text() const { return ByteReader(get_values()).read_string(); }
  std::string_view get_properties() const {
    ByteReader reader(get_values());
    reader.read_string();
    return reader.get_remaining();
  }
  Scalar get_latest_property(PropertyId property) const;
  // The value after the changes that precede `end`.
  Scalar get_property(PropertyId property, const UndoLog& log, UndoPosition end) const;
  // The incarnation, this or an older one, that exists after the changes that precede `end`.
  const NodeRecord* find_incarnation(UndoPosition end) const {
    const NodeRecord* record = this;
    while (record != nullptr && record->created_position >= end) record = record->get_older();
    return record != nullptr && record->get_deleted_position() >= end ? record : nullptr;
  }

  NodeKey key;
  UndoPosition created_position = kBeforeAll;
  UndoPosition undo_head = kBeforeAll;  // Each record is a property with its old value.

 private:
  // Only a node that has been deleted pays for these.
  struct History {
    UndoPosition deleted_position = kNever;
    NodeRecord* older = nullptr;
  };

  // Inserts `size` uninitialized bytes after the lists.
  static NodeRecord* insert_bytes(NodeRecord* record, std::size_t size, Arena& arena);

  std::size_t get_lists_end() const {
    return sizeof(NodeRecord) + list_count_ * sizeof(AdjacencyList);
  }
  std::size_t get_values_offset() const { return get_lists_end() + has_history_ * sizeof(History); }
  std::size_t get_size() const { return get_values_offset() + values_size_; }
  const History& get_history() const {
    return *reinterpret_cast<const History*>(get_lists().data() + list_count_);
  }
  History& get_history() { return *reinterpret_cast<History*>(get_lists().data() + list_count_); }
  // The id's text and the properties.
  std::string_view get_values() const {
    return {reinterpret_cast<const char*>(this) + get_values_offset(), values_size_};
  }

  std::uint64_t list_count_ : 22 = 0;
  std::uint64_t has_history_ : 1 = 0;
  std::uint64_t values_size_ : 41 = 0;
};
static_assert(sizeof(NodeRecord) == 40 && 2 * kMaxEdgeTypeCount * kMaxLabelCount < 1 << 22);

}  // namespace epochgraph::graph_internal
