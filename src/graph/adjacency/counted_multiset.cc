#include "graph/adjacency/counted_multiset.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.h"

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kMaxLeafValueCount = 128;
constexpr std::size_t kMaxFanout = 32;
// A leaf grows by one size class of the allocator, instead of doubling. It shrinks once two are
// free.
constexpr std::size_t kLeafGrowthCount = 16;

template <typename Element>
std::vector<Element> take_upper_half(std::vector<Element>& elements) {
  const auto middle = elements.begin() + std::ssize(elements) / 2;
  std::vector<Element> upper(std::make_move_iterator(middle),
                             std::make_move_iterator(elements.end()));
  elements.erase(middle, elements.end());
  elements.shrink_to_fit();
  return upper;
}

}  // namespace

void CountedMultiset::add_value(std::int64_t value) {
  root_.add_value(value);
  if (!root_.is_full()) return;
  Node upper = root_.split_node();
  Node lower = std::exchange(root_, {});
  root_.children.push_back(std::move(lower));
  root_.children.push_back(std::move(upper));
  root_.compute_summary();
}

std::uint64_t CountedMultiset::count_values_from(std::int64_t min_value) const {
  std::uint64_t count = 0;
  const Node* node = &root_;
  while (!node->children.empty()) {
    auto child = node->children.end() - 1;
    for (; child != node->children.begin() && std::prev(child)->max_value >= min_value; --child)
      count += child->value_count;
    node = &*child;
  }
  return count + (node->values.end() - std::ranges::lower_bound(node->values, min_value));
}

void CountedMultiset::Node::add_value(std::int64_t value) {
  max_value = value_count++ == 0 ? value : std::max(max_value, value);
  if (children.empty()) {
    if (values.size() == values.capacity())
      values.reserve((values.size() / kLeafGrowthCount + 1) * kLeafGrowthCount);
    values.insert(std::ranges::upper_bound(values, value), value);
    return;
  }
  const auto child = find_child(value);
  child->add_value(value);
  if (child->is_full()) children.insert(child + 1, child->split_node());
}

void CountedMultiset::Node::remove_value(std::int64_t value) {
  if (children.empty()) {
    const auto found = std::ranges::lower_bound(values, value);
    GRAPH_CHECK(found != values.end() && *found == value, "multiset lacks the value {}", value);
    values.erase(found);
    if (values.size() + 2 * kLeafGrowthCount <= values.capacity()) values.shrink_to_fit();
  } else {
    const auto child = find_child(value);
    child->remove_value(value);
    if (child->value_count == 0) children.erase(child);
  }
  if (--value_count > 0) max_value = children.empty() ? values.back() : children.back().max_value;
}

auto CountedMultiset::Node::find_child(std::int64_t value) -> std::vector<Node>::iterator {
  return std::ranges::lower_bound(children.begin(), children.end() - 1, value, {},
                                  &Node::max_value);
}

bool CountedMultiset::Node::is_full() const {
  return values.size() == kMaxLeafValueCount || children.size() == kMaxFanout;
}

CountedMultiset::Node CountedMultiset::Node::split_node() {
  Node upper{.values = take_upper_half(values), .children = take_upper_half(children)};
  compute_summary();
  upper.compute_summary();
  return upper;
}

void CountedMultiset::Node::compute_summary() {
  max_value = children.empty() ? values.back() : children.back().max_value;
  value_count = values.size();
  for (const Node& child : children) value_count += child.value_count;
}

}  // namespace epochgraph::graph_internal
