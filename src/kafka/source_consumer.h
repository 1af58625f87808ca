// Consumes one source for as long as one lease holds: it submits the reader's batches, and reports
// progress in heartbeats. Destroying it stops its threads without waiting for them.
// Threads: the event loop's. Ownership: the members of SourceContext outlive it and its threads.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "gateway/gateway.h"
#include "gateway/view/cluster_follower.h"
#include "kafka/client/kafka_client.h"
#include "kafka/descriptor_budget.h"
#include "kafka/reader/reader_channel.h"
#include "kafka/source_settings.h"
#include "kafka/state/catch_up_priority.h"
#include "kafka/state/source_keyring.h"
#include "kafka/thread_group.h"
#include "resources/memory_reservation.h"

namespace epochgraph {

struct SourceContext {
  ServerId server_id;
  EventLoop& loop;
  ThreadRuntime& runtime;
  KafkaClientFactory create_client;
  Gateway& gateway;
  MemoryBudget& memory;
  const SourceSettings& settings;
  SourceKeyring keyring;
  RegistryClientFactory create_registry_client;
  std::size_t descriptors_per_consumer = kDescriptorsPerConsumer;

  const EpochTimeline& get_timeline() const { return gateway.get_timeline(); }
};

// Of the batches that this gateway has seen accepted.
struct SourceCounters {
  std::uint64_t event_count = 0;
  std::uint64_t tombstone_count = 0;
  std::map<std::size_t, std::uint64_t> match_counts;  // By mapping entry.
  // Lowered when a batch is throttled for its own cost. It outlasts the consumer.
  std::size_t max_batch_bytes = SIZE_MAX;
  MonotonicTime batch_limit_expiry;
};

class SourceConsumer : public std::enable_shared_from_this<SourceConsumer> {
 public:
  // `source` is the newest committed state, whose lease names this gateway.
  SourceConsumer(const SourceContext& context, SourceState source,
                 std::shared_ptr<SourceCounters> counters);
  ~SourceConsumer();

  // If `admission` is an error, only reports it in heartbeats.
  void start_threads(ThreadGroup& threads, const Status& admission);
  // Call every few milliseconds.
  void run_tick();
  // The next heartbeat asks the other gateways to take over. Consumption goes on until one does.
  void request_handover();

  // Not empty if this consumer cannot continue its chain of batches. It then needs a new lease.
  std::string_view get_restart_reason() const { return restart_reason_; }

 private:
  struct PendingBatch {
    PartitionBatch batch;
    std::vector<MetadataUpdate> skip_updates;
    MonotonicTime retry_time;
    bool is_submitted = false;
  };

  // Wraps a callback so that it does nothing once this consumer is destroyed.
  template <typename Function>
  auto bind_weakly(Function function) {
    return [self = weak_from_this(), function = std::move(function)](auto&&... arguments) mutable {
      if (const auto consumer = self.lock())
        function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

  void handle_event(PartitionBatch batch);
  void handle_event(MonitorReport report);
  void handle_event(ReaderReport report);
  void handle_event(const TopicBinding& binding) {
    source_.binding = binding;
    unsaved_binding_ = encode_source_record(binding);
  }
  void handle_event(HaltRequest request);
  void handle_event(AnchorReport report) { unsaved_anchors_[report.partition] = report.anchor; }
  void handle_event(CatalogRequest request);

  bool is_halted() const { return next_halt_cause_ || !source_.lease.halt_cause.empty(); }
  // Lowers the default queue size in `properties` to fit the memory budget, and returns the limit
  // of the pending batches.
  std::int64_t reserve_buffers(ClientProperties& properties);
  void append_binding_update(std::vector<MetadataUpdate>& updates);
  void append_anchor_updates(std::vector<MetadataUpdate>& updates);
  void initialize_caught_up_time(bool has_positions);
  void append_caught_up_time_update(std::vector<MetadataUpdate>& updates) const;
  void append_tombstone_retention_update(std::vector<MetadataUpdate>& updates) const;
  void update_priority();
  void submit_batches();
  void submit_batch(std::uint64_t id, PendingBatch& pending);
  void handle_outcome(std::uint64_t id, const Status& status);
  void complete_batch(std::uint64_t id);
  // Fails unless `sample` is of the log that the source reads.
  Status check_sample(const EndOffsetSample& sample) const;
  void advance_watermark();
  std::string describe_error() const;
  void send_heartbeat();
  // Submits a requested halt or resumption without waiting for the next heartbeat.
  void submit_halt_if_due();

  const SourceContext& context_;
  SourceState source_;
  const MetadataCondition lease_condition_;
  const std::shared_ptr<SourceCounters> counters_;
  std::shared_ptr<ReaderChannel> channel_;
  // Of the capacity of the fetch queues and the pending batches.
  MemoryReservation reservation_{context_.memory, MemoryConsumer::kKafkaSources};

  IngestPriority priority_ = IngestPriority::kLive;
  // Only while a source that does not count toward the age lags after its first backlog.
  std::optional<CatchUpPriority> catch_up_;
  std::map<std::uint64_t, PendingBatch> batches_;  // Not yet accepted, in the reader's order.
  std::uint64_t next_batch_id_ = 0;
  // A batch of these was accepted or sent again, so its successors ignore their `retry_time`.
  std::set<std::size_t> resumed_partitions_;
  std::deque<EndOffsetSample> unreached_samples_;  // Oldest first.
  PartitionOffsets end_offsets_;
  std::optional<std::string> unsaved_binding_;
  std::map<std::size_t, PartitionAnchor> unsaved_anchors_;
  SkipRecorder skip_recorder_;

  bool has_monitor_report_ = false;  // Without one, a halt would save outdated end offsets.
  std::string monitor_error_;
  ReaderReport reader_report_;
  std::string submit_error_;
  std::optional<std::string> next_halt_cause_;  // Of the lease that replaces this one.
  // Until the reader has verified the positions, comparing them with end offsets means nothing.
  bool are_positions_verified_ = false;
  std::string_view restart_reason_;  // A literal.
  bool is_heartbeat_pending_ = false;
  MonotonicTime heartbeat_time_;
};

}  // namespace epochgraph
