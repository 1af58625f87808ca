#include "model/suppression.h"

#include <algorithm>

#include "model/export_format.h"

namespace epochgraph {

bool has_suppression(std::string_view records) {
  Record record;
  for (ByteReader reader(records); !reader.is_at_end();) {
    const std::string_view bytes = reader.read_string();
    const auto operation = static_cast<Operation>(ByteReader(bytes).read_byte());
    if (operation != Operation::kDeleteNode && operation != Operation::kSuppressNode) continue;
    if (decode_record(bytes, record) && is_suppression(record)) return true;
  }
  return false;
}

Suppression read_suppression(const Record& record, TimestampMs timestamp) {
  const std::int64_t value = record.properties.back().value.bits;
  const auto& [label, id] = record.node;
  if (record.operation == Operation::kDeleteNode)
    return {std::min(timestamp + value, kMaxTimestampMs), make_suppression_key(record.node)};
  return {value, id.type == ScalarType::kString ? parse_id_hash(label, id.text)
                                                : make_suppression_key(record.node)};
}

void append_suppression(const Suppression& suppression, const Schema& schema,
                        std::string& records) {
  IdHashBytes hash_buffer;
  append_record(
      {.operation = Operation::kSuppressNode,
       .node = make_exported_reference(suppression.key, schema, hash_buffer),
       .properties = {{kSuppressionProperty, Scalar::make_timestamp(suppression.deadline)}}},
      records);
}

}  // namespace epochgraph
