#include "gateway/view/unrecorded_commands.h"

#include <algorithm>

#include "rpc/metadata/command_history.h"
#include "rpc/metadata/query_set_keys.h"
#include "rpc/metadata/restore_record.h"

namespace epochgraph {
namespace {

bool lacks_histories(const Catalog& catalog) {
  return catalog.cluster_version < kFifthClusterVersion;
}

// The leader changes the other fields by itself.
bool have_same_members(const Topology& left, const Topology& right) {
  return std::ranges::equal(left.servers, right.servers, [](const auto& first, const auto& second) {
    return first.id == second.id && first.is_draining == second.is_draining;
  });
}

Epoch get_load_epoch(const Catalog& catalog) {
  return catalog.load ? catalog.load->begin_epoch : Epoch();
}

}  // namespace

void UnrecordedCommands::record_base(const Catalog* previous, const EpochSummary& base) {
  if ((previous != nullptr && lacks_histories(*previous)) ||
      (base.catalog && lacks_histories(*base.catalog))) {
    base_epoch_ = base.epoch;
  }
}

void UnrecordedCommands::record_epoch(const Catalog& previous, const EpochSummary& summary) {
  if (!lacks_histories(previous)) return;
  const auto record_change = [&](std::string_view subject) {
    change_epochs_[std::string(subject)] = summary.epoch;
  };
  for (const MetadataUpdate& update : summary.metadata) {
    if (update.key.starts_with(kPendingRestorePrefix)) record_change(kRestoreSubject);
    if (!update.key.starts_with(kQuerySetPrefix)) continue;
    record_change(std::string(kQuerySetSubjectPrefix) + update.key.substr(kQuerySetPrefix.size()));
  }
  if (std::ranges::count(summary.positions, kRestoreCompletionStream, &StreamPosition::stream) > 0)
    record_change(kRestoreCompletionSubject);
  if (!summary.catalog) return;
  if (summary.catalog->schema != previous.schema) record_change(kSchemaSubject);
  if (!have_same_members(summary.catalog->topology, previous.topology))
    record_change(kNodesSubject);
  if (get_load_epoch(*summary.catalog) != get_load_epoch(previous)) record_change(kLoadSubject);
}

Status UnrecordedCommands::check_subject(std::string_view subject, Epoch epoch) const {
  const auto change = change_epochs_.find(subject);
  if (change != change_epochs_.end() && change->second > epoch)
    return make_conflict_error("another command has changed", subject, epoch);
  const auto restore = change_epochs_.find(kRestoreCompletionSubject);
  if (restore != change_epochs_.end() && restore->second > epoch)
    return make_conflict_error("a restore has changed", subject, epoch);
  const bool is_inferred = subject.starts_with(kQuerySetSubjectPrefix) ||
                           subject == kSchemaSubject || subject == kNodesSubject ||
                           subject == kLoadSubject || subject == kRestoreSubject;
  if (is_inferred && base_epoch_ > epoch)
    return make_conflict_error("a gateway of an earlier release may have changed", subject, epoch);
  return {};
}

}  // namespace epochgraph
