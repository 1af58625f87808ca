#include "graph/node_writer.h"

namespace epochgraph::graph_internal {

void NodeWriter::merge_properties(NodeRole role, NodeRecord*& record,
                                  std::span<const PropertyUpdate> updates) {
  properties_.clear();
  ByteWriter writer(properties_);
  const auto replace_value = [&](const Scalar& old_value) {
    const PropertyUpdate& update = updates.front();
    if (update.value != old_value)
      record_change(role, *record, {update.property, old_value}, update.value);
    if (!update.value.is_null()) write_property(writer, update);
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
  const NodeRecord* old_record =
      std::exchange(record, NodeRecord::set_properties(record, properties_, store_.arena));
  store_.get_table(role, record->key.label).replace_record(old_record, record);
}

void NodeWriter::record_change(NodeRole role, NodeRecord& record, const PropertyUpdate& old,
                               const Scalar& value) {
  // No completed epoch sees an incarnation that is newer than the applied epoch.
  if (record.created_position < store_.epochs.back().end) {
    undo_payload_.clear();
    ByteWriter writer(undo_payload_);
    write_property(writer, old);
    record.undo_head = store_.log.append_record(record.undo_head, undo_payload_);
  }
  if (role == NodeRole::kRemote) return store_.count_remote_value(record.key.label, old, value);
  const auto index = store_.indexes.find({record.key.label, old.property});
  if (index == store_.indexes.end()) return;
  index->second.retire_value(old.value, record.key, store_.log.advance_clock());
  index->second.add_value(value, record.key);
}

void NodeWriter::delete_node(const NodeKey& key) {
  const UndoPosition position = store_.log.advance_clock();
  store_.tombstones.add_tombstone(key, position);
  for (const NodeRole role : kNodeRoles) {
    NodeRecord* record = store_.find_live_node(role, key);
    if (record == nullptr) continue;
    store_.end_incarnation(role, record, position);
    for (ByteReader reader(record->get_properties());
         role == NodeRole::kRemote && !reader.is_at_end();) {
      store_.count_remote_value(key.label, read_property(reader), {});
    }
    if (role != NodeRole::kOwned) continue;
    for (auto& [target, index] : store_.indexes) {
      if (target.first != key.label) continue;
      index.retire_value(record->get_latest_property(target.second), key, position);
    }
  }
}

}  // namespace epochgraph::graph_internal
