// The incarnations of the nodes of one label, by key. Extendible hashing: the table grows by
// splitting one 2 KB segment and shrinks by merging two, so it never pauses to rehash. The hash is
// keyed, and its order is the same on every replica.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <vector>

#include "graph/memory/arena.h"
#include "graph/nodes/node_record.h"

namespace epochgraph::graph_internal {

class NodeTable {
 public:
  // Orders the nodes of a table.
  struct Position {
    std::uint64_t hash = 0;
    std::uint64_t key_high = 0;
    auto operator<=>(const Position&) const = default;
  };
  struct Entry {
    Position position;
    NodeRecord* record;
  };

  NodeTable(Arena& arena, const IdHashKey& hash_key);

  // Deleted nodes count until they are erased.
  std::uint64_t get_size() const { return size_; }

  NodeRecord* find_record(const NodeKey& key) const {
    if (directory_.empty()) return nullptr;
    const std::uint64_t hash = compute_hash(key);
    const Segment& segment = get_segment(hash);
    return get_record(segment.slots[find_slot(segment, key, hash)]);
  }
  // What find_record reads, in this order. Each call reads the preceding range.
  MemoryRange get_directory_range(const NodeKey& key) const {
    return {directory_.data() + get_directory_index(compute_hash(key)), 1};
  }
  MemoryRange get_slot_range(const NodeKey& key) const {
    if (directory_.empty()) return {};
    const std::uint64_t hash = compute_hash(key);
    // A probe sequence often continues in the next cache line.
    return {&get_segment(hash).slots[hash % kSlotCount], 4 * sizeof(std::uint64_t)};
  }
  MemoryRange get_record_range(const NodeKey& key) const;
  void prefetch_insertion(const NodeKey& key) const;

  // The newest incarnation of the node of `newest` that was created before `end`, or null.
  NodeRecord* find_created_before(NodeRecord& newest, UndoPosition end) const {
    return newest.created_position < end ? &newest : find_superseded_record(newest.key, end);
  }
  // The incarnation of the node of `newest` that exists after the changes that precede `end`.
  const NodeRecord* find_incarnation(NodeRecord& newest, UndoPosition end) const {
    const NodeRecord* record = find_created_before(newest, end);
    return record != nullptr && record->get_deleted_position() >= end ? record : nullptr;
  }
  // The newest of the incarnations of `key` that find_record does not return and that were created
  // before `end`, or null.
  NodeRecord* find_superseded_record(const NodeKey& key, UndoPosition end) const;

  // Makes `record` the successor of the incarnation `newest`.
  void supersede_record(NodeRecord* newest, NodeRecord* record);
  // Removes any incarnation.
  void erase_incarnation(const NodeRecord& record);
  // Adds a record whose key is not in the table.
  void insert_record(NodeRecord* record);
  // `record` has the key of `old_record`, which may have been freed.
  void replace_record(const NodeRecord* old_record, NodeRecord* record);
  // Empties the table, which has no superseded record, without freeing the records.
  void free_segments();
  // Applies Arena::compact_bytes to the segment of `key`, which is in the table.
  void compact_segment(const NodeKey& key);

  // Replaces `entries` with the sorted entries of one segment from `position`, and moves
  // `position` to the next segment. Returns false if there is none.
  bool read_segment(Position& position, std::vector<Entry>& entries) const {
    return read_segment(position, entries, [](std::span<NodeRecord*> all) { return all.size(); });
  }
  // The same for the records that `selector` moves to the front; it returns their number.
  using RecordSelector = absl::FunctionRef<std::size_t(std::span<NodeRecord*>)>;
  bool read_segment(Position& position, std::vector<Entry>& entries, RecordSelector selector) const;

 private:
  static constexpr std::size_t kSlotCount = 256;
  static constexpr int kTagShift = 48;

  // Linear probing. A slot is 0, or the low 16 bits of the hash above the record's address.
  struct Segment {
    std::uint64_t slots[kSlotCount] = {};
    std::uint32_t size = 0;
    std::uint32_t depth = 0;  // The number of leading hash bits that its keys share.
  };

  static NodeRecord* get_record(std::uint64_t slot) {
    return reinterpret_cast<NodeRecord*>(slot & ((std::uint64_t{1} << kTagShift) - 1));
  }
  static bool has_tag(std::uint64_t slot, std::uint64_t hash) {
    return slot >> kTagShift == (hash & 0xffff);
  }
  // The slot of `key`, or the empty slot that ends its probe sequence.
  static std::size_t find_slot(const Segment& segment, const NodeKey& key, std::uint64_t hash) {
    for (std::size_t index = hash % kSlotCount;; index = (index + 1) % kSlotCount) {
      const std::uint64_t slot = segment.slots[index];
      if (slot == 0 || (has_tag(slot, hash) && get_record(slot)->key == key)) return index;
    }
  }
  static void insert_slot(Segment& segment, std::uint64_t slot);

  std::uint64_t compute_hash(const NodeKey& key) const {
    return NodeKey{key.low ^ seed_, 0, LabelId()}.get_hash();
  }
  std::size_t get_directory_index(std::uint64_t hash) const { return hash >> 1 >> (63 - depth_); }
  Segment& get_segment(std::uint64_t hash) const { return *directory_[get_directory_index(hash)]; }
  Segment* create_segment(std::uint32_t depth);
  // Points all directory entries of the segment of `hash` to `segment`.
  void install_segment(std::uint64_t hash, Segment* segment);
  void split_segment(std::uint64_t hash);
  // Merges the segment of `hash` with its sibling while both together are small. An evacuation
  // finds a segment only through its nodes, so an empty one would keep its region mapped.
  void merge_segments(std::uint64_t hash);
  void erase_record(const NodeKey& key);

  Arena* arena_;
  std::uint64_t seed_;
  std::vector<Segment*> directory_;  // Indexed by the leading `depth_` bits of the hash.
  std::uint32_t depth_ = 0;
  std::uint64_t size_ = 0;
  // By key and created_position. A node may be deleted and created again at any rate.
  absl::btree_map<std::pair<NodeKey, UndoPosition>, NodeRecord*> superseded_records_;
};

}  // namespace epochgraph::graph_internal
