// The records and pages that bring the edges of Catalog::merging_node to its owner.
//
// In a record sequence, an edge copy is an EdgeCopyHeader and then an edge record, whose node ids
// are ignored. Only the sequencer leader logs edge copies; decode_record rejects them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "model/node_key.h"
#include "model/record.h"

namespace epochgraph {

// The numeric values are part of the record format, and differ from those of Operation.
enum class EdgeCopyKind : std::uint8_t {
  kReplace = 0xfe,  // The record is the edge's whole state: delete_edge, or all stored properties.
  kReplay = 0xff,   // The record is an event that followed that state.
};

struct EdgeCopyHeader {
  EdgeCopyKind kind = EdgeCopyKind::kReplace;
  NodeKey from;
  NodeKey to;
};

// `bytes` is an element of a record sequence, without its length prefix.
inline bool is_edge_copy(std::string_view bytes) {
  return !bytes.empty() && static_cast<EdgeCopyKind>(bytes.front()) >= EdgeCopyKind::kReplace;
}

bool has_edge_copy(std::string_view records);
void append_edge_copy(const EdgeCopyHeader& header, Record record, std::string& records);
// Null if `bytes` is malformed.
std::optional<EdgeCopyHeader> decode_edge_copy(std::string_view bytes, Record& record);

// A record sequence that is equal for all records of one edge: the copy that deletes it.
std::string make_edge_identity(const NodeKey& from, const NodeKey& to, const Record& record);

// Selects edges of `hub` in one partition.
struct EdgePageQuery {
  NodeKey hub;
  PartitionId partition;
  Epoch min_epoch;
  std::string cursor;      // Empty for the first page. Valid on every replica of the partition.
  std::string identities;  // Unless empty, the page has a prefix of these edges and no cursor.
};

struct EdgePage {
  Epoch epoch;  // At least EdgePageQuery::min_epoch.
  TimestampMs timestamp = 0;
  std::string copies;       // A record sequence of EdgeCopyKind::kReplace.
  std::string next_cursor;  // Empty after the last page.
};

}  // namespace epochgraph
