#include "graph/nodes/node_history.h"

namespace epochgraph::graph_internal {
namespace {

PropertyUpdate read_undo_record(const UndoLog& log, UndoPosition position) {
  ByteReader reader(log.get_payload(position));
  return read_property(reader);
}

auto make_key_reader(const UndoLog& log, const NodeRecord& record) {
  return [&log, &record](UndoPosition position) {
    return std::pair(record.created_position, read_undo_record(log, position).property);
  };
}

}  // namespace

bool NodeHistory::save_old_value(UndoLog& log, NodeRecord& record, const PropertyUpdate& old,
                                 UndoPosition applied_end) {
  if (record.created_position >= applied_end) return false;
  const std::pair key(record.created_position, old.property);
  const auto read_key = make_key_reader(log, record);
  if (index.find_record(log, record.undo, key, applied_end, read_key) != kNever) return false;
  payload_.clear();
  ByteWriter writer(payload_);
  write_property(writer, old);
  record.undo = index.append_record(log, record.undo, key, payload_, read_key);
  return true;
}

Scalar NodeHistory::find_old_value(const UndoLog& log, const NodeRecord& record,
                                   PropertyId property, UndoPosition end) const {
  const UndoPosition position = index.find_record(
      log, record.undo, {record.created_position, property}, end, make_key_reader(log, record));
  return position == kNever ? record.get_latest_property(property)
                            : read_undo_record(log, position).value;
}

}  // namespace epochgraph::graph_internal
