#include "storage/read_backlog.h"

namespace epochgraph::storage {

bool ReadBacklog::try_push_read(const AcceptedRead& read) {
  const std::string_view payload = read.request.payload;
  const PlanFingerprint key = find_plan_fingerprint(payload);
  auto entry = queues_.find(key);
  const bool is_new = entry == queues_.end();
  if (read_count_ + (is_new ? 0 : entry->second.reads.size()) >= kMaxReadCount ||
      payload_bytes_ + (is_new ? 0 : entry->second.payload_bytes) >= kMaxPayloadBytes) {
    return false;
  }
  if (is_new) {
    entry = queues_.try_emplace(key).first;
    turns_.push_back(key);
  }
  entry->second.reads.push_back({read, std::string(payload)});
  entry->second.payload_bytes += payload.size();
  ++read_count_;
  payload_bytes_ += payload.size();
  return true;
}

StoredRead ReadBacklog::pop_read() {
  Queue& queue = queues_.at(turns_.front());
  StoredRead stored = std::move(queue.reads.front());
  queue.reads.pop_front();
  queue.payload_bytes -= stored.payload.size();
  --read_count_;
  payload_bytes_ -= stored.payload.size();
  return stored;
}

void ReadBacklog::charge_work(std::int64_t work) {
  const PlanFingerprint key = turns_.front();
  Queue& queue = queues_.at(key);
  queue.turn_used_work += work;
  if (queue.reads.empty()) {
    queues_.erase(key);
    turns_.pop_front();
  } else if (queue.turn_used_work >= turn_work_) {
    queue.turn_used_work = 0;
    turns_.pop_front();
    turns_.push_back(key);
  }
}

}  // namespace epochgraph::storage
