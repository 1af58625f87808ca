#include "graph/adjacency/edge_writer.h"

#include <algorithm>

#include "graph/adjacency/edge_scanner.h"
#include "graph/adjacency/edge_undo.h"
#include "graph/memory/prefetch_queue.h"

namespace epochgraph::graph_internal {
namespace {

// For such a row, a redundant undo record is cheaper than a walk of the chain.
constexpr std::size_t kMaxNarrowColumnCount = 16;

// An insert epoch takes a tenth of the space of an undo record, but every row of the block pays for
// the column. So only a new list gets it, and a block of a long list whose recent undo records have
// cost as much. The sweep removes the column once it finds no recent insert in the block.
bool prefers_insert_epoch(const AdjacencyList& list, const EdgeBlock* block, const UndoLog& log) {
  constexpr std::size_t kMinChainLength = 12;
  if (block == nullptr || block->has_insert_epochs()) return true;
  return list.tree.is_branch() && block->undo.head >= log.get_start() &&
         block->undo.length >= kMinChainLength;
}

}  // namespace

EdgeWriter::RowLookup::RowLookup(Store& store, const NodeRecord& node, AdjacencyList& list,
                                 const EdgeKey& sought)
    : node(node),
      list_id(node, list.get_key()),
      layout(store.layouts[list.get_key().edge_type.value]),
      key(sought),
      editor(list.tree, store.arena, store.log) {
  if (list.tree.is_null() || !find_row(sought)) return;
  thread_prefetch_queue.issue_chunk();
  const EdgeBlock& block = *editor.get_block();
  row.resize(layout.get_column_count());
  block.decode_row(index, row);
  if (store.tombstones.has_label(list_id.key.neighbor_label))
    death = store.tombstones.find_death(list_id, block, index);
}

bool EdgeWriter::RowLookup::seek_row(const EdgeKey& sought) {
  key = sought;
  editor.seek_block(key);
  thread_prefetch_queue.issue_chunk();
  const EdgeBlock& block = *editor.get_block();
  index = block.find_lower_bound(key);
  return block.has_key_at(index, key);
}

bool EdgeWriter::RowLookup::find_row(const EdgeKey& sought) {
  if (layout.time_column == 0 || !is_wide_id(sought.id)) return seek_row(sought);
  if (const ListIndex* list_index = ListIndex::find_index(editor.get_root())) {
    return list_index->find_row(sought, [&](const EdgeKey& other) { return seek_row(other); }) ||
           seek_row(sought);
  }
  // Without an index, either the list is one block or no key has a time.
  editor.seek_block({sought.id, sought.neighbor_low, sought.neighbor_high});
  thread_prefetch_queue.issue_chunk();
  const EdgeBlock& block = *editor.get_block();
  if (const std::optional<std::size_t> found = block.find_row(sought)) {
    index = *found;
    key = block.get_key(index);
    return true;
  }
  if (editor.get_root().is_branch()) return seek_row(sought);
  index = block.find_lower_bound(sought);
  return false;
}

bool EdgeWriter::RowLookup::is_live(TimestampMs timestamp) const {
  if (row.empty() || death != kNever) return false;
  if (!layout.ttl) return true;
  const CellFilter filter = layout.make_ttl_filter(timestamp);
  return filter.accepts_cell(row[filter.column]);
}

bool EdgeWriter::merge_row(const NodeRecord& node, AdjacencyList& list, const EdgeKey& key,
                           const Record& record, TimestampMs timestamp, PropertyMerger* merger,
                           std::span<const std::uint64_t> text_hashes) {
  const RowLayout& layout = store_.layouts[list.get_key().edge_type.value];
  RowLookup lookup(store_, node, list, add_record_time(key, record, layout));
  const bool is_live = lookup.is_live(timestamp);
  if (is_live) {
    merged_row_ = lookup.row;
  } else {
    reset_row(key, layout.get_column_count(), merged_row_);
    if (layout.id_type == ScalarType::kString) {
      merged_row_[kEdgeIdTextColumn] = layout.text_coder->encode_id(record.edge_id.text);
    }
  }
  std::span<const PropertyUpdate> updates = record.properties;
  if (merger != nullptr) {
    const EdgeRowView stored{.layout = &layout, .cells = merged_row_};
    updates = merger->resolve_updates(
        get_property_definitions(record, store_.catalog->schema), updates,
        [&](PropertyId property) { return stored.get_value(layout.get_column(property)); });
  }
  const bool has_hashes = merger == nullptr && !text_hashes.empty();
  const RowSpan old_row = lookup.row;
  const std::span<Cell> row = merged_row_;
  TextCoder& coder = *layout.text_coder;
  for (std::size_t index = 0; index < updates.size(); ++index) {
    const auto& [property, value] = updates[index];
    const std::size_t column = layout.get_column(property);
    const Cell replaced = get_row_cell(old_row, column);
    row[column] = has_hashes ? coder.encode_property(column, value, text_hashes[index], replaced)
                             : coder.encode_property(column, value, replaced);
  }
  thread_prefetch_queue.issue_chunk();
  write_row(list, lookup, merged_row_);
  thread_prefetch_queue.issue_chunk();
  return is_live;
}

void EdgeWriter::write_row(AdjacencyList& list, RowLookup& lookup, std::span<Cell> row,
                           bool is_moved) {
  const RowLayout& layout = lookup.layout;
  const EdgeBlock* block = lookup.editor.get_block();
  const EdgeTypeId edge_type = lookup.list_id.key.edge_type;
  const EdgeKey key = get_row_key(row, layout.time_column);
  if (key.time != lookup.key.time) return move_row(list, lookup, row);
  store_.record_edge_id(edge_type, EdgeIdHistory::get_recorded_id(key));
  const bool is_insert = lookup.row.empty();
  const bool is_new_id = store_.is_new_edge_id(edge_type, key.id);
  UndoChain undo = block != nullptr ? block->undo : UndoChain{};
  // A moved row needs a chain, so that release_text keeps the strings of its old key's records. The
  // least id is never new, not even while a checkpoint is loaded.
  if (is_insert && !is_new_id && !is_moved && key.id != kMinCell &&
      prefers_insert_epoch(list, block, store_.log)) {
    row[kInsertEpochColumn] =
        Cell::make_value(static_cast<std::int64_t>(store_.epochs.back().epoch.value + 1));
  } else {
    row[kInsertEpochColumn] = get_row_cell(lookup.row, kInsertEpochColumn);
    if (!is_new_id) undo = append_undo(undo, lookup.list_id, key, lookup.row, lookup.death);
  }
  store_.partials.record_write(store_, store_.log, lookup.list_id, lookup.row, lookup.death, row);
  store_.tombstones.record_write(lookup.list_id, key, store_.log.get_end());
  if (!store_.tombstones.ranges.is_empty())
    store_.tombstones.ranges.record_write(lookup.list_id, key, row, store_.log.get_end());
  EdgeHistoryEditor history(store_.log, store_.edge_undo_index, lookup.list_id);
  const bool was_branched = list.tree.is_branch();
  if (was_branched) index_row(list, lookup, row);
  thread_prefetch_queue.issue_chunk();
  lookup.editor.write_row(
      {lookup.index, is_insert, is_new_id, key.has_time() ? layout.time_column : 0,
       store_.widening_allowance.get()},
      row, undo, &history, get_scratch_rows());
  if (is_insert) {
    ++list.row_count;
    ++store_.row_count;
    if (was_branched) ListIndex::update_length(store_, lookup.node, list);
  } else {
    release_replaced_texts(lookup, row, undo);
  }
  if (!was_branched && list.tree.is_branch()) ListIndex::index_list(store_, lookup.node, list);
  if (layout.ttl) {
    const Cell& cell = row[layout.get_column(layout.ttl->property)];
    if (!cell.is_null) store_.record_expiry(layout, cell.value);
  }
}

void EdgeWriter::move_row(AdjacencyList& list, RowLookup& lookup, std::span<Cell> row) {
  if (!lookup.row.empty()) {
    EdgeBlock& block = *lookup.editor.get_block();
    block.undo = append_undo(block.undo, lookup.list_id, lookup.key, lookup.row, lookup.death);
    const auto index = static_cast<std::uint8_t>(lookup.index);
    record_removals(lookup.node, list, block, {&index, 1});
    release_replaced_texts(lookup, row, block.undo);
    detach_rows(lookup.node, list, lookup.editor, {&index, 1});
  }
  RowLookup target(store_, lookup.node, list, get_row_key(row, lookup.layout.time_column));
  write_row(list, target, row, true);
}

void EdgeWriter::index_row(AdjacencyList& list, RowLookup& lookup, RowSpan row) {
  ListIndex* index = ListIndex::find_index(list.tree);
  if (index == nullptr && !lookup.key.has_time()) return;
  if (index == nullptr) index = &ListIndex::add_index(store_, lookup.node, list);
  index->write_row(lookup.editor, lookup.key, lookup.row, lookup.death, row);
}

void EdgeWriter::release_replaced_texts(const RowLookup& lookup, RowSpan row, UndoChain undo) {
  for (const std::size_t column : lookup.layout.text_columns) {
    if (lookup.row[column].value != row[column].value)
      release_text(lookup.layout, column, lookup.row[column], undo);
  }
}

bool EdgeWriter::has_live_row(const NodeRecord& node, AdjacencyList& list, const EdgeKey& key,
                              TimestampMs timestamp) {
  return RowLookup(store_, node, list, key).is_live(timestamp);
}

bool EdgeWriter::delete_row(const NodeRecord& node, AdjacencyList& list, const EdgeKey& key,
                            TimestampMs timestamp) {
  RowLookup lookup(store_, node, list, key);
  if (lookup.row.empty()) return false;
  const RowSpan row = lookup.row;
  const RowLayout& layout = lookup.layout;
  for (const std::size_t column : layout.text_columns)
    layout.text_coder->prefetch_release(column, row[column]);
  EdgeBlock& block = *lookup.editor.get_block();
  const UndoChain undo = append_undo(block.undo, lookup.list_id, lookup.key, row, lookup.death);
  block.undo = undo;
  thread_prefetch_queue.issue_chunk();
  const auto index = static_cast<std::uint8_t>(lookup.index);
  record_removals(node, list, block, {&index, 1});
  detach_rows(node, list, lookup.editor, {&index, 1});
  thread_prefetch_queue.issue_chunk();
  for (const std::size_t column : layout.text_columns)
    release_text(layout, column, row[column], undo);
  return lookup.is_live(timestamp);
}

void EdgeWriter::mirror_row(const NodeKey& node, const AdjacencyKey& list, RowSpan row) {
  const EdgeKey source_key = get_row_key(row, store_.layouts[list.edge_type.value].time_column);
  const NodeKey hub = source_key.get_neighbor(list.neighbor_label);
  NodeRecord* fragment = store_.find_live_node(NodeRole::kFragment, hub);
  if (fragment == nullptr) fragment = store_.create_node(NodeRole::kFragment, hub, {});
  AdjacencyList& target =
      store_.ensure_list(NodeRole::kFragment, fragment, get_opposite_list(node, list));
  EdgeKey key = EdgeKey::make_key(source_key.id, node);
  key.time = source_key.time;
  RowLookup lookup(store_, *fragment, target, key);
  EdgeRow copy;
  reset_row(key, row.size(), copy);
  std::copy(row.begin() + kLeadingColumnCount, row.end(), copy.begin() + kLeadingColumnCount);
  for (const std::size_t column : lookup.layout.text_columns) {
    const bool is_shared = get_row_cell(lookup.row, column).value == row[column].value;
    if (!is_shared) copy[column] = lookup.layout.text_coder->share_text(column, row[column]);
  }
  write_row(target, lookup, copy);
}

void EdgeWriter::delete_mirrored_row(const NodeKey& node, const AdjacencyKey& list,
                                     const EdgeKey& key) {
  NodeRecord* fragment =
      store_.find_live_node(NodeRole::kFragment, key.get_neighbor(list.neighbor_label));
  if (fragment == nullptr) return;
  if (AdjacencyList* target = fragment->find_list(get_opposite_list(node, list))) {
    delete_row(*fragment, *target, EdgeKey::make_key(key.id, node), 0);
  }
}

UndoChain EdgeWriter::append_undo(UndoChain undo, const ListId& list, const EdgeKey& key,
                                  RowSpan old_row, UndoPosition death) {
  const EdgeTypeId edge_type = list.key.edge_type;
  if (store_.is_new_edge_id(edge_type, key.id)) return undo;
  EdgeHistoryEditor history(store_.log, store_.edge_undo_index, list);
  // No reader can see a state between two updates of an edge in one epoch.
  const UndoPosition applied_end = store_.epochs.back().end;
  if (undo.head >= applied_end && !old_row.empty()) {
    const bool searches_chain = undo.is_indexed != 0 || old_row.size() > kMaxNarrowColumnCount;
    if (history.has_record(undo, key, searches_chain ? applied_end : undo.head)) return undo;
  }
  undo = history.append_record(
      undo, key,
      encode_edge_undo(key, old_row, death, store_.layouts[edge_type.value], undo_buffer_));
  if (!old_row.empty()) undo.has_old_rows = 1;
  return undo;
}

[[gnu::always_inline]] inline void EdgeWriter::release_text(const RowLayout& layout,
                                                            std::size_t column, const Cell& cell,
                                                            UndoChain undo) {
  if (cell.is_null) return;
  if (undo.head >= store_.log.get_start() && is_text_address(cell.value) &&
      get_cell_text(cell.value).size() > kMaxUndoTextBytes) {
    store_.retire_text(cell);
  } else {
    layout.text_coder->release_text(column, cell);
  }
}

void EdgeWriter::record_removals(const NodeRecord& node, const AdjacencyList& list,
                                 const EdgeBlock& block, std::span<const std::uint8_t> indexes) {
  const ListId list_id(node, list.get_key());
  store_.partials.record_removals(store_, list_id, block, indexes);
}

void EdgeWriter::erase_rows(const NodeRecord& node, AdjacencyList& list, EdgeTreeEditor& editor,
                            std::span<const std::uint8_t> indexes) {
  EdgeBlock* block = editor.get_block();
  const RowLayout& layout = store_.layouts[list.get_key().edge_type.value];
  record_removals(node, list, *block, indexes);
  for (const std::size_t column : layout.text_columns) {
    for (const std::uint8_t index : indexes)
      release_text(layout, column, block->get_cell(index, column), block->undo);
  }
  detach_rows(node, list, editor, indexes);
}

void EdgeWriter::detach_rows(const NodeRecord& node, AdjacencyList& list, EdgeTreeEditor& editor,
                             std::span<const std::uint8_t> indexes) {
  ListIndex* list_index = ListIndex::find_index(list.tree);
  const bool has_neighbor_index =
      list_index != nullptr && list_index->get_neighbor_state() != nullptr;
  const std::size_t group_size = has_neighbor_index ? 1 : indexes.size();
  for (std::size_t end = indexes.size(); end > 0; end -= group_size) {
    const auto group = indexes.subspan(end - group_size, group_size);
    if (list_index != nullptr) {
      for (const std::uint8_t index : group)
        list_index->remove_row({node, list.get_key()}, editor, index);
    }
    editor.replace_block(EdgeBlock::erase_rows(editor.get_block(), group, store_.arena));
  }
  list.row_count -= indexes.size();
  store_.row_count -= indexes.size();
}

}  // namespace epochgraph::graph_internal
