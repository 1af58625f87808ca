// A multiset of integers that counts the values above a bound in logarithmic time: a B+ tree whose
// nodes know their sizes. A node is freed once it is empty, and never merged.
#pragma once

#include <cstdint>
#include <vector>

namespace epochgraph::graph_internal {

class CountedMultiset {
 public:
  void add_value(std::int64_t value);
  // Requires that the set contains `value`.
  void remove_value(std::int64_t value) { root_.remove_value(value); }
  // The number of values that are at least `min_value`.
  std::uint64_t count_values_from(std::int64_t min_value) const;

 private:
  struct Node {
    void add_value(std::int64_t value);
    void remove_value(std::int64_t value);
    // The first child whose `max_value` is at least `value`, or else the last one.
    std::vector<Node>::iterator find_child(std::int64_t value);
    bool is_full() const;
    // Removes the upper half of the node, and returns it.
    Node split_node();
    void compute_summary();

    std::int64_t max_value = 0;
    std::uint64_t value_count = 0;
    std::vector<std::int64_t> values;  // Of a leaf, in increasing order.
    std::vector<Node> children;
  };

  Node root_;
};

}  // namespace epochgraph::graph_internal
