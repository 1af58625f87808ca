#include "sequencer/leader/command_executor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "base/text.h"
#include "model/loaded_catalog.h"
#include "model/schema_json.h"
#include "rpc/metadata/command_history.h"
#include "sequencer/admission/batch_checks.h"
#include "sequencer/admission/write_preconditions.h"
#include "sequencer/leader/load_activity.h"
#include "sequencer/membership/identity_records.h"
#include "sequencer/membership/member_updates.h"
#include "sequencer/membership/membership.h"
#include "sequencer/membership/move_diagnosis.h"

namespace epochgraph {
namespace {

constexpr Epoch kMaxRestoredEpoch(std::numeric_limits<std::int64_t>::max() / 2);
constexpr std::int64_t kConfirmationToleranceMs = 60'000;

}  // namespace

void CommandExecutor::execute_commands(absl::FunctionRef<void(AddressedReply)> send_refusal) {
  for (; !commands_.empty() && !tail_.is_epoch_full(); commands_.pop_front()) {
    const WaitingCommand& waiting = commands_.front();
    // A drop precedes all batches of its epoch, so that none of them names a dropped definition.
    if (const auto* change = std::get_if<ExtendSchema>(&waiting.command);
        change != nullptr && change->consent == SchemaConsent::kDataLoss &&
        !tail_.open.batches.empty()) {
      return;
    }
    if (const Status status = execute_once(waiting)) {
      tail_.open.requests.push_back({waiting.origin, ""});
    } else {
      send_refusal(make_refusal(waiting.origin, status.get_error()));
    }
  }
}

Status CommandExecutor::execute_once(const WaitingCommand& waiting) {
  const std::optional<CommandCondition>& condition = waiting.condition;
  if (condition) {
    const CommandHistory commands(tail_.metadata.find_value(condition->subject));
    if (commands.find_command_epoch(condition->identity.id)) return {};
    RETURN_IF_ERROR(check_condition(*condition));
  }
  RETURN_IF_ERROR(
      std::visit([&](const auto& command) { return execute_command(command); }, waiting.command));
  // Also without an effect: the command has confirmed the state, which an older one must not
  // change.
  if (condition) record_command(condition->subject, condition->identity.id);
  return {};
}

Status CommandExecutor::check_condition(const CommandCondition& condition) const {
  const auto find_value = [this](std::string_view key) { return tail_.metadata.find_value(key); };
  RETURN_IF_ERROR(
      check_subject_is_unchanged(condition.subject, condition.identity.epoch, find_value));
  if (!condition.dependency_prefix.empty()) {
    const std::optional<std::string> dependency = tail_.metadata.find_key_with_prefix(
        condition.dependency_prefix, [&](std::string_view value) {
          return CommandHistory(value).has_change_after(condition.checked_epoch);
        });
    if (dependency)
      return check_subject_is_unchanged(*dependency, condition.checked_epoch, find_value);
  }
  if (condition.catalog_version &&
      (tail_.open.catalog || tail_.catalog->version != *condition.catalog_version)) {
    return make_error(ErrorCode::kSequenceConflict, "the catalog has changed since version {}",
                      *condition.catalog_version);
  }
  return {};
}

void CommandExecutor::record_command(std::string_view subject, std::uint64_t id) {
  const Epoch previous_epoch(tail_.get_open_epoch().value - 1);
  std::string value =
      CommandHistory(tail_.metadata.find_value(subject))
          .encode_with_command(id, previous_epoch, history.get_catalog().cluster_version);
  GRAPH_CHECK(CommandHistory(value).has_change_after(history.get_last_epoch()),
              "a command of epoch {} does not follow the committed epoch {}",
              tail_.get_open_epoch(), history.get_last_epoch());
  tail_.open.byte_count += subject.size() + value.size();
  tail_.add_metadata({{std::string(subject), std::move(value)}});
}

Status CommandExecutor::execute_command(const ExtendSchema& command) {
  Result<Catalog> catalog = apply_schema(tail_.get_open_catalog(), command.schema, command.consent);
  RETURN_IF_ERROR(catalog);
  RETURN_IF_ERROR(WritePreconditions(batches_, tail_.metadata)
                      .check_schema_change(tail_.get_open_catalog().schema, catalog->schema));
  RETURN_IF_ERROR(tail_.check_ttl_changes(catalog->schema));
  RETURN_IF_ERROR(check_schema_size(tail_.get_open_catalog().schema, catalog->schema));
  if (count_indexes(catalog->schema) > count_indexes(tail_.get_open_catalog().schema)) {
    if (const Status growth = check_growth_(); !growth)
      return make_error(ErrorCode::kThrottled, "cannot add an index: {}",
                        growth.get_error().message);
  }
  if (*catalog == tail_.get_open_catalog()) return {};
  if (tail_.is_loading())
    return make_error(ErrorCode::kUnavailable, "the schema cannot change during a bulk load");
  RETURN_IF_ERROR(memory_checker_.check_catalog_memory(*catalog));
  RETURN_IF_ERROR(memory_checker_.check_replica_schema_memory(*catalog));
  catalog->version = tail_.get_open_epoch();
  if (!is_plain_extension(tail_.get_open_catalog().schema, catalog->schema))
    batches_.set_pending_catalog(*catalog);
  tail_.open.catalog = *std::move(catalog);
  return {};
}

Status CommandExecutor::execute_command(const UpdateMetadata& command) {
  RETURN_IF_ERROR(check_metadata_size(command.updates, history.get_state(), settings));
  RETURN_IF_ERROR(tail_.metadata.check_condition(command.condition));
  RETURN_IF_ERROR(WritePreconditions(batches_, tail_.metadata)
                      .check_metadata_update(command, tail_.get_open_catalog()));
  tail_.add_metadata(command.updates);
  for (const MetadataUpdate& update : command.updates) {
    tail_.open.byte_count += update.key.size() + (update.value ? update.value->size() : 0);
  }
  return {};
}

Status CommandExecutor::execute_command(const AdvancePositions& command) {
  if (command.epoch > kMaxRestoredEpoch) {
    return make_error(ErrorCode::kInvalidRequest, "epoch {} exceeds the maximum {}", command.epoch,
                      kMaxRestoredEpoch);
  }
  std::uint64_t hash_count = 0;
  for (const auto& [stream, position, state] : command.streams) {
    const Result<StreamState> decoded = decode_from_string<StreamState>(state);
    if (!decoded && decoded.get_error().code == ErrorCode::kIoError) {
      return make_error(ErrorCode::kInvalidRequest, "the saved state of stream {}: {}",
                        quote_text(stream), decoded.get_error().message);
    }
    if (stream.empty() || stream.size() > kMaxStreamNameBytes ||
        (!state.empty() && (!decoded || decoded->get_position() != position))) {
      return make_error(ErrorCode::kInvalidRequest, "the saved state of stream {} is malformed",
                        quote_text(stream));
    }
    if (position > 0 && batches_.get_position(stream) == 0)
      RETURN_IF_ERROR(memory_checker_.check_new_stream_memory());
    if (decoded && position > batches_.get_position(stream))
      hash_count += count_required_hashes(0, decoded->get_window_size());
  }
  if (history.get_catalog().cluster_version >= kFourthClusterVersion) {
    const ReplicatedState& state = history.get_state();
    RETURN_IF_ERROR(state.window_usage.check_growth(hash_count, state.get_window_budget()));
  }
  RETURN_IF_ERROR(WritePreconditions(batches_, tail_.metadata)
                      .check_position_advance(command, tail_.get_open_epoch()));
  // The catalog has recorded the number of the open epoch.
  if (command.epoch > tail_.get_open_epoch() && tail_.is_loading() &&
      tail_.get_open_catalog().load->is_committed())
    return make_error(ErrorCode::kUnavailable, "a bulk load is being committed");
  admit_positions(command);
  return {};
}

void CommandExecutor::admit_positions(const AdvancePositions& command) {
  tail_.open.min_epoch = std::max(tail_.open.min_epoch, command.epoch);
  for (const auto& [stream, position, state] : command.streams) {
    if (!batches_.admit_jump(stream, position)) continue;
    if (stream == kRestoreCompletionStream) record_command(kRestoreCompletionSubject, 0);
    tail_.open.byte_count += stream.size() + state.size();
    // The backup may have a newer format than the other members read.
    const ClusterVersion version = history.get_catalog().cluster_version;
    const bool is_readable = state.empty() || version >= kFourthClusterVersion;
    tail_.open.batches.push_back(
        {.stream = stream,
         .kind = StreamKind::kOffset,
         .last_position = position,
         .restored_state =
             is_readable ? state
                         : decode_from_string<StreamState>(state)->encode_for_version(version)});
  }
}

Status CommandExecutor::execute_command(const AddServer& command) {
  if (tail_.metadata.find_value(make_removed_server_key(command.server.id))) {
    return make_error(ErrorCode::kInvalidRequest,
                      "cannot add {}: the number {} belongs to a removed node; use a new number "
                      "and an empty data directory",
                      command.server.name, command.server.id);
  }
  ServerDescriptor server = command.server;
  server.site = command.site.value.value_or("");
  return change_topology([&](Topology& topology) { return add_server(topology, server); });
}

Status CommandExecutor::execute_command(const DrainServer& command) {
  return change_topology([&](Topology& topology) -> Status {
    const ServerDescriptor* server = topology.find_server(command.server);
    if (server != nullptr && server->is_draining) return {};
    RETURN_IF_ERROR(drain_server(topology, command.server,
                                 [&](ServerId member) { return is_member_caught_up(member); }));
    return check_drain_capacity(topology, progress, command.server, context.loop.get_time());
  });
}

Status CommandExecutor::execute_command(const RemoveServer& command) {
  // A member keeps receiving the log until its removal from the voters is committed.
  std::vector<ServerId> voters = raft.get_log().get_voters();
  std::ranges::copy(raft.get_log().get_voters(raft.get_commit_index()), std::back_inserter(voters));
  const bool is_known = tail_.get_open_catalog().topology.find_server(command.server) != nullptr;
  RETURN_IF_ERROR(change_topology(
      [&](Topology& topology) { return remove_server(topology, command.server, voters); }));
  if (is_known) tail_.add_metadata({{make_removed_server_key(command.server), ""}});
  return {};
}

Status CommandExecutor::execute_command(const RebalanceReplicas& /*command*/) {
  return change_topology([](Topology& topology) {
    topology.is_rebalancing = true;
    return Status();
  });
}

Status CommandExecutor::execute_command(const ConfirmTime& command) {
  const std::optional<GroupTime> group = peers.compute_group_time(raft.get_log().get_voters());
  if (!group) {
    return make_error(ErrorCode::kUnavailable, "the clocks of most sequencers are unknown");
  }
  const TimestampMs time = std::clamp(command.time, kMinTimestampMs, kMaxTimestampMs);
  if (std::abs(time - group->majority_wall_time) > kConfirmationToleranceMs) {
    return make_error(
        ErrorCode::kInvalidRequest,
        "time is {}, but the sequencers' clocks show {}; they must agree within {} ms",
        format_timestamp(time), format_timestamp(group->majority_wall_time),
        kConfirmationToleranceMs);
  }
  tail_.open.min_timestamp = group->majority_wall_time;
  return {};
}

Status CommandExecutor::change_topology(absl::FunctionRef<Status(Topology&)> change) {
  Catalog catalog = tail_.get_open_catalog();
  RETURN_IF_ERROR(change(catalog.topology));
  if (catalog != tail_.get_open_catalog()) tail_.open.catalog = std::move(catalog);
  return {};
}

Status CommandExecutor::execute_command(const ChangeLoad& command) {
  // The committed version determines the encoding of the entry.
  RETURN_IF_ERROR(check_version_supports_loads(history.get_catalog()));
  const WritePreconditions preconditions(batches_, tail_.metadata);
  const LoadChangeContext change_context{
      .epoch = tail_.get_open_epoch(),
      .timestamp = tail_.clock.get_timestamp(),
      .max_replicated_index_bytes = static_cast<std::uint64_t>(settings.max_replicated_index_bytes),
      .announced_runs = announced_runs_};
  Catalog catalog = tail_.get_open_catalog();
  RETURN_IF_ERROR(apply_load_change(command, change_context, catalog));
  // A repeated command changes nothing, so it cannot move the streams of a cluster that is in use.
  if (catalog.load && catalog != tail_.get_open_catalog()) {
    if (std::holds_alternative<BeginLoad>(command.change))
      RETURN_IF_ERROR(preconditions.check_load_start(catalog.load->stream));
    RETURN_IF_ERROR(tail_.clock.check_load_time(make_loaded_catalog(catalog).schema));
    RETURN_IF_ERROR(memory_checker_.check_catalog_memory(catalog));
    if (const auto* commit = std::get_if<CommitLoad>(&command.change))
      RETURN_IF_ERROR(admit_load_positions(*tail_.get_open_catalog().load, *commit));
    spdlog::info("the bulk load {} is {} at epoch {}, with {} of {} shares finished",
                 quote_text(catalog.load->stream),
                 catalog.load->is_committed() ? "committed" : "in progress", tail_.get_open_epoch(),
                 catalog.load->finished_shares.size(), catalog.load->share_count);
  }
  if (catalog != tail_.get_open_catalog()) tail_.open.catalog = std::move(catalog);
  record_load_activity(tail_);
  return {};
}

Status CommandExecutor::admit_load_positions(const format::StoredLoad& load,
                                             const CommitLoad& commit) {
  AdvancePositions advance{.streams = {{load.stream, load.compute_totals().row_count}}};
  std::map<std::string, std::uint64_t> positions = commit.positions;
  for (const std::string& stream : load.record_streams) positions.emplace(stream, 1);
  for (const auto& [stream, position] : positions) {
    if (stream != load.stream) advance.streams.push_back({stream, position});
  }
  RETURN_IF_ERROR(
      WritePreconditions(batches_, tail_.metadata).check_load_commit(load.stream, advance));
  if (!is_restore_stream(load.stream) &&
      std::cmp_greater(advance.streams.size(), settings.max_stream_count)) {
    return make_error(ErrorCode::kLimitExceeded, "{} streams would exceed max_stream_count ({})",
                      advance.streams.size(), settings.max_stream_count);
  }
  admit_positions(advance);
  return {};
}

}  // namespace epochgraph
