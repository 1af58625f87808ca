#include "model/edge_copy.h"

#include "base/codec.h"

namespace epochgraph {

bool has_edge_copy(std::string_view records) {
  for (ByteReader reader(records); !reader.is_at_end();) {
    if (is_edge_copy(reader.read_string())) return true;
  }
  return false;
}

void append_edge_copy(const EdgeCopyHeader& header, Record record, std::string& records) {
  record.node = {header.from.label, Scalar::make_int(0)};
  record.target = {header.to.label, Scalar::make_int(0)};
  std::string bytes = encode_to_string(header);
  append_record(record, bytes);
  ByteWriter(records).write_string(bytes);
}

std::optional<EdgeCopyHeader> decode_edge_copy(std::string_view bytes, Record& record) {
  ByteReader reader(bytes);
  EdgeCopyHeader header;
  decode_value(reader, header);
  const bool is_valid = is_edge_copy(bytes) && decode_record(reader.read_string(), record) &&
                        reader.is_ok() && record.is_edge_operation();
  return is_valid ? std::optional(header) : std::nullopt;
}

std::string make_edge_identity(const NodeKey& from, const NodeKey& to, const Record& record) {
  std::string identity;
  append_edge_copy({EdgeCopyKind::kReplace, from, to},
                   {Operation::kDeleteEdge, {}, {}, record.edge_type, record.edge_id}, identity);
  return identity;
}

}  // namespace epochgraph
