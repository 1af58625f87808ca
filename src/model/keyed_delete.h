// A delete_node that names its node by key. Every partition gets every delete, so the slicer hashes
// a string id once instead of leaving that to each replica. It occurs only in the slices of
// partitions, from kFourthClusterVersion on; decode_record rejects it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "model/node_key.h"

namespace epochgraph {

// The first byte, which differs from those of Operation and EdgeCopyKind. A NodeKey follows.
inline constexpr std::uint8_t kKeyedDeleteTag = 0xfd;

// `bytes` is an element of a record sequence, without its length prefix.
inline bool is_keyed_delete(std::string_view bytes) {
  return !bytes.empty() && static_cast<std::uint8_t>(bytes.front()) == kKeyedDeleteTag;
}

// Appends to the record sequence `records`.
inline void append_keyed_delete(const NodeKey& key, std::string& records) {
  const std::size_t start = records.size();
  ByteWriter writer(records);
  writer.write_byte(0);
  writer.write_byte(kKeyedDeleteTag);
  key.encode(writer);
  records[start] = static_cast<char>(records.size() - start - 1);
}

// Requires is_keyed_delete(bytes). Null if `bytes` is malformed.
inline std::optional<NodeKey> decode_keyed_delete(std::string_view bytes) {
  ByteReader reader(bytes.substr(1));
  NodeKey key;
  key.decode(reader);
  return reader.is_ok() && reader.is_at_end() ? std::optional(key) : std::nullopt;
}

}  // namespace epochgraph
