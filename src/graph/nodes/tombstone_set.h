// The node deletes whose edges have not all been purged from their neighbors' lists.
// A row is dead if its neighbor has a tombstone that follows the row's last write. Rows carry no
// position: the few that are written while their neighbor has a tombstone are listed here.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <bitset>
#include <memory>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "graph/adjacency/edge_block.h"
#include "graph/nodes/node_record.h"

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
};

class TombstoneSet {
 public:
  void add_tombstone(const NodeKey& key, UndoPosition position);
  // Called for every write of a row. `position` follows all tombstones so far.
  void record_write(const ListId& list, const EdgeKey& key, UndoPosition position);
  // A sweep purges the rows of the tombstones that precede its start, then drops those.
  void begin_sweep();
  void finish_sweep();

  std::size_t get_size() const { return swept_.tombstones.size() + pending_.tombstones.size(); }
  // The first tombstone at or after `begin`, or null. Valid until a tombstone is added or dropped.
  const Tombstone* find_next(UndoPosition begin) const;
  // False if no row with a neighbor of `label` is dead.
  bool has_label(LabelId label) const { return filter_ != nullptr && filter_->labels[label.value]; }

  // Prefetches what find_death and record_write read first for a row of `neighbor`.
  void prefetch_filter(const NodeKey& neighbor) const {
    if (filter_ == nullptr) return;
    prefetch_bytes(
        reinterpret_cast<const char*>(&filter_->keys) + get_filter_index(neighbor.low) / 8, 1);
  }
  // The position of the tombstone that deleted row `index`, or kNever. Requires has_label.
  UndoPosition find_death(const ListId& list, const EdgeBlock& block, std::size_t index) const {
    if (!filter_->keys[get_filter_index(block.get_neighbor_low(index))]) return kNever;
    return search_death(list, block.get_key(index));
  }

 private:
  static constexpr int kFilterIndexBits = 18;

  struct Generation {
    // The first tombstone of `key` at or after `begin`, or kNever.
    UndoPosition find_tombstone(const NodeKey& key, UndoPosition begin) const;

    absl::btree_set<std::pair<NodeKey, UndoPosition>> tombstones;
    std::vector<Tombstone> sequence;  // The same, by position.
    // The last write of each row whose neighbor's newest tombstone was then in this generation.
    absl::btree_map<std::pair<ListId, EdgeKey>, UndoPosition> writes;
  };
  struct Filter {
    void add_key(const NodeKey& key);

    std::bitset<kMaxLabelCount> labels;
    std::bitset<std::size_t{1} << kFilterIndexBits> keys;
  };

  static std::size_t get_filter_index(std::uint64_t key_low) {
    return key_low * kGoldenRatioBits >> (64 - kFilterIndexBits);
  }
  UndoPosition find_tombstone(const NodeKey& key, UndoPosition begin) const;
  UndoPosition search_death(const ListId& list, const EdgeKey& key) const;

  Generation swept_;
  Generation pending_;
  std::unique_ptr<Filter> filter_;          // Of all tombstones; null if there are none.
  std::unique_ptr<Filter> pending_filter_;  // Replaces `filter_` after the sweep.
};

}  // namespace epochgraph::graph_internal
