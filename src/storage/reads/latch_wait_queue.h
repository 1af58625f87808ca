// The reads whose first slice has met a write latch. They are tried again shortly, while their loop
// serves other reads. Threads: the reader's event loop's.
#pragma once

#include <variant>
#include <vector>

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
    const std::size_t payload_bytes = get_read(entry).request.payload.size();
    if (entries_.size() >= kMaxEntryCount || byte_count_ >= kMaxBytes) return false;
    byte_count_ += payload_bytes;
    entries_.push_back(std::move(entry));
    // A long queue shows a preempted writer, and each retry of it costs more.
    timer_.start_if_idle(kRetryDelay + kRetryDelayPerEntry * last_retry_count_);
    return true;
  }
  std::size_t get_read_count() const { return entries_.size(); }

  // The payload's size is valid, but not its address.
  static const AcceptedRead& get_read(const Entry& entry) {
    const auto* execution = std::get_if<ExecutionPtr>(&entry);
    return execution != nullptr ? (*execution)->get_read() : std::get<StoredRead>(entry).read;
  }

 private:
  static constexpr Duration kRetryDelay = 30us;
  static constexpr Duration kRetryDelayPerEntry = 5us;
  static constexpr std::size_t kMaxEntryCount = 1024;
  static constexpr std::size_t kMaxBytes = std::size_t{16} << 20;

  void retry_entries() {
    last_retry_count_ = std::ssize(entries_);
    byte_count_ = 0;
    for (Entry& entry : std::exchange(entries_, {})) on_retry_(entry);
    last_retry_count_ = 0;
  }

  absl::AnyInvocable<void(Entry&)> on_retry_;
  std::vector<Entry> entries_;
  std::size_t byte_count_ = 0;
  std::int64_t last_retry_count_ = 0;
  OwnedTimer timer_;
};

}  // namespace epochgraph::storage
