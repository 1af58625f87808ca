// Builds adjacency lists from the kBlock items of a checkpoint. Throws kDataLoss if one is
// malformed.
#pragma once

#include "graph/adjacency/edge_writer.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {

class ListLoader {
 public:
  ListLoader(Store& store, std::uint32_t checkpoint_version)
      : store_(store), checkpoint_version_(checkpoint_version), edge_writer_(store) {}

  // `list` is empty. It and `node` stay at their addresses until end_list.
  void begin_list(const NodeRecord& node, AdjacencyList& list);
  void load_block(ByteReader& reader);
  // Takes over `block`, which is in the store's arena and has its text cells and greater keys.
  void append_block(EdgeBlock* block);
  void end_list();

 private:
  // Adds the references of the block's dictionary codes. Returns true if strings follow the block.
  bool adopt_text_cells(const RowLayout& layout, const EdgeBlock& block) const;
  Cell encode_text(const RowLayout& layout, std::size_t column, const Scalar& value) const;
  // Replaces `block` with one that has the cells of the strings that follow it.
  EdgeBlock* load_texts(ByteReader& reader, const RowLayout& layout, EdgeBlock* block);
  // Upserts the rows of a version 1 block one by one, because their keys have changed since.
  void migrate_rows(ByteReader& reader, const RowLayout& layout, const EdgeBlock& block);

  Store& store_;
  const std::uint32_t checkpoint_version_;
  EdgeWriter edge_writer_;
  const NodeRecord* node_ = nullptr;
  AdjacencyList* list_ = nullptr;
  EdgeKey last_key_;
  bool is_migrating_ = false;  // An earlier block of the list went through migrate_rows.
  RowBuffer rows_;
};

}  // namespace epochgraph::graph_internal
