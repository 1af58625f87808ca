// Delivers each sub-request to a replica of its partition, with retries and hedges, always at the
// same epoch. It has no deadlines of its own: the owner cancels a read that it no longer needs.
// Threads: the event loop's.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/gateway_metrics.h"
#include "gateway/query/forwarding_policy.h"
#include "gateway/query/load_control.h"
#include "gateway/query/replica_selector.h"
#include "gateway/query/reply_tree.h"
#include "gateway/query/slot_pool.h"
#include "gateway/view/cluster_view.h"
#include "rpc/read_messages.h"

namespace epochgraph {

class ReadListener;
struct StatementUsage;

struct ReadParameters {
  ReadListener* listener = nullptr;
  std::uint64_t owner_id = 0;
  std::uint32_t sub_request_id = 0;
  PartitionId partition;
  Epoch epoch;
  ReadPriority priority = ReadPriority::kInteractive;
  ReadKind kind = ReadKind::kQuery;
  MonotonicTime deadline;
  // The read fails once every replica of the partition has been silent for this long.
  Duration max_silence = Duration::max();
  // If set, it is increased by what replicas report, except for the edges that a payload counts.
  StatementUsage* usage = nullptr;
};

// Gets the payload of a reply from this server's own replica. It must not call the dispatcher.
using LocalPayloadHandler = absl::FunctionRef<void(std::string_view payload)>;

// Never called from inside a call of the dispatcher's public functions.
class ReadListener {
 public:
  virtual ~ReadListener() = default;
  virtual void handle_read_reply(const ReadParameters& read, std::string_view payload,
                                 MonotonicTime now) = 0;
  virtual void handle_read_failure(const ReadParameters& read, Error error) = 0;
  // No replica answers at present. The read continues.
  virtual void handle_read_stall(const ReadParameters& read) = 0;
};

class ReadDispatcher {
 public:
  ReadDispatcher(const ServerContext& context, const GatewaySettings& settings, ClusterView& view,
                 QueryMetrics& metrics);

  void start();

  // May take `payload`, leaving another buffer in its place. Returns the read's id. Fails at once
  // if the partition is known to be stalled below the epoch, or silent for `max_silence`.
  // If this server's own replica answers during the call, `local_handler` gets that reply instead
  // of the listener, and the id is 0. Without `local_handler`, the request is always a message.
  Result<std::uint64_t> start_read(const ReadParameters& parameters, std::string& payload,
                                   MonotonicTime now,
                                   const LocalPayloadHandler* local_handler = nullptr);
  // Does nothing if the read has ended.
  void cancel_read(std::uint64_t read_id);
  // Whether each replica of the stalled `partition` has closed or refused a connection since its
  // last message. The sequencers report a replica as down later, and also if it is cut off only
  // from them.
  bool is_partition_down(PartitionId partition) const;
  // The read's partition, if it is outstanding and no replica answers.
  std::optional<PartitionId> find_stalled_partition(std::uint64_t read_id) const;

  void set_server_delays(const ServerDelays& delays);
  // Any message shows that a server is alive.
  void record_activity(ServerId server, MonotonicTime now) { servers_[server].activity_time = now; }
  std::size_t get_avoided_replica_count() const { return selector_.get_avoided_count(); }
  // The newest epoch timestamp that a replica has reported.
  TimestampMs get_newest_applied_time() const { return newest_applied_time_; }
  // How late the last periodic check ran.
  Duration get_loop_delay() const { return loop_delay_; }
  Duration get_hedge_delay() const { return hedge_policy_.get_delay(); }
  void set_building_replicas(std::span<const std::pair<PartitionId, ServerId>> replicas) {
    selector_.set_building_replicas(replicas);
  }

 private:
  enum class AttemptState : std::uint8_t {
    kSent,
    kDeferred,  // Runs in the background of the replica, so its latency means nothing.
    kOverdue,   // Unanswered, and no longer counted on.
    kRefused,
  };
  struct Attempt {
    ServerId server;
    AttemptState state = AttemptState::kSent;
    MonotonicTime send_time;
    MonotonicTime retry_time;  // From when this server may be asked again.
    // The first check after `send_time`. Until then the request may be in the output buffer.
    std::optional<MonotonicTime> watch_time;
    bool is_declined = false;
    bool is_held = false;       // The replica waits for the epoch.
    bool was_deferred = false;  // The replica may still run it, whatever the state.
    bool is_expired = false;    // The server has answered kExpired.
    ReadUsage usage;            // From the last ReadDeferred.
  };
  struct Read {
    ReadParameters parameters;
    std::string payload;
    absl::InlinedVector<Attempt, 3> attempts;  // At most one per server.
    int send_count = 0;
    int disconnection_count = 0;  // Of live replicas, while they had the read.
    bool is_stalled = false;
    bool is_answered_locally = false;
    std::optional<MonotonicTime> watch_time;  // Of the read's first check.
    ReplyTree tree;
    std::optional<MonotonicTime> tree_watch_time;  // The first check after its last reply.
  };
  struct Server {
    MonotonicTime activity_time;
    MonotonicTime ping_time;
    MonotonicTime avoidance_time;
    MonotonicTime disconnection_time;
  };

  void apply_view();
  void update_down_partitions();
  // Pings the stalled partitions' replicas without a connection, so that is_partition_down notices
  // a restart although no read is sent.
  void reconnect_stalled_replicas();
  // Whether the sequencers report the read's partition as down, and the read itself confirms that
  // for each replica. The report alone would fail the first reads after the partition resumes.
  bool is_partition_stopped(const Read& read);
  Status check_partition(const ReadParameters& parameters, MonotonicTime now);
  // Returns false if no replica may be asked at present.
  bool send_attempt(std::uint64_t read_id, Read& read, MonotonicTime now,
                    const LocalPayloadHandler* local_handler = nullptr);
  ReadRequest make_request(std::uint64_t request_id, const ReadParameters& parameters,
                           std::string_view payload, MonotonicTime now) const;
  void send_trial(const ReadParameters& parameters, std::string_view payload,
                  ServerId excluded_server, MonotonicTime now);
  // `server` has answered `request_id`, or has begun it as a long read. Ignores all but trials.
  void complete_trial(ServerId server, std::uint64_t request_id, MonotonicTime now);
  void handle_reply(ServerId sender, ReadReply& reply);
  void handle_tree_reply(Read& read, ReadReply& reply, MonotonicTime now);
  // Completes the read without the branches that are overdue.
  void check_tree(std::uint64_t read_id, Read& read, MonotonicTime now);
  void complete_read(std::uint64_t read_id, Read& read, std::string_view payload,
                     MonotonicTime now);
  void handle_refusal(std::uint64_t read_id, Read& read, Attempt& attempt, ReadStatus status,
                      MonotonicTime now);
  void handle_deferral(ServerId sender, const ReadDeferred& message);
  void handle_hold(ServerId sender, std::uint64_t read_id);
  void handle_connection_loss(ServerId peer);
  void schedule_check(MonotonicTime now);
  void check_reads();
  void check_read(std::uint64_t read_id, Read& read, MonotonicTime now);
  // A long read is hedged only on a cold replica, which may scan a list that others have
  // aggregated.
  void hedge_cold_read(std::uint64_t read_id, Read& read, MonotonicTime now);
  // Returns whether the attempt is still expected to be answered soon.
  bool check_attempt(const Read& read, Attempt& attempt, MonotonicTime now);
  bool is_receiving_reply(ServerId server, MonotonicTime since) const;
  // Call when another site has answered `read`. A late replica of this site is avoided only then,
  // since it is usually still faster than its substitute.
  void avoid_overtaken_replicas(const Read& read, MonotonicTime now);
  void avoid_silent_server(ServerId server, MonotonicTime now);
  void fail_read(std::uint64_t read_id, Read& read, Error error);
  void release_read(std::uint64_t read_id, Read& read);

  const ServerContext& context_;
  const ClusterView& view_;

  QueryMetrics& metrics_;

  ReplicaSelector selector_;
  CatalogPtr placement_catalog_;
  std::vector<ImpairedReplica> impaired_replicas_;
  HedgePolicy hedge_policy_;
  ForwardingPolicy forwarding_policy_{context_, selector_};
  SlotPool<Read> reads_;
  // The ids of all outstanding reads, and of those that ended since the last check.
  std::vector<std::uint64_t> watched_ids_;
  bool is_check_scheduled_ = false;
  MonotonicTime next_check_time_;
  // Every reply that arrived before this time has been read: timers run after I/O.
  MonotonicTime poll_time_;
  Duration loop_delay_{};
  absl::flat_hash_map<ServerId, Server> servers_;
  // Since when no replica of a partition has answered. An epoch that closes disproves them all.
  absl::flat_hash_map<PartitionId, MonotonicTime> silent_partitions_;
  // Since when the sequencers report a partition as stalled and all of its replicas as down.
  absl::flat_hash_map<PartitionId, MonotonicTime> down_partitions_;
  MonotonicTime next_reconnection_time_ = MonotonicTime::min();
  Epoch closed_epoch_;
  TimestampMs newest_applied_time_ = 0;
};

}  // namespace epochgraph
