#include "graph/store.h"

#include <algorithm>

namespace epochgraph::graph_internal {
namespace {

bool has_expired_text(const Store& store) {
  return !store.retired_texts.empty() && store.retired_texts.front().end <= store.log.get_start();
}

std::size_t count_dropped_properties(const Schema& schema) {
  std::size_t count = 0;
  const auto add_count = [&](const auto& owner) {
    count += std::ranges::count(owner.properties, true, &PropertyDefinition::is_dropped);
  };
  std::ranges::for_each(schema.labels, add_count);
  std::ranges::for_each(schema.edge_types, add_count);
  return count;
}

}  // namespace

Store::Store(PartitionId partition_id, const EpochState& first_epoch)
    : id(partition_id), epochs{first_epoch}, replicated(first_epoch.catalog, first_epoch.epoch) {
  adopt_catalog(first_epoch.catalog);
  epochs.back().end = log.get_end();
}

void Store::adopt_catalog(CatalogPtr next) {
  const CatalogPtr previous = std::exchange(catalog, std::move(next));
  if (previous) sliding_windows.adopt_catalog(*this, *previous);
  const Schema& schema = catalog->schema;
  layouts = {schema.edge_types.begin(), schema.edge_types.end()};
  for (std::size_t type = 0; type < layouts.size(); ++type) {
    if (type == text_coders.size()) text_coders.emplace_back(arena, log);
    text_coders[type].configure_columns(layouts[type].get_column_count(), catalog->id_hash_key);
    layouts[type].text_coder = &text_coders[type];
  }
  edge_ids.resize(layouts.size());
  for (EdgeTypeId type; type.value < layouts.size(); ++type) {
    if (!has_dropped_time(schema.get_edge_type(type))) continue;
    has_dropped_times = true;
    // A checkpoint may have been written during the purge.
    if (!previous) edge_orders.begin_purge(type, log.advance_clock());
  }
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
  dropped_indexes.clear();
  for (auto& [target, index] : indexes) {
    const bool is_declared =
        schema.get_label(target.first).properties[target.second.value].is_indexed;
    index.drop_position = is_declared ? kNever : std::min(index.drop_position, log.advance_clock());
    if (!is_declared) dropped_indexes.insert(target);
  }
  // A checkpoint may have values that its writer had not purged yet.
  if (count_dropped_properties(schema) >
      (previous ? count_dropped_properties(previous->schema) : 0))
    property_drops.push_back(log.advance_clock());
  for (const NodeKey& key : hubs.adopt_catalog(previous.get(), *catalog, id, log)) {
    if (NodeRecord* record = find_live_node(NodeRole::kFragment, key))
      end_incarnation(NodeRole::kFragment, record, log.advance_clock());
  }
}

std::uint64_t Store::find_edge_order(EdgeTypeId edge_type, const EpochState& state) const {
  const std::vector<EdgeTypeDefinition>& types = state.catalog->schema.edge_types;
  if (edge_type.value >= types.size() || !has_dropped_time(types[edge_type.value]))
    return EdgeOrderHistory::kTimeOrder;
  return edge_ids[edge_type.value].may_have_timed_keys()
             ? edge_orders.find_order(edge_type, state.end)
             : EdgeOrderHistory::kPurgedOrder;
}

void Store::visit_properties(const NodeRecord& record, const EpochState& state, WorkBudget& budget,
                             absl::FunctionRef<void(const PropertyUpdate&)> visitor) const {
  const auto& definitions = state.catalog->schema.get_label(record.key.label).properties;
  if (record.undo.head < state.end) {
    for (ByteReader reader(record.get_properties()); !reader.is_at_end(); charge_work(budget, 1)) {
      const PropertyUpdate stored = read_property(reader);
      if (!definitions[stored.property.value].is_dropped) visitor(stored);
    }
    return;
  }
  for (PropertyId property; property.value < definitions.size(); ++property) {
    if (definitions[property.value].is_dropped) continue;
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

std::optional<CellFilter> Store::make_ttl_filter(EdgeTypeId edge_type, const Catalog& version,
                                                 TimestampMs timestamp) const {
  if (edge_type.value >= version.schema.edge_types.size()) return std::nullopt;
  const std::optional<TtlDefinition>& ttl = version.schema.get_edge_type(edge_type).ttl;
  if (!ttl) return std::nullopt;
  return CellFilter{layouts[edge_type.value].get_column(ttl->property),
                    {timestamp - ttl->duration_ms + 1, kMaxCell},
                    true};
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
    if (skipped_labels_[label_.value]) {
      ++label_;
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
      for (const AdjacencyList& list : record->get_lists()) {
        if (!skipped_neighbor_labels_[list.get_key().neighbor_label.value])
          list.tree.prefetch_root();
      }
    }
  }
  return &items_.back();
}

}  // namespace epochgraph::graph_internal
