// The state that a SourceConsumer on the event loop shares with its two threads: the topic reader
// and the end offset monitor.
// Threads: any. The event loop's calls never wait.
#pragma once

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>
#include <variant>
#include <vector>

#include "io/thread_runtime.h"
#include "kafka/reader/quarantine.h"
#include "kafka/state/source_records.h"

namespace epochgraph {

// The offsets of one topic partition from previous_position up to, but excluding, next_offset.
struct PartitionBatch {
  std::size_t partition = 0;
  std::int64_t previous_position = 0;
  std::int64_t next_offset = 0;
  std::uint64_t event_count = 0;
  std::uint64_t tombstone_count = 0;
  std::optional<PartitionAnchor> anchor;  // Of next_offset.
  std::string records;
  std::vector<SkippedMessage> skipped_messages;
  Epoch catalog_version;                    // Under which `records` were encoded.
  std::vector<std::uint64_t> match_counts;  // By mapping entry, up to the last that matched.

  // What the batch counts toward max_source_pending_bytes.
  std::size_t get_byte_count() const {
    return 1024 + records.size() + skipped_messages.size() * sizeof(SkippedMessage);
  }
};

// The brokers reported `end_offsets` after the epoch `watermark` was committed.
struct EndOffsetSample {
  SourceWatermark watermark;
  PartitionOffsets end_offsets;
  TopicIdentity identity;
  TimestampMs request_time = 0;  // Wall time.
  std::int64_t tombstone_retention_ms = kUnknownRetentionMs;
};
struct MonitorReport {
  Result<EndOffsetSample> sample;
};
struct ReaderReport {
  // Empty once every partition is known to continue the log that the positions refer to.
  std::string error;
  // The reader waits longer next time, which another gateway's reader would have to learn again.
  bool is_extending_timeout = false;
};
// Follows the batches of all messages before the cause. An empty cause ends a halt.
struct HaltRequest {
  std::string cause;
};
// For a position that was saved without an anchor.
struct AnchorReport {
  std::size_t partition = 0;
  PartitionAnchor anchor;
};
// Asks for a call of confirm_catalog.
struct CatalogRequest {};

using ReaderEvent = std::variant<PartitionBatch, MonitorReport, ReaderReport, TopicBinding,
                                 HaltRequest, AnchorReport, CatalogRequest>;

class ReaderChannel {
 public:
  // `post_event` passes an event to the event loop, in order, from any thread.
  ReaderChannel(ThreadRuntime& runtime, std::size_t max_pending_bytes,
                absl::AnyInvocable<void(ReaderEvent)> post_event)
      : max_pending_bytes_(max_pending_bytes),
        post_event_(std::move(post_event)),
        condition_(runtime.create_condition_variable()) {}

  // For the event loop.
  void publish_view(CatalogPtr catalog, Epoch newest_epoch, CatchUpState catch_up_state);
  // `catalog` includes every change that was committed before the CatalogRequest.
  void confirm_catalog(CatalogPtr catalog);
  void release_bytes(std::size_t byte_count);
  void request_stop();
  void set_max_batch_bytes(std::size_t byte_count) { max_batch_bytes_ = byte_count; }

  // For the threads. Each wait ends early after request_stop.
  void post_event(ReaderEvent event) { post_event_(std::move(event)); }
  // Waits until fewer than max_pending_bytes are unreleased.
  void post_batch(PartitionBatch batch);
  // Returns false after request_stop.
  bool wait_until_batches_are_accepted();
  // A batch ends with the message that reaches this size.
  std::size_t get_max_batch_bytes() const { return max_batch_bytes_; }
  CatalogPtr get_catalog() const;
  // Waits for a catalog with every change that was committed before this call. Returns nullptr
  // after request_stop.
  CatalogPtr fetch_confirmed_catalog();
  bool is_stopped() const { return is_stopped_; }
  Epoch get_newest_epoch() const;
  std::size_t get_partition_count() const;
  void set_partition_count(std::size_t partition_count);
  CatchUpState get_catch_up_state() const;
  void set_end_offsets(PartitionOffsets end_offsets);
  // Returns each sample of the monitor at most once.
  std::optional<PartitionOffsets> take_end_offsets();
  // Returns false after request_stop.
  bool sleep_for(Duration duration);

 private:
  const std::size_t max_pending_bytes_;
  absl::AnyInvocable<void(ReaderEvent)> post_event_;
  std::atomic<std::size_t> max_batch_bytes_ = SIZE_MAX;

  mutable std::mutex mutex_;
  const std::unique_ptr<ConditionVariable> condition_;
  CatalogPtr catalog_;
  Epoch newest_epoch_;
  CatchUpState catch_up_state_;
  std::optional<PartitionOffsets> end_offsets_;
  std::size_t pending_bytes_ = 0;
  std::size_t partition_count_ = 0;
  bool is_catalog_confirmed_ = false;
  std::atomic<bool> is_stopped_ = false;  // Written under mutex_.
};

}  // namespace epochgraph
