#include "graph/maintenance/schema_purger.h"

#include <algorithm>

namespace epochgraph::graph_internal {
namespace {

constexpr WorkBudget kUpdateCost = 150;
// An update needs undo records, so the updates are spread over this many retention periods.
constexpr std::int64_t kMaxPeriodCount = 32;
constexpr std::uint64_t kMinUpdateLimit = 100'000;

}  // namespace

bool SchemaPurger::has_work(const MaintenanceLimits& limits) const {
  return (walker_ && (!is_blocked_ || can_update_rows(limits))) || !detached_index_.empty() ||
         (!walker_ && is_pass_due()) || find_unused_index() != store_.indexes.end();
}

// The Builder may be filling an index that is neither ready nor suspended.
SchemaPurger::IndexMap::iterator SchemaPurger::find_unused_index() const {
  for (const auto& target : store_.dropped_indexes) {
    const auto entry = store_.indexes.find(target);
    const PropertyIndex& index = entry->second;
    if (index.drop_position < store_.epochs.front().end &&
        (index.ready_position != kNever || index.is_suspended())) {
      return entry;
    }
  }
  return store_.indexes.end();
}

// A range tombstone may test a dropped column, so the sweep must purge its rows first.
bool SchemaPurger::is_pass_due() const {
  const UndoPosition horizon_end = store_.epochs.front().end;
  return !store_.property_drops.empty() && store_.property_drops.front() < horizon_end &&
         store_.tombstones.ranges.get_first_position() >= horizon_end;
}

void SchemaPurger::run_step(WorkBudget& budget, const MaintenanceLimits& limits) {
  limits_ = limits;
  if (const auto index = find_unused_index();
      detached_index_.empty() && index != store_.indexes.end()) {
    store_.dropped_indexes.erase(index->first);
    store_.unbuilt_indexes.erase(index->first);
    detached_index_ = store_.indexes.extract(index);
  }
  if (!detached_index_.empty() && detached_index_.mapped().erase_entries(budget))
    detached_index_ = {};
  if (!walker_ && is_pass_due()) {
    const EpochState& horizon = store_.epochs.front();
    std::erase_if(store_.property_drops, [&](UndoPosition drop) { return drop < horizon.end; });
    catalog_ = horizon.catalog;
    walker_.emplace(store_, kNodeRoles);
  }
  is_blocked_ = is_blocked_ && !can_update_rows(limits_);
  if (walker_ && !is_blocked_) run_pass(budget);
}

void SchemaPurger::run_pass(WorkBudget& budget) {
  // The sweep compacts the freed memory. The request also advances the log's clock, so the strings
  // that this step releases stay readable for a checkpoint of the applied epoch.
  store_.request_sweep();
  while (budget > 0 && !is_blocked_) {
    const NodeWalker::Item* item = walker_->peek_item(budget);
    if (item == nullptr) return finish_pass();
    NodeRecord* record = store_.find_live_node(item->role, item->key);
    if (record == nullptr || purge_node(record, budget)) {
      walker_->pop_item();
      incarnation_ = kNever;
    }
  }
}

void SchemaPurger::finish_pass() {
  walker_.reset();
  for (EdgeTypeId type; type.value < catalog_->schema.edge_types.size(); ++type) {
    if (has_dropped_time(catalog_->schema.get_edge_type(type)))
      store_.edge_orders.finish_purge(type, store_.log.advance_clock());
  }
}

bool SchemaPurger::purge_node(NodeRecord* record, WorkBudget& budget) {
  charge_work(budget, 5);
  const LabelId label = record->key.label;
  if (label.value >= catalog_->schema.labels.size()) return true;
  if (std::exchange(incarnation_, record->created_position) != record->created_position) {
    position_ = {};
    const auto& definitions = catalog_->schema.get_label(label).properties;
    absl::InlinedVector<PropertyUpdate, 8> updates;
    for (ByteReader reader(record->get_properties()); !reader.is_at_end(); charge_work(budget, 5)) {
      const PropertyId property = read_property(reader).property;
      if (property.value < definitions.size() && definitions[property.value].is_dropped)
        updates.push_back({property, Scalar()});
    }
    if (!updates.empty()) node_writer_.merge_properties(record, updates);
  }
  while (position_.list_index < record->get_lists().size()) {
    purge_block(*record, record->get_lists()[position_.list_index], budget);
    if (budget <= 0 || is_blocked_) return false;
  }
  return true;
}

void SchemaPurger::purge_block(const NodeRecord& record, AdjacencyList& list, WorkBudget& budget) {
  charge_work(budget, 5);
  const EdgeTypeId type = list.get_key().edge_type;
  const RowLayout& layout = store_.layouts[type.value];
  absl::InlinedVector<std::size_t, 8> columns;
  bool purges_times = false;
  if (type.value < catalog_->schema.edge_types.size() && !list.tree.is_null()) {
    const auto& definitions = catalog_->schema.get_edge_type(type).properties;
    purges_times =
        layout.time_column != 0 && has_dropped_time(catalog_->schema.get_edge_type(type));
    for (PropertyId property; property.value < definitions.size(); ++property) {
      const std::size_t column = layout.get_column(property);
      const bool is_indexed =
          column == layout.time_column && ListIndex::find_index(list.tree) != nullptr;
      if (definitions[property.value].is_dropped && !is_indexed) columns.push_back(column);
    }
  }
  if (columns.empty() && !purges_times) return position_.advance_to(kMaxEdgeKey);

  EdgeTreeEditor editor(list.tree, position_.key, store_.arena, store_.log);
  EdgeBlock* block = editor.get_block();
  if (purges_times) {
    const std::vector<EdgeKey> keys = list_indexed_times(record, list, *block);
    if (!keys.empty()) return clear_times(record, list, keys, budget);
  }
  position_.advance_to(editor.get_end_key());
  const std::size_t row_count = block->get_row_count();
  while (!columns.empty() && columns.back() >= block->get_column_count()) columns.pop_back();
  charge_work(budget, 15 + static_cast<WorkBudget>(row_count * block->get_column_count()) / 4);
  const auto is_null_column = [&](std::size_t column) {
    return block->compute_range(column).is_empty();
  };
  const bool has_stale_descriptor = std::exchange(has_cleared_times_, false) && row_count > 0;
  if (!has_stale_descriptor && std::ranges::all_of(columns, is_null_column)) return;
  RowBuffer& rows = get_scratch_rows();
  rows.reset_rows(block->get_column_count());
  block->append_rows_to(rows);
  for (const std::size_t column : columns) clear_column(rows, layout, column);
  EdgeBlock* purged = EdgeBlock::create_block(rows, 0, row_count, store_.arena);
  purged->undo = block->undo;
  editor.replace_block(purged);
  EdgeBlock::free_block(block, store_.arena);
}

// The sweep erases the dead and the expired rows.
std::vector<EdgeKey> SchemaPurger::list_indexed_times(const NodeRecord& record,
                                                      const AdjacencyList& list,
                                                      const EdgeBlock& block) const {
  const EdgeTypeId type = list.get_key().edge_type;
  const bool has_index = ListIndex::find_index(list.tree) != nullptr;
  const std::optional<CellFilter> ttl = store_.make_ttl_filter(type, store_.epochs.back());
  std::vector<EdgeKey> keys;
  block.visit_values(
      store_.layouts[type.value].time_column, block.get_row_count(),
      [&](std::size_t index, std::int64_t /*time*/) {
        const EdgeKey key = block.get_key(index);
        if ((has_index || key.has_time()) &&
            (!ttl || ttl->accepts_cell(block.get_cell(index, ttl->column))) &&
            store_.tombstones.find_death({record, list.get_key()}, block, index) == kNever) {
          keys.push_back(key);
        }
      });
  return keys;
}

// An update may move a row behind the position of the Builder, or of the StaleRowRemover, which
// runs within an epoch that changes the catalog.
bool SchemaPurger::can_update_rows(const MaintenanceLimits& limits) const {
  return limits.may_purge_early && store_.catalog == store_.epochs.back().catalog &&
         store_.hubs.get_unbuilt_fragments().empty() &&
         pause_position_ <= store_.epochs.front().end;
}

std::uint64_t SchemaPurger::compute_update_limit() const {
  const std::int64_t retention_ms =
      std::max<std::int64_t>(store_.epochs.back().timestamp - store_.epochs.front().timestamp, 1);
  const std::int64_t period_count =
      std::clamp<std::int64_t>(limits_.max_purge_duration_ms / retention_ms, 1, kMaxPeriodCount);
  return std::max(kMinUpdateLimit, store_.row_count / static_cast<std::uint64_t>(period_count) + 1);
}

void SchemaPurger::clear_times(const NodeRecord& record, AdjacencyList& list,
                               std::span<const EdgeKey> keys, WorkBudget& budget) {
  is_blocked_ = !can_update_rows(limits_);
  if (is_blocked_) return;
  const EdgeTypeId type = list.get_key().edge_type;
  Record update{.operation = Operation::kUpsertEdge, .edge_type = type};
  update.properties.push_back(
      {catalog_->schema.get_edge_type(type).find_time_property().value(), Scalar()});
  store_.edge_orders.begin_purge(type, store_.log.advance_clock());
  has_cleared_times_ = true;
  for (const EdgeKey& key : keys) {
    const bool was_live =
        edge_writer_.merge_row(record, list, key, update, store_.epochs.back().timestamp);
    GRAPH_CHECK(was_live, "the purge has created edge {} of type {}", key.id, type);
    ++update_count_;
    charge_work(budget, kUpdateCost);
    if (budget <= 0) break;
  }
  if (update_count_ < compute_update_limit()) return;
  update_count_ = 0;
  pause_position_ = store_.log.get_end();
}

void SchemaPurger::clear_column(RowBuffer& rows, const RowLayout& layout, std::size_t column) {
  const RowBuffer::Column& cells = rows.get_column(column);
  for (std::size_t index = 0; index < rows.get_row_count(); ++index) {
    const bool is_in_key =
        column == layout.time_column && is_wide_id(rows.get_column(kEdgeIdColumn).values[index]);
    if (cells.null_flags[index] || is_in_key) continue;
    const Cell cell = Cell::make_value(cells.values[index]);
    rows.set_cell(index, column, {});
    if (layout.column_types[column] != ScalarType::kString) continue;
    is_text_address(cell.value) ? store_.retire_text(cell)
                                : layout.text_coder->release_text(column, cell);
  }
}

}  // namespace epochgraph::graph_internal
