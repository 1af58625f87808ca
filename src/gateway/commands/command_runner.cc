#include "gateway/commands/command_runner.h"

#include <functional>

#include "gateway/deadline.h"

namespace epochgraph {
namespace {

// The conflicting change may not be committed yet.
constexpr Duration kConflictRetryDelay = 5ms;
// After an interruption, a gateway reads the requests in its sockets well within this time.
constexpr Duration kInterruptionMemoryTime = 10s;

}  // namespace

struct CommandRunner::Run {
  // Does nothing after the first call.
  void finish(Result<Epoch> result) {
    if (callback) std::exchange(callback, nullptr)(std::move(result));
  }

  CommandRequest request;
  MonotonicTime deadline;
  EpochCallback callback;
  CommandIdentity identity;  // The client's, or else the gateway's for the current attempt.
  // The newest epoch when the current attempt started, and the history of the subject in it.
  Epoch checked_epoch;
  std::optional<std::string> checked_history;
  bool has_prepared_servers = false;
};

CommandRunner::CommandRunner(EventLoop& loop, ClusterFollower& follower, ViewWaiters& waiters,
                             LeaderSubmitter& submitter)
    : loop_(loop), timeline_(follower.get_timeline()), waiters_(waiters), submitter_(submitter) {
  follower.get_view().add_listener([this] { record_progress(); });
}

std::optional<std::string_view> CommandRunner::find_value(std::string_view key) const {
  return timeline_.get_metadata().find_value(key);
}

ClusterVersion CommandRunner::get_cluster_version() const {
  return timeline_.get_newest_catalog()->cluster_version;
}

void CommandRunner::record_progress() {
  const Epoch epoch = timeline_.get_newest_epoch();
  if (epoch == newest_epoch_) return;
  const MonotonicTime now = loop_.get_time();
  if (newest_epoch_ != Epoch() && now - newest_epoch_time_ > kFeedTimeout) {
    if (now >= interruption_expiry_time_) interruption_epoch_ = newest_epoch_;
    interruption_expiry_time_ = now + kInterruptionMemoryTime;
  }
  newest_epoch_ = epoch;
  newest_epoch_time_ = now;
}

Epoch CommandRunner::get_uninterrupted_epoch() const {
  return loop_.get_time() < interruption_expiry_time_ ? interruption_epoch_ : newest_epoch_;
}

// A gateway that has not heard a sequencer yet cannot rule out any epoch.
void CommandRunner::record_arrival(ClientCommand& client) const {
  if (newest_epoch_ == Epoch()) client.abandoned_epoch = Epoch();
}

void CommandRunner::record_synchronization(ClientCommand& client) {
  record_progress();
  if (!client.abandoned_epoch) client.abandoned_epoch = get_uninterrupted_epoch();
}

// A client that still waits for the reply has sent no later command, so the newest epoch serves.
// One that has closed its connection may have given up during an interruption, or only have ended
// its output. Its command counts as sent at the earliest time that the gateway cannot rule out.
Epoch CommandRunner::choose_command_epoch(const Run& run) const {
  const ClientCommand& client = run.request.client;
  if (client.has_epoch()) return client.identity.epoch;
  if (!client.has_input_ended || !*client.has_input_ended) return newest_epoch_;
  if (run.identity.epoch != Epoch()) return run.identity.epoch;
  return client.abandoned_epoch.value_or(get_uninterrupted_epoch());
}

void CommandRunner::run_command(CommandRequest request, EpochCallback callback) {
  record_arrival(request.client);
  const MonotonicTime deadline = compute_reply_deadline(loop_.get_time(), request.client.timeout);
  const auto run = std::make_shared<Run>(Run{std::move(request), deadline, std::move(callback)});
  const ClientCommand& client = run->request.client;
  run->identity.id = client.identity.id != 0 ? client.identity.id : loop_.generate_random() | 1;
  // After an interruption, the round trip also lets the gateway see that a client has gone.
  const bool may_skip_round_trip =
      client.has_epoch() || loop_.get_time() >= interruption_expiry_time_;
  if (run->request.is_optimistic && may_skip_round_trip && start_attempt(run)) return;
  synchronize_run(run);
}

void CommandRunner::synchronize_run(const RunPtr& run) {
  waiters_.wait_until_synchronized(run->deadline, [this, run](Status status) {
    if (status) status = start_attempt(run);
    if (!status) run->finish(status.get_error());
  });
}

Status CommandRunner::start_attempt(const RunPtr& run) {
  record_progress();
  CommandRequest& request = run->request;
  const bool is_retry = run->checked_epoch != Epoch();
  run->checked_epoch = newest_epoch_;
  run->checked_history = find_value(request.subject);
  run->identity.epoch = choose_command_epoch(*run);
  if (run->identity.epoch > newest_epoch_) {
    return make_error(ErrorCode::kInvalidRequest,
                      "command_epoch is {}, but the newest epoch of this cluster is {}",
                      run->identity.epoch, newest_epoch_);
  }
  Status order = check_subject_is_unchanged(request.subject, run->identity.epoch,
                                            std::bind_front(&CommandRunner::find_value, this));
  if (order)
    order = timeline_.get_unrecorded_commands().check_subject(request.subject, run->identity.epoch);
  if (CommandHistory(find_value(request.subject)).find_command_epoch(run->identity.id) ||
      ((!order || is_retry) && request.is_satisfied && request.is_satisfied())) {
    wait_for_effect(run, newest_epoch_);
    return {};
  }
  RETURN_IF_ERROR(order);
  Result<PreparedCommand> prepared = request.prepare_command();
  RETURN_IF_ERROR(prepared);
  submit_after_check(run, *std::move(prepared));
  return {};
}

void CommandRunner::submit_after_check(const RunPtr& run, PreparedCommand prepared) {
  if (!prepared.check) return submit_steps(run, std::move(prepared));
  const TimerId timer = loop_.start_timer(run->deadline - loop_.get_time(), [run] {
    run->finish(make_error(ErrorCode::kDeadlineExceeded,
                           "the timeout elapsed while stored queries were being compiled"));
  });
  const auto status = std::make_shared<Status>();
  auto run_check = [status, check = std::move(prepared.check)]() mutable { *status = check(); };
  loop_.run_on_worker(WorkerQueue::kQuery, std::move(run_check),
                      [this, run, timer, status, prepared = std::move(prepared)]() mutable {
                        loop_.cancel_timer(timer);
                        if (!*status) run->finish(status->get_error());
                        if (run->callback) submit_steps(run, std::move(prepared));
                      });
}

void CommandRunner::submit_steps(const RunPtr& run, PreparedCommand prepared) {
  // A repetition would give each attempt as long to conflict again.
  if (prepared.prepare_servers && !std::exchange(run->has_prepared_servers, true)) {
    auto prepare_servers = std::move(prepared.prepare_servers);
    return prepare_servers(
        run->deadline, [this, run, prepared = std::move(prepared)](const Status& status) mutable {
          status ? submit_steps(run, std::move(prepared)) : run->finish(status.get_error());
        });
  }
  if (!prepared.first_step) return submit_command(run, std::move(prepared.command));
  submitter_.submit_command(
      *std::move(prepared.first_step), run->deadline,
      [this, run, command = std::move(prepared.command)](const Result<Acceptance>& step) mutable {
        step ? submit_command(run, std::move(command)) : run->finish(step.get_error());
      });
}

MetadataUpdate CommandRunner::make_history_update(const Run& run, Epoch previous_epoch) const {
  const std::string& subject = run.request.subject;
  return {subject,
          CommandHistory(std::nullopt)
              .encode_with_command(run.identity.id, previous_epoch, kFourthClusterVersion)};
}

// Below cluster version 5 the leader may know no conditions, so the gateway writes the history: in
// the command itself if that updates metadata, and otherwise before the reply.
void CommandRunner::submit_command(const RunPtr& run, Command command) {
  const CommandRequest& request = run->request;
  std::optional<CommandCondition> condition;
  bool needs_history_update = false;
  auto* update = std::get_if<UpdateMetadata>(&command);
  if (get_cluster_version() >= kFifthClusterVersion) {
    condition = {request.subject, run->identity, request.dependency_prefix, run->checked_epoch,
                 request.catalog_version};
  } else if (update != nullptr && request.subject != kRestoreSubject) {
    update->updates.push_back(make_history_update(*run, newest_epoch_));
    if (!update->condition) update->condition = {request.subject, run->checked_history};
  } else {
    needs_history_update = true;
  }
  auto handle_outcome = [this, run, needs_history_update](const Result<Acceptance>& acceptance) {
    if (!acceptance && acceptance.get_error().code == ErrorCode::kSequenceConflict) {
      loop_.start_timer(kConflictRetryDelay, [this, run] { synchronize_run(run); });
      return;
    }
    if (!acceptance) return run->finish(acceptance.get_error());
    const Epoch epoch = acceptance->epoch;
    if (!needs_history_update) return wait_for_effect(run, epoch);
    // An incomplete restore refuses this update, but the command has had its effect.
    submitter_.submit_command(
        UpdateMetadata{{make_history_update(*run, Epoch(epoch.value - 1))}}, run->deadline,
        [this, run, epoch](const Result<Acceptance>&) { wait_for_effect(run, epoch); });
  };
  submitter_.submit_command(std::move(command), run->deadline, std::move(handle_outcome),
                            std::move(condition));
}

void CommandRunner::wait_for_effect(const RunPtr& run, Epoch epoch) {
  const std::string& subject = run->request.subject;
  StatusCallback callback = [this, run, epoch](const Status& status) {
    if (!status) return run->finish(status.get_error());
    // Below version 5, a history has only a lower bound of the epoch.
    if (get_cluster_version() < kFifthClusterVersion) return run->finish(epoch);
    const CommandHistory history(find_value(run->request.subject));
    run->finish(history.find_command_epoch(run->identity.id).value_or(epoch));
  };
  // A change of the members or of a load may be what ends a stall of closing.
  if (subject == kLoadSubject)
    return waiters_.wait_until_synchronized(run->deadline, std::move(callback));
  if (subject == kNodesSubject)
    return waiters_.wait_until_saved_or_stalled(epoch, run->deadline, std::move(callback));
  waiters_.wait_until_saved(epoch, run->deadline, std::move(callback));
}

}  // namespace epochgraph
