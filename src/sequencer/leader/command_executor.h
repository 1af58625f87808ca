// The gateways' commands, in arrival order. Each either changes the open epoch, and is answered
// when that epoch commits, or is refused and changes nothing.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <vector>

#include "sequencer/leader/catalog_memory_checker.h"
#include "sequencer/leader/load_changes.h"

namespace epochgraph {

class CommandExecutor : private LeaderDependencies {
 public:
  struct WaitingCommand {
    RequestOrigin origin;
    Command command;
    std::optional<CommandCondition> condition;
  };

  // The references outlive this object. `check_growth` fails while the graph may not grow.
  CommandExecutor(const LeaderDependencies& dependencies, LogTail& tail, BatchQueue& batches,
                  const CatalogMemoryChecker& memory_checker,
                  absl::AnyInvocable<Status()> check_growth)
      : LeaderDependencies(dependencies),
        tail_(tail),
        batches_(batches),
        memory_checker_(memory_checker),
        check_growth_(std::move(check_growth)) {}

  void add_command(WaitingCommand command) { commands_.push_back(std::move(command)); }
  const std::deque<WaitingCommand>& get_waiting_commands() const { return commands_; }
  // Executes commands until one must wait for the next epoch. Requires a ready leader.
  void execute_commands(absl::FunctionRef<void(AddressedReply)> send_refusal);

 private:
  Status execute_once(const WaitingCommand& waiting);
  Status check_condition(const CommandCondition& condition) const;
  void record_command(std::string_view subject, std::uint64_t id);
  Status execute_command(const ExtendSchema& command);
  Status execute_command(const UpdateMetadata& command);
  Status execute_command(const AdvancePositions& command);
  Status execute_command(const AddServer& command);
  Status execute_command(const DrainServer& command);
  Status execute_command(const RemoveServer& command);
  Status execute_command(const RebalanceReplicas& command);
  Status execute_command(const ConfirmTime& command);
  Status execute_command(const ChangeLoad& command);
  Status admit_load_positions(const format::StoredLoad& load, const CommitLoad& commit);
  // Requires that `command` has passed its checks.
  void admit_positions(const AdvancePositions& command);
  Status change_topology(absl::FunctionRef<Status(Topology&)> change);

  LogTail& tail_;
  BatchQueue& batches_;
  const CatalogMemoryChecker& memory_checker_;
  absl::AnyInvocable<Status()> check_growth_;
  std::deque<WaitingCommand> commands_;
  AnnouncedRuns announced_runs_;
};

}  // namespace epochgraph
