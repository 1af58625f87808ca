// Reconstructs the rows of one adjacency list at one epoch. A row is visible if it is the latest
// state and has not changed since, or is the oldest undo record after the epoch; and if it has no
// later insert epoch, it has not expired, its neighbor had not been deleted, and a split had not
// moved it to another partition.
#pragma once

#include <absl/container/inlined_vector.h>

#include "graph/adjacency/edge_branch.h"
#include "graph/memory/text_filter.h"
#include "graph/snapshot.h"
#include "graph/store.h"

namespace epochgraph::graph_internal {

class BlockVisitor;

// A row of `block`, or `cells` if `block` is null.
struct EdgeRowView {
  Cell get_cell(std::size_t column) const {
    return block != nullptr ? block->get_cell(index, column) : get_row_cell(cells, column);
  }
  Scalar get_value(std::size_t column) const {
    const Cell cell = get_cell(column);
    const ScalarType type = layout->column_types[column];
    if (type != ScalarType::kString) return decode_cell(cell, type);
    if (column >= layout->first_property_column)
      return layout->text_coder->decode_text(column, cell);
    return layout->text_coder->decode_id(get_cell(kEdgeIdColumn).value, cell, id_text);
  }
  [[gnu::always_inline]] EdgeKey get_key() const {
    return block != nullptr ? block->get_key(index) : get_row_key(cells, layout->time_column);
  }

  const RowLayout* layout = nullptr;
  LabelId neighbor_label;
  const EdgeBlock* block = nullptr;
  std::size_t index = 0;
  RowSpan cells;
  std::span<const std::uint8_t>
      next_indexes;            // `index`, and the rows that the scan may visit next.
  mutable UuidText id_text{};  // Of the last id that get_value returned.
};

// Ownership: the arguments of the constructor outlive the scanner.
class EdgeScanner {
 public:
  // `block_visitor` is as in set_block_visitor, or null.
  EdgeScanner(const Store& store, const EpochState& state, const NodeRecord& record,
              const EdgeScan& scan, BlockVisitor* block_visitor = nullptr);

  // Visits the rows from `position`, or those below it if the scan is descending, and advances it.
  // Returns true if the scan is complete. It must be the last call on this scanner.
  bool scan_tree(EdgeTree tree, EdgeKey& position, WorkBudget& budget, EdgeVisitor visitor);
  // Ends an ascending scan below `key`.
  void set_key_limit(const EdgeKey& key) { key_limit_ = key; }
  std::span<const CellFilter> get_filters() const { return filters_; }
  // Makes the filters of `column` accept all non-null cells.
  void remove_bounds(std::size_t column);
  // The filter of the time column, or nullopt if the scan tests anything else.
  std::optional<CellFilter> find_sole_time_filter() const;
  // The conjunction of the filters of the time column, expiry included.
  CellFilter get_time_filter() const;
  // Replaces all of those. Requires that none had an empty range.
  void replace_time_filter(const CellFilter& filter);
  // True if `row` passes the filters and is placed in this partition, whatever its epoch.
  bool matches_row(const EdgeRowView& row, WorkBudget& budget) const;
  // Makes an ascending scan offer the rows of each block to `visitor`, unless they go to its batch.
  void set_block_visitor(BlockVisitor& visitor) { block_visitor_ = &visitor; }
  // Visits the rows of `block`, whose keys end at `end_key`, from `position`. If the visitor or the
  // budget stops the scan, it returns false and advances `position`.
  bool scan_block(const EdgeBlock& block, const EdgeKey& end_key, EdgeKey& position,
                  WorkBudget& budget, EdgeVisitor visitor);
  // The index of the first row of `block` that is above the scan's keys or the epoch's edge ids.
  std::size_t find_end_index(const EdgeBlock& block) const;
  // True if `block` has no text addresses, starts at or after `position`, and, expiry aside, its
  // rows before find_end_index are exactly the epoch's.
  bool can_read_whole_block(const EdgeBlock& block, const EdgeKey& position) const;

 private:
  using KeyRanges = absl::InlinedVector<EdgeKeyRange, 2>;

  // The increasing ranges of the keys that may match.
  KeyRanges find_key_ranges(const ListIndex& index, WorkBudget& budget) const;
  // Appends the parts of `bounds`, in which no key has a time, whose rows may pass `window`.
  void add_untimed_ranges(const ListIndex& index, const CellFilter& window,
                          const EdgeKeyRange& bounds, KeyRanges& ranges) const;
  // These are as scan_tree, for the keys in [begin_, end_).
  bool scan_range(EdgeTree tree, EdgeKey& position, WorkBudget& budget, EdgeVisitor visitor) {
    return scan_.is_descending ? scan_descending(tree, position, budget, visitor)
                               : scan_ascending(tree, position, budget, visitor);
  }
  bool scan_ascending(EdgeTree tree, EdgeKey& position, WorkBudget& budget, EdgeVisitor visitor);
  bool scan_descending(EdgeTree tree, EdgeKey& position, WorkBudget& budget, EdgeVisitor visitor);
  // Applies the cell filters, insert epochs and tombstones to current rows.
  void filter_rows(const EdgeBlock& block, RowSelection& selection, WorkBudget& budget) const;
  void add_filter(std::size_t column, const ValueRange& range, bool accepts_null = false);
  void add_key_filters();
  // Filters the edge id if every row of `root` that passes the other filters has the tied value.
  void apply_tie_filter(const TieFilter& tie, const EdgeBranch& root);
  // Merges the current rows `indexes` of a block that has changed since the epoch with its old
  // rows.
  bool visit_changed_block(const EdgeBlock& block, const EdgeKey& end_key,
                           std::span<const std::uint8_t> indexes, EdgeKey& position,
                           WorkBudget& budget, EdgeVisitor visitor) const;
  // `indexes` and `changes` are in the order of the scan.
  bool visit_rows(const EdgeBlock& block, std::span<const std::uint8_t> indexes,
                  std::span<const EdgeChange> changes, EdgeKey& position, WorkBudget& budget,
                  EdgeVisitor visitor) const;
  bool is_row_dead(const EdgeBlock& block, std::size_t index) const;
  // Tests what a block's cell filters cannot: strings, and the placement of a split node's edge.
  bool is_row_accepted(const EdgeRowView& row, WorkBudget& budget) const;
  bool must_read_rows() const {
    return !filters_.empty() || scan_.batch == nullptr || !scan_.batch->columns.empty();
  }
  // The block has not changed since the epoch, and `selection` has passed the cell filters.
  void append_to_batch(const EdgeBlock& block, RowSelection& selection, WorkBudget& budget) const;
  // Applies is_row_accepted to current rows.
  void keep_accepted_rows(const EdgeBlock& block, RowSelection& selection,
                          WorkBudget& budget) const;
  // Returns true if the BlockVisitor has taken the rows of `block` in `range`. `selection` has
  // passed the cell filters.
  bool try_visit_block(const EdgeBlock& block, const EdgeKeyRange& range,
                       const RowSelection& selection, WorkBudget& budget) const;
  // Returns false unless the row existed at the epoch, and passes the cell filters.
  bool read_old_row(const EdgeChange& change, EdgeRow& cells) const;
  bool visit_old_row(const EdgeChange& change, EdgeKey& position, WorkBudget& budget,
                     EdgeVisitor visitor) const;
  bool visit_row(const EdgeRowView& row, EdgeKey& position, WorkBudget& budget,
                 EdgeVisitor visitor) const;

  const Store& store_;
  const EpochState& state_;
  const EdgeScan& scan_;
  const ListId list_id_;
  const RowLayout& layout_;
  const bool is_split_;
  const bool has_tombstones_;
  bool may_match_timed_keys_ = false;
  std::optional<std::int64_t> exact_id_;  // Only with `may_match_timed_keys_`.
  BlockVisitor* block_visitor_ = nullptr;
  EdgeKey begin_ = kMinEdgeKey;
  EdgeKey end_ = kMaxEdgeKey;
  std::optional<EdgeKey> key_limit_;
  absl::InlinedVector<CellFilter, 6> filters_;
  absl::InlinedVector<TextFilter, 2> text_filters_;
};

}  // namespace epochgraph::graph_internal
