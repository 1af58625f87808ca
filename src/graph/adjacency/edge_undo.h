// The undo record of one edge update: the edge's key and its state before the update.
#pragma once

#include <string>

#include "base/bytes.h"
#include "graph/adjacency/edge_row.h"
#include "graph/memory/undo_log.h"

namespace epochgraph::graph_internal {

// A record holds the cell of a longer string, which must stay allocated while the record is
// retained.
inline constexpr std::size_t kMaxUndoTextBytes = 16;

// Returns a record, which is in `buffer`. `old_row` is empty if the edge did not exist. `death` is
// the position of the tombstone that had already deleted `old_row`, or kNever.
std::string_view encode_edge_undo(const EdgeKey& key, RowSpan old_row, UndoPosition death,
                                  const RowLayout& layout, std::string& buffer,
                                  std::size_t max_text_bytes = kMaxUndoTextBytes);

class EdgeUndoReader {
 public:
  explicit EdgeUndoReader(std::string_view payload);
  EdgeUndoReader(const UndoLog& log, UndoPosition position)
      : EdgeUndoReader(log.get_payload(position)) {}

  const EdgeKey& get_key() const { return key_; }
  bool has_old_row() const;
  // Returns false if the edge did not exist. The text cells of `row` are borrowed.
  bool read_old_row(EdgeRow& row, UndoPosition& death);

 private:
  ByteReader reader_;
  std::uint8_t flags_;
  EdgeKey key_;
};

}  // namespace epochgraph::graph_internal
