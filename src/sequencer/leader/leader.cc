#include "sequencer/leader/leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "sequencer/admission/resource_limits.h"
#include "sequencer/clock/relative_deadlines.h"

namespace epochgraph {
namespace {

constexpr std::size_t kLargeBatchBytes = std::size_t{8} << 20;
constexpr Duration kLimitInterval = 20ms;
constexpr Duration kThrottledLimitInterval = 1ms;
constexpr Duration kThrottleReportTime = 1s;
// Bounds the elections if the leadership itself takes the memory.
constexpr Duration kMinTenureBeforeHandover = 10s;
// Without a commit for this long, a follower that is short of memory may be needed for one.
constexpr Duration kMaxCommitStall = 3s;
// A longer interval between two epochs is an outage, such as a pause of the leader.
constexpr Duration kMaxSealInterval = 1s;
// A running member's next PeerUpdate arrives within this time after an election.
constexpr Duration kUnknownClockTimeout = 1s;
constexpr std::size_t kMaxWaitingCommandCount = 4096;
constexpr std::size_t kMaxUncommittedEpochCount = 4096;

}  // namespace

Leader::Leader(const LeaderDependencies& dependencies)
    : LeaderDependencies(dependencies),
      term_(raft.get_term()),
      first_index_(raft.get_replicator().get_first_index()),
      tail_(history.get_state()),
      batches_(history.get_state(), settings, tail_.metadata,
               {context.memory, MemoryConsumer::kLeaderBatches}),
      throttle_(settings),
      pacer_(settings),
      catch_up_pacer_(settings, history),
      memory_checker_(dependencies, tail_),
      commands_(dependencies, tail_, batches_, memory_checker_, [this] { return check_growth(); }),
      planner_(dependencies, tail_, memory_checker_),
      probes_(dependencies, tail_, first_index_) {
  for (const ServerDescriptor& server : history.get_catalog().topology.servers) {
    if (server.is_gateway)
      context.messenger.send_message(server.id, LeaderAnnouncement{get_hint()});
  }
}

void Leader::handle_batch(const GatewayRoute& route, SubmitBatch batch) {
  record_arrival(batch);
  const RequestOrigin origin{route, batch.request_id};
  if (batch.validation.value && !batch.validation.value->requests.empty()) {
    const Status status = requests_.add_batch(origin, std::move(batch), context.loop.get_time());
    if (!status) send_reply(make_refusal(origin, status.get_error()));
    return;
  }
  const Status status = tail_.check_record_times(batch.records, history.get_catalog().schema);
  if (!status) return send_reply(make_refusal(origin, status.get_error()));
  has_received_large_batch_ = has_received_large_batch_ || batch.records.size() >= kLargeBatchBytes;
  Status catalog_status =
      is_ready() ? memory_checker_.check_split_deletes(batch.records, get_growth_bytes() == 0)
                 : Status();
  if (catalog_status && is_ready() && batches_.get_position(batch.stream) == 0)
    catalog_status = memory_checker_.check_new_stream_memory();
  batches_.add_batch(route, std::move(batch), context.loop.get_time(), catalog_status);
}

void Leader::handle_command(const GatewayRoute& route, SubmitCommand command) {
  const RequestOrigin origin{route, command.request_id};
  if (auto reply = command_replies_.add_command(route.gateway, command.request_id))
    return send_reply({route, *std::move(reply)});
  if (commands_.get_waiting_commands().size() + tail_.open.requests.size() >=
      kMaxWaitingCommandCount + tail_.open.batches.size()) {
    send_reply(make_refusal(origin, make_error(ErrorCode::kThrottled, "{} commands are waiting",
                                               kMaxWaitingCommandCount)));
    return;
  }
  commands_.add_command({origin, std::move(command.command), std::move(command.condition)});
}

void Leader::handle_statistics(ServerId server, const ReplicaStatistics& statistics) {
  planner_.handle_statistics(statistics);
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
  tail_.metadata.handle_commit(history.get_last_record().metadata);
  if (history.get_last_index() == first_index_) {
    tail_.catalog = state.catalog;
    if (state.catalog->cluster_version < kThirdClusterVersion) raise_stored_version();
  }
  if (history.get_last_index() == first_index_ || state.catalog->version == state.position.epoch) {
    pacer_.set_topology(state.catalog->topology);
  }
  if (tail_.sealed.empty() || tail_.sealed.front().index > history.get_last_index()) return;
  GRAPH_CHECK(tail_.sealed.front().index == history.get_last_index() &&
                  tail_.sealed.front().epoch == state.position.epoch,
              "epoch {} was sealed as entry {}, but entry {} is epoch {}",
              tail_.sealed.front().epoch, tail_.sealed.front().index, history.get_last_index(),
              state.position.epoch);
  for (WaitingRequest& request : tail_.sealed.front().requests) {
    SubmitReply reply{.request_id = request.origin.request_id,
                      .outcome = SubmitOutcome::kAccepted,
                      .epoch = state.position.epoch,
                      .position = state.get_stream(request.stream).get_position(),
                      .skipped_count = request.skipped_count};
    BatchDetails details{request.replay_sums};
    if (state.catalog->has_suppressions && !request.stream.empty())
      details.suppression = {{state.timestamp, state.catalog->confirmed_gap_ms},
                             std::move(request.suppressed_indexes)};
    if (request.has_request_outcomes)
      details.request_outcomes = requests_.take_outcomes(request.origin);
    if (details.replay_sums || details.suppression || request.has_request_outcomes)
      reply.details.value = std::move(details);
    send_reply({request.origin.route, std::move(reply)});
  }
  counters.commit_latency.record_duration(commit_time_ - tail_.sealed.front().seal_time);
  tail_.sealed.pop_front();
}

void Leader::raise_stored_version() {
  spdlog::info("raising the cluster version from {} to {}", tail_.catalog->cluster_version,
               kThirdClusterVersion);
  tail_.edit_catalog().cluster_version = kThirdClusterVersion;
  ready_index_ = raft.get_log().get_last_index() + 1;
  probes_.raise_min_index(ready_index_);
}

std::optional<MonotonicTime> Leader::run_pending_work() {
  const MonotonicTime now = context.loop.get_time();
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
                                 tail_.open.metadata);
      update_limits(now);
      if (divided_batch_ && is_command_awaiting_backfill())
        add_backfill_part(BackfillLimiter::kUnlimitedBytes, now);
      commands_.execute_commands([this](AddressedReply reply) { send_reply(std::move(reply)); });
      admit_batches(now);
      if (get_log_version() >= kFourthClusterVersion && !tail_.is_epoch_full() &&
          pacer_.is_close_record_due(has_open_content(), now)) {
        append_close_record();
      }
    }
    const MonotonicTime seal_time =
        std::max(tail_.is_epoch_full()
                     ? now
                     : pacer_.get_seal_time(has_open_content() || has_rejoin_content(), now),
                 tail_.clock.get_min_seal_time());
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
  expire_requests(now);
  for (AddressedReply& reply : batches_.take_replies()) send_reply(std::move(reply));
  return next_seal_time;
}

void Leader::answer_probes() {
  if (context.loop.get_time() < time_expiry_) probes_.answer_probes(get_hint());
}

void Leader::record_closed_epochs(MonotonicTime now) {
  pacer_.record_close(progress.get_closed_epoch(), now);
  backfill_limiter_.record_close(progress.get_closed_epoch(), pacer_.get_interval(), now);
  recorded_closed_index_ = std::max(recorded_closed_index_, history.get_first_index());
  for (; recorded_closed_index_ < history.get_last_index(); ++recorded_closed_index_) {
    const EpochRecord& record = history.get_record(recorded_closed_index_ + 1);
    if (record.position.epoch > progress.get_closed_epoch()) return;
    if (!record.is_close_record) counters.close_latency.record_duration(now - record.commit_time);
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
  tail_.last_epoch = history.get_last_epoch();
  tail_.clock.set_timestamp(history.get_state().timestamp);
  if (raft.get_log().get_last_index() > history.get_last_index()) {
    const auto stored = raft.get_log().find_entry(raft.get_log().get_last_index());
    if (!stored) return false;
    const Result<EpochEntry> entry = decode_from_string<EpochEntry>(stored->payload.get_view());
    if (!entry) {
      context.loop.stop_with_failure("sequencer: " + entry.get_error().message);
      return false;
    }
    tail_.last_epoch = entry->epoch;
    tail_.clock.set_timestamp(entry->timestamp);
  }
  // The first entry holds the catalog, so that the log alone determines every later state.
  if (tail_.last_epoch == Epoch()) {
    tail_.open.catalog = history.get_catalog();
    identities_.append_first_updates(*tail_.open.catalog, context.loop, tail_.open.metadata);
  }
  is_last_entry_loaded_ = true;
  return true;
}

std::uint64_t Leader::get_end_offset() const {
  return history.get_end_offset() + raft.get_log().get_bytes_after(history.get_last_index()) +
         tail_.open.byte_count;
}

std::uint64_t Leader::get_growth_bytes() const {
  return limits_.growth.end_offset - std::min(limits_.growth.end_offset, get_end_offset());
}

Status Leader::check_growth() {
  if (get_growth_bytes() > 0) return {};
  last_throttle_.emplace(limits_.growth, context.loop.get_time());
  return make_error(ErrorCode::kThrottled, "{}", describe_limit(limits_.growth));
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
  planner_.set_spare_memory(find_min_spare_memory(history.get_catalog().topology, progress, now));
  batches_.unblock_streams(compute_room());
  if (batches_.has_blocked_stream()) {
    const auto& [cost, adds_data] = batches_.get_oldest_blocked_batch();
    last_throttle_.emplace(limits_.find_tightest(cost, adds_data), now);
  }
  batches_.set_throttle_reason(get_throttle_reason());
}

void Leader::admit_pages(EpochEntry& entry) {
  const auto admit_records = [&](std::string_view records) {
    const BatchCost cost = page_cost_estimator_.estimate_cost(records, tail_.catalog);
    if (cost.disk_bytes > limits_.growth_costs.compute_room(get_end_offset()).disk_bytes)
      return false;
    throttle_.charge_batch(get_end_offset() - tail_.open.byte_count, cost, limits_);
    return true;
  };
  planner_.extend_entry(entry, [this] { return get_growth_bytes() > 0; }, admit_records);
}

bool Leader::has_open_content() const {
  return !tail_.open.requests.empty() || !tail_.open.batches.empty();
}

bool Leader::has_rejoin_content() const {
  return has_identity_update(tail_.open.metadata) ||
         raft.get_replicator().needs_activation_entry(raft.is_recovering());
}

TimestampMs Leader::advance_time(const GroupTime& group, MonotonicTime now) {
  const TimeState previous = read_time_state(tail_.metadata);
  const TimestampMs previous_timestamp = tail_.clock.get_timestamp();
  // The catalog records the step of a confirmation, and only a ready leader can change it.
  const bool defers_step = !is_ready() && history.get_catalog().pending_gap_ms > 0;
  const TimestampMs timestamp = tail_.clock.advance_timestamp(
      defers_step ? limit_group_time(group, previous_timestamp) : group, tail_.open.min_timestamp,
      now, previous);
  TimeState next = tail_.clock.get_state();
  if (is_ready()) {
    if (auto catalog = adapt_catalog_to_time(tail_.get_open_catalog(), tail_.clock.get_gap_ms(),
                                             timestamp - previous_timestamp))
      tail_.open.catalog = std::move(catalog);
  }
  if (get_log_version() < kFourthClusterVersion) next = {.is_unconfirmed = next.is_unconfirmed};
  // Until the leader is ready, the metadata may lack entries of earlier terms.
  tail_.add_metadata(make_time_updates(previous, next, is_ready()));
  return timestamp;
}

// A raised cluster version applies once it is committed. Before the first entry is applied, the
// catalog is that of the configuration file, which does not know the cluster's version.
ClusterVersion Leader::get_log_version() const {
  return history.get_last_epoch() == Epoch() ? kFirstClusterVersion
                                             : history.get_catalog().cluster_version;
}

bool Leader::seal_epoch(MonotonicTime now) {
  const std::optional<GroupTime> group_time = peers.compute_group_time(raft.get_log().get_voters());
  if (!group_time || tail_.sealed.size() >= kMaxUncommittedEpochCount) return false;
  // Without a verified clock the wall clocks decide, but the unknown one may have measured the
  // time.
  if (!group_time->latest_time && group_time->has_unknown_clock &&
      tail_.clock.get_timestamp() != 0 && now < start_time_ + kUnknownClockTimeout) {
    return false;
  }
  GRAPH_CHECK(raft.is_leader() && raft.get_term() == term_,
              "the leader of term {} seals an epoch in term {}", term_, raft.get_term());
  GRAPH_CHECK(is_ready() || !has_open_content(),
              "requests were admitted before entry {} was committed", ready_index_);
  if (is_ready()) planner_.plan_epoch(now);

  const Epoch closed_epoch = progress.get_closed_epoch();
  GRAPH_CHECK(
      closed_epoch <= history.get_last_epoch() && history.get_last_epoch() <= tail_.last_epoch,
      "the closed epoch is {}, the committed epoch {} and the sealed epoch {}", closed_epoch,
      history.get_last_epoch(), tail_.last_epoch);
  const TimestampMs closed_time = history.get_record(history.find_index(closed_epoch)).timestamp;
  // Gateways read the epoch whose close the log records, so it outlives the record of the next one.
  const Epoch horizon = std::min(history.find_epoch_at_time(closed_time - settings.retention_ms),
                                 history.get_state().closed_epoch);
  tail_.last_epoch = tail_.get_open_epoch();
  const TimestampMs previous_timestamp = tail_.clock.get_timestamp();
  const TimestampMs timestamp = advance_time(*group_time, now);
  if (tail_.open.catalog) {
    tail_.open.catalog->version = tail_.last_epoch;
    tail_.catalog = std::make_shared<const Catalog>(*tail_.open.catalog);
  }
  EpochEntry entry{tail_.last_epoch,
                   timestamp,
                   closed_epoch,
                   horizon,
                   std::move(tail_.open.catalog),
                   std::move(tail_.open.metadata)};
  for (const AdmittedBatch& batch : tail_.open.batches) {
    entry.batches.push_back(
        {batch.stream, batch.kind, batch.last_position, batch.records, batch.restored_state});
  }
  if (is_ready()) admit_pages(entry);
  entry.surcharge = throttle_.take_epoch_surcharge();
  if (is_ready()) requests_.move_ids_to(entry);
  std::string payload;
  payload.reserve(tail_.open.byte_count + 2 * kBatchHeaderBytes);
  ByteWriter writer(payload);
  entry.encode(writer, get_log_version());

  pacer_.record_seal(tail_.last_epoch, has_open_content(), now);
  if (has_open_content())
    backfill_limiter_.record_seal(tail_.last_epoch, has_waiting_backfill(), now);
  const raft::LogIndex index =
      raft.append_entry(raft::SharedBytes(std::move(payload)), std::move(tail_.open.voters));
  GRAPH_CHECK(tail_.sealed.empty() || tail_.sealed.back().index < index,
              "entry {} does not follow the sealed entry {}", index, tail_.sealed.back().index);
  tail_.sealed.push_back({index, tail_.last_epoch, std::move(tail_.open.requests), now});
  if (now >= time_expiry_ || timestamp - previous_timestamp > kMaxSealInterval / 1ms)
    probes_.raise_min_index(std::max(index, ready_index_));
  // A leader that is not ready may not know the cluster version, and then logs no time offset.
  const bool may_lack_offset = !is_ready() && tail_.clock.get_state().is_unconfirmed;
  time_expiry_ = may_lack_offset ? now : now + kMaxSealInterval;
  if (!tail_.open.batches.empty())
    counters.seal_latency.record_duration(now - tail_.open.first_admission_time);
  tail_.open = {};
  return true;
}

void Leader::append_close_record() {
  std::string payload;
  ByteWriter writer(payload);
  EpochEntry{tail_.last_epoch, tail_.clock.get_timestamp(), progress.get_closed_epoch()}.encode(
      writer, get_log_version());
  // Gateways follow the leader's feed, so the other members need not learn of the commit at once.
  raft.get_replicator().defer_commit_notice(
      raft.append_entry(raft::SharedBytes(std::move(payload))));
  pacer_.mark_close_recorded();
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
  for (const SealedEpoch& epoch : tail_.sealed) {
    for (const WaitingRequest& request : epoch.requests) origins.push_back(request.origin);
  }
  for (const WaitingRequest& request : tail_.open.requests) origins.push_back(request.origin);
  if (divided_batch_) origins.push_back(divided_batch_->get_batch().origin);
  for (const auto& command : commands_.get_waiting_commands()) origins.push_back(command.origin);
  for (const RequestOrigin& origin : batches_.list_held_requests()) origins.push_back(origin);
  for (const RequestOrigin& origin : requests_.list_held_requests()) origins.push_back(origin);
  for (const RequestOrigin& origin : origins) {
    send_to_gateway(context.messenger, origin.route,
                    SubmitReply{.request_id = origin.request_id, .hint = hint});
  }
  probes_.redirect_probes(hint);
}

std::string Leader::get_throttle_reason() const {
  if (!last_throttle_ || context.loop.get_time() - last_throttle_->second > kThrottleReportTime) {
    return "";
  }
  return describe_limit(last_throttle_->first);
}

}  // namespace epochgraph
