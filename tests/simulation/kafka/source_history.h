// What was produced to the topic, and what the source's positions may therefore be. Each partition
// is also a stream of the History, which compares the rows with the events below the positions.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "gateway/query/query_types.h"
#include "tests/simulation/violation.h"

namespace epochgraph::simulation {

inline constexpr std::string_view kSourceName = "topic";

enum class MessageValidity : std::uint8_t {
  kValid,  // Also of an offset without a message.
  kInvalid,
  kValidInLaterSchema,
};

struct PartitionHistory {
  struct Record {
    std::uint64_t last_seq = 0;  // The number of events up to and including this record.
    Duration append_time{};
    MessageValidity validity = MessageValidity::kValid;
  };

  std::vector<Record> records;  // Indexed by offset.
  // Set once the topic no longer continues `records`. The source must halt at or before it.
  std::optional<std::uint64_t> max_position;
  std::uint64_t saved_position = 0;  // The greatest in any reply.

  std::uint64_t count_events_below(std::uint64_t position) const;
};

struct SourceHistory {
  std::vector<PartitionHistory> partitions;  // Including those that the topic may add later.
  // The source exists from this epoch on. Absent once a DELETE may have been sent.
  std::optional<Epoch> creation_epoch;
  // The source consumes nothing after this epoch. Absent once a PUT may have been sent.
  std::optional<Epoch> stop_epoch;
  std::vector<std::uint64_t> stop_positions;  // Empty until a reply has shown them.
  std::uint64_t lagging_reply_count = 0;      // They lacked a message that was over 1 s old.

  // Absent unless `stream` belongs to the source.
  static std::optional<std::size_t> parse_partition(std::string_view stream);
  bool expects_halt() const;
  std::optional<Violation> check_label(const SnapshotLabel& label, Duration send_time);
};

}  // namespace epochgraph::simulation
