// What one partition knows of the split nodes of its retained epochs, besides their rows.
//
// A fragment of a node lists the edges between it and the nodes that are owned here. Every
// partition but the owner needs one. The owner keeps one only as a cache, from a split or merge
// that it has applied on, because its own lists are then mostly rows that reads must skip.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "graph/memory/undo_log.h"
#include "model/catalog.h"

namespace epochgraph::graph_internal {

class HubTable {
 public:
  // Returns the nodes that have left Catalog::split_nodes. `previous` is null at first.
  std::vector<NodeKey> adopt_catalog(const Catalog* previous, const Catalog& next,
                                     PartitionId partition, UndoLog& log);

  // True if apply maintains a fragment of `key`, built or not.
  bool has_fragment(const NodeKey& key) const {
    const auto hub = hubs_.find(key);
    return hub != hubs_.end() && hub->second.has_fragment;
  }
  // True if the fragment of `key` is complete for the epoch that ends at `end`.
  bool is_fragment_built(const NodeKey& key, UndoPosition end) const;
  void mark_fragment_built(const NodeKey& key, UndoPosition position);
  // With the prepare_epoch of each.
  const std::map<NodeKey, Epoch>& get_unbuilt_fragments() const { return unbuilt_fragments_; }

  // True if `key` is Catalog::merging_node in the epoch that ends at `end`, or in a later one.
  bool has_merge_since(const NodeKey& key, UndoPosition end) const {
    const auto merge = merge_ends_.find(key);
    return merge != merge_ends_.end() && merge->second >= end;
  }

  // Counts an edge record of `key`, if that is a split node.
  void count_update(const NodeKey& key) {
    if (const auto hub = hubs_.find(key); hub != hubs_.end()) ++hub->second.update_count;
  }
  // The counted records per second since the previous call for the split node `key`. Null for the
  // first call, and if `now` has not advanced.
  std::optional<double> take_update_rate(const NodeKey& key, TimestampMs now);

 private:
  struct Hub {
    bool has_fragment = false;
    UndoPosition built_position = kNever;
    std::uint64_t update_count = 0;
    std::optional<TimestampMs> count_start_time;
  };
  // The fragment of a merged node, which the epochs before the merge still read.
  struct RetiredFragment {
    UndoPosition built_position;
    UndoPosition retired_position;
  };

  absl::flat_hash_map<NodeKey, Hub> hubs_;  // Catalog::split_nodes.
  std::map<NodeKey, Epoch> unbuilt_fragments_;
  std::multimap<NodeKey, RetiredFragment> retired_fragments_;
  std::map<NodeKey, UndoPosition> merge_ends_;  // kNever while the merge runs.
};

}  // namespace epochgraph::graph_internal
