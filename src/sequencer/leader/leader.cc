// Admission, sealing and replies of Leader.
#include "sequencer/leader/leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "format/position_slice.h"
#include "model/record.h"
#include "sequencer/admission/resource_limits.h"
#include "sequencer/clock/relative_deadlines.h"
#include "sequencer/feed/position_slicer.h"

#include "rpc/metadata/unconfirmed_time.h"

namespace epochgraph {
namespace {

// An epoch is sealed early at this size, so that replicas report progress in small steps.
constexpr std::uint64_t kFullEpochBytes = std::uint64_t{4} << 20;
constexpr std::size_t kFullEpochBatchCount = 8192;
constexpr std::size_t kLargeBatchBytes = std::size_t{8} << 20;
// A node's record may go to every partition, so a server receives it once for each of its replicas.
constexpr std::uint64_t kBroadcastWeight = 16;
constexpr std::uint64_t kBatchHeaderBytes = 16;
constexpr Duration kLimitInterval = 20ms;
constexpr Duration kThrottledLimitInterval = 1ms;
constexpr Duration kThrottleReportTime = 1s;
// Bounds the elections if the leadership itself takes the memory.
constexpr Duration kMinTenureBeforeHandover = 10s;
// Without a commit for this long, a follower that is short of memory may be needed for one.
constexpr Duration kMaxCommitStall = 3s;
// Followers with stalled disks still answer read rounds. A probe waits for the commit of older
// epochs, so that it confirms no epoch whose time has long passed.
constexpr Duration kMaxUnconfirmedSealAge = 1s;
constexpr std::size_t kMaxWaitingCount = 4096;  // Of commands, and of probes.
constexpr std::size_t kMaxUncommittedEpochCount = 4096;

}  // namespace

Leader::Leader(const LeaderDependencies& dependencies)
    : LeaderDependencies(dependencies),
      term_(raft.get_term()),
      first_index_(raft.get_replicator().get_first_index()),
      metadata_(history.get_state()),
      batches_(history.get_state(), settings, metadata_),
      throttle_(settings),
      pacer_(settings),
      catch_up_pacer_(settings, history),
      tuner_(context, settings),
      version_poll_(context),
      next_planning_time_(context.loop.get_time()) {
  for (const ServerDescriptor& server : history.get_catalog().topology.servers) {
    if (server.is_gateway)
      context.messenger.send_message(server.id, LeaderAnnouncement{get_hint()});
  }
}

void Leader::handle_batch(const GatewayRoute& route, SubmitBatch batch) {
  const Schema& schema = history.get_catalog().schema;
  Status status = clock_.check_edge_times(batch.records, schema);
  if (status && metadata_.find_value(kUnconfirmedTimeKey))
    status = clock_.check_edge_lifetimes(schema);
  if (!status) return send_reply(make_refusal({route, batch.request_id}, status.get_error()));
  const RecordedHeadroom* headroom = progress.find_member_headroom(context.server_id);
  if (headroom != nullptr && headroom->resources.memory.limit_bytes > 0)
    batches_.set_available_memory(headroom->resources.memory.available_bytes);
  has_received_large_batch_ = has_received_large_batch_ || batch.records.size() >= kLargeBatchBytes;
  const Status catalog_status = check_split_deletes(batch.records);
  batches_.add_batch(route, std::move(batch), context.loop.get_time(), catalog_status);
}

void Leader::handle_command(const GatewayRoute& route, SubmitCommand command) {
  const RequestOrigin origin{route, command.request_id};
  if (auto reply = command_replies_.add_command(route.gateway, command.request_id))
    return send_reply({route, *std::move(reply)});
  if (commands_.size() + open_.requests.size() >= kMaxWaitingCount + open_.batches.size()) {
    send_reply(make_refusal(
        origin, make_error(ErrorCode::kThrottled, "{} commands are waiting", kMaxWaitingCount)));
    return;
  }
  commands_.push_back({origin, std::move(command.command)});
}

void Leader::handle_probe(const GatewayRoute& route, const FreshnessProbe& probe) {
  if (probes_.size() >= kMaxWaitingCount) probes_.pop_front();
  raft::LogIndex index = std::max(raft.get_commit_index(), first_index_);
  for (const SealedEpoch& epoch : sealed_) {
    if (context.loop.get_time() - epoch.seal_time < kMaxUnconfirmedSealAge) break;
    index = std::max(index, epoch.index);
  }
  probes_.push_back({{route, probe.probe_id}, raft.get_replicator().request_read_round(), index});
}

void Leader::handle_statistics(ServerId server, const ReplicaStatistics& statistics) {
  tuner_.record_statistics(statistics);
  const std::vector<PartitionPlacement>& placements = history.get_catalog().topology.partitions;
  for (const ReplicaDigest& digest : statistics.digests) {
    if (digest.partition.value >= placements.size()) continue;
    for (const DivergedReplica& replica :
         digests_.record_digest(server, digest, placements[digest.partition.value])) {
      spdlog::error("the replica of partition {} on server {} has diverged at epoch {}",
                    digest.partition, replica.server, digest.epoch);
      ++counters.diverged_replica_count;
      context.messenger.send_message(replica.server, DivergenceNotice{replica.digest});
    }
  }
  for (const DivergedReplica& replica : digests_.take_disputed_replicas())
    context.messenger.send_message(replica.server, DisputeNotice{replica.digest});
}

void Leader::handle_commit() {
  commit_time_ = context.loop.get_time();
  const ReplicatedState& state = history.get_state();
  for (const StreamPosition& changed : history.get_last_record().positions) {
    batches_.handle_commit(changed.stream);
  }
  metadata_.handle_commit(history.get_last_record().metadata);
  if (history.get_last_index() == first_index_) catalog_ = state.catalog;
  if (history.get_last_index() == first_index_ || state.catalog->version == state.position.epoch) {
    pacer_.set_topology(state.catalog->topology);
  }
  if (sealed_.empty() || sealed_.front().index > history.get_last_index()) return;
  GRAPH_CHECK(sealed_.front().index == history.get_last_index() &&
                  sealed_.front().epoch == state.position.epoch,
              "epoch {} was sealed as entry {}, but entry {} is epoch {}", sealed_.front().epoch,
              sealed_.front().index, history.get_last_index(), state.position.epoch);
  for (WaitingRequest& request : sealed_.front().requests) {
    SubmitReply reply{.request_id = request.origin.request_id,
                      .outcome = SubmitOutcome::kAccepted,
                      .epoch = state.position.epoch,
                      .position = state.get_stream(request.stream).get_position(),
                      .skipped_count = request.skipped_count};
    BatchDetails details{request.replay_sums};
    if (state.catalog->has_suppressions && !request.stream.empty())
      details.suppression = {{state.timestamp, state.catalog->confirmed_gap_ms},
                             std::move(request.suppressed_indexes)};
    if (details.replay_sums || details.suppression) reply.details.value = std::move(details);
    send_reply({request.origin.route, std::move(reply)});
  }
  counters.commit_latency.record_duration(commit_time_ - sealed_.front().seal_time);
  sealed_.pop_front();
}

std::optional<MonotonicTime> Leader::run_pending_work() {
  const MonotonicTime now = context.loop.get_time();
  answer_probes();
  update_follower_windows(now);
  if (const auto successor = choose_successor_by_memory(
          raft.get_log().get_voters(), [&](ServerId member) { return is_member_caught_up(member); },
          progress, context.server_id, now);
      successor && now >= start_time_ + kMinTenureBeforeHandover) {
    raft.resign_in_favor_of(*successor);
    spdlog::warn("handing over the leadership, because this node is low on memory");
    return now;
  }
  record_closed_epochs(now);
  if (std::exchange(has_received_large_batch_, false)) return now;
  std::optional<MonotonicTime> next_seal_time;
  const std::uint64_t start_offset = get_end_offset();
  while (is_last_entry_loaded_ || load_last_entry()) {
    if (is_ready()) {
      identities_.append_updates(history.get_state(), raft.get_replicator(), context.loop,
                                 open_.metadata);
      update_limits(now);
      execute_commands();
      admit_batches(now);
    }
    const MonotonicTime seal_time = std::max(
        is_epoch_full() ? now
                        : pacer_.get_seal_time(has_open_content() || has_rejoin_content(), now),
        clock_.get_min_seal_time());
    if (now < seal_time) {
      next_seal_time = seal_time;
      break;
    }
    if (!seal_epoch(now)) break;
    if (get_end_offset() >= start_offset + kLargeBatchBytes) {
      next_seal_time = now;
      break;
    }
  }
  // Until then the positions are unknown, so a timeout could not be explained.
  if (is_ready() && get_held_bytes() > 0) {
    batches_.expire_batches(
        describe_limit(limits_.any_batch),
        [&](const BlockedBatch& batch) {
          return describe_limit(limits_, batch.cost, batch.adds_data);
        },
        now);
  }
  for (AddressedReply& reply : batches_.take_replies()) send_reply(std::move(reply));
  return next_seal_time;
}

void Leader::record_closed_epochs(MonotonicTime now) {
  pacer_.record_close(progress.get_closed_epoch(), now);
  recorded_closed_index_ = std::max(recorded_closed_index_, history.get_first_index());
  for (; recorded_closed_index_ < history.get_last_index(); ++recorded_closed_index_) {
    const EpochRecord& record = history.get_record(recorded_closed_index_ + 1);
    if (record.position.epoch > progress.get_closed_epoch()) return;
    counters.close_latency.record_duration(now - record.commit_time);
  }
}

void Leader::update_follower_windows(MonotonicTime now) {
  if (now < next_window_time_) return;
  next_window_time_ = now + kLimitInterval;
  if (now - commit_time_ >= kMaxCommitStall) return raft.get_replicator().set_windows({});
  raft.get_replicator().set_windows(compute_follower_windows(history.get_catalog().topology,
                                                             raft.get_log().get_voters(), progress,
                                                             context.server_id, now));
}

bool Leader::load_last_entry() {
  last_epoch_ = history.get_last_epoch();
  clock_.set_timestamp(history.get_state().timestamp);
  if (raft.get_log().get_last_index() > history.get_last_index()) {
    const auto stored = raft.get_log().find_entry(raft.get_log().get_last_index());
    if (!stored) return false;
    const Result<EpochEntry> entry = decode_from_string<EpochEntry>(stored->payload.get_view());
    if (!entry) {
      context.loop.stop_with_failure("sequencer: " + entry.get_error().message);
      return false;
    }
    last_epoch_ = entry->epoch;
    clock_.set_timestamp(entry->timestamp);
  }
  // The first entry holds the catalog, so that the log alone determines every later state.
  if (last_epoch_ == Epoch()) {
    open_.catalog = history.get_catalog();
    identities_.append_first_updates(*open_.catalog, context.loop, open_.metadata);
  }
  is_last_entry_loaded_ = true;
  return true;
}

std::uint64_t Leader::get_end_offset() const {
  return history.get_last_record().end_offset +
         raft.get_log().get_bytes_after(history.get_last_index()) + open_.byte_count;
}

std::uint64_t Leader::get_growth_bytes() const {
  return limits_.growth.end_offset - std::min(limits_.growth.end_offset, get_end_offset());
}

void Leader::update_limits(MonotonicTime now) {
  const bool is_throttled = get_end_offset() >= limits_.any_batch.end_offset;
  if (limit_time_ &&
      now < *limit_time_ + (is_throttled ? kThrottledLimitInterval : kLimitInterval)) {
    return;
  }
  limit_time_ = now;
  limits_ = throttle_.compute_limits(history, raft.get_log().get_voters(), progress,
                                     get_end_offset(), now);
  apply_leader_memory_limit(history.get_catalog().topology, progress, context.server_id, limits_);
  tuner_.set_spare_memory(find_min_spare_memory(history.get_catalog().topology, progress, now));
  batches_.unblock_streams(limits_.compute_room(get_end_offset()));
  if (batches_.has_blocked_stream()) {
    const auto& [cost, adds_data] = batches_.get_oldest_blocked_batch();
    last_throttle_.emplace(limits_.find_tightest(cost, adds_data), now);
  }
  batches_.set_throttle_reason(get_throttle_reason());
}

void Leader::admit_batches(MonotonicTime now) {
  batches_.check_batches();
  if (is_loading()) return;
  while (batches_.has_admissible_batch() && !is_epoch_full()) {
    if (get_end_offset() >= limits_.any_batch.end_offset) {
      last_throttle_.emplace(limits_.any_batch, now);
      return;
    }
    // The member's next iteration, within 10 ms, tries again.
    if (catch_up_pacer_.compute_admission_time(get_end_offset(), now) > now) return;
    std::optional<AdmittedBatch> batch =
        batches_.admit_batch(limits_.compute_room(get_end_offset()));
    if (!batch) return;
    throttle_.charge_batch(get_end_offset() - open_.byte_count, batch->cost, limits_);
    ++counters.admitted_batch_count;
    counters.hold_latency.record_duration(now - batch->arrival_time);
    if (open_.batches.empty()) open_.first_admission_time = now;
    open_.byte_count += kBatchHeaderBytes + batch->stream.size() + batch->records.size();
    open_.position_byte_count += count_position_bytes(batch->stream, batch->metadata);
    open_.broadcast_byte_count += kBroadcastWeight * count_node_record_bytes(batch->records);
    metadata_.admit_updates(batch->metadata);
    std::ranges::move(batch->metadata, std::back_inserter(open_.metadata));
    open_.requests.push_back({batch->origin, batch->stream, batch->skipped_count,
                              batch->replay_sums, open_.suppressions.add_batch(batch->records)});
    open_.batches.push_back(std::move(*batch));
  }
}

void Leader::admit_pages(EpochEntry& entry) {
  const auto admit_records = [&](std::string_view records) {
    const BatchCost cost = page_cost_estimator_.estimate_cost(records, catalog_);
    if (cost.disk_bytes > limits_.growth_costs.compute_room(get_end_offset()).disk_bytes)
      return false;
    throttle_.charge_batch(get_end_offset() - open_.byte_count, cost, limits_);
    return true;
  };
  backfill_.extend_entry(entry, *catalog_, get_growth_bytes() > 0, admit_records);
  tuner_.extend_entry(entry, *catalog_, get_growth_bytes() > 0, admit_records);
}

bool Leader::has_open_content() const { return !open_.requests.empty(); }

bool Leader::has_rejoin_content() const {
  return has_identity_update(open_.metadata) ||
         raft.get_replicator().needs_activation_entry(raft.is_recovering());
}

bool Leader::is_epoch_full() const {
  return open_.byte_count + open_.broadcast_byte_count >= kFullEpochBytes ||
         open_.position_byte_count >= kFullPositionSliceBytes ||
         open_.batches.size() >= kFullEpochBatchCount;
}

TimestampMs Leader::advance_time(const GroupTime& group, MonotonicTime now) {
  const TimeState previous = read_time_state(metadata_);
  const TimestampMs previous_timestamp = clock_.get_timestamp();
  // The catalog records the step of a confirmation, and only a ready leader can change it.
  const bool defers_step = !is_ready() && history.get_catalog().pending_gap_ms > 0;
  const TimestampMs timestamp =
      clock_.advance_timestamp(defers_step ? limit_group_time(group, previous_timestamp) : group,
                               open_.min_timestamp, now, previous);
  TimeState next = clock_.get_state();
  if (is_ready()) {
    if (auto catalog = adapt_catalog_to_time(get_open_catalog(), clock_.get_gap_ms(),
                                             timestamp - previous_timestamp))
      open_.catalog = std::move(catalog);
  }
  if (get_log_version() < kFourthClusterVersion) next = {.is_unconfirmed = next.is_unconfirmed};
  // Until the leader is ready, the metadata may lack entries of earlier terms.
  std::vector<MetadataUpdate> updates = make_time_updates(previous, next, is_ready());
  metadata_.admit_updates(updates);
  std::ranges::move(updates, std::back_inserter(open_.metadata));
  return timestamp;
}

// A raised cluster version applies once it is committed. Before the first entry is applied, the
// catalog is that of the configuration file, which does not know the cluster's version.
ClusterVersion Leader::get_log_version() const {
  return history.get_last_epoch() == Epoch() ? kFirstClusterVersion
                                             : history.get_catalog().cluster_version;
}

void Leader::adapt_catalog_to_records(MonotonicTime now) {
  if (open_.suppressions.has_suppressions() && !get_open_catalog().has_suppressions) {
    if (!open_.catalog) open_.catalog = *catalog_;
    open_.catalog->has_suppressions = true;
  }
  for (const AdmittedBatch& batch : open_.batches) {
    if (auto catalog = tuner_.get_index_selector().demote_conditional_indexes(get_open_catalog(),
                                                                              batch.records, now)) {
      open_.catalog = std::move(catalog);
    }
  }
}

bool Leader::seal_epoch(MonotonicTime now) {
  const std::optional<GroupTime> group_time = peers.compute_group_time(raft.get_log().get_voters());
  if (!group_time || sealed_.size() >= kMaxUncommittedEpochCount) return false;
  GRAPH_CHECK(raft.is_leader() && raft.get_term() == term_,
              "the leader of term {} seals an epoch in term {}", term_, raft.get_term());
  GRAPH_CHECK(is_ready() || !has_open_content(),
              "requests were admitted before entry {} was committed", first_index_);
  if (is_ready()) plan_changes(now);
  adapt_catalog_to_records(now);

  const Epoch closed_epoch = progress.get_closed_epoch();
  GRAPH_CHECK(closed_epoch <= history.get_last_epoch() && history.get_last_epoch() <= last_epoch_,
              "the closed epoch is {}, the committed epoch {} and the sealed epoch {}",
              closed_epoch, history.get_last_epoch(), last_epoch_);
  const TimestampMs closed_time = history.get_record(history.find_index(closed_epoch)).timestamp;
  // Gateways read the epoch whose close the log records, so it outlives the record of the next one.
  const Epoch horizon = std::min(history.find_epoch_at_time(closed_time - settings.retention_ms),
                                 history.get_state().closed_epoch);
  last_epoch_ = get_open_epoch();
  const TimestampMs timestamp = advance_time(*group_time, now);
  if (open_.catalog) {
    open_.catalog->version = last_epoch_;
    catalog_ = std::make_shared<const Catalog>(*open_.catalog);
  }
  EpochEntry entry{last_epoch_,
                   timestamp,
                   closed_epoch,
                   horizon,
                   std::move(open_.catalog),
                   std::move(open_.metadata)};
  for (const AdmittedBatch& batch : open_.batches) {
    entry.batches.push_back(
        {batch.stream, batch.kind, batch.last_position, batch.records, batch.restored_state});
  }
  if (is_ready()) admit_pages(entry);
  std::string payload;
  payload.reserve(open_.byte_count + 2 * kBatchHeaderBytes);
  ByteWriter writer(payload);
  entry.encode(writer, get_log_version());

  pacer_.record_seal(last_epoch_, has_open_content(), now);
  const raft::LogIndex index =
      raft.append_entry(raft::SharedBytes(std::move(payload)), std::move(open_.voters));
  GRAPH_CHECK(sealed_.empty() || sealed_.back().index + 1 == index,
              "entry {} does not follow the sealed entry {}", index, sealed_.back().index);
  sealed_.push_back({index, last_epoch_, std::move(open_.requests), now});
  if (!open_.batches.empty())
    counters.seal_latency.record_duration(now - open_.first_admission_time);
  open_ = {};
  return true;
}

void Leader::answer_probes() {
  for (; !probes_.empty(); probes_.pop_front()) {
    const WaitingProbe& probe = probes_.front();
    if (probe.index > history.get_last_index() || !raft.is_round_confirmed(probe.round)) return;
    const Epoch committed_epoch =
        history.get_record(std::max(probe.index, history.get_first_index())).position.epoch;
    send_to_gateway(context.messenger, probe.origin.route,
                    FreshnessReply{probe.origin.request_id, committed_epoch,
                                   progress.get_closed_epoch(), get_hint()});
  }
}

void Leader::send_reply(AddressedReply reply) {
  GRAPH_CHECK(reply.reply.error.has_value() == (reply.reply.outcome == SubmitOutcome::kRefused),
              "the outcome and the error of request {} disagree", reply.reply.request_id);
  GRAPH_CHECK(reply.reply.epoch <= history.get_last_epoch(),
              "a reply names epoch {}, but the committed epoch is {}", reply.reply.epoch,
              history.get_last_epoch());
  if (const std::optional<Error>& error = reply.reply.error) {
    if (error->code == ErrorCode::kThrottled) ++counters.throttled_batch_count;
    if (error->code == ErrorCode::kSequenceConflict) ++counters.conflicting_batch_count;
  }
  reply.reply.hint = get_hint();
  command_replies_.record_reply(reply.route.gateway, reply.reply);
  send_to_gateway(context.messenger, reply.route, std::move(reply.reply));
}

void Leader::redirect_requests(const LeaderHint& hint) {
  std::vector<RequestOrigin> origins;
  for (const SealedEpoch& epoch : sealed_) {
    for (const WaitingRequest& request : epoch.requests) origins.push_back(request.origin);
  }
  for (const WaitingRequest& request : open_.requests) origins.push_back(request.origin);
  for (const WaitingCommand& command : commands_) origins.push_back(command.origin);
  for (const RequestOrigin& origin : batches_.list_held_requests()) origins.push_back(origin);
  for (const RequestOrigin& origin : origins) {
    send_to_gateway(context.messenger, origin.route,
                    SubmitReply{.request_id = origin.request_id, .hint = hint});
  }
  for (const WaitingProbe& probe : probes_) {
    send_to_gateway(context.messenger, probe.origin.route,
                    FreshnessReply{.probe_id = probe.origin.request_id, .hint = hint});
  }
}

std::string Leader::get_throttle_reason() const {
  if (!last_throttle_ || context.loop.get_time() - last_throttle_->second > kThrottleReportTime) {
    return "";
  }
  return describe_limit(last_throttle_->first);
}

}  // namespace epochgraph
