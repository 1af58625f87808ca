// A delete_node with suppress_for makes the upserts that name its node no-ops until a deadline,
// except that an edge still creates its other endpoint. See journal/design/suppression.md.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "model/node_key.h"
#include "model/record.h"

namespace epochgraph {

// No schema has this id. In a delete_node its value is the duration in milliseconds, which is
// positive. In a kSuppressNode record and among the replicated values it is the deadline.
inline constexpr PropertyId kSuppressionProperty{0xffff};

// The duration of "suppress_for": "forever". Its deadline is kMaxTimestampMs in every epoch.
inline constexpr std::int64_t kEndlessSuppressionMs = kMaxTimestampMs - kMinTimestampMs;

// Identifies the node in every cluster, so that a backup need not keep the id of a deleted node.
inline NodeKey make_suppression_key(const NodeReference& node) {
  return make_node_key(node.label, node.id, {});
}

inline bool is_suppression(const Record& record) {
  return !record.properties.empty() && record.properties.back().property == kSuppressionProperty;
}

// True if is_suppression holds for a record of the record sequence `records`.
bool has_suppression(std::string_view records);

// Makes every delete_node of the record sequence `records` suppress its node forever.
void make_node_deletes_final(std::string& records);

struct Suppression {
  TimestampMs deadline = 0;  // Upserts apply again in the epochs from this time on.
  NodeKey key;               // See make_suppression_key.
  auto operator<=>(const Suppression&) const = default;
};

// The time of an epoch, as it applies to stored deadlines. While epoch time lags the clocks, a
// delete stores a *relative* deadline, which each step that closes such a gap postpones. From
// cluster version 5 on, it is also *bounded*: the steps postpone it by at most the gap of its
// epoch.
struct SuppressionTime {
  // Stored bounded deadlines are below this, other relative ones below kMinTimestampMs.
  static constexpr std::int64_t kMinUnboundedDeadline = -(std::int64_t{1} << 62);

  TimestampMs timestamp = 0;
  std::int64_t confirmed_gap_ms = 0;  // Of the epoch's catalog.

  // Steps postpone the result by up to `max_delay_ms`, rounded up. It is unbounded if that is
  // absent, or if `deadline` is after the year 2108.
  std::int64_t make_relative_deadline(TimestampMs deadline,
                                      std::optional<std::int64_t> max_delay_ms) const;
  TimestampMs resolve_deadline(std::int64_t stored_deadline) const {
    return stored_deadline >= kMinTimestampMs ? stored_deadline
                                              : resolve_relative_deadline(stored_deadline);
  }
  TimestampMs resolve_relative_deadline(std::int64_t stored_deadline) const;
  // By how much later steps can postpone a bounded deadline; 0 for any other.
  std::int64_t compute_remaining_delay_ms(std::int64_t stored_deadline) const;
  bool precedes_deadline(std::int64_t stored_deadline) const {
    return timestamp < resolve_deadline(stored_deadline);
  }
};

// Requires is_suppression(record). `timestamp` is that of the record's epoch.
Suppression read_suppression(const Record& record, TimestampMs timestamp);
// Appends a kSuppressNode record to the record sequence `records`.
void append_suppression(const Suppression& suppression, const Schema& schema, std::string& records);

}  // namespace epochgraph
