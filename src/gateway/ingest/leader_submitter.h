// Delivers batches and commands to the sequencer leader, again after each change of leader, until
// they are accepted or refused. Every submission is idempotent.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>

#include "gateway/view/cluster_follower.h"
#include "resources/memory_reservation.h"

namespace epochgraph {

struct Acceptance {
  Epoch epoch;                      // A committed epoch that includes the submission.
  std::uint64_t position = 0;       // Of a batch's stream at `epoch`.
  std::uint64_t skipped_count = 0;  // The batch's events that the stream had already accepted.
  std::optional<ReplaySums> replay_sums;         // Of those events.
  std::optional<SuppressionReport> suppression;  // Absent if no upsert can have been suppressed.
  std::string new_records;                       // With `suppression`: those that were not skipped.
  std::vector<RequestOutcome> request_outcomes;  // See BatchDetails.
};

using AcceptanceCallback = absl::AnyInvocable<void(Result<Acceptance>)>;

class LeaderSubmitter {
 public:
  LeaderSubmitter(const ServerContext& context, ClusterFollower& follower);

  void start();

  // Sets the fields `request_id`, `timeout` and `records` of `batch`. Fails with kUnavailable if
  // the records need a higher cluster version.
  void submit_batch(SubmitBatch batch, std::string records, MonotonicTime deadline,
                    AcceptanceCallback callback);
  // The command of a client goes through CommandRunner, which sets `condition`.
  void submit_command(Command command, MonotonicTime deadline, AcceptanceCallback callback,
                      std::optional<CommandCondition> condition = {});

  // Of the batches that have no outcome yet.
  std::size_t get_pending_bytes() const { return pending_bytes_; }
  std::uint64_t get_resend_count() const { return resend_count_; }
  // The leader's last refusal with kThrottled, if it is recent; otherwise empty.
  std::string_view get_throttle_message() const;

 private:
  struct Submission {
    IngestPriority get_priority() const;

    std::variant<SubmitBatch, SubmitCommand> message;
    std::string records;
    MonotonicTime deadline;
    AcceptanceCallback callback;
    TimerId deadline_timer;
    TimerId resend_timer;
    int send_count = 0;
    std::optional<std::uint64_t> send_end_offset;  // sent_bytes_ after its unanswered copy.
    std::optional<Error> throttle_error;           // The leader's last reason for not taking it.
  };

  void add_submission(Submission submission);
  void queue_submission(std::uint64_t id);
  void send_submissions();
  bool has_buffer_space(ServerId next_hop, IngestPriority priority);
  void shed_submission(std::uint64_t id, Duration wait_time);
  void send_submission(std::uint64_t id, Submission& submission);
  void send_mark(const Submission& submission);
  void schedule_resend(std::uint64_t id, Submission& submission, Duration delay);
  // True if the last copy may not have left the connection's queue yet.
  bool is_being_sent(const Submission& submission) const;
  void handle_reply(ServerId sender, SubmitReply reply);
  void finish_submission(std::uint64_t id, Result<Acceptance> result);

  const ServerContext& context_;
  ClusterFollower& follower_;
  std::uint64_t next_id_;
  std::map<std::uint64_t, Submission> submissions_;  // By id, which is arrival order.
  // Of those that wait to be sent, by priority and id.
  std::map<std::pair<IngestPriority, std::uint64_t>, MonotonicTime> queue_times_;
  std::size_t last_backfill_bytes_ = 0;  // Of the last such batch, while it may still be queued.
  std::uint64_t leader_generation_ = 0;
  bool is_awaiting_buffer_space_ = false;
  std::size_t pending_bytes_ = 0;
  MemoryReservation reservation_{context_.memory, MemoryConsumer::kIngestRequests};
  std::uint64_t sent_bytes_ = 0;  // Of records.
  std::size_t command_count_ = 0;
  std::uint64_t resend_count_ = 0;
  std::string throttle_message_;
  MonotonicTime throttle_time_;
  const std::uint64_t clock_id_ = next_id_;
  MonotonicTime next_mark_time_;
};

}  // namespace epochgraph
