#include "graph/replay/detached_list.h"

#include <algorithm>
#include <functional>

#include "graph/adjacency/edge_branch.h"
#include "graph/checkpoint/checkpoint_format.h"
#include "graph/checkpoint/list_loader.h"
#include "model/edge_isolation_cost.h"

namespace epochgraph::graph_internal {
namespace {

// Encodes rows of other blocks, which arrive in key order, as a list.
class ListRewriter {
 public:
  ListRewriter(Store& store, const DetachedList& source)
      : store_(store), time_column_(store.layouts[source.key.edge_type.value].time_column) {
    NodeRecord* record = store.find_live_node(NodeRole::kOwned, source.node);
    AdjacencyList& list = store.ensure_list(NodeRole::kOwned, record, source.key);
    loader_.begin_list(*record, list);
  }

  void add_row(const EdgeBlock& block, std::size_t index) {
    const std::size_t column_count = block.get_column_count();
    if (row_count_ >= get_max_row_count(std::max(max_column_count_, column_count)) ||
        source_bytes_ >= kTargetBlockBytes) {
      flush_rows();
    }
    Row& row = rows_[row_count_++];
    row.cells.resize(column_count);
    block.decode_row(index, row.cells);
    row.source_bytes = block.get_size() / block.get_row_count();
    source_bytes_ += row.source_bytes;
    max_column_count_ = std::max(max_column_count_, column_count);
  }

  void finish_list() {
    flush_rows();
    loader_.end_list();
  }

 private:
  static constexpr std::size_t kTargetBlockBytes = kPageBytes * 7 / 8;

  struct Row {
    EdgeRow cells;
    std::size_t source_bytes = 0;  // Its share of the block that it comes from.
  };

  void flush_rows() {
    append_blocks(std::span(rows_).first(row_count_));
    row_count_ = max_column_count_ = source_bytes_ = 0;
  }

  // The block has only the columns that the blocks of `rows` had.
  EdgeBlock* encode_rows(std::span<const Row> rows) {
    std::size_t column_count = 0;
    for (const Row& row : rows) column_count = std::max(column_count, row.cells.size());
    buffer_.reset_rows(column_count, time_column_);
    buffer_.insert_rows(0, rows.size());
    for (std::size_t index = 0; index < rows.size(); ++index) {
      for (std::size_t column = 0; column < column_count; ++column)
        buffer_.set_cell(index, column, get_row_cell(rows[index].cells, column));
    }
    return EdgeBlock::create_block(buffer_, 0, rows.size(), store_.arena);
  }

  // A row that is far wider than its neighbors stays isolated.
  void append_blocks(std::span<const Row> rows) {
    if (rows.empty()) return;
    EdgeBlock* block = encode_rows(rows);
    std::size_t source_bytes = 0;
    for (const Row& row : rows) source_bytes += row.source_bytes;
    const bool is_widened =
        block->get_size() >
        source_bytes * 3 / 2 +
            compute_isolation_block_bytes(block->get_column_count() - kLeadingColumnCount);
    const bool is_oversized =
        rows.size() > kMinFullBlockRowCount && Arena::get_capacity(block->get_size()) >= kPageBytes;
    if (rows.size() == 1 || (!is_widened && !is_oversized)) return loader_.append_block(block);
    EdgeBlock::free_block(block, store_.arena);
    const auto widest = std::ranges::max_element(rows, {}, &Row::source_bytes);
    const bool is_outlier = widest->source_bytes * rows.size() > 2 * source_bytes;
    const auto begin = is_outlier ? widest : rows.begin() + std::ssize(rows) / 2;
    const auto end = is_outlier ? begin + 1 : begin;
    append_blocks({rows.begin(), begin});
    append_blocks({begin, end});
    append_blocks({end, rows.end()});
  }

  Store& store_;
  const std::size_t time_column_;
  ListLoader loader_{store_, kCheckpointVersion};
  std::vector<Row> rows_ = std::vector<Row>(kMaxBlockRowCount);
  RowBuffer buffer_;
  // These three describe the rows since the last flush_rows.
  std::size_t row_count_ = 0;
  std::size_t max_column_count_ = 0;
  std::size_t source_bytes_ = 0;
};

struct RowCursor {
  // Frees the blocks that have no further row. Returns false if none remains.
  bool seek_row(Arena& arena) {
    for (; !blocks.empty() && index == blocks.front()->get_row_count(); index = 0) {
      EdgeBlock::free_block(blocks.front(), arena);
      blocks = blocks.subspan(1);
      if (blocks.size() > 1) EdgeTree(blocks[1]).prefetch_root();
    }
    if (!blocks.empty()) key = blocks.front()->get_key(index);
    return !blocks.empty();
  }

  std::span<EdgeBlock* const> blocks;
  std::size_t index = 0;
  EdgeKey key;
};

void collect_blocks(EdgeTree tree, Arena& arena, std::vector<EdgeBlock*>& blocks) {
  if (!tree.is_branch()) return blocks.push_back(tree.get_block());
  for (const EdgeBranch::Child& child : tree.get_branch()->children)
    collect_blocks(child.tree, arena, blocks);
  std::pmr::polymorphic_allocator<>(&arena).delete_object(tree.get_branch());
}

}  // namespace

DetachedList detach_list(Store& store, const NodeKey& node, AdjacencyList& list) {
  DetachedList detached{node, list.get_key()};
  if (!list.tree.is_null())
    collect_blocks(std::exchange(list.tree, {}), store.arena, detached.blocks);
  store.row_count -= list.row_count;
  list.row_count = 0;
  return detached;
}

void copy_shard_rows(const DetachedList& source, const NodeShard& shard, Store& store) {
  ListRewriter rewriter(store, source);
  for (const EdgeBlock* block : source.blocks) {
    for (std::size_t index = 0; index < block->get_row_count(); ++index) {
      if (shard.contains_node(block->get_key(index).get_neighbor(source.key.neighbor_label)))
        rewriter.add_row(*block, index);
    }
  }
  rewriter.finish_list();
}

void merge_lists(std::span<const DetachedList* const> parts, Store& store) {
  std::vector<RowCursor> cursors(parts.size());
  std::vector<RowCursor*> heap;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    cursors[index].blocks = parts[index]->blocks;
    if (cursors[index].seek_row(store.arena)) heap.push_back(&cursors[index]);
  }
  ListRewriter rewriter(store, *parts.front());
  std::ranges::make_heap(heap, std::greater(), &RowCursor::key);
  while (!heap.empty()) {
    std::ranges::pop_heap(heap, std::greater(), &RowCursor::key);
    RowCursor& cursor = *heap.back();
    rewriter.add_row(*cursor.blocks.front(), cursor.index++);
    if (cursor.seek_row(store.arena)) {
      std::ranges::push_heap(heap, std::greater(), &RowCursor::key);
    } else {
      heap.pop_back();
    }
  }
  rewriter.finish_list();
}

}  // namespace epochgraph::graph_internal
