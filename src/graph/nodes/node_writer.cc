#include "graph/nodes/node_writer.h"

namespace epochgraph::graph_internal {

void NodeWriter::merge_properties(NodeRecord*& record, std::span<const PropertyUpdate> updates) {
  properties_.clear();
  ByteWriter writer(properties_);
  bool adds_external_text = false;
  const auto replace_value = [&](const Scalar& old_value) {
    PropertyUpdate stored{updates.front().property, old_value};
    if (const Scalar& value = updates.front().value; value != old_value) {
      record_change(*record, stored, value);
      stored.value = {value.type, value.bits, store_text(value.text, store_.arena)};
      adds_external_text |= is_external_text(value.text);
    }
    if (!stored.value.is_null()) write_property(writer, stored);
    updates = updates.subspan(1);
  };
  for (ByteReader reader(record->get_properties()); !reader.is_at_end();) {
    const PropertyUpdate stored = read_property(reader);
    while (!updates.empty() && updates.front().property < stored.property) replace_value({});
    if (!updates.empty() && updates.front().property == stored.property) {
      replace_value(stored.value);
    } else {
      write_property(writer, stored);
    }
  }
  while (!updates.empty()) replace_value({});
  const NodeRecord* old_record = std::exchange(
      record, NodeRecord::set_properties(record, properties_, adds_external_text, store_.arena));
  store_.get_table(NodeRole::kOwned, record->key.label).replace_record(old_record, record);
}

void NodeWriter::record_change(NodeRecord& record, const PropertyUpdate& old, const Scalar& value) {
  const UndoPosition applied_end = store_.epochs.back().end;
  if (const auto index = store_.indexes.find({record.key.label, old.property});
      index != store_.indexes.end()) {
    const UndoPosition position = store_.log.advance_clock();
    index->second.retire_value(old.value, record.key, position, applied_end);
    index->second.add_value(value, record.key, position);
    store_.first_index_retirement =
        std::min(store_.first_index_retirement, index->second.get_first_retired_position());
  }
  const bool is_retained = store_.node_history.save_old_value(store_.log, record, old, applied_end);
  if (!is_external_text(old.value.text)) return;
  if (is_retained) {
    store_.retire_text(get_text_cell(old.value.text));
  } else {
    free_text_cell(get_text_cell(old.value.text), store_.arena);
  }
}

bool NodeWriter::delete_node(const NodeKey& key) {
  const UndoPosition position = store_.log.advance_clock();
  store_.tombstones.add_tombstone(key, position);
  if (NodeRecord* fragment = store_.find_live_node(NodeRole::kFragment, key))
    store_.end_incarnation(NodeRole::kFragment, fragment, position);
  NodeRecord* record =
      store_.is_owner(key) ? store_.find_live_node(NodeRole::kOwned, key) : nullptr;
  if (record == nullptr) return false;
  store_.end_incarnation(NodeRole::kOwned, record, position);
  for (auto entry = store_.indexes.lower_bound({key.label, PropertyId()});
       entry != store_.indexes.end() && entry->first.first == key.label; ++entry) {
    auto& [target, index] = *entry;
    index.retire_value(record->get_latest_property(target.second), key, position,
                       store_.epochs.back().end);
    store_.first_index_retirement =
        std::min(store_.first_index_retirement, index.get_first_retired_position());
  }
  return true;
}

}  // namespace epochgraph::graph_internal
