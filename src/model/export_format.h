// The logical contents of one partition at one epoch, in pages. Backups store these entries.
//
// An entry of kNodes is a NodeKey and a length-prefixed upsert_node record. An entry of kEdges is a
// length-prefixed upsert_edge record; every edge is in exactly one partition's export. A partition
// does not know the text of a remote node's id, so a string id of an edge's endpoint is replaced
// by format_id_hash of its key, which a reader resolves through the entries of kNodes.
// An element with more than kMaxExportEntryBytes of strings has several consecutive entries.
// kNodes ends with kSuppressNode records, each after its key; every deadline is in one export.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "model/node_key.h"
#include "model/record.h"

namespace epochgraph {

inline constexpr std::size_t kMaxExportEntryBytes = std::size_t{8} << 20;

// The numeric values are part of the wire format.
enum class ExportSection : std::uint8_t { kNodes, kEdges };

struct ExportRequest {
  ExportSection section = ExportSection::kNodes;
  // Empty for the first page. Valid on every replica of the partition.
  std::string_view cursor;
};

struct ExportPage {
  std::uint64_t entry_count = 0;
  std::string_view entries;
  std::string_view next_cursor;  // Empty on the last page.
  // Of `entry_count`: those that are not the first of a node or an edge.
  std::uint64_t continued_entry_count = 0;
};

using IdHashBytes = std::array<char, sizeof(NodeKey::low) + sizeof(NodeKey::high)>;

inline IdHashBytes format_id_hash(const NodeKey& key) {
  IdHashBytes bytes;
  std::memcpy(bytes.data(), &key.low, sizeof(key.low));
  std::memcpy(bytes.data() + sizeof(key.low), &key.high, sizeof(key.high));
  return bytes;
}

// The result may point into `hash_buffer`.
inline NodeReference make_exported_reference(const NodeKey& key, const Schema& schema,
                                             IdHashBytes& hash_buffer) {
  if (schema.get_label(key.label).id_type == ScalarType::kInt) {
    return {key.label, Scalar::make_int(static_cast<std::int64_t>(key.low))};
  }
  hash_buffer = format_id_hash(key);
  return {key.label, Scalar::make_string({hash_buffer.data(), hash_buffer.size()})};
}

// `bytes` has the size of IdHashBytes.
inline NodeKey parse_id_hash(LabelId label, std::string_view bytes) {
  ByteReader reader(bytes);
  return {reader.read_fixed<std::uint64_t>(), reader.read_fixed<std::uint32_t>(), label};
}

}  // namespace epochgraph
