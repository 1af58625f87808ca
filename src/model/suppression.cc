#include "model/suppression.h"

#include <algorithm>

#include "model/export_format.h"

namespace epochgraph {

bool has_suppression(std::string_view records) {
  Record record;
  for (ByteReader reader(records); !reader.is_at_end();) {
    const std::string_view bytes = reader.read_string();
    const Operation operation = peek_operation(bytes);
    if (operation != Operation::kDeleteNode && operation != Operation::kSuppressNode) continue;
    if (decode_record(bytes, record) && is_suppression(record)) return true;
  }
  return false;
}

void make_node_deletes_final(std::string& records) {
  std::string output;
  std::size_t copied_size = 0;
  Record record;
  for (ByteReader reader(records); !reader.is_at_end();) {
    const std::size_t offset = records.size() - reader.get_remaining().size();
    const std::string_view bytes = reader.read_string();
    if (peek_operation(bytes) != Operation::kDeleteNode || !decode_record(bytes, record)) continue;
    output.append(records, copied_size, offset - copied_size);
    record.properties = {{kSuppressionProperty, Scalar::make_int(kEndlessSuppressionMs)}};
    append_record(record, output);
    copied_size = records.size() - reader.get_remaining().size();
  }
  records.replace(0, copied_size, output);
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
