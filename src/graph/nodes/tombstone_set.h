// The node deletes whose edges have not all been purged from their neighbors' lists.
// A row is dead if its neighbor has a tombstone that follows the row's last write. Rows carry no
// position: the few that are written while their neighbor has a tombstone are listed here.
// Every partition records every delete, so that costs only an append and two random writes.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <bitset>
#include <deque>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "graph/adjacency/edge_block.h"
#include "graph/nodes/bloom_filter.h"
#include "graph/nodes/node_record.h"
#include "graph/nodes/range_tombstone_set.h"

namespace epochgraph::graph_internal {

// Identifies one list of one incarnation.
struct ListId {
  ListId(const NodeRecord& record, const AdjacencyKey& list)
      : incarnation(record.created_position), key(list) {}
  auto operator<=>(const ListId&) const = default;

  UndoPosition incarnation;
  AdjacencyKey key;
};

struct Tombstone {
  NodeKey key;
  UndoPosition position;
  auto operator<=>(const Tombstone&) const = default;
};

class TombstoneSet {
 public:
  // `position` follows all tombstones so far.
  void add_tombstone(const NodeKey& key, UndoPosition position);
  // Called for every write of a row. `position` follows all tombstones so far.
  void record_write(const ListId& list, const EdgeKey& key, UndoPosition position);
  // A sweep purges the rows of the tombstones that precede its start, then drops those. After a
  // sweep without finish_sweep, the next one covers the same tombstones.
  void begin_sweep();
  void finish_sweep();

  std::size_t get_size() const { return swept_.size + pending_.size; }
  // True if finish_sweep would drop the tombstone at `position`.
  bool is_swept(UndoPosition position) const {
    return !swept_.sequence.empty() && position <= swept_.sequence.back().position;
  }
  // The first tombstone at or after `begin`, or null. Valid until a tombstone is added or dropped.
  const Tombstone* find_next(UndoPosition begin) const;
  // Visits up to `max_count` consecutive tombstones from find_next(begin) on.
  void visit_next(UndoPosition begin, std::ptrdiff_t max_count,
                  absl::FunctionRef<void(const Tombstone&)> visitor) const;
  // False if no row with a neighbor of `label` is dead.
  bool has_label(LabelId label) const { return labels_[label.value] || !ranges.is_empty(); }
  // False only if no tombstone has this NodeKey::low.
  bool may_contain_key(std::uint64_t key_low) const {
    const std::uint64_t hash = compute_hash(key_low);
    return has_filter_bits(filter_[scale_hash(hash, filter_.size())], hash);
  }
  // The rows of `block` for which find_death may not return kNever.
  RowSelection select_possibly_dead_rows(const EdgeBlock& block) const {
    return select_possibly_dead_rows(block, {0, block.get_row_count()});
  }
  RowSelection select_possibly_dead_rows(const EdgeBlock& block, RowSelection selection) const;

  // What find_death and record_write read first for a row with the neighbor `key`.
  MemoryRange get_filter_range(const NodeKey& key) const {
    return {&filter_[scale_hash(compute_hash(key.low), filter_.size())], 1};
  }
  // What add_tombstone writes besides the filter.
  MemoryRange get_insertion_range(const NodeKey& key) const { return pending_.get_head_range(key); }
  // The position of the tombstone or range tombstone that deleted row `index`, or kNever.
  UndoPosition find_death(const ListId& list, const EdgeBlock& block, std::size_t index) const {
    const UndoPosition death = find_neighbor_death(list, block, index);
    return ranges.is_empty() ? death : std::min(death, ranges.find_death(list, block, index));
  }
  // As find_death, without the range tombstones.
  UndoPosition find_neighbor_death(const ListId& list, const EdgeBlock& block,
                                   std::size_t index) const {
    if (!may_contain_key(block.get_neighbor_low(index))) return kNever;
    return search_death(list, block.get_key(index));
  }

  RangeTombstoneSet ranges;

 private:
  struct Generation {
    // The first tombstone of `key` at or after `begin`, or kNever.
    UndoPosition find_tombstone(const NodeKey& key, UndoPosition begin) const;
    // Makes the tombstone at `sequence_index` the head of its chain, and returns the previous head.
    std::uint32_t replace_head(std::uint64_t key_low, std::size_t sequence_index);
    void grow_table();
    MemoryRange get_head_range(const NodeKey& key) const {
      return {&heads[scale_hash(compute_hash(key.low), heads.size())], 1};
    }

    std::deque<Tombstone> sequence;  // By position.
    std::size_t size = 0;            // Of `sequence`, which would compute it.
    // A chained hash table of each key's first tombstone, so an insert reads no other entry. A link
    // is 0, or 1 + an index of `sequence` below some bits of that key's hash.
    std::vector<std::uint32_t> heads{0};
    std::deque<std::uint32_t> links;  // By index of `sequence`, up to the table's size limit.
    // Those that the table lacks: of keys that the filter admitted already, or past its size limit.
    absl::btree_set<Tombstone> overflow;
    // The last write of each row whose neighbor's newest tombstone was then in this generation.
    absl::btree_map<std::pair<ListId, EdgeKey>, UndoPosition> writes;
  };

  static std::uint64_t compute_hash(std::uint64_t key_low) {
    const std::uint64_t product = key_low * kGoldenRatioBits;
    return product ^ product >> 28;
  }
  void add_to_filter(const NodeKey& key);
  // Sizes the filter for the current tombstones, unless there are too many for one step.
  void rebuild_filter();
  UndoPosition find_tombstone(const NodeKey& key, UndoPosition begin) const;
  UndoPosition search_death(const ListId& list, const EdgeKey& key) const;

  Generation swept_;
  Generation pending_;
  std::vector<std::uint64_t> filter_{0};
  std::bitset<kMaxLabelCount> labels_;
};

}  // namespace epochgraph::graph_internal
