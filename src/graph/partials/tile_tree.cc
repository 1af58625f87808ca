#include "graph/partials/tile_tree.h"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "base/check.h"

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kMaxTileChildCount = 16;
constexpr std::size_t kMaxMergedBytes = 128 << 10;
constexpr std::size_t kMaxJoinedBytes = 16 << 10;
// A join needs one change for this many rows, so that a few changes cause no long rebuild.
constexpr int kJoinedRowsPerChange = 256;
// Rebuilding this many rows costs about what joined tiles save in one change.
constexpr std::int64_t kRebuiltRowsPerChange = 16;
constexpr WorkBudget kNodeCost = 15;

bool is_joinable(const TileNode& node) {
  return node.children.empty() && node.aggregate && !node.is_pinned;
}

void include_node(const TileNode& node, EdgeAggregate& aggregate, WindowRanges& ranges,
                  WorkBudget& budget) {
  charge_work(budget, kNodeCost + compute_byte_cost(node.byte_count));
  aggregate.merge_aggregate(*node.aggregate);
  for (std::size_t index = 0; index < kMaxWindowCount; ++index)
    ranges[index].include_range(node.ranges[index]);
}

}  // namespace

std::size_t TileNode::find_child(const EdgeKey& key) const {
  return std::ranges::upper_bound(children, key, {}, &TileNode::begin_key) - children.begin() - 1;
}

TileTree::Path TileTree::find_path(const EdgeKey& key) {
  Path path{{&root_}};
  while (!path.get_leaf().children.empty()) {
    TileNode& node = path.get_leaf();
    const std::size_t index = node.find_child(key);
    if (index + 1 < node.children.size()) path.end_key = node.children[index + 1].begin_key;
    path.nodes.push_back(&node.children[index]);
  }
  return path;
}

void TileTree::add_level() {
  TileNode child = std::exchange(root_, {});
  root_.children.push_back(std::move(child));
  byte_count_ += sizeof(TileNode);
}

void TileTree::insert_tile(TileNode tile, const EdgeKey& end_key) {
  const EdgeKey key = tile.begin_key;
  if (root_.children.empty() || root_.children.size() >= kMaxTileChildCount) add_level();
  const auto insert_child = [&](TileNode& parent, TileNode child) {
    const auto index = static_cast<std::ptrdiff_t>(parent.find_child(child.begin_key));
    parent.children.insert(parent.children.begin() + index + 1, std::move(child));
    byte_count_ += sizeof(TileNode);
  };
  TileNode* parent = &root_;
  // Full nodes are split during the descent. None has an aggregate, as each contains the gap.
  while (!parent->children[parent->find_child(key)].children.empty()) {
    std::vector<TileNode>& siblings = parent->children[parent->find_child(key)].children;
    if (siblings.size() >= kMaxTileChildCount) {
      const auto middle = siblings.begin() + std::ssize(siblings) / 2;
      TileNode upper_half{middle->begin_key};
      std::move(middle, siblings.end(), std::back_inserter(upper_half.children));
      siblings.erase(middle, siblings.end());
      siblings.shrink_to_fit();
      insert_child(*parent, std::move(upper_half));
    }
    parent = &parent->children[parent->find_child(key)];
  }
  const Path path = find_path(key);
  GRAPH_CHECK(path.get_leaf().is_gap() && key < end_key && end_key <= path.end_key,
              "a tile of {} rows is not within a gap", tile.row_count);
  tile.byte_count = tile.aggregate ? tile.aggregate->measure_bytes() : 0;
  byte_count_ += tile.byte_count;
  if (path.get_leaf().begin_key == key) {
    path.get_leaf() = std::move(tile);
  } else {
    insert_child(*parent, std::move(tile));
  }
  if (end_key < path.end_key) insert_child(*parent, {end_key});
}

void TileTree::clear_aggregate(TileNode& node) {
  byte_count_ -= std::exchange(node.byte_count, 0);
  node.aggregate.reset();
  node.is_unsupported = false;
  if (std::exchange(node.is_joined, false)) rebuilt_row_count_ += node.row_count;
}

void TileTree::erase_child(TileNode& parent, std::size_t index) {
  parent.children.erase(parent.children.begin() + static_cast<std::ptrdiff_t>(index));
  if (parent.children.empty()) parent.children.shrink_to_fit();
  byte_count_ -= sizeof(TileNode);
}

void TileTree::erase_tile(const Path& path, bool includes_predecessor) {
  for (TileNode* node : path.nodes) clear_aggregate(*node);
  const EdgeKey key = path.get_leaf().begin_key;
  for (TileNode* parent : path.nodes | std::views::reverse | std::views::drop(1)) {
    std::vector<TileNode>& children = parent->children;
    std::size_t index = parent->find_child(key);
    if (std::exchange(includes_predecessor, false) && index > 0 &&
        children[index - 1].children.empty()) {
      clear_aggregate(children[index - 1]);
    }
    if (index + 1 < children.size() && children[index + 1].is_gap()) ++index;
    for (; index > 0 && children[index - 1].is_gap(); --index) erase_child(*parent, index);
    if (children.size() > 1) return;
    erase_child(*parent, 0);
  }
}

void TileTree::join_tiles(const Path& path, int max_row_count, WorkBudget& budget) {
  if (rebuilt_row_count_ > 0) {
    rebuilt_row_count_ -= kRebuiltRowsPerChange;
    return;
  }
  TileNode& tile = path.get_leaf();
  if (path.nodes.size() < 2 || !is_joinable(tile)) return;
  TileNode& parent = *path.nodes[path.nodes.size() - 2];
  if (&tile != &parent.children.back()) {
    const auto next_index = static_cast<std::size_t>(&tile - parent.children.data()) + 1;
    TileNode& next = parent.children[next_index];
    const int row_count = tile.row_count + tile.drift + next.row_count + next.drift;
    if (tile.change_count < UINT8_MAX) ++tile.change_count;
    if (row_count > std::min(max_row_count, tile.change_count * kJoinedRowsPerChange) ||
        !is_joinable(next) || tile.byte_count + next.byte_count > kMaxJoinedBytes) {
      return;
    }
    include_node(next, *tile.aggregate, tile.ranges, budget);
    byte_count_ -= tile.byte_count + next.byte_count;
    tile.byte_count = tile.aggregate->measure_bytes();
    byte_count_ += tile.byte_count;
    tile.row_count = row_count;
    tile.drift = tile.change_count = 0;
    tile.is_joined = true;
    erase_child(parent, next_index);
  }
  if (parent.children.size() > 1) return;
  byte_count_ -= parent.byte_count + sizeof(TileNode);
  parent = TileNode(std::move(tile));
}

void TileTree::merge_children(TileNode& node, EdgeFolder& folder, WorkBudget& budget) {
  const auto has_aggregate = [](const TileNode& child) { return child.aggregate != nullptr; };
  if (node.aggregate || node.is_unsupported || !has_aggregate(node.children.back()) ||
      !std::ranges::all_of(node.children, has_aggregate)) {
    return;
  }
  std::unique_ptr<EdgeAggregate> aggregate = folder.create_aggregate();
  node.ranges = {};
  for (const TileNode& child : node.children) include_node(child, *aggregate, node.ranges, budget);
  const std::size_t byte_count = aggregate->measure_bytes();
  node.is_unsupported = byte_count > kMaxMergedBytes;
  if (node.is_unsupported) return;
  node.aggregate = std::move(aggregate);
  node.byte_count = byte_count;
  byte_count_ += byte_count;
}

bool TileTree::free_tiles(WorkBudget& budget) {
  while (!root_.children.empty() && budget > 0) {
    TileNode* parent = &root_;
    while (!parent->children.back().children.empty()) parent = &parent->children.back();
    charge_work(budget, kNodeCost + compute_byte_cost(parent->children.back().byte_count));
    clear_aggregate(parent->children.back());
    erase_child(*parent, parent->children.size() - 1);
  }
  return root_.children.empty();
}

}  // namespace epochgraph::graph_internal
