#include "cypher/binder/label_inference.h"

#include <bitset>
#include <map>

namespace epochgraph {
namespace {

using LabelSet = std::bitset<kMaxLabelCount>;

// Stopping early is safe, and bounds the time on a pattern with cycles.
constexpr int kMaxPassCount = 4;

LabelSet make_label_set(const NodePattern& node) {
  LabelSet labels;
  for (const LabelId label : node.labels) labels.set(label.value);
  return labels;
}

void narrow_edge(EdgePattern& edge, LabelSet& left, LabelSet& right, const Schema& schema) {
  if (edge.variable_length && edge.variable_length->min_length == 0) return;
  if (const Repetition* repetition = edge.find_repetition()) {
    left &= make_label_set(repetition->path.nodes.front());
    right &= make_label_set(repetition->path.nodes.back());
    return;
  }
  LabelSet possible_left;
  LabelSet possible_right;
  // The inner nodes of a variable-length path may have any label.
  const auto add_pair = [&](LabelId left_label, LabelId right_label) {
    if (!edge.variable_length && !(left[left_label.value] && right[right_label.value]))
      return false;
    possible_left.set(left_label.value);
    possible_right.set(right_label.value);
    return true;
  };
  std::erase_if(edge.edge_types, [&](EdgeTypeId type) {
    bool is_possible = false;
    for (const auto& [from, to] : schema.get_edge_type(type).endpoints) {
      if (edge.direction != PatternDirection::kIncoming) is_possible |= add_pair(from, to);
      if (edge.direction != PatternDirection::kOutgoing) is_possible |= add_pair(to, from);
    }
    return !is_possible;
  });
  left &= possible_left;
  right &= possible_right;
}

}  // namespace

void narrow_patterns(std::vector<PathPattern>& paths, const Schema& schema) {
  std::map<VariableId, LabelSet> label_sets;
  for (const PathPattern& path : paths) {
    for (const NodePattern& node : path.nodes) {
      const LabelSet labels = make_label_set(node);
      label_sets.try_emplace(node.variable, labels).first->second &= labels;
    }
  }
  for (int pass = 0; pass < kMaxPassCount; ++pass) {
    for (PathPattern& path : paths) {
      for (std::size_t step = 0; step < path.edges.size(); ++step) {
        const std::size_t index = pass % 2 == 0 ? step : path.edges.size() - 1 - step;
        narrow_edge(path.edges[index], label_sets[path.nodes[index].variable],
                    label_sets[path.nodes[index + 1].variable], schema);
      }
    }
  }
  for (PathPattern& path : paths) {
    for (NodePattern& node : path.nodes) {
      const LabelSet& labels = label_sets[node.variable];
      std::erase_if(node.labels, [&](LabelId label) { return !labels[label.value]; });
    }
  }
}

}  // namespace epochgraph
