#include "model/split_nodes.h"

#include <algorithm>
#include <bit>

namespace epochgraph {
namespace {

// Most lookups miss, and end at their first slot.
constexpr std::size_t kMinSlotsPerNode = 8;

}  // namespace

SplitNodeSet::SplitNodeSet(Elements nodes)
    : nodes_(std::move(nodes)), slots_(std::bit_ceil(kMinSlotsPerNode * nodes_.size())) {
  if (!std::ranges::is_sorted(nodes_, {}, &SplitNode::key))
    std::ranges::sort(nodes_, {}, &SplitNode::key);
  for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
    const NodeKey& key = nodes_[index].key;
    slots_[find_slot_index(key)] = index + 1;
    // The labels of a decoded catalog have not been validated yet.
    if (key.label.value < labels_.size()) labels_[key.label.value] = true;
  }
}

}  // namespace epochgraph
