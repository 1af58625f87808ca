// The reads that wait for their first slice, because earlier ones have spent an iteration's work
// budget. Each query text has its own queue, and the queues take turns with equal shares of work
// (deficit round robin), so a flood of one expensive query barely delays the other queries.
// Threads: the event loop's.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "storage/reads/read_execution.h"

namespace epochgraph::storage {

// A read that owns its payload. `read.request.payload` is invalid after a move.
struct StoredRead {
  AcceptedRead read;
  std::string payload;

  const AcceptedRead& bind_payload() {
    read.request.payload = payload;
    return read;
  }
};

class ReadBacklog {
 public:
  static constexpr std::size_t kMaxReadCount = 16'384;
  static constexpr std::size_t kMaxPayloadBytes = std::size_t{128} << 20;

  // `turn_work` is the work after which the next query text takes its turn.
  explicit ReadBacklog(WorkBudget turn_work) : turn_work_(turn_work) {}

  // Copies the payload. Returns false if the backlog is full, or memory is short. One query text
  // may fill at most half of the space that the others leave. A repetition of a read that is still
  // here adds nothing.
  bool try_push_read(const AcceptedRead& read);
  // Removes the oldest read of the query text whose turn it is. Returns nullopt if that read was
  // cancelled. Requires !is_empty().
  std::optional<StoredRead> pop_read();
  void cancel_read(ServerId sender, std::uint64_t request_id) {
    read_ids_.erase({sender, request_id});
  }
  // Charges `work` to the query text of `read`, if that has reads in the backlog.
  void charge_work(const AcceptedRead& read, WorkBudget work);

  bool is_empty() const { return read_count_ == 0; }
  std::size_t get_read_count() const { return read_count_; }

 private:
  struct Queue {
    std::deque<StoredRead> reads;
    std::size_t payload_bytes = 0;
    WorkBudget turn_used_work = 0;  // What exceeds a turn counts toward the next ones.
  };

  const WorkBudget turn_work_;
  absl::flat_hash_map<PlanFingerprint, Queue> queues_;
  std::deque<PlanFingerprint> turns_;  // The keys of queues_. No queue is empty.
  // Of the reads that are no branches and are not cancelled.
  absl::flat_hash_set<std::pair<ServerId, std::uint64_t>> read_ids_;
  std::size_t read_count_ = 0;
  std::size_t payload_bytes_ = 0;
};

}  // namespace epochgraph::storage
