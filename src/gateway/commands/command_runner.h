// Runs the commands of clients, so that each has an effect at most once, and none after a later
// command for its subject. See journal/design/command-conditions.md.
// Threads: the main loop's. Each callback is called once, within the timeout.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "gateway/commands/client_command.h"
#include "gateway/ingest/leader_submitter.h"
#include "gateway/view/view_waiters.h"
#include "rpc/metadata/command_history.h"

namespace epochgraph {

struct PreparedCommand {
  Command command;
  absl::AnyInvocable<Status()> check;  // Optional. Runs on a worker thread before the submission.
  // Committed before `command`, without the condition. The leader must refuse a late copy of it by
  // its contents.
  std::optional<Command> first_step;
  // Optional. Runs after `check`, and reports before its argument, the command's deadline.
  absl::AnyInvocable<void(MonotonicTime, StatusCallback)> prepare_servers;
};

struct CommandRequest {
  std::string subject;  // See command_history.h.
  ClientCommand client;
  // Derives the command from the gateway's newest epoch, which includes every change that was
  // acknowledged before the request. It is called again if the leader reports a conflict.
  absl::AnyInvocable<Result<PreparedCommand>()> prepare_command;
  // Optional. True if the newest epoch has the state that the command asks for, so that a
  // concurrent command with the same goal is no conflict.
  absl::AnyInvocable<bool()> is_satisfied;
  // These two are as in CommandCondition.
  std::string dependency_prefix;
  std::optional<Epoch> catalog_version;
  // Saves a round trip: the first call of prepare_command may read an outdated epoch.
  bool is_optimistic = false;
};

class CommandRunner {
 public:
  CommandRunner(EventLoop& loop, ClusterFollower& follower, ViewWaiters& waiters,
                LeaderSubmitter& submitter);

  // Reports the epoch from which the command holds, also for a repeated id. That epoch is saved,
  // except for the subjects of wait_for_effect.
  void run_command(CommandRequest request, EpochCallback callback);
  // A caller that waits before run_command makes these calls, because its client may give up and
  // send a later command meanwhile: the first at once, the second when the gateway is synchronized.
  void record_arrival(ClientCommand& client) const;
  void record_synchronization(ClientCommand& client);

 private:
  struct Run;
  using RunPtr = std::shared_ptr<Run>;

  std::optional<std::string_view> find_value(std::string_view key) const;
  ClusterVersion get_cluster_version() const;
  void record_progress();
  Epoch get_uninterrupted_epoch() const;
  Epoch choose_command_epoch(const Run& run) const;

  void synchronize_run(const RunPtr& run);
  // Returns an error without calling the callback.
  Status start_attempt(const RunPtr& run);
  void submit_after_check(const RunPtr& run, PreparedCommand prepared);
  void submit_steps(const RunPtr& run, PreparedCommand prepared);
  void submit_command(const RunPtr& run, Command command);
  MetadataUpdate make_history_update(const Run& run, Epoch previous_epoch) const;
  void wait_for_effect(const RunPtr& run, Epoch epoch);

  EventLoop& loop_;
  const EpochTimeline& timeline_;
  ViewWaiters& waiters_;
  LeaderSubmitter& submitter_;
  Epoch newest_epoch_;
  MonotonicTime newest_epoch_time_;
  // The newest epoch before this gateway was last paused or cut off, and until when it applies.
  Epoch interruption_epoch_;
  MonotonicTime interruption_expiry_time_ = MonotonicTime::min();
};

}  // namespace epochgraph
