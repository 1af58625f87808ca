// The split hubs of a catalog.
#pragma once

#include <bitset>
#include <cstdint>
#include <initializer_list>
#include <vector>

#include "base/ids.h"
#include "model/node_key.h"

namespace epochgraph {

// A node whose adjacency is spread over its neighbors' partitions. Its own properties and
// existence stay with its owner.
struct SplitNode {
  NodeKey key;
  Epoch prepare_epoch;
  // 0 while the partitions prepare. Below cluster version 4, distinct for any two split nodes.
  Epoch cutover_epoch;
  bool operator==(const SplitNode&) const = default;
};

// A fixed set of keys in sorted order, with a hash index: every edge record needs two lookups.
class SplitNodeSet {
 public:
  using Elements = std::vector<SplitNode>;

  SplitNodeSet() = default;
  explicit SplitNodeSet(Elements nodes);
  SplitNodeSet(std::initializer_list<SplitNode> nodes) : SplitNodeSet(Elements(nodes)) {}

  const SplitNode* find_node(const NodeKey& key) const {
    if (!has_label(key.label)) return nullptr;
    const std::uint32_t slot = slots_[find_slot_index(key)];
    return slot != 0 ? &nodes_[slot - 1] : nullptr;
  }
  bool has_label(LabelId label) const {
    return label.value < labels_.size() && labels_[label.value];
  }

  const Elements& get_nodes() const { return nodes_; }
  auto begin() const { return nodes_.begin(); }
  auto end() const { return nodes_.end(); }
  std::size_t size() const { return nodes_.size(); }
  bool empty() const { return nodes_.empty(); }
  const SplitNode* data() const { return nodes_.data(); }
  const SplitNode& operator[](std::size_t index) const { return nodes_[index]; }
  // The caller must not change the key.
  SplitNode& operator[](std::size_t index) { return nodes_[index]; }

  bool operator==(const SplitNodeSet& other) const { return nodes_ == other.nodes_; }

 private:
  // The slot of `key`, or the empty slot that ends its probe sequence.
  std::size_t find_slot_index(const NodeKey& key) const {
    const std::size_t mask = slots_.size() - 1;
    std::size_t index = key.get_hash() & mask;
    while (slots_[index] != 0 && nodes_[slots_[index] - 1].key != key) index = (index + 1) & mask;
    return index;
  }

  Elements nodes_;
  std::vector<std::uint32_t> slots_;  // Each is 0, or 1 + an index of `nodes_`.
  std::bitset<kMaxLabelCount> labels_;
};

}  // namespace epochgraph
