#include "storage/reads/read_backlog.h"

#include "base/query_isolation.h"

namespace epochgraph::storage {
namespace {

// Every event loop has a backlog, so their limits together may exceed the process's memory.
constexpr std::size_t kMaxUnchargedBytes = 1 << 20;

}  // namespace

bool ReadBacklog::try_push_read(const AcceptedRead& read) {
  const std::pair id(read.sender, read.request.request_id);
  if (!read.request.is_branch() && read_ids_.contains(id)) return true;
  const std::string_view payload = read.request.payload;
  const PlanFingerprint key = find_plan_fingerprint(payload);
  auto entry = queues_.find(key);
  const bool is_new = entry == queues_.end();
  if (read_count_ + (is_new ? 0 : entry->second.reads.size()) >= kMaxReadCount ||
      payload_bytes_ + (is_new ? 0 : entry->second.payload_bytes) >= kMaxPayloadBytes) {
    return false;
  }
  if (payload_bytes_ > kMaxUnchargedBytes &&
      !run_isolated([&] { require_spare_memory(payload.size()); })) {
    return false;
  }
  if (is_new) {
    entry = queues_.try_emplace(key).first;
    turns_.push_back(key);
  }
  entry->second.reads.push_back({read, std::string(payload)});
  entry->second.payload_bytes += payload.size();
  if (!read.request.is_branch()) read_ids_.insert(id);
  ++read_count_;
  payload_bytes_ += payload.size();
  return true;
}

std::optional<StoredRead> ReadBacklog::pop_read() {
  GRAPH_CHECK(!is_empty(), "pop_read on an empty backlog");
  auto entry = queues_.find(turns_.front());
  while (entry->second.turn_used_work >= turn_work_) {
    entry->second.turn_used_work -= turn_work_;
    turns_.pop_front();
    turns_.push_back(entry->first);
    entry = queues_.find(turns_.front());
  }
  Queue& queue = entry->second;
  StoredRead stored = std::move(queue.reads.front());
  queue.reads.pop_front();
  queue.payload_bytes -= stored.payload.size();
  --read_count_;
  payload_bytes_ -= stored.payload.size();
  if (queue.reads.empty()) {
    queues_.erase(entry);
    turns_.pop_front();
  }
  const AcceptedRead& read = stored.read;
  if (!read.request.is_branch() && read_ids_.erase({read.sender, read.request.request_id}) == 0)
    return std::nullopt;
  return stored;
}

void ReadBacklog::charge_work(const AcceptedRead& read, WorkBudget work) {
  if (is_empty()) return;
  const auto entry = queues_.find(find_plan_fingerprint(read.request.payload));
  if (entry != queues_.end()) entry->second.turn_used_work += work;
}

}  // namespace epochgraph::storage
