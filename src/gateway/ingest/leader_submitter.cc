#include "gateway/ingest/leader_submitter.h"

#include "gateway/deadline.h"
#include "gateway/view/view_waiters.h"
#include "model/record_validation.h"
#include "rpc/link_messages.h"

namespace epochgraph {
namespace {

// What the transport has queued cannot be withdrawn, and on a slow link it would arrive expired.
constexpr std::size_t kMaxQueuedBytes = std::size_t{256} << 10;
constexpr Duration kBufferPollInterval = 1ms;
constexpr Duration kFirstResendDelay = 2s;
constexpr Duration kThrottledRetryDelay = 100ms;
constexpr Duration kTransferTimePerByte = 20ns;  // 400 Mbit/s.
// Counted for each submission in addition to its records.
constexpr std::size_t kSubmissionOverheadBytes = 1024;
constexpr std::size_t kMaxCommandCount = 4096;
constexpr Duration kThrottleReportTime = 15s;

// Has a channel of its own, so that live batches pass it within the connection.
struct BackfillBatch : SubmitBatch {
  static constexpr MessageType kChannel = MessageType::kRelayedSubmitBatch;
  void encode(ByteWriter& writer) const { encode_value<SubmitBatch>(writer, *this); }
};

}  // namespace

IngestPriority LeaderSubmitter::Submission::get_priority() const {
  const auto* batch = std::get_if<SubmitBatch>(&message);
  return batch != nullptr ? batch->priority.value.value_or(IngestPriority::kLive)
                          : IngestPriority::kLive;
}

LeaderSubmitter::LeaderSubmitter(const ServerContext& context, ClusterFollower& follower)
    : context_(context), follower_(follower), next_id_(context.loop.generate_random() >> 1) {
  follower_.get_view().add_listener([this] { send_submissions(); });
}

void LeaderSubmitter::start() {
  context_.messenger.register_handler<SubmitReply>(
      [this](ServerId sender, SubmitReply&& reply) { handle_reply(sender, std::move(reply)); });
}

void LeaderSubmitter::submit_batch(SubmitBatch batch, std::string records, MonotonicTime deadline,
                                   AcceptanceCallback callback) {
  const ClusterVersion version = follower_.get_cluster_version();
  if (const Status status = check_records_fit_version(records, version); !status) {
    return context_.loop.defer_task(
        [status, callback = std::move(callback)]() mutable { callback(status.get_error()); });
  }
  if (version < kFourthClusterVersion) batch.validation = {};
  if (version < kFourthClusterVersion || batch.priority.value == IngestPriority::kLive)
    batch.priority = {};
  if (batch.priority.value && !batch.validation.value) batch.validation.value.emplace();
  add_submission({std::move(batch), std::move(records), deadline, std::move(callback)});
}

void LeaderSubmitter::submit_command(Command command, MonotonicTime deadline,
                                     AcceptanceCallback callback,
                                     std::optional<CommandCondition> condition) {
  if (command_count_ >= kMaxCommandCount) {
    return context_.loop.defer_task([callback = std::move(callback)]() mutable {
      callback(make_error(ErrorCode::kThrottled, "{} commands already wait in this gateway",
                          kMaxCommandCount));
    });
  }
  ++command_count_;
  add_submission({SubmitCommand{0, std::move(command), std::move(condition)},
                  {},
                  deadline,
                  std::move(callback)});
}

std::string_view LeaderSubmitter::get_throttle_message() const {
  if (context_.loop.get_time() - throttle_time_ > kThrottleReportTime) return {};
  return throttle_message_;
}

void LeaderSubmitter::add_submission(Submission submission) {
  const std::uint64_t id = next_id_++;
  submission.deadline_timer =
      context_.loop.start_timer(submission.deadline - context_.loop.get_time(), [this, id] {
        const std::optional<Error>& throttle_error = submissions_.at(id).throttle_error;
        finish_submission(
            id, throttle_error && follower_.get_view().is_leader_responsive()
                    ? *throttle_error
                    : make_timeout_error(follower_.get_view(), "the sequencers to accept it"));
      });
  pending_bytes_ += submission.records.size() + kSubmissionOverheadBytes;
  reservation_.set_held_bytes(pending_bytes_);
  submissions_.emplace(id, std::move(submission));
  queue_submission(id);
}

void LeaderSubmitter::queue_submission(std::uint64_t id) {
  queue_times_.try_emplace({submissions_.at(id).get_priority(), id}, context_.loop.get_time());
  send_submissions();
}

void LeaderSubmitter::send_submissions() {
  const std::optional<ServerId> next_hop = follower_.get_next_hop();
  if (!next_hop) return;
  if (leader_generation_ != follower_.get_leader_generation()) {
    leader_generation_ = follower_.get_leader_generation();
    for (const auto& [id, submission] : submissions_)
      queue_times_[{submission.get_priority(), id}] = context_.loop.get_time();
  }
  while (!queue_times_.empty() && has_buffer_space(*next_hop, queue_times_.begin()->first.first)) {
    const auto [key, queue_time] = *queue_times_.begin();
    const std::uint64_t id = key.second;
    queue_times_.erase(queue_times_.begin());
    Submission& submission = submissions_.at(id);
    // Sending those with little time left would use the whole link for requests that time out.
    const Duration wait_time = context_.loop.get_time() - queue_time;
    if (wait_time > std::max(kBufferPollInterval, (submission.deadline - queue_time) / 2)) {
      shed_submission(id, wait_time);
    } else {
      send_submission(id, submission);
    }
  }
  if (queue_times_.empty() || is_awaiting_buffer_space_) return;
  is_awaiting_buffer_space_ = true;
  context_.loop.start_timer(kBufferPollInterval, [this] {
    is_awaiting_buffer_space_ = false;
    send_submissions();
  });
}

bool LeaderSubmitter::has_buffer_space(ServerId next_hop, IngestPriority priority) {
  const std::size_t queued_bytes = context_.messenger.get_network().get_queued_bytes(next_hop);
  last_backfill_bytes_ = std::min(last_backfill_bytes_, queued_bytes);
  return queued_bytes - (priority == IngestPriority::kLive ? last_backfill_bytes_ : 0) <
         kMaxQueuedBytes;
}

void LeaderSubmitter::shed_submission(std::uint64_t id, Duration wait_time) {
  context_.loop.defer_task([this, id, wait_time] {
    if (!submissions_.contains(id)) return;
    finish_submission(id, make_error(ErrorCode::kThrottled,
                                     "the link from this gateway to the sequencer leader is "
                                     "saturated; the request waited {} ms for it",
                                     convert_to_milliseconds(wait_time)));
  });
}

void LeaderSubmitter::send_submission(std::uint64_t id, Submission& submission) {
  if (auto* batch = std::get_if<SubmitBatch>(&submission.message)) {
    const MonotonicTime now = context_.loop.get_time();
    const Duration remaining_time = std::max(submission.deadline - now, Duration::zero());
    // The leader's timeout starts when the batch has arrived, and its refusal must not be late.
    const std::size_t byte_count =
        submission.records.size() +
        context_.messenger.get_network().get_queued_bytes(*follower_.get_next_hop());
    const Duration transfer_time =
        std::min(kTransferTimePerByte * static_cast<std::int64_t>(byte_count), remaining_time / 2);
    batch->timeout = compute_reply_deadline(now, remaining_time) - now - transfer_time;
    batch->records = submission.records;
  }
  std::visit([&](auto& message) { message.request_id = id; }, submission.message);
  if (submission.get_priority() == IngestPriority::kBackfill && !follower_.get_relay()) {
    context_.messenger.send_message(*follower_.get_leader(),
                                    BackfillBatch{std::get<SubmitBatch>(submission.message)});
    last_backfill_bytes_ = submission.records.size();
  } else {
    std::visit([&](const auto& message) { follower_.send_to_leader(message); }, submission.message);
    send_mark(submission);
  }
  sent_bytes_ += submission.records.size();
  submission.send_end_offset = sent_bytes_;
  if (submission.send_count > 0) ++resend_count_;
  schedule_resend(id, submission, kFirstResendDelay * std::min(++submission.send_count, 4));
}

void LeaderSubmitter::send_mark(const Submission& submission) {
  const MonotonicTime now = context_.loop.get_time();
  if (now < next_mark_time_ || submission.records.empty() ||
      submission.records.size() > kMaxMarkedBatchBytes || follower_.get_relay()) {
    return;
  }
  next_mark_time_ = now + kSubmissionMarkInterval;
  context_.messenger.send_message(*follower_.get_leader(),
                                  SubmissionMark{clock_id_, now.time_since_epoch()});
}

void LeaderSubmitter::schedule_resend(std::uint64_t id, Submission& submission, Duration delay) {
  context_.loop.cancel_timer(submission.resend_timer);
  submission.resend_timer = context_.loop.start_timer(delay, [this, id, &submission] {
    if (is_being_sent(submission)) return schedule_resend(id, submission, kFirstResendDelay);
    queue_submission(id);
  });
}

bool LeaderSubmitter::is_being_sent(const Submission& submission) const {
  const std::optional<ServerId> next_hop = follower_.get_next_hop();
  return next_hop && submission.send_end_offset &&
         context_.messenger.get_network().get_queued_bytes(*next_hop) >
             sent_bytes_ - *submission.send_end_offset;
}

void LeaderSubmitter::handle_reply(ServerId sender, SubmitReply reply) {
  const auto entry = submissions_.find(reply.request_id);
  if (entry == submissions_.end()) return;
  auto& [id, submission] = *entry;
  submission.send_end_offset.reset();
  if (reply.outcome == SubmitOutcome::kAccepted) {
    BatchDetails details = std::move(reply.details.value).value_or(BatchDetails());
    return finish_submission(id, Acceptance{reply.epoch,
                                            reply.position,
                                            reply.skipped_count,
                                            details.replay_sums,
                                            std::move(details.suppression),
                                            {},
                                            std::move(details.request_outcomes)});
  }
  if (reply.outcome != SubmitOutcome::kRefused || !reply.error) {
    // A late refusal may concern a copy that was sent to an earlier term of the same leader.
    if (follower_.get_next_hop() == sender) schedule_resend(id, submission, kThrottledRetryDelay);
    follower_.handle_leader_refusal(sender, reply.hint);
    return send_submissions();
  }
  if (reply.error->code == ErrorCode::kThrottled) {
    throttle_message_ = reply.error->message;
    throttle_time_ = context_.loop.get_time();
  }
  const bool has_time_to_retry =
      context_.loop.get_time() + 3 * kThrottledRetryDelay < submission.deadline;
  if (reply.error->code != ErrorCode::kThrottled || !has_time_to_retry) {
    return finish_submission(id, *std::move(reply.error));
  }
  submission.throttle_error = std::move(reply.error);
  schedule_resend(id, submission, kThrottledRetryDelay);
}

void LeaderSubmitter::finish_submission(std::uint64_t id, Result<Acceptance> result) {
  auto node = submissions_.extract(id);
  GRAPH_CHECK(!node.empty(), "submission {} is finished twice", id);
  Submission& submission = node.mapped();
  queue_times_.erase({submission.get_priority(), id});
  pending_bytes_ -= submission.records.size() + kSubmissionOverheadBytes;
  reservation_.set_held_bytes(pending_bytes_);
  if (std::holds_alternative<SubmitCommand>(submission.message)) --command_count_;
  GRAPH_CHECK(submissions_.empty() == (pending_bytes_ == 0), "{} submissions have {} bytes",
              submissions_.size(), pending_bytes_);
  context_.loop.cancel_timer(submission.deadline_timer);
  context_.loop.cancel_timer(submission.resend_timer);
  if (result && result->suppression) {
    std::string& records = result->new_records = std::move(submission.records);
    records.erase(0, records.size() - skip_records(records, result->skipped_count).size());
  }
  submission.callback(std::move(result));
}

}  // namespace epochgraph
