#include "graph/store.h"

#include <algorithm>

namespace epochgraph::graph_internal {
namespace {

bool has_expired_text(const Store& store) {
  return !store.retired_texts.empty() && store.retired_texts.front().end <= store.log.get_start();
}

}  // namespace

Store::Store(PartitionId partition_id, const EpochState& first_epoch)
    : id(partition_id), epochs{first_epoch}, replicated(first_epoch.catalog, first_epoch.epoch) {
  adopt_catalog(first_epoch.catalog);
  epochs.back().end = log.get_end();
}

void Store::adopt_catalog(CatalogPtr next) {
  const CatalogPtr previous = std::exchange(catalog, std::move(next));
  const Schema& schema = catalog->schema;
  layouts = {schema.edge_types.begin(), schema.edge_types.end()};
  for (std::size_t type = 0; type < layouts.size(); ++type) {
    if (type == text_coders.size()) text_coders.emplace_back(arena, log);
    text_coders[type].configure_columns(layouts[type].get_column_count(), catalog->id_hash_key);
    layouts[type].text_coder = &text_coders[type];
  }
  edge_ids.resize(layouts.size());
  for (std::vector<NodeTable>& role_tables : tables) {
    role_tables.resize(schema.labels.size(), NodeTable(arena, catalog->id_hash_key));
  }
  for (LabelId label; label.value < schema.labels.size(); ++label) {
    const std::vector<PropertyDefinition>& properties = schema.get_label(label).properties;
    for (PropertyId property; property.value < properties.size(); ++property) {
      if (!properties[property.value].is_indexed) continue;
      const auto [index, is_new] =
          indexes.try_emplace({label, property}, schema.get_label(label).id_type);
      if (is_new && get_table(NodeRole::kOwned, label).get_size() == 0) {
        index->second.ready_position = kBeforeAll;
      } else if (is_new) {
        unbuilt_indexes.insert(index->first);
      }
    }
  }
  for (const SplitNode& node : catalog->split_nodes) {
    if (!is_owner(node.key) && fragment_ready_positions.try_emplace(node.key, kNever).second)
      unbuilt_fragments[node.key] = node.prepare_epoch;
  }
  if (previous == nullptr) return;
  while (!retired_fragments.empty() && retired_fragments.front().end < epochs.front().end)
    retired_fragments.pop_front();
  // A split that is abandoned before its cutover, or undone by the node's delete.
  for (const SplitNode& node : previous->split_nodes) {
    if (catalog->find_split_node(node.key) != nullptr) continue;
    if (node.cutover_epoch != Epoch() && !is_owner(node.key)) {
      retired_fragments.push_back(
          {node.key, fragment_ready_positions.at(node.key), epochs.back().end});
    }
    fragment_ready_positions.erase(node.key);
    unbuilt_fragments.erase(node.key);
    if (NodeRecord* record = find_live_node(NodeRole::kFragment, node.key))
      end_incarnation(NodeRole::kFragment, record, log.advance_clock());
  }
}

void Store::visit_properties(const NodeRecord& record, const EpochState& state, WorkBudget& budget,
                             absl::FunctionRef<void(const PropertyUpdate&)> visitor) const {
  if (record.undo.head < state.end) {
    for (ByteReader reader(record.get_properties()); !reader.is_at_end(); charge_work(budget, 1)) {
      visitor(read_property(reader));
    }
    return;
  }
  const LabelId label = record.key.label;
  const std::size_t count = state.catalog->schema.get_label(label).properties.size();
  for (PropertyId property; property.value < count; ++property) {
    charge_work(budget, 3);
    const Scalar value = get_property(record, property, state);
    if (!value.is_null()) visitor({property, value});
  }
}

std::uint64_t Store::count_nodes(std::span<const NodeRole> roles) const {
  std::uint64_t count = 0;
  for (const NodeRole role : roles) {
    for (const NodeTable& table : tables[get_role_index(role)]) count += table.get_size();
  }
  return count;
}

NodeRecord* Store::create_node(NodeRole role, const NodeKey& key, std::string_view id_text) {
  NodeTable& table = get_table(role, key.label);
  NodeRecord* older = table.find_record(key);
  NodeRecord* record = NodeRecord::create_record(key, id_text, arena);
  record->created_position = log.advance_clock();
  if (older == nullptr) {
    table.insert_record(record);
  } else {
    table.supersede_record(older, record);
  }
  return record;
}

void Store::end_incarnation(NodeRole role, NodeRecord*& record, UndoPosition position) {
  const NodeRecord* old_record =
      std::exchange(record, NodeRecord::mark_deleted(record, position, arena));
  get_table(role, record->key.label).replace_record(old_record, record);
}

AdjacencyList& Store::ensure_list(NodeRole role, NodeRecord*& record, const AdjacencyKey& list) {
  if (AdjacencyList* found = record->find_list(list)) return *found;
  const NodeRecord* old_record = std::exchange(record, NodeRecord::add_list(record, list, arena));
  get_table(role, record->key.label).replace_record(old_record, record);
  return record->get_lists().back();
}

bool Store::is_split_undone(const NodeKey& key) const {
  const SplitNode* old_split = epochs.front().catalog->find_split_node(key);
  if (old_split == nullptr || old_split->cutover_epoch == Epoch()) return false;
  const SplitNode* split = catalog->find_split_node(key);
  return split == nullptr || *split != *old_split;
}

bool Store::is_fragment_ready(const NodeKey& key, UndoPosition end) const {
  for (const RetiredFragment& retired : retired_fragments) {
    if (retired.key == key && end <= retired.end) return retired.ready_position < end;
  }
  const auto found = fragment_ready_positions.find(key);
  return found != fragment_ready_positions.end() ? found->second < end : is_owner(key);
}

void Store::discard_indexes() {
  for (auto& [target, index] : indexes) {
    if (index.estimate_bytes() == 0) continue;
    index.discard_entries();
    unbuilt_indexes.insert(target);
  }
}

void Store::erase_expired_index_entries(WorkBudget& budget) {
  if (!has_expired_index_entries()) return;
  first_index_retirement = kNever;
  for (auto& [target, index] : indexes) {
    index.erase_expired_entries(epochs.front().end, budget);
    first_index_retirement = std::min(first_index_retirement, index.get_first_retired_position());
  }
}

bool Store::has_expired_versions() const {
  return log.has_expired_chunks() || has_expired_text(*this) ||
         node_history.index.has_expired_entries(log.get_start()) ||
         edge_undo_index.has_expired_entries(log.get_start());
}

void Store::free_expired_versions(WorkBudget& budget) {
  log.free_expired_chunks(budget);
  node_history.index.erase_expired_entries(log.get_start(), budget);
  edge_undo_index.erase_expired_entries(log.get_start(), budget);
  for (; budget > 0 && has_expired_text(*this); retired_texts.pop_front()) {
    const Cell cell = Cell::make_value(retired_texts.front().cell_value);
    // Returning pages to the system takes about a quarter of the time of a copy.
    charge_work(budget, 10 + compute_byte_cost(get_cell_text(cell.value).size() / 4));
    free_text_cell(cell, arena);
  }
}

void Store::request_sweep() {
  last_sweep_request = log.advance_clock();
  first_sweep_request = std::min(first_sweep_request, last_sweep_request);
}

void Store::record_expiry(const RowLayout& layout, std::int64_t ttl_cell) {
  TimestampMs expiry = 0;
  if (!__builtin_add_overflow(ttl_cell, layout.ttl->duration_ms, &expiry)) {
    earliest_expiry = std::min(earliest_expiry, expiry);
  }
}

const NodeWalker::Item* NodeWalker::peek_item(WorkBudget& budget) {
  while (items_.empty() && !roles_.empty()) {
    if (label_.value == store_->catalog->schema.labels.size()) {
      roles_ = roles_.subspan(1);
      label_ = LabelId();
      continue;
    }
    const bool has_more =
        store_->get_table(roles_.front(), label_).read_segment(position_, entries_);
    if (!has_more || position_.hash > range_.last) {
      ++label_;
      position_ = {range_.first};
    }
    for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
      if (entry->position.hash <= range_.last)
        items_.push_back({roles_.front(), entry->record->key});
    }
    charge_work(budget, 5 * std::ssize(entries_));
  }
  if (items_.empty()) return nullptr;
  // Every walker reads the lists, whose first cache lines are fetched a few nodes ahead.
  constexpr std::size_t kPrefetchDistance = 4;
  if (items_.size() > kPrefetchDistance) {
    const Item& item = items_[items_.size() - 1 - kPrefetchDistance];
    if (const NodeRecord* record = store_->find_live_node(item.role, item.key)) {
      for (const AdjacencyList& list : record->get_lists()) list.tree.prefetch_root();
    }
  }
  return &items_.back();
}

}  // namespace epochgraph::graph_internal
