// Rewrites messages that are applied after later ones, so that the graph ends as if they had been
// applied in order: an event loses the effects that a later event overwrites, and a delete
// is followed by the later upserts of its element. It does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <limits>

#include "api/kafka/source_records.h"
#include "model/record.h"

namespace epochgraph {

class LateMessages {
 public:
  // Returns the message's index. `merge_offsets` are those of the first later message of each
  // partition. Call it before add_applied_message.
  std::size_t add_late_message(std::size_t partition, std::string records,
                               PartitionOffsets merge_offsets, const Schema& schema,
                               TimestampMs timestamp = 0);
  // The messages of each partition in offset order; the partitions in any order.
  void add_applied_message(std::size_t partition, std::int64_t offset, std::string_view records,
                           TimestampMs timestamp = std::numeric_limits<TimestampMs>::max());
  // Returns nothing if no events have the message's effect, as for a delete of a node that a
  // later message has given an edge, or if the timestamps contradict its order.
  std::optional<std::string> build_records(std::size_t index) const;

 private:
  struct LateEvent {
    Record record;
    std::size_t message_index = 0;
    bool has_ttl = false;
    // An upsert that omits a property, whose value is lost if the edge has expired meanwhile.
    bool needs_unexpired_edge = false;
    bool is_overwritten = false;  // Except that an edge upsert still creates its endpoints.
    bool is_node_deleted = false;
    bool is_target_deleted = false;
    bool has_conflict = false;
    // Of a delete: the later upserts of its element, merged into one length-prefixed record.
    std::string later_upsert;
    std::size_t later_upsert_partition = 0;
  };
  struct LateMessage {
    std::string records;  // Its events point into them.
    PartitionOffsets merge_offsets;
    std::size_t partition = 0;
    std::size_t first_event_index = 0;
    TimestampMs timestamp = 0;
    std::size_t event_count = 0;
    bool is_out_of_order = false;
  };
  // From the hash of an element to indexes of `events_`.
  using EventIndex = absl::flat_hash_map<std::uint64_t, std::vector<std::size_t>>;

  void apply_later_event(const Record& later, std::size_t partition, LateEvent& event);
  void merge_later_upsert(Record upsert, std::size_t partition, LateEvent& event);

  std::deque<LateMessage> messages_;
  std::vector<LateEvent> events_;
  EventIndex events_by_element_;
  EventIndex edge_events_by_endpoint_;
  std::size_t later_upsert_bytes_ = 0;
};

}  // namespace epochgraph
