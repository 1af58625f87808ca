#include "graph/partials/long_lists.h"

#include "graph/snapshot.h"
#include "graph/store.h"

namespace epochgraph {

using namespace graph_internal;

bool Snapshot::find_long_lists(LabelId label, std::size_t min_block_count, LongListCursor& cursor,
                               WorkBudget& budget, std::vector<LongList>& lists) const {
  constexpr WorkBudget kRecordCost = 2;
  const auto visit_records = [&](std::span<NodeRecord*> records) {
    charge_work(budget, kRecordCost * std::ssize(records));
    for (const NodeRecord* record : records) prefetch_bytes(record, 2 * sizeof(NodeRecord));
    for (const NodeRecord* record : records) {
      for (const AdjacencyList& list : record->get_lists()) {
        if (list.tree.is_branch() && !record->is_deleted() &&
            is_long_list(*store_, list, min_block_count)) {
          lists.push_back({record->key, list.get_key(), list.row_count});
        }
      }
    }
    return std::size_t{0};
  };
  std::vector<NodeTable::Entry> entries;
  while (cursor.role_index < kNodeRoles.size() && budget > 0) {
    NodeTable::Position position{cursor.hash};
    const bool has_more = store_->get_table(kNodeRoles[cursor.role_index], label)
                              .read_segment(position, entries, visit_records);
    cursor = has_more ? LongListCursor{cursor.role_index, position.hash}
                      : LongListCursor{cursor.role_index + 1};
    charge_work(budget, kRecordCost);
  }
  return cursor.role_index == kNodeRoles.size();
}

bool graph_internal::is_long_list(const Store& store, const AdjacencyList& list,
                                  std::size_t min_block_count) {
  const RowLayout& layout = store.layouts[list.get_key().edge_type.value];
  return list.row_count >= min_block_count * get_max_row_count(layout.get_column_count());
}

}  // namespace epochgraph
