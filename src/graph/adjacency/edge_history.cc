#include "graph/adjacency/edge_history.h"

#include <algorithm>
#include <vector>

#include "graph/adjacency/edge_undo.h"

namespace epochgraph::graph_internal {
namespace {

constexpr int kMaxLookupsPerStep = 32;

auto make_key_reader(const UndoLog& log, const ListId& list) {
  return [&log, &list](UndoPosition position) {
    return EdgeRowId{list, EdgeUndoReader(log, position).get_key()};
  };
}

void collect_indexed_changes(const EdgeUndoIndex& index, const ListId& list, UndoPosition since,
                             EdgeKeyRange& range, WorkBudget& budget, EdgeChanges& changes) {
  const auto& entries = index.get_entries();
  const EdgeRowId end{list, range.end};
  auto entry = entries.lower_bound({{list, range.begin}, since});
  for (int lookup_count = 0; entry != entries.end() && entry->key < end; ++lookup_count) {
    if (lookup_count == kMaxLookupsPerStep) {
      range.end = entry->key.key;
      return;
    }
    charge_work(budget, kUndoLookupCost);
    const bool is_change = entry->position >= since;
    if (is_change) changes.push_back({entry->key.key, entry->position});
    entry = entries.lower_bound({entry->key, is_change ? kNever : since});
  }
}

void collect_last_indexed_changes(const EdgeUndoIndex& index, const ListId& list,
                                  UndoPosition since, EdgeKeyRange& range, WorkBudget& budget,
                                  EdgeChanges& changes) {
  const auto& entries = index.get_entries();
  const auto first = entries.lower_bound({{list, range.begin}});
  EdgeRowId row{list, range.end};
  for (int lookup_count = 0;; lookup_count += 2) {
    const auto end = entries.lower_bound({row});
    if (end == first) break;
    if (lookup_count == kMaxLookupsPerStep) {
      range.begin = row.key;
      break;
    }
    charge_work(budget, 2 * kUndoLookupCost);
    row = std::prev(end)->key;
    if (const auto entry = entries.lower_bound({row, since}); entry != end)
      changes.push_back({row.key, entry->position});
  }
  std::ranges::reverse(changes);
}

}  // namespace

void collect_changes(const UndoLog& log, const EdgeUndoIndex& index, const ListId& list,
                     UndoChain chain, UndoPosition since, EdgeKeyRange& range, bool is_descending,
                     WorkBudget& budget, EdgeChanges& changes) {
  changes.clear();
  if (chain.head < since) return;
  if (chain.is_indexed != 0 && is_descending)
    return collect_last_indexed_changes(index, list, since, range, budget, changes);
  if (chain.is_indexed != 0)
    return collect_indexed_changes(index, list, since, range, budget, changes);
  for (UndoPosition position = chain.head; position >= since;
       position = log.get_previous(position)) {
    const EdgeKey key = EdgeUndoReader(log, position).get_key();
    if (range.begin <= key && key < range.end) changes.push_back({key, position});
    charge_work(budget, kUndoRecordCost);
  }
  std::sort(changes.begin(), changes.end());
  changes.erase(std::ranges::unique(changes, {}, &EdgeChange::key).begin(), changes.end());
}

bool EdgeHistoryEditor::has_record(UndoChain chain, const EdgeKey& key, UndoPosition since) const {
  return index_.find_record(log_, chain, {list_, key}, since, make_key_reader(log_, list_)) !=
         kNever;
}

UndoChain EdgeHistoryEditor::append_record(UndoChain chain, const EdgeKey& key,
                                           std::string_view payload) {
  return index_.append_record(log_, chain, {list_, key}, payload, make_key_reader(log_, list_));
}

std::array<UndoChain, 2> EdgeHistoryEditor::split_chain(UndoChain chain, const EdgeKeyRange& range,
                                                        const EdgeKey& split_key, bool is_append) {
  if (chain.is_indexed != 0) {
    return {select_indexed_records(chain, {range.begin, split_key}),
            select_indexed_records(chain, {split_key, range.end})};
  }
  std::array<UndoChain, 2> chains;
  std::array tails{kBeforeAll, kBeforeAll};
  for (UndoPosition position = chain.head; position >= log_.get_start();) {
    // After an append to a chain of inserts, only the newest record is of the second block.
    if (chain.has_old_rows == 0 && is_append && position != chain.head) {
      chains[0] = {.head = position, .length = chain.length};
      break;
    }
    const EdgeUndoReader record(log_, position);
    const std::size_t side = record.get_key() < split_key ? 0 : 1;
    ++chains[side].length;
    if (record.has_old_row()) chains[side].has_old_rows = 1;
    if (tails[side] == kBeforeAll) {
      chains[side].head = position;
    } else {
      log_.set_previous(tails[side], position);
    }
    tails[side] = position;
    position = log_.get_previous(position);
    log_.set_previous(tails[side], kBeforeAll);
  }
  return chains;
}

UndoChain EdgeHistoryEditor::select_indexed_records(UndoChain indexed_chain,
                                                    const EdgeKeyRange& range) {
  const auto& entries = index_.get_entries();
  const EdgeRowId end{list_, range.end};
  std::vector<UndoPosition> positions;
  for (auto entry = entries.lower_bound({{list_, range.begin}});
       entry != entries.end() && entry->key < end; ++entry) {
    if (positions.size() == EdgeUndoIndex::kMinIndexedLength) return indexed_chain;
    positions.push_back(entry->position);
  }
  std::ranges::sort(positions);
  UndoChain chain;
  for (const UndoPosition position : positions) {
    if (position < log_.get_start()) continue;
    log_.set_previous(position, chain.head);
    chain.head = position;
    ++chain.length;
    if (EdgeUndoReader(log_, position).has_old_row()) chain.has_old_rows = 1;
  }
  return chain;
}

}  // namespace epochgraph::graph_internal
