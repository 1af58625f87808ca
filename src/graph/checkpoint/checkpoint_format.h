// A checkpoint is a sequence of items, each a tag and its fields. No item spans two chunks.
// From version 2, only node items (kNode, kList and kBlock) follow a node item in its chunk.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "base/result.h"
#include "graph/store.h"
#include "model/catalog.h"

namespace epochgraph::graph_internal {

// Version 1 has no items from kDigestState on, and its digests have RecordDigest version 1. All its
// text cells are 0, and the key id of a UUID is the hash of its text.
inline constexpr std::uint32_t kOldestCheckpointVersion = 1;
inline constexpr std::uint32_t kCheckpointVersion = 2;

enum class CheckpointTag : std::uint8_t {
  kHeader = 1,  // kCheckpointVersion and a CheckpointHeader. The first item.
  kNode,        // A CheckpointNode and its property list in ListFormat::kCheckpoint.
  kList,        // An AdjacencyKey of the last node.
  // The next EdgeBlock of the last list, with 0 for each text address, and then the strings of
  // those cells, row by row. It may contain expired rows.
  kBlock,
  kPadding,  // Keeps a chunk from being empty.
  kEnd,
  kDigestState,  // A CheckpointDigestState. Follows the header.
  kGraphHash,    // A CheckpointGraphHash. Precedes kEnd.
  // A string. Those of consecutive kPart items and one kLastPart together are an oversized chunk.
  kPart,
  kLastPart,
  // A CheckpointCode. One for each dictionary code in the blocks follows the nodes. In a
  // CheckpointSection it precedes the first chunk that has the code instead.
  kCode,
  // A NodeKey as `low` and two varints, and one non-null property in ListFormat::kCheckpoint.
  // In version 1 the nodes have these values.
  kReplicatedValue,
};

inline bool is_node_item(CheckpointTag tag) {
  return tag >= CheckpointTag::kNode && tag <= CheckpointTag::kBlock;
}

struct CheckpointHeader {
  PartitionId partition;
  Epoch epoch;
  TimestampMs timestamp = 0;
  std::uint64_t digest = 0;
  Catalog catalog;
  std::vector<NodeKey> ready_fragments;  // The others are omitted, and rebuilt after loading.
};

// The other fields of the header's RecordDigest.
struct CheckpointDigestState {
  std::uint32_t version = 0;
  bool ends_window = false;
};

// The result of a GraphHasher on the writer's store.
struct CheckpointGraphHash {
  std::uint32_t version = 0;
  std::uint64_t hash = 0;
};

struct CheckpointCode {
  EdgeTypeId edge_type;
  std::uint32_t column = 0;
  std::int64_t code = 0;
  std::string_view text;
};

struct CheckpointNode {
  NodeRole role = NodeRole::kOwned;
  NodeKey key;
  std::string_view id_text;
  std::uint64_t property_byte_count = 0;
};

// Throws kDataLoss unless `condition` holds for the `item` that is being loaded.
inline void require_valid(bool condition, std::string_view item) {
  if (!condition)
    throw_error(ErrorCode::kDataLoss, "checkpoint has a malformed or misplaced {}", item);
}

template <typename T>
T read_item(ByteReader& reader, std::string_view item) {
  T value{};
  decode_value(reader, value);
  get_or_throw(check_format_supported(reader));
  require_valid(reader.is_ok(), item);
  return value;
}

inline ReplicatedCursor::Item read_replicated_value(ByteReader& reader) {
  const NodeKey key{reader.read_fixed<std::uint64_t>(),
                    static_cast<std::uint32_t>(reader.read_varint()),
                    LabelId(static_cast<std::uint16_t>(reader.read_varint()))};
  const PropertyUpdate update = read_property<ListFormat::kCheckpoint>(reader);
  require_valid(reader.is_ok(), "replicated value");
  return {key, update};
}

inline void write_end_items(const CheckpointGraphHash& graph_hash, ByteWriter& writer) {
  encode_value(writer, CheckpointTag::kGraphHash);
  encode_value(writer, graph_hash);
  encode_value(writer, CheckpointTag::kEnd);
}

}  // namespace epochgraph::graph_internal
