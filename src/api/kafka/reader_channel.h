// The state that a SourceConsumer on the event loop shares with its two threads: the topic reader
// and the end offset monitor.
// Threads: any. The event loop's calls never wait.
#pragma once

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <string>
#include <variant>
#include <vector>

#include "api/kafka/source_records.h"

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
  std::vector<MetadataUpdate> quarantine_updates;
  std::optional<SavedInvalidCounts> invalid_counts;  // Absent if they are unchanged.
  std::map<std::int64_t, SourceAnomaly> anomalies;   // By offset.
  // Such a batch belongs to the replay stream instead of a partition, and has no anchor.
  bool is_replay = false;
  std::uint64_t other_position_sum = 0;  // What a replay requires; see rpc/replay_guard.h.

  std::size_t get_quarantine_bytes() const;
  // What the batch counts toward max_source_pending_bytes.
  std::size_t get_byte_count() const { return 1024 + records.size() + get_quarantine_bytes(); }
};

// The brokers reported `end_offsets` after the epoch `watermark` was committed.
struct EndOffsetSample {
  SourceWatermark watermark;
  PartitionOffsets end_offsets;
};
struct MonitorReport {
  Result<EndOffsetSample> sample;
};
struct ReaderReport {
  // Empty once every partition is known to continue the log that the positions refer to.
  std::string error;
};
// Follows the batches of all messages before the cause.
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
// Asks the reader to apply the quarantined messages that are valid under `catalog`.
struct ReplayRequest {
  std::vector<std::string> records;  // The source's whole quarantine, in key order.
  CatalogPtr catalog;
  std::int64_t stream_position = 0;      // Of the replay stream.
  PartitionOffsets positions;            // In the epoch of `records`.
  std::uint64_t other_position_sum = 0;  // In the same epoch.
  std::uint64_t skip_count = 0;
};
// Follows the batches of a ReplayRequest.
struct ReplayReport {
  // The replay stream's position after them, or 0 if there are none.
  Result<std::int64_t> stream_position;
};

using ReaderEvent = std::variant<PartitionBatch, MonitorReport, ReaderReport, TopicBinding,
                                 HaltRequest, AnchorReport, CatalogRequest, ReplayReport>;

class ReaderChannel {
 public:
  // `post_event` passes an event to the event loop, in order, from any thread.
  ReaderChannel(std::size_t max_pending_bytes, absl::AnyInvocable<void(ReaderEvent)> post_event)
      : max_pending_bytes_(max_pending_bytes), post_event_(std::move(post_event)) {}

  // For the event loop.
  void publish_view(CatalogPtr catalog, Epoch newest_epoch);
  // `catalog` includes every change that was committed before the CatalogRequest.
  void confirm_catalog(CatalogPtr catalog);
  void release_bytes(std::size_t byte_count);
  void request_stop();
  void set_max_batch_bytes(std::size_t byte_count) { max_batch_bytes_ = byte_count; }
  void request_replay(ReplayRequest request);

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
  bool is_stopped() const;
  std::optional<ReplayRequest> take_replay_request();
  Epoch get_newest_epoch() const;
  std::size_t get_partition_count() const;
  void set_partition_count(std::size_t partition_count);
  // Returns false after request_stop.
  bool sleep_for(Duration duration);

 private:
  const std::size_t max_pending_bytes_;
  absl::AnyInvocable<void(ReaderEvent)> post_event_;
  std::atomic<std::size_t> max_batch_bytes_ = SIZE_MAX;

  mutable std::mutex mutex_;
  std::condition_variable condition_;
  CatalogPtr catalog_;
  Epoch newest_epoch_;
  std::optional<ReplayRequest> replay_request_;
  std::size_t pending_bytes_ = 0;
  std::size_t partition_count_ = 0;
  bool is_catalog_confirmed_ = false;
  bool is_stopped_ = false;
};

}  // namespace epochgraph
