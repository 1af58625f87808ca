// Changes rows of adjacency lists, with their undo records, text cells and counts.
#pragma once

#include <string>

#include "graph/store.h"
#include "model/property_merger.h"

namespace epochgraph::graph_internal {

// The list of the neighbors in which the edges of `list` of `node` appear.
inline AdjacencyKey get_opposite_list(const NodeKey& node, const AdjacencyKey& list) {
  const bool is_outgoing = list.direction == EdgeDirection::kOutgoing;
  return {list.edge_type, is_outgoing ? EdgeDirection::kIncoming : EdgeDirection::kOutgoing,
          node.label};
}

// `key` with the time that it gets if `record` inserts its row.
inline EdgeKey add_record_time(EdgeKey key, const Record& record, const RowLayout& layout) {
  if (!is_wide_id(key.id)) return key;
  for (const auto& [property, value] : record.properties) {
    if (layout.get_column(property) == layout.time_column && !value.is_null())
      key.time = value.bits;
  }
  return key;
}

// Its functions find a row by the id and the neighbor of their `key`, whatever its time.
class EdgeWriter {
 public:
  explicit EdgeWriter(Store& store) : store_(store) {}

  // Applies upsert_edge `record` of an epoch with `timestamp`. Returns true if the edge was live.
  // Without `merger`, each update overwrites its property. `text_hashes` is empty, or has one
  // element per update: the hash_string of a string value.
  bool merge_row(const NodeRecord& node, AdjacencyList& list, const EdgeKey& key,
                 const Record& record, TimestampMs timestamp, PropertyMerger* merger = nullptr,
                 std::span<const std::uint64_t> text_hashes = {});
  // The result of the last merge_row. Its text cells belong to that list.
  RowSpan get_merged_row() const { return merged_row_; }
  bool has_live_row(const NodeRecord& node, AdjacencyList& list, const EdgeKey& key,
                    TimestampMs timestamp);
  // Returns true if the edge was live at `timestamp`.
  bool delete_row(const NodeRecord& node, AdjacencyList& list, const EdgeKey& key,
                  TimestampMs timestamp);

  // Stores the other half of `row`, which is in `list` of the owned node `node`, in the fragment of
  // the row's neighbor.
  void mirror_row(const NodeKey& node, const AdjacencyKey& list, RowSpan row);
  void delete_mirrored_row(const NodeKey& node, const AdjacencyKey& list, const EdgeKey& key);

  // Appends the undo record of a row that is about to change, and returns the longer chain.
  // Returns `undo` if no read needs the record.
  UndoChain append_undo(UndoChain undo, const ListId& list, const EdgeKey& key, RowSpan old_row,
                        UndoPosition death);
  // Erases rows of the editor's block without undo records.
  void erase_rows(const NodeRecord& node, AdjacencyList& list, EdgeTreeEditor& editor,
                  std::span<const std::uint8_t> indexes);

 private:
  // The stored row of one edge, or the index at which to insert `sought`.
  struct RowLookup {
    RowLookup(Store& store, const NodeRecord& node, AdjacencyList& list, const EdgeKey& sought);
    bool is_live(TimestampMs timestamp) const;
    // Both set `key`, `editor` and `index`, and return true if that row exists. The first finds a
    // row with any time.
    bool find_row(const EdgeKey& sought);
    bool seek_row(const EdgeKey& sought);

    const NodeRecord& node;
    ListId list_id;
    const RowLayout& layout;
    EdgeKey key;
    EdgeTreeEditor editor;
    std::size_t index = 0;
    EdgeRow row;  // Empty if there is none.
    UndoPosition death = kNever;
  };

  // Sets the insert epoch of `row`, and stores it.
  void write_row(AdjacencyList& list, RowLookup& lookup, std::span<Cell> row,
                 bool is_moved = false);
  // Replaces the row of `lookup`, if there is one, with `row`, whose key has another time.
  void move_row(AdjacencyList& list, RowLookup& lookup, std::span<Cell> row);
  // Prepares the list's index for the write of `row`.
  void index_row(AdjacencyList& list, RowLookup& lookup, RowSpan row);
  // Reports the removal of rows of the editor's block to the caches of aggregates.
  void record_removals(const NodeRecord& node, const AdjacencyList& list, const EdgeBlock& block,
                       std::span<const std::uint8_t> indexes);
  // As erase_rows after record_removals, but the text cells stay allocated.
  void detach_rows(const NodeRecord& node, AdjacencyList& list, EdgeTreeEditor& editor,
                   std::span<const std::uint8_t> indexes);
  void release_replaced_texts(const RowLookup& lookup, RowSpan row, UndoChain undo);
  // Frees a text cell that a row of the block with the chain `undo` no longer has.
  void release_text(const RowLayout& layout, std::size_t column, const Cell& cell, UndoChain undo);

  Store& store_;
  EdgeRow merged_row_;
  std::string undo_buffer_;
};

}  // namespace epochgraph::graph_internal
