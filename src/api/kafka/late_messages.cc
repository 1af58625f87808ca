#include "api/kafka/late_messages.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "api/kafka/delete_barrier.h"
#include "base/bytes.h"

namespace epochgraph {
namespace {

// Of all events' later_upsert. It bounds the memory, and what they add to a batch.
constexpr std::size_t kMaxLaterUpsertBytes = std::size_t{1} << 20;

Record read_record(ByteReader& reader) {
  Record record;
  GRAPH_CHECK(decode_record(reader.read_string(), record),
              "the event parser wrote a malformed record");
  return record;
}

std::uint64_t hash_element(const Record& record) {
  if (!record.is_edge_operation()) return hash_node(record.node);
  return absl::HashOf(hash_node(record.node), hash_node(record.target), record.edge_type.value,
                      record.edge_id.bits, record.edge_id.text);
}

bool is_same_element(const Record& left, const Record& right) {
  if (left.is_edge_operation() != right.is_edge_operation() || left.node != right.node)
    return false;
  return !left.is_edge_operation() ||
         (left.target == right.target && left.edge_type == right.edge_type &&
          left.edge_id == right.edge_id);
}

bool is_delete(const Record& record) {
  return record.operation == Operation::kDeleteNode || record.operation == Operation::kDeleteEdge;
}

bool upserts_node(const Record& record, const NodeReference& node) {
  if (record.operation == Operation::kUpsertEdge)
    return record.node == node || record.target == node;
  return record.operation == Operation::kUpsertNode && record.node == node;
}

// True if one event deletes a node that the other upserts, and the timestamps put `later` first.
// Among equal timestamps, the delete comes last.
bool contradicts_timestamps(const Record& late, TimestampMs late_timestamp, const Record& later,
                            TimestampMs later_timestamp) {
  if (late.operation == Operation::kDeleteNode)
    return later_timestamp <= late_timestamp && upserts_node(later, late.node);
  return later.operation == Operation::kDeleteNode && later_timestamp < late_timestamp &&
         upserts_node(late, later.node);
}

// True if OrderVerifier may have removed `later` for a delete that was read before `late`, so that
// it overwrote nothing. In one partition, the delete of equal timestamp would have prevented the
// replay.
bool may_be_dropped_upsert(const Record& late, TimestampMs late_timestamp, const Record& later,
                           TimestampMs later_timestamp, bool is_same_partition) {
  return !is_delete(later) && is_same_element(later, late) &&
         (is_same_partition ? later_timestamp < late_timestamp : later_timestamp <= late_timestamp);
}

}  // namespace

std::size_t LateMessages::add_late_message(std::size_t partition, std::string records,
                                           PartitionOffsets merge_offsets, const Schema& schema,
                                           TimestampMs timestamp) {
  LateMessage& message = messages_.emplace_back(LateMessage{
      std::move(records), std::move(merge_offsets), partition, events_.size(), timestamp});
  for (ByteReader reader(message.records); !reader.is_at_end();) {
    LateEvent event{read_record(reader), messages_.size() - 1};
    const Record& record = event.record;
    if (record.operation == Operation::kNoop) continue;
    events_by_element_[hash_element(record)].push_back(events_.size());
    if (record.is_edge_operation()) {
      const EdgeTypeDefinition& type = schema.get_edge_type(record.edge_type);
      event.has_ttl = type.ttl.has_value();
      event.needs_unexpired_edge =
          event.has_ttl && !is_delete(record) && record.properties.size() < type.properties.size();
      event.has_conflict = event.needs_unexpired_edge;
      for (const NodeReference& endpoint : {record.node, record.target})
        edge_events_by_endpoint_[hash_node(endpoint)].push_back(events_.size());
    }
    events_.push_back(std::move(event));
    ++message.event_count;
  }
  return messages_.size() - 1;
}

void LateMessages::merge_later_upsert(Record upsert, std::size_t partition, LateEvent& event) {
  // The edge may have expired between two upserts, and the order in which the upserts of different
  // partitions were applied is unknown.
  event.has_conflict |=
      event.has_ttl || (!event.later_upsert.empty() && event.later_upsert_partition != partition);
  // Timestamps order a node's delete and an upsert in another partition, and the replay lacks them.
  event.has_conflict |=
      !upsert.is_edge_operation() && partition != messages_[event.message_index].partition;
  if (event.has_conflict || event.is_overwritten) return;
  const std::string previous_upsert = std::exchange(event.later_upsert, {});
  later_upsert_bytes_ -= previous_upsert.size();
  if (!previous_upsert.empty()) {
    ByteReader reader(previous_upsert);
    for (const PropertyUpdate& update : read_record(reader).properties) {
      const auto position = std::ranges::lower_bound(upsert.properties, update.property, {},
                                                     &PropertyUpdate::property);
      if (position == upsert.properties.end() || position->property != update.property)
        upsert.properties.insert(position, update);
    }
  }
  std::string merged_upsert;
  append_record(upsert, merged_upsert);
  event.has_conflict = later_upsert_bytes_ + merged_upsert.size() > kMaxLaterUpsertBytes;
  if (event.has_conflict) return;
  later_upsert_bytes_ += merged_upsert.size();
  event.later_upsert = std::move(merged_upsert);
  event.later_upsert_partition = partition;
}

void LateMessages::apply_later_event(const Record& later, std::size_t partition, LateEvent& event) {
  Record& record = event.record;
  if (is_same_element(later, record)) {
    if (is_delete(later)) {
      event.is_overwritten = true;
    } else if (is_delete(record)) {
      merge_later_upsert(later, partition, event);
    } else {
      const auto removed = std::ranges::remove_if(record.properties, [&](const auto& update) {
        return std::ranges::count(later.properties, update.property, &PropertyUpdate::property) > 0;
      });
      record.properties.erase(removed.begin(), removed.end());
      event.is_overwritten |= record.properties.empty() && !event.needs_unexpired_edge;
      // The edge may have expired between the two upserts.
      event.has_conflict |= event.has_ttl;
    }
  } else if (later.operation == Operation::kDeleteNode && record.is_edge_operation()) {
    event.is_node_deleted |= later.node == record.node;
    event.is_target_deleted |= later.node == record.target;
    event.is_overwritten |= event.is_node_deleted || event.is_target_deleted;
  } else if (later.operation == Operation::kUpsertEdge &&
             record.operation == Operation::kDeleteNode) {
    event.has_conflict |= record.node == later.node || record.node == later.target;
  }
}

void LateMessages::add_applied_message(std::size_t partition, std::int64_t offset,
                                       std::string_view records, TimestampMs timestamp) {
  for (ByteReader reader(records); !reader.is_at_end();) {
    const Record later = read_record(reader);
    const auto update_events = [&](const EventIndex& index, std::uint64_t hash) {
      const auto entry = index.find(hash);
      if (entry == index.end()) return;
      for (const std::size_t event_index : entry->second) {
        LateEvent& event = events_[event_index];
        LateMessage& message = messages_[event.message_index];
        if (offset < get_offset(message.merge_offsets, partition)) continue;
        message.is_out_of_order |=
            partition != message.partition &&
            contradicts_timestamps(event.record, message.timestamp, later, timestamp);
        message.is_out_of_order |= message.merge_offsets.size() > 1 &&
                                   may_be_dropped_upsert(event.record, message.timestamp, later,
                                                         timestamp, partition == message.partition);
        apply_later_event(later, partition, event);
      }
    };
    if (later.operation == Operation::kNoop) continue;
    update_events(events_by_element_, hash_element(later));
    if (later.operation == Operation::kDeleteNode)
      update_events(edge_events_by_endpoint_, hash_node(later.node));
    if (later.operation == Operation::kUpsertEdge) {
      update_events(events_by_element_, hash_node(later.node));
      update_events(events_by_element_, hash_node(later.target));
    }
  }
}

std::optional<std::string> LateMessages::build_records(std::size_t index) const {
  const LateMessage& message = messages_[index];
  if (message.is_out_of_order) return std::nullopt;
  std::string records;
  for (const LateEvent& event :
       std::span(events_).subspan(message.first_event_index, message.event_count)) {
    if (!event.is_overwritten) {
      if (event.has_conflict) return std::nullopt;
      append_record(event.record, records);
      records += event.later_upsert;
    } else if (event.record.operation == Operation::kUpsertEdge) {
      if (!event.is_node_deleted)
        append_record({Operation::kUpsertNode, event.record.node}, records);
      if (!event.is_target_deleted)
        append_record({Operation::kUpsertNode, event.record.target}, records);
    }
  }
  return records;
}

}  // namespace epochgraph
