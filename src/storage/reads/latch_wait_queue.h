// The reads whose first slice has met a write latch. They are tried again shortly, while their loop
// serves other reads. Threads: the reader's event loop's.
#pragma once

#include <deque>
#include <map>
#include "base/probe.h"
#include <variant>

#include "storage/reads/read_backlog.h"
#include "storage/reads/slice_scheduler.h"

namespace epochgraph::storage {

class LatchWaitQueue {
 public:
  // A read that has not begun, or an execution that is detached.
  using Entry = std::variant<StoredRead, ExecutionPtr>;

  // `on_retry` may add the entry again.
  LatchWaitQueue(EventLoop& loop, absl::AnyInvocable<void(Entry&)> on_retry)
      : on_retry_(std::move(on_retry)), timer_(loop, [this] { retry_entries(); }) {}

  // Returns false, and leaves `entry` unchanged, if the queue is full.
  bool try_add_entry(Entry& entry) {
    const ReadRequest& request = get_read(entry).request;
    if (entry_count_ >= kMaxEntryCount || byte_count_ >= kMaxBytes) return false;
    ++entry_count_;
    byte_count_ += request.payload.size();
    queues_[request.partition].push_back(std::move(entry));
    timer_.start_if_idle(kRetryDelay + (probe::knobs[9] ? 0us : 5us * last_));
    return true;
  }
  std::size_t get_read_count() const { return entry_count_; }

  // The payload's size is valid, but not its address.
  static const AcceptedRead& get_read(const Entry& entry) {
    const auto* execution = std::get_if<ExecutionPtr>(&entry);
    return execution != nullptr ? (*execution)->get_read() : std::get<StoredRead>(entry).read;
  }

 private:
  static constexpr Duration kRetryDelay = 30us;
  static constexpr std::size_t kMaxEntryCount = 1024;
  static constexpr std::size_t kMaxBytes = std::size_t{16} << 20;

  // Once a read of a partition is suspended again, its other reads wait for the next call. So a
  // latch that stays locked costs one attempt per call, however many reads wait for it.
  void retry_entries() {
    last_ = entry_count_;
    for (auto& [partition, queue] : queues_) {
      for (std::size_t count = queue.size(); count > 0 && (!probe::knobs[9] || queue.size() == count); --count) {
        Entry entry = std::move(queue.front());
        queue.pop_front();
        --entry_count_;
        byte_count_ -= get_read(entry).request.payload.size();
        on_retry_(entry);
      }
    }
    last_ = 0;
    std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
    if (entry_count_ > 0) timer_.start_if_idle(kRetryDelay);
  }

  absl::AnyInvocable<void(Entry&)> on_retry_;
  std::map<PartitionId, std::deque<Entry>> queues_;  // `on_retry_` may add to it.
  std::size_t entry_count_ = 0;
  std::size_t byte_count_ = 0;
  std::int64_t last_ = 0;
  OwnedTimer timer_;
};

}  // namespace epochgraph::storage
