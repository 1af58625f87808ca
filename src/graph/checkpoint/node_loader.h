// Builds nodes and their lists from the kNode, kList and kBlock items of a checkpoint. Throws
// kDataLoss if one is malformed.
#pragma once

#include <string>
#include <vector>

#include "graph/checkpoint/checkpoint.h"
#include "graph/checkpoint/checkpoint_format.h"
#include "graph/checkpoint/list_loader.h"

namespace epochgraph::graph_internal {

class NodeLoader {
 public:
  // The nodes are allocated in the arena of `store`, which also counts their rows.
  NodeLoader(Store& store, std::uint32_t checkpoint_version)
      : store_(store), version_(checkpoint_version), list_loader_(store, checkpoint_version) {}

  // `reader` is after `tag`.
  void load_item(CheckpointTag tag, ByteReader& reader);
  // These equal the three items. `properties` is in ListFormat::kCheckpoint.
  void begin_node(const CheckpointNode& node, std::string_view properties);
  void begin_list(const AdjacencyKey& key);
  void append_block(EdgeBlock* block) { list_loader_.append_block(block); }
  // Builds the index of the last list, which the next item would do otherwise.
  void end_list() { list_loader_.end_list(); }
  // Completes the last node.
  void end_node();
  // Adds a complete node that is in no table.
  void add_node(NodeRole role, NodeRecord* record) { complete_nodes_.push_back({role, record}); }
  // Moves the complete nodes into the tables and indexes of `target`.
  void insert_nodes(Store& target, const CheckpointLoader::Options& options);

 private:
  struct LoadedNode {
    NodeRole role = NodeRole::kOwned;
    NodeRecord* record = nullptr;
  };

  Store& store_;
  const std::uint32_t version_;
  ListLoader list_loader_;
  LoadedNode last_node_;
  std::vector<LoadedNode> complete_nodes_;
  std::string properties_;
};

}  // namespace epochgraph::graph_internal
