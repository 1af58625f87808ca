// The last commands that have changed each subject, in the replicated metadata. The leader and the
// gateways judge a command by the same rule.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/gateway_messages.h"

namespace epochgraph {

// A subject is the metadata key of its history. It outlives what it describes.
inline constexpr std::string_view kSchemaSubject = "command/schema";
inline constexpr std::string_view kNodesSubject = "command/nodes";
inline constexpr std::string_view kLoadSubject = "command/load";
inline constexpr std::string_view kRestoreSubject = "command/restore";
inline constexpr std::string_view kRecoverySubject = "command/recovery";
inline constexpr std::string_view kClockSubject = "command/clock";
inline constexpr std::string_view kStatisticsSubject = "command/query-statistics";
// Each is followed by a name.
inline constexpr std::string_view kQuerySetSubjectPrefix = "command/query-set/";
inline constexpr std::string_view kSourceSubjectPrefix = "source/command/";
// The completion of a restore counts as a change of every subject.
inline constexpr std::string_view kRestoreCompletionSubject = "command/restore-completion";

using MetadataLookup = absl::FunctionRef<std::optional<std::string_view>(std::string_view key)>;

class CommandHistory {
 public:
  explicit CommandHistory(std::optional<std::string_view> stored_value);

  // The epoch at which the command `id` took effect, if the history still has it.
  std::optional<Epoch> find_command_epoch(std::uint64_t id) const;
  bool has_change_after(Epoch epoch) const;
  // The stored value after the command `id` has taken effect in the epoch after `previous_epoch`.
  // Below cluster version 5, it holds only that command.
  std::string encode_with_command(std::uint64_t id, Epoch previous_epoch,
                                  ClusterVersion version) const;

 private:
  std::vector<CommandIdentity> commands_;  // The newest first.
};

// `cause` precedes the subject in the message. The command has started at `epoch`.
Error make_conflict_error(std::string_view cause, std::string_view subject, Epoch epoch);

// Fails with kSequenceConflict if `subject` has changed after `epoch`.
Status check_subject_is_unchanged(std::string_view subject, Epoch epoch, MetadataLookup find_value);

}  // namespace epochgraph
