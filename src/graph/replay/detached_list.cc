#include "graph/replay/detached_list.h"

#include <algorithm>
#include <functional>
#include <numeric>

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
      : store_(store),
        layout_(store.layouts[source.key.edge_type.value]),
        row_(layout_.get_column_count()) {
    NodeRecord* record = store.find_live_node(NodeRole::kOwned, source.node);
    AdjacencyList& list = store.ensure_list(NodeRole::kOwned, record, source.key);
    loader_.begin_list(*record, list);
    rows_.reset_rows(row_.size(), layout_.time_column);
  }

  void add_row(const EdgeBlock& block, std::size_t index) {
    block.decode_row(index, row_);
    const std::size_t row_count = rows_.get_row_count();
    rows_.insert_row(row_count, row_);
    source_offsets_[row_count + 1] =
        source_offsets_[row_count] + block.get_size() / block.get_row_count();
    if (row_count + 1 == get_max_row_count(row_.size()) ||
        source_offsets_[row_count + 1] >= kTargetBlockBytes) {
      flush_rows();
    }
  }

  void finish_list() {
    flush_rows();
    loader_.end_list();
  }

 private:
  static constexpr std::size_t kTargetBlockBytes = kPageBytes * 7 / 8;

  void flush_rows() {
    if (rows_.get_row_count() > 0) append_blocks(0, rows_.get_row_count());
    rows_.reset_rows(row_.size(), layout_.time_column);
  }

  // A row that is far wider than its neighbors stays isolated.
  void append_blocks(std::size_t begin, std::size_t end) {
    EdgeBlock* block = EdgeBlock::create_block(rows_, begin, end, store_.arena);
    const std::size_t source_bytes = source_offsets_[end] - source_offsets_[begin];
    const std::size_t max_bytes =
        source_bytes + source_bytes / 2 +
        compute_isolation_block_bytes(block->get_column_count() - kLeadingColumnCount);
    const bool is_oversized =
        end - begin > kMinFullBlockRowCount && Arena::get_capacity(block->get_size()) >= kPageBytes;
    if (end - begin == 1 || (block->get_size() <= max_bytes && !is_oversized))
      return loader_.append_block(block);
    EdgeBlock::free_block(block, store_.arena);
    append_blocks(begin, std::midpoint(begin, end));
    append_blocks(std::midpoint(begin, end), end);
  }

  Store& store_;
  const RowLayout& layout_;
  ListLoader loader_{store_, kCheckpointVersion};
  EdgeRow row_;
  RowBuffer rows_;
  // The bytes that the first rows of `rows_` took in their blocks, by their number.
  std::array<std::size_t, kMaxBlockRowCount + 1> source_offsets_{};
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
