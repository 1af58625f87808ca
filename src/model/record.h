// The binary form of one event. A gateway encodes an event once; the sequencers' log, the slices
// and the replicas' WALs all carry these same bytes. The encoding is canonical, so equal events
// have equal bytes, and it is self-describing, so decoding needs no schema.
// A record has no version of its own: that of the log entry, WAL or backup file around it applies.
//
// A "record sequence" is a concatenation of length-prefixed records (ByteWriter::write_string).
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/scalar.h"
#include "model/schema.h"

namespace epochgraph {

// The numeric values are part of the record format.
enum class Operation : std::uint8_t {
  kNoop,
  kUpsertNode,
  kDeleteNode,
  kUpsertEdge,
  kDeleteEdge,
  kSuppressNode,  // No event: a deadline in a backup. See suppression.h.
};

// Set in the operation's byte of an upsert with if_exists.
inline constexpr std::uint8_t kConditionalFlag = 0x40;

// Both read only the first byte of `bytes`, a record without its length prefix.
inline Operation peek_operation(std::string_view bytes) {
  if (bytes.empty()) return Operation::kNoop;
  return static_cast<Operation>(static_cast<std::uint8_t>(bytes.front()) & ~kConditionalFlag);
}
inline bool is_conditional_record(std::string_view bytes) {
  return !bytes.empty() && (static_cast<std::uint8_t>(bytes.front()) & kConditionalFlag) != 0;
}

inline bool is_upsert(Operation operation) {
  return operation == Operation::kUpsertNode || operation == Operation::kUpsertEdge;
}

struct NodeReference {
  LabelId label;
  Scalar id;
  bool operator==(const NodeReference&) const = default;
};

struct PropertyUpdate {
  PropertyId property;
  Scalar value;  // Null clears the property.
  bool operator==(const PropertyUpdate&) const = default;
};

// Null if `updates`, which are sorted by property, do not have `property`.
inline const Scalar* find_update(std::span<const PropertyUpdate> updates, PropertyId property) {
  const auto found = std::ranges::lower_bound(updates, property, {}, &PropertyUpdate::property);
  return found != updates.end() && found->property == property ? &found->value : nullptr;
}

// Ownership: the strings point into the bytes that were decoded, or into the caller's buffers.
struct Record {
  Operation operation = Operation::kNoop;
  NodeReference node;    // The node of a node operation; `from` of an edge operation.
  NodeReference target;  // `to` of an edge operation.
  EdgeTypeId edge_type;
  Scalar edge_id;                                     // Null if the edge type declares no id.
  absl::InlinedVector<PropertyUpdate, 8> properties;  // Sorted by property, without duplicates.
  bool is_conditional = false;  // The upsert changes a live element, and otherwise does nothing.

  bool is_edge_operation() const {
    return operation == Operation::kUpsertEdge || operation == Operation::kDeleteEdge;
  }
  bool operator==(const Record&) const = default;
};

// Of the edge type of an edge operation, or else of the label.
inline const std::vector<PropertyDefinition>& get_property_definitions(const Record& record,
                                                                       const Schema& schema) {
  return record.is_edge_operation() ? schema.get_edge_type(record.edge_type).properties
                                    : schema.get_label(record.node.label).properties;
}

// Appends `record` to the record sequence `records`.
void append_record(const Record& record, std::string& records);

// Divides the properties of the upsert `record` among upserts that together have its effect, in
// any order. The string properties of each have at most `max_bytes`, unless there is only one. Each
// repeats the ttl property and the versions of latest_by. The results point to the strings of
// `record`.
std::vector<Record> split_record(const Record& record, const Schema& schema, std::size_t max_bytes);

// The record sequence `records` without its first `record_count` records.
std::string_view skip_records(std::string_view records, std::uint64_t record_count);

// The size of the node operations in the record sequence `records`.
std::size_t count_node_record_bytes(std::string_view records);

std::uint64_t count_node_deletes(std::string_view records);

// Decodes one record without its length prefix. Returns false if `bytes` is malformed.
[[nodiscard]] bool decode_record(std::string_view bytes, Record& record);
// Like decode_record, but for an edge operation it stops after the endpoints.
[[nodiscard]] bool decode_record_for_routing(std::string_view bytes, Record& record);

}  // namespace epochgraph
