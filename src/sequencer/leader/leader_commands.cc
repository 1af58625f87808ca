// The commands of Leader. Each changes the open epoch, and is answered when that epoch commits.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "base/text.h"
#include "model/catalog_memory.h"
#include "sequencer/admission/batch_checks.h"
#include "sequencer/admission/write_preconditions.h"
#include "sequencer/leader/leader.h"
#include "sequencer/membership/identity_records.h"
#include "sequencer/membership/member_updates.h"
#include "sequencer/membership/membership.h"
#include "sequencer/membership/replica_mover.h"

namespace epochgraph {
namespace {

// Each change sends the whole catalog to every server.
constexpr Duration kPlanningInterval = 200ms;
constexpr TimestampMs kMaxMemberLagMs = 500;
constexpr Epoch kMaxRestoredEpoch(std::numeric_limits<std::int64_t>::max() / 2);
constexpr std::int64_t kConfirmationToleranceMs = 60'000;
// A process with a gateway and a storage node has one copy for each.
constexpr std::uint64_t kCopiesPerCatalog = 2;
// The retained catalogs take at most this fraction of the memory that is available without them.
constexpr std::uint64_t kCatalogMemoryDivisor = 4;
// With a smaller catalog, moves and deletes never wait: they may relieve a node without memory.
constexpr std::uint64_t kMinDeferringCatalogBytes = std::uint64_t{64} << 10;
// In each replica, for the property's column in RowLayout and its StringDictionary.
constexpr std::uint64_t kBytesPerEdgeProperty = 128;
constexpr std::uint64_t kBytesPerEdgeType = 1280;
constexpr std::uint64_t kBytesPerEmptyIndex = 1024;
constexpr std::uint64_t kBytesPerLabel = 320;
// A smaller growth is left to the reserve.
constexpr std::uint64_t kMinCheckedSchemaBytes = std::uint64_t{1} << 20;
// A larger growth waits for a node's headroom unless that node is silent for this long.
constexpr Duration kHeadroomTimeout = 2s;
// The hashes of streams take at most this fraction of any sequencer's memory limit.
constexpr std::uint64_t kWindowMemoryDivisor = 16;

std::uint64_t count_edge_properties(const Schema& schema) {
  std::uint64_t count = 0;
  for (const EdgeTypeDefinition& type : schema.edge_types) count += type.properties.size();
  return count;
}

}  // namespace

void Leader::execute_commands() {
  for (; !commands_.empty() && !is_epoch_full(); commands_.pop_front()) {
    const WaitingCommand& waiting = commands_.front();
    // A drop precedes all batches of its epoch, so that none of them names a dropped definition.
    if (const auto* change = std::get_if<ExtendSchema>(&waiting.command);
        change != nullptr && change->consent == SchemaConsent::kDataLoss &&
        !open_.batches.empty()) {
      return;
    }
    const Status status =
        std::visit([&](const auto& command) { return execute_command(command); }, waiting.command);
    if (status) {
      open_.requests.push_back({waiting.origin, ""});
    } else {
      send_reply(make_refusal(waiting.origin, status.get_error()));
    }
  }
}

Status Leader::execute_command(const ExtendSchema& command) {
  Result<Catalog> catalog = apply_schema(get_open_catalog(), command.schema, command.consent);
  RETURN_IF_ERROR(catalog);
  RETURN_IF_ERROR(WritePreconditions(batches_, metadata_)
                      .check_schema_change(get_open_catalog().schema, catalog->schema));
  if (get_growth_bytes() == 0 &&
      count_indexes(catalog->schema) > count_indexes(get_open_catalog().schema)) {
    last_throttle_.emplace(limits_.growth, context.loop.get_time());
    return make_error(ErrorCode::kThrottled, "cannot add an index: {}",
                      describe_limit(limits_.growth));
  }
  if (*catalog == get_open_catalog()) return {};
  if (is_loading())
    return make_error(ErrorCode::kUnavailable, "the schema cannot change during a bulk load");
  RETURN_IF_ERROR(check_catalog_memory(*catalog));
  RETURN_IF_ERROR(check_replica_schema_memory(*catalog));
  catalog->version = get_open_epoch();
  if (!is_plain_extension(get_open_catalog().schema, catalog->schema))
    batches_.set_pending_catalog(*catalog);
  open_.catalog = *std::move(catalog);
  return {};
}

Status Leader::check_replica_schema_memory(const Catalog& catalog) const {
  const Schema& previous = get_open_catalog().schema;
  const std::uint64_t type_count = catalog.schema.edge_types.size() - previous.edge_types.size();
  const std::uint64_t property_count =
      count_edge_properties(catalog.schema) - count_edge_properties(previous);
  const std::uint64_t label_count = catalog.schema.labels.size() - previous.labels.size();
  const std::uint64_t index_count =
      count_indexes(catalog.schema) -
      std::min(count_indexes(catalog.schema), count_indexes(previous));
  const std::uint64_t bytes_per_replica =
      label_count * kBytesPerLabel + index_count * kBytesPerEmptyIndex +
      type_count * kBytesPerEdgeType + property_count * kBytesPerEdgeProperty;
  const std::string addition =
      fmt::format("{} new labels, {} new indexes, {} new edge types and {} new edge properties",
                  label_count, index_count, type_count, property_count);
  const MonotonicTime now = context.loop.get_time();
  for (const ServerDescriptor& server : catalog.topology.servers) {
    const std::uint64_t byte_count =
        bytes_per_replica * catalog.topology.get_hosted_partitions(server.id).size();
    if (byte_count < kMinCheckedSchemaBytes) continue;
    const RecordedHeadroom* headroom = progress.find_storage_headroom(server.id);
    if (headroom == nullptr || !headroom->is_current(now)) {
      if (progress.get_silence(server.id, now) >= kHeadroomTimeout) continue;
      return make_error(ErrorCode::kThrottled, "{} wait until node {} has reported its memory",
                        addition, server.name);
    }
    const Headroom& memory = headroom->resources.memory;
    // Several changes may precede the next report, but only one is the first, as in a restore.
    std::uint64_t usable_bytes = memory.available_bytes / kCatalogMemoryDivisor;
    if (previous.labels.empty() && memory.available_bytes > memory.reserve_bytes)
      usable_bytes = std::max(usable_bytes, memory.available_bytes - memory.reserve_bytes);
    if (memory.limit_bytes == 0 || byte_count <= usable_bytes) continue;
    return make_error(ErrorCode::kThrottled,
                      "{} take {} MiB in the replicas of node {}, where one change may take {} MiB",
                      addition, byte_count >> 20, server.name, usable_bytes >> 20);
  }
  return {};
}

Status Leader::check_catalog_memory(const Catalog& catalog, bool excludes_reserve) const {
  std::uint64_t retained_count =
      catalog_->version == history.get_catalog().version ? 0 : sealed_.size();
  const Epoch oldest_epoch =
      std::max(history.get_state().horizon, history.get_first_retained_epoch());
  for (Epoch version = history.get_catalog().version; version > oldest_epoch; ++retained_count)
    version =
        history.get_retained_record(history.find_retained_index(version - 1)).catalog->version;
  if (retained_count == 0) return {};
  const std::uint64_t catalog_bytes = kCopiesPerCatalog * estimate_catalog_bytes(catalog);
  const std::uint64_t retained_bytes = retained_count * catalog_bytes;
  for (const ServerDescriptor& server : catalog.topology.servers) {
    for (const RecordedHeadroom* headroom :
         {progress.find_storage_headroom(server.id), progress.find_member_headroom(server.id)}) {
      if (headroom == nullptr || !headroom->is_current(context.loop.get_time())) continue;
      const Headroom& memory = headroom->resources.memory;
      // Near or inside the reserve, a quarter of the available memory is still usable.
      const std::uint64_t usable_bytes =
          memory.available_bytes -
          (excludes_reserve ? std::min(memory.available_bytes / 4 * 3, memory.reserve_bytes) : 0);
      if (memory.limit_bytes == 0 || retained_bytes + catalog_bytes <=
                                         (usable_bytes + retained_bytes) / kCatalogMemoryDivisor) {
        continue;
      }
      return make_error(ErrorCode::kThrottled,
                        "node {} has {} MiB of memory available, and the schemas of the last {} "
                        "changes take up to {} MiB until retention_ms has passed",
                        server.name, memory.available_bytes >> 20, retained_count,
                        retained_bytes >> 20);
    }
  }
  return {};
}

Status Leader::check_spare_catalog_memory() const {
  if (estimate_catalog_bytes(*catalog_) < kMinDeferringCatalogBytes) return {};
  // Catalogs that take a part of the reserve would throttle ingestion.
  return check_catalog_memory(*catalog_, /*excludes_reserve=*/true);
}

Status Leader::check_split_deletes(std::string_view records) const {
  if (!is_ready() || catalog_->cluster_version < kThirdClusterVersion ||
      !deletes_split_node(*catalog_, records)) {
    return {};
  }
  const Status status = check_spare_catalog_memory();
  if (status) return {};
  // While upserts are throttled already, the catalog of a delete may use the reserve.
  if (get_growth_bytes() == 0 && check_catalog_memory(*catalog_)) return {};
  return make_error(ErrorCode::kThrottled, "the delete of a split hub copies the schema: {}",
                    status.get_error().message);
}

Status Leader::execute_command(const UpdateMetadata& command) {
  RETURN_IF_ERROR(check_metadata_size(command.updates, history.get_state(), settings));
  RETURN_IF_ERROR(metadata_.check_condition(command.condition));
  RETURN_IF_ERROR(
      WritePreconditions(batches_, metadata_).check_metadata_update(command, get_open_catalog()));
  metadata_.admit_updates(command.updates);
  for (const MetadataUpdate& update : command.updates) {
    open_.byte_count += update.key.size() + (update.value ? update.value->size() : 0);
    open_.metadata.push_back(update);
  }
  return {};
}

Status Leader::execute_command(const AdvancePositions& command) {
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
    if (decoded && position > batches_.get_position(stream))
      hash_count += count_required_hashes(0, decoded->get_window_size());
  }
  if (history.get_catalog().cluster_version >= kFourthClusterVersion) {
    const ReplicatedState& state = history.get_state();
    RETURN_IF_ERROR(state.window_usage.check_growth(hash_count, state.get_window_budget()));
  }
  RETURN_IF_ERROR(
      WritePreconditions(batches_, metadata_).check_position_advance(command, get_open_epoch()));
  // The catalog has recorded the number of the open epoch.
  if (command.epoch > get_open_epoch() && is_loading() && get_open_catalog().load->is_committed())
    return make_error(ErrorCode::kUnavailable, "a bulk load is being committed");
  admit_positions(command);
  return {};
}

void Leader::admit_positions(const AdvancePositions& command) {
  open_.min_epoch = std::max(open_.min_epoch, command.epoch);
  for (const auto& [stream, position, state] : command.streams) {
    if (!batches_.admit_jump(stream, position)) continue;
    open_.byte_count += stream.size() + state.size();
    // The backup may have a newer format than the other members read.
    const ClusterVersion version = history.get_catalog().cluster_version;
    const bool is_readable = state.empty() || version >= kFourthClusterVersion;
    open_.batches.push_back(
        {.stream = stream,
         .kind = StreamKind::kOffset,
         .last_position = position,
         .restored_state =
             is_readable ? state
                         : decode_from_string<StreamState>(state)->encode_for_version(version)});
  }
}

Status Leader::execute_command(const AddServer& command) {
  if (metadata_.find_value(make_removed_server_key(command.server.id))) {
    return make_error(ErrorCode::kInvalidRequest,
                      "cannot add {}: the number {} belongs to a removed node; use a new number "
                      "and an empty data directory",
                      command.server.name, command.server.id);
  }
  return change_topology([&](Topology& topology) { return add_server(topology, command.server); });
}

Status Leader::execute_command(const DrainServer& command) {
  return change_topology([&](Topology& topology) {
    return drain_server(topology, command.server,
                        [&](ServerId member) { return is_member_caught_up(member); });
  });
}

Status Leader::execute_command(const RemoveServer& command) {
  // A member keeps receiving the log until its removal from the voters is committed.
  std::vector<ServerId> voters = raft.get_log().get_voters();
  std::ranges::copy(raft.get_log().get_voters(raft.get_commit_index()), std::back_inserter(voters));
  const bool is_known = get_open_catalog().topology.find_server(command.server) != nullptr;
  RETURN_IF_ERROR(change_topology(
      [&](Topology& topology) { return remove_server(topology, command.server, voters); }));
  if (is_known && get_open_catalog().cluster_version >= kThirdClusterVersion) {
    const std::vector<MetadataUpdate> updates{{make_removed_server_key(command.server), ""}};
    metadata_.admit_updates(updates);
    open_.metadata.push_back(updates.front());
  }
  return {};
}

Status Leader::execute_command(const RebalanceReplicas& /*command*/) {
  return change_topology([](Topology& topology) {
    topology.is_rebalancing = true;
    return Status();
  });
}

Status Leader::execute_command(const ConfirmTime& command) {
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
  open_.min_timestamp = group->majority_wall_time;
  return {};
}

Status Leader::change_topology(absl::FunctionRef<Status(Topology&)> change) {
  Catalog catalog = get_open_catalog();
  RETURN_IF_ERROR(change(catalog.topology));
  if (catalog != get_open_catalog()) open_.catalog = std::move(catalog);
  return {};
}

bool Leader::is_member_caught_up(ServerId member) const {
  const raft::LogIndex recent_index =
      history.find_index_at_time(history.get_state().timestamp - kMaxMemberLagMs);
  return member == context.server_id ||
         raft.get_replicator().is_caught_up(member, recent_index, context.loop.get_time());
}

void Leader::undo_splits_of_deleted_nodes() {
  if (history.get_catalog().cluster_version < kThirdClusterVersion) return;
  tuner_.begin_epoch(get_open_epoch());
  for (const AdmittedBatch& batch : open_.batches) {
    if (auto catalog = tuner_.remove_deleted_splits(get_open_catalog(), batch.records))
      open_.catalog = std::move(catalog);
  }
}

void Leader::plan_window_budget() {
  if (catalog_->cluster_version < kFourthClusterVersion) return;
  const std::uint64_t current_bytes = parse_window_budget(metadata_.find_value(kWindowBudgetKey));
  auto budget_bytes = static_cast<std::uint64_t>(settings.max_stream_hash_bytes);
  for (const ServerId member : catalog_->topology.get_sequencers()) {
    const RecordedHeadroom* headroom = progress.find_member_headroom(member);
    if (headroom == nullptr) {
      // The current budget may be due to this member, which has not reported to this process.
      budget_bytes = std::min(budget_bytes, current_bytes);
    } else if (const std::uint64_t limit_bytes = headroom->resources.memory.limit_bytes) {
      budget_bytes = std::min(budget_bytes, limit_bytes / kWindowMemoryDivisor);
    }
  }
  if (budget_bytes == current_bytes) return;
  MetadataUpdate update{std::string(kWindowBudgetKey), std::to_string(budget_bytes)};
  metadata_.admit_updates({update});
  open_.metadata.push_back(std::move(update));
}

void Leader::plan_changes(MonotonicTime now) {
  undo_splits_of_deleted_nodes();
  abort_idle_load();
  // The statistics and the progress table describe the committed catalog.
  if (now < next_planning_time_ || open_.catalog ||
      catalog_->version != history.get_catalog().version) {
    return;
  }
  next_planning_time_ = now + kPlanningInterval;
  plan_window_budget();
  if (raft.can_change_voters()) {
    open_.voters = plan_voter_change(catalog_->topology, raft.get_log().get_voters(),
                                     [&](ServerId member) { return is_member_caught_up(member); });
    const std::vector<MetadataUpdate> updates =
        plan_drained_votes(*catalog_, raft.get_log().get_voters(), metadata_);
    metadata_.admit_updates(updates);
    std::ranges::copy(updates, std::back_inserter(open_.metadata));
  }
  if (auto topology =
          adopt_failure_domains(catalog_->topology, context.initial_catalog->topology)) {
    open_.catalog = *catalog_;
    open_.catalog->topology = std::move(*topology);
    return;
  }
  if (const ClusterVersion version = version_poll_.poll_servers(*catalog_);
      version > catalog_->cluster_version) {
    spdlog::info("raising the cluster version from {} to {}", catalog_->cluster_version, version);
    open_.catalog = *catalog_;
    open_.catalog->cluster_version = version;
    return;
  }
  if (is_loading()) return;
  const bool defers_new_moves = !check_spare_catalog_memory();
  if (!catalog_->topology.is_rebalancing) rebalance_start_time_.reset();
  if (catalog_->topology.is_rebalancing && !rebalance_start_time_) rebalance_start_time_ = now;
  if (auto topology = plan_moves(catalog_->topology, progress, settings, now, defers_new_moves,
                                 now - rebalance_start_time_.value_or(now))) {
    open_.catalog = *catalog_;
    open_.catalog->topology = std::move(*topology);
    return;
  }
  if (backfill_.is_complete(*catalog_)) {
    open_.catalog = finish_promotion(*catalog_);
    return;
  }
  if (!check_catalog_memory(*catalog_)) return;
  open_.catalog = tuner_.propose_catalog(
      *catalog_, get_open_epoch(),
      progress.compute_common_epoch(&ReplicaProgress::prepared_epoch, now), now);
}

}  // namespace epochgraph
