// One incarnation of a node, in one allocation: this header, its adjacency lists, the position of
// its delete if it has one, the text of a string id, and the property list of its latest non-null
// values. A delete ends an incarnation in constant time, whatever its degree; if the id is used
// again, a new one supersedes it in the NodeTable.
// Ownership: the record owns the text cells of its external strings.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "graph/adjacency/edge_tree.h"
#include "graph/memory/arena.h"
#include "graph/memory/undo_log.h"
#include "graph/nodes/property_list.h"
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

// The static functions that take a record may move it, and return its new address.
class NodeRecord {
 public:
  static NodeRecord* create_record(const NodeKey& key, std::string_view id_text, Arena& arena);
  // The record's trees are null.
  static void free_record(NodeRecord* record, Arena& arena);
  // Applies Arena::compact_bytes to the record and its external strings.
  static NodeRecord* compact_record(NodeRecord* record, Arena& arena);
  // Appends an empty list. Lists are never removed or reordered.
  static NodeRecord* add_list(NodeRecord* record, const AdjacencyKey& key, Arena& arena);
  // The caller frees the external strings that `properties` no longer has.
  static NodeRecord* set_properties(NodeRecord* record, std::string_view properties,
                                    bool adds_external_text, Arena& arena);
  static NodeRecord* mark_deleted(NodeRecord* record, UndoPosition position, Arena& arena);

  UndoPosition get_deleted_position() const {
    return is_deleted() ? *reinterpret_cast<const UndoPosition*>(get_lists().data() + list_count_)
                        : kNever;
  }
  bool is_deleted() const { return is_deleted_ != 0; }
  // False only if the id and all properties are inline.
  bool may_have_external_text() const { return has_external_text_ != 0; }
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

  std::string_view get_id_text() const {
    ByteReader reader(get_values());
    return read_text(reader);
  }
  std::string_view get_properties() const {
    ByteReader reader(get_values());
    read_text(reader);
    return reader.get_remaining();
  }
  Scalar get_latest_property(PropertyId property) const;

  NodeKey key;
  UndoPosition created_position = kBeforeAll;
  UndoChain undo;  // Each record is a property with its old value.

 private:
  // Calls `visitor(text, end)` for each external string; its address is stored just before `end`.
  template <typename Visitor>
  void visit_external_texts(Visitor visitor);
  // Inserts `size` uninitialized bytes after the lists.
  static NodeRecord* insert_bytes(NodeRecord* record, std::size_t size, Arena& arena);

  std::size_t get_lists_end() const {
    return sizeof(NodeRecord) + list_count_ * sizeof(AdjacencyList);
  }
  std::size_t get_values_offset() const {
    return get_lists_end() + is_deleted_ * sizeof(UndoPosition);
  }
  std::size_t get_size() const { return get_values_offset() + values_size_; }
  // The id's text and the properties. Aborts the process if they do not match their checksum.
  std::string_view get_values() const;
  // Covers the addresses of external strings, but not their bytes.
  std::uint64_t compute_checksum() const;

  static constexpr int kValuesSizeBits = 19;
  static constexpr int kChecksumBits = 21;
  // A value has at most 2 bytes each for its tag and its size.
  static_assert((kMaxPropertyCount + 1) * (kMaxCopiedTextBytes + 4) < 1 << kValuesSizeBits);

  std::uint64_t list_count_ : 22 = 0;
  std::uint64_t is_deleted_ : 1 = 0;
  std::uint64_t has_external_text_ : 1 = 0;
  std::uint64_t values_size_ : kValuesSizeBits = 0;
  std::uint64_t checksum_ : kChecksumBits = 0;
};
static_assert(sizeof(NodeRecord) == 40 && 2 * kMaxEdgeTypeCount * kMaxLabelCount < 1 << 22);

}  // namespace epochgraph::graph_internal
