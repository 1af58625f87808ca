#include "rpc/metadata/command_history.h"

#include <algorithm>

namespace epochgraph {
namespace {

// A copy of an earlier command is refused instead of being answered again.
constexpr std::size_t kMaxCommandCount = 16;
constexpr char kFormatVersion = 1;

// Stored, after kFormatVersion. Release 0.3.0 has the first field, and only for sources.
struct StoredCommandHistory {
  CommandIdentity last_command;
  TrailingField<std::vector<CommandIdentity>> earlier_commands;
};

std::string describe_subject(std::string_view subject) {
  if (subject.starts_with(kQuerySetSubjectPrefix))
    return fmt::format("query set {:?}", subject.substr(kQuerySetSubjectPrefix.size()));
  if (subject.starts_with(kSourceSubjectPrefix))
    return fmt::format("source {:?}", subject.substr(kSourceSubjectPrefix.size()));
  return fmt::format("the {}", subject.substr(subject.rfind('/') + 1));
}

}  // namespace

CommandHistory::CommandHistory(std::optional<std::string_view> stored_value) {
  // A restore copies the histories of sources from a backup, so a value may be malformed.
  if (!stored_value || !stored_value->starts_with(kFormatVersion)) return;
  const auto stored = decode_from_string<StoredCommandHistory>(stored_value->substr(1));
  if (!stored) return;
  commands_ = stored->earlier_commands.value.value_or(std::vector<CommandIdentity>());
  commands_.insert(commands_.begin(), stored->last_command);
}

std::optional<Epoch> CommandHistory::find_command_epoch(std::uint64_t id) const {
  const auto command = std::ranges::find(commands_, id, &CommandIdentity::id);
  return command == commands_.end() ? std::nullopt : std::optional(command->epoch + 1);
}

bool CommandHistory::has_change_after(Epoch epoch) const {
  return !commands_.empty() && commands_.front().epoch >= epoch;
}

std::string CommandHistory::encode_with_command(std::uint64_t id, Epoch previous_epoch,
                                                ClusterVersion version) const {
  StoredCommandHistory stored{{id, previous_epoch}};
  if (version >= kFifthClusterVersion) {
    stored.earlier_commands.value = commands_;
    stored.earlier_commands.value->resize(std::min(commands_.size(), kMaxCommandCount - 1));
  }
  return kFormatVersion + encode_to_string(stored);
}

Error make_conflict_error(std::string_view cause, std::string_view subject, Epoch epoch) {
  return make_error(ErrorCode::kSequenceConflict,
                    "{} {} since this command started, at epoch {}; check the current state, and "
                    "send a new command",
                    cause, describe_subject(subject), epoch);
}

Status check_subject_is_unchanged(std::string_view subject, Epoch epoch,
                                  MetadataLookup find_value) {
  for (const std::string_view key : {subject, kRestoreCompletionSubject}) {
    if (!CommandHistory(find_value(key)).has_change_after(epoch)) continue;
    return make_conflict_error(
        key == subject ? "another command has changed" : "a restore has changed", subject, epoch);
  }
  return {};
}

}  // namespace epochgraph
