#include "sequencer/sequencer_member.h"

#include <spdlog/spdlog.h>

#include "rpc/metadata/unconfirmed_time.h"
#include "sequencer/admission/relay_limits.h"
#include "sequencer/admission/resource_limits.h"
#include "sequencer/sequencer_disk.h"

namespace epochgraph {
namespace {

constexpr Duration kTickInterval = 10ms;
constexpr Duration kMaxHealthyWriteTime = 3s;
constexpr Duration kHealthInterval = 50ms;
constexpr Duration kTrimInterval = 2 * kMaxReportInterval;
// About 2 ms of hashing. More is left to the next iteration.
constexpr std::uint64_t kMaxAppliedBytes = std::uint64_t{8} << 20;

template <typename Submission>
SubmitReply make_redirect(const Submission& submission, const LeaderHint& hint) {
  return {.request_id = submission.request_id, .hint = hint};
}

FreshnessReply make_redirect(const FreshnessProbe& probe, const LeaderHint& hint) {
  return {.probe_id = probe.probe_id, .hint = hint};
}

template <typename Reply>
void register_reply_forwarder(Messenger& messenger) {
  messenger.register_handler<RelayedReply<Reply>>(
      [&messenger](ServerId, const RelayedReply<Reply>& relayed) {
        messenger.send_message(relayed.gateway, relayed.reply);
      });
}

}  // namespace

template <typename Message, typename Handler>
void SequencerMember::register_handler(Handler handler) {
  context_.messenger.register_handler<Message>([this, handler](ServerId sender, Message&& message) {
    handler(sender, message);
    schedule_iteration();
  });
}

SequencerMember::SequencerMember(const ServerContext& context, const SequencerSettings& settings,
                                 std::unique_ptr<LogStore> store, raft::StoredState stored_state,
                                 ReplicatedState state, LogBinding* binding)
    : context_(context),
      settings_(settings),
      binding_(binding),
      driver_(context, settings, std::move(store), std::move(stored_state),
              [this] { schedule_iteration(); }),
      raft_(driver_.get_member()),
      // Erasure waits for a trim point.
      history_(std::min<std::int64_t>(settings.snapshot_interval_ms,
                                      settings.erasure.get_retirement_interval() / 8 / 1ms),
               settings.max_log_bytes / 16 + 1),
      progress_(history_, context.loop.get_time()),
      clock_(context),
      peers_(context, history_, progress_, clock_),
      slice_cache_(context.loop, raft_.get_log(), history_, [this] { schedule_iteration(); }),
      slice_feed_(context, history_, slice_cache_, settings, counters_.delivery_latency),
      gateway_feed_(context, history_, [this] { schedule_iteration(); }),
      trimmer_(settings, driver_, history_, progress_, history_files_, get_sequencer_disk(context)),
      next_health_time_(context.loop.get_time()),
      next_trim_time_(context.loop.get_time()) {
  history_.reset_to(raft_.get_log().get_base().index, std::move(state), context.loop.get_time());
  history_files_.load_files();
  adopt_catalog();
  configure_group();
  register_handler<PeerUpdate>([this](ServerId sender, PeerUpdate& update) {
    if (may_receive_foreign_epochs()) {
      update.closed_epoch = Epoch();
      update.reports.clear();
    }
    if (update.ancestry.value && !update.ancestry.value->predecessors.empty())
      raft_.record_ancestry(sender, *update.ancestry.value);
    peers_.handle_update(sender, std::move(update));
  });
  register_handler<VersionReply>([this](ServerId server, const VersionReply& reply) {
    if (Leader* leader = update_leader()) leader->get_planner().handle_version(server, reply);
  });
  register_storage_handlers();
  register_gateway_handlers();
  context_.messenger.register_connection_loss_handler([this](ServerId peer) {
    slice_feed_.remove_server(peer);
    gateway_feed_.remove_subscription(peer);
    if (leader_) leader_->handle_connection_loss(peer);
  });
  schedule_iteration();
}

void SequencerMember::register_storage_handlers() {
  const auto send_to_voters = [this](const auto& message) {
    for (const ServerId voter : raft_.get_log().get_voters()) {
      if (voter != context_.server_id) context_.messenger.send_message(voter, message);
    }
  };
  register_handler<Subscribe>([=, this](ServerId server, Subscribe& request) {
    campaign_guard_.record_subscription(server, request.after, context_.loop.get_time());
    if (campaign_guard_.should_forward_reports())
      send_to_voters(ForwardedPosition{server, request.after});
    if (!campaign_guard_.should_ignore(request))
      slice_feed_.add_subscription(server, std::move(request));
  });
  register_handler<Unsubscribe>([this](ServerId server, const Unsubscribe& request) {
    slice_feed_.remove_subscription(server, request.subscription_id);
  });
  register_handler<ProgressReport>([=, this](ServerId server, ProgressReport& report) {
    campaign_guard_.record_report(server, report, context_.loop.get_time());
    if (campaign_guard_.should_forward_reports()) send_to_voters(ForwardedProgress{server, report});
    slice_feed_.record_consumption(server, report.subscriptions);
    if (const std::optional<DirectRoute>& route = report.direct_route.value;
        route && !slice_feed_.has_subscription(server)) {
      // The server's own member forwards its reports to the others.
      if (history_.contains_position(route->position))
        progress_.record_report(make_storage_report(server, report), context_.loop.get_time());
    } else if (!slice_feed_.is_ahead(server)) {
      peers_.handle_report(make_storage_report(server, report));
    }
  });
  register_handler<ForwardedPosition>(
      [=, this](ServerId sender, const ForwardedPosition& forwarded) {
        if (raft_.get_leader()) return;
        if (sender == forwarded.server && campaign_guard_.should_forward_reports())
          send_to_voters(forwarded);
        campaign_guard_.record_subscription(forwarded.server, forwarded.position,
                                            context_.loop.get_time());
      });
  register_handler<ForwardedProgress>([this](ServerId, const ForwardedProgress& forwarded) {
    campaign_guard_.record_report(forwarded.server, forwarded.report, context_.loop.get_time());
  });
  register_handler<ReplicaStatistics>([this](ServerId server, ReplicaStatistics& statistics) {
    forward_statistics(server, std::move(statistics));
  });
  register_handler<CapacityReport>([this](ServerId server, CapacityReport& report) {
    CapacityTable& capacities = progress_.get_capacities();
    if (raft_.is_leader() && !report.is_sequencer && report.file_system_id != 0) {
      const Catalog& catalog = history_.get_catalog();
      NeighborClaims claims =
          capacities.sum_neighbor_claims(catalog.topology, server, report.file_system_id);
      if (catalog.cluster_version >= kFifthClusterVersion) {
        claims.disk_amplification.value =
            capacities.estimate_disk_amplification(catalog.topology, server, report.file_system_id);
      }
      context_.messenger.send_message(server, claims);
    }
    capacities.record_report(server, std::move(report));
  });
  register_handler<CopyOrigins>([this](ServerId server, const CopyOrigins& copies) {
    if (Leader* leader = update_leader()) leader->handle_copy_origins(server, copies);
  });
  register_handler<IndexPage>([this](ServerId, IndexPage& page) {
    if (Leader* leader = update_leader()) leader->get_planner().handle_index_page(std::move(page));
  });
  register_handler<EdgePageReply>([this](ServerId, EdgePageReply& reply) {
    if (Leader* leader = update_leader()) leader->get_planner().handle_edge_page(std::move(reply));
  });
  register_handler<HubStatistics>([this](ServerId, const HubStatistics& statistics) {
    if (Leader* leader = update_leader()) leader->get_planner().handle_hub_statistics(statistics);
  });
  register_handler<ForwardedStatistics>([this](ServerId, const ForwardedStatistics& forwarded) {
    if (Leader* leader = update_leader()) {
      leader->handle_statistics(forwarded.server, forwarded.statistics);
    }
  });
}

void SequencerMember::forward_statistics(ServerId server, ReplicaStatistics statistics) {
  if (const std::optional<ServerId> leader = raft_.get_leader()) {
    context_.messenger.send_message(*leader, ForwardedStatistics{server, std::move(statistics)});
  }
}

template <typename Request>
void SequencerMember::forward_to_leader(ServerId leader, const RelayedRequest<Request>& relayed) {
  // A probe is small and has its own channel, so batches do not raise the gateway's ages.
  if constexpr (!std::is_same_v<Request, FreshnessProbe>) {
    std::size_t byte_count = 0;
    if constexpr (std::is_same_v<Request, SubmitBatch>) byte_count = relayed.request.records.size();
    if (const Status status = check_relay_capacity(context_, leader, byte_count); !status) {
      const RequestOrigin origin{{relayed.gateway}, relayed.request.request_id};
      return context_.messenger.send_message(relayed.gateway,
                                             make_refusal(origin, status.get_error()).reply);
    }
  }
  context_.messenger.send_message(leader, relayed);
}

template <typename Request, typename Handler>
void SequencerMember::register_leader_request(Handler handler) {
  register_handler<Request>([=, this](ServerId gateway, Request& request) {
    if (Leader* leader = update_leader()) return handler(*leader, GatewayRoute{gateway}, request);
    context_.messenger.send_message(gateway, make_redirect(request, get_hint()));
  });
  register_handler<RelayedRequest<Request>>(
      [=, this](ServerId sender, RelayedRequest<Request>& relayed) {
        GatewayRoute route{relayed.gateway};
        if (sender != relayed.gateway) route.relay = sender;
        if (relayed.term == raft_.get_term()) {
          if (Leader* leader = update_leader()) return handler(*leader, route, relayed.request);
          const std::optional<ServerId> leader_id = raft_.get_leader();
          if (leader_id && leader_id != context_.server_id && !route.relay)
            return forward_to_leader(*leader_id, relayed);
        }
        send_to_gateway(context_.messenger, route, make_redirect(relayed.request, get_hint()));
      });
}

void SequencerMember::register_gateway_handlers() {
  register_leader_request<SubmitBatch>(
      [this](Leader& leader, const GatewayRoute& route, SubmitBatch& batch) {
        handover_.get_inbound_link().record_batch(batch.records.size());
        leader.handle_batch(route, std::move(batch));
      });
  register_handler<SubmissionMark>([this](ServerId gateway, const SubmissionMark& mark) {
    if (leader_) handover_.get_inbound_link().record_mark(gateway, mark, context_.loop.get_time());
  });
  register_leader_request<SubmitCommand>(
      [](Leader& leader, const GatewayRoute& route, SubmitCommand& command) {
        leader.handle_command(route, std::move(command));
      });
  register_leader_request<FreshnessProbe>(
      [this](Leader& leader, const GatewayRoute& route, const FreshnessProbe& probe) {
        if (probe.is_periodic.value != true) gateway_feed_.expedite_update(route.gateway);
        leader.handle_probe(route, probe);
      });
  register_reply_forwarder<SubmitReply>(context_.messenger);
  register_reply_forwarder<FreshnessReply>(context_.messenger);
  register_handler<FeedSubscribe>([this](ServerId gateway, const FeedSubscribe& request) {
    if (!may_receive_foreign_epochs()) progress_.record_closed_epoch(request.closed_epoch);
    gateway_feed_.add_subscription(gateway, request);
    next_health_time_ = context_.loop.get_time();
  });
  register_handler<StreamStateRequest>([this](ServerId gateway, const StreamStateRequest& request) {
    StreamStateReply reply{request.request_id};
    if (!is_installing_snapshot_)
      reply.page = stream_state_pager_.read_page(history_.get_state(), request.cursor);
    context_.messenger.send_message(gateway, reply);
  });
  register_handler<ClusterStatusRequest>(
      [this](ServerId gateway, const ClusterStatusRequest& request) {
        ClusterStatusReply reply = make_status();
        reply.request_id = request.request_id;
        context_.messenger.send_message(gateway, reply);
      });
}

bool SequencerMember::is_disk_stalled() const {
  const std::optional<MonotonicTime> start_time = raft_.get_write_start_time();
  return start_time && context_.loop.get_time() - *start_time >= kMaxHealthyWriteTime;
}

void SequencerMember::withdraw_candidacy() {
  raft_.advance_time(context_.loop.get_time());
  raft_.withdraw_candidacy();
  update_leader();
  schedule_wakeup(context_.loop.get_time());
}

void SequencerMember::schedule_iteration() {
  if (std::exchange(is_iteration_scheduled_, true)) return;
  context_.loop.defer_task([this] {
    is_iteration_scheduled_ = false;
    run_iteration();
  });
}

void SequencerMember::schedule_wakeup(MonotonicTime time) {
  if (wakeup_time_ && *wakeup_time_ <= time) return;
  context_.loop.cancel_timer(wakeup_timer_);
  wakeup_time_ = time;
  wakeup_timer_ =
      context_.loop.start_timer(std::max(time - context_.loop.get_time(), Duration()), [this] {
        wakeup_time_.reset();
        schedule_iteration();
      });
}

void SequencerMember::run_iteration() {
  // Each iteration computes the next due time, so a busy member needs no tick.
  context_.loop.cancel_timer(wakeup_timer_);
  wakeup_time_.reset();
  const MonotonicTime now = context_.loop.get_time();
  raft_.advance_time(now);
  campaign_guard_.update_restriction(now);
  const bool had_leader = raft_.get_leader().has_value();
  if (!had_leader) update_known_members();
  raft_.check_timeouts();
  if (had_leader && !raft_.get_leader()) campaign_guard_.update_restriction(now);
  update_leader();
  handover_.check_links(leader_.has_value());
  update_leader();
  if (const Status status = apply_committed_entries(now); !status) {
    context_.loop.stop_with_failure("sequencer: " + status.get_error().message);
    return;
  }
  update_log_binding(now);
  // Applying an entry may have superseded this incarnation.
  Leader* leader = update_leader();
  if (is_installing_snapshot_) {
    driver_.flush_output();
    return schedule_wakeup(now + kTickInterval);
  }
  progress_.advance_closed_epoch();
  clock_.update_offset(history_.get_state().timestamp, is_time_unconfirmed(),
                       history_.get_catalog().schema, peers_.estimate_measured_time());
  run_periodic_work(now);

  // After a restart, the voters of the log's end can be newer than the applied catalog.
  std::vector<ServerId> members = raft_.get_log().get_voters();
  members.insert(members.end(), sequencers_.begin(), sequencers_.end());
  MonotonicTime wakeup_time =
      std::min({now + kTickInterval, handover_.get_next_ping_time(),
                peers_.send_updates(members, raft_.get_leader(), raft_.is_recovering())});
  if (leader != nullptr && !raft_.is_handing_over()) {
    wakeup_time = std::min(wakeup_time, leader->run_pending_work().value_or(wakeup_time));
  }
  driver_.flush_output();
  slice_feed_.set_report_target(peers_.uses_direct_reports() ? raft_.get_leader() : std::nullopt);
  // Slices take several times the memory of their entries. The subscribers move to another member.
  if (!find_member_with_more_memory(raft_.get_log().get_voters(), progress_, context_.server_id,
                                    now)) {
    wakeup_time = std::min(wakeup_time, slice_feed_.send_epochs(progress_.get_closed_epoch()));
  }
  // Connections are flushed in the order of their first message, and there may be many gateways.
  update_gateways();
  maintain_caches();
  if (leader_)
    handover_.get_inbound_link().record_work(context_.loop.get_time() -
                                             context_.loop.get_iteration_time());
  schedule_wakeup(wakeup_time);
}

void SequencerMember::update_gateways() {
  Leader* leader = update_leader();
  if (has_caught_up_) {
    gateway_feed_.send_updates(progress_.get_closed_epoch(), get_hint(),
                               leader != nullptr && leader->is_save_pending() &&
                                   history_.get_catalog().cluster_version >= kFourthClusterVersion);
  }
  if (leader != nullptr) leader->answer_probes();
}

void SequencerMember::maintain_caches() {
  const std::uint64_t cache_bytes =
      compute_cache_bytes(settings_, context_.memory, headroom_.is_memory_short());
  slice_cache_.evict_slices(cache_bytes);
  // Reading an entry back takes more memory than keeping it until it is applied. The bound is the
  // largest window of a follower, since uncommitted entries have no other.
  const std::uint64_t unapplied_bytes = std::min(
      {raft_.get_log().get_bytes_after(history_.get_last_index()),
       context_.memory.get_limit_bytes() / 4, static_cast<std::uint64_t>(settings_.cache_bytes)});
  driver_.maintain_cache(cache_bytes, unapplied_bytes);
  headroom_.record_cached_bytes(raft_.get_log().get_cached_bytes() + slice_cache_.get_byte_count());
}

void SequencerMember::run_periodic_work(MonotonicTime now) {
  if (now >= next_health_time_ && gateway_feed_.has_subscriptions()) {
    next_health_time_ = now + kHealthInterval;
    gateway_feed_.set_health(progress_.compute_health(now));
  }
  if (now >= next_trim_time_) {
    next_trim_time_ = now + kTrimInterval;
    trimmer_.trim_log(now);
  }
}

Leader* SequencerMember::update_leader() {
  if (leader_ && (!raft_.is_leader() || leader_->get_term() != raft_.get_term())) {
    spdlog::info("stepping down as the leader of term {}, because {}", leader_->get_term(),
                 raft_.get_resignation_reason());
    leader_->redirect_requests(get_hint());
    leader_.reset();
  }
  if (!leader_ && raft_.is_leader() && !is_installing_snapshot_) {
    spdlog::info("elected leader of term {}", raft_.get_term());
    ++counters_.won_election_count;
    handover_.begin_term();
    leader_.emplace(LeaderDependencies{context_, settings_, raft_, history_, progress_, peers_,
                                       headroom_.get_location_votes(), counters_});
  }
  return leader_ ? &*leader_ : nullptr;
}

void SequencerMember::install_snapshot() {
  driver_.decode_snapshot([this](raft::LogIndex index, ReplicatedState state) {
    // A later snapshot has arrived meanwhile.
    if (index != raft_.get_log().get_base().index) return;
    history_.reset_to(index, std::move(state), context_.loop.get_time());
    spdlog::info("installing the leader's snapshot of epoch {}", history_.get_last_epoch());
    ++counters_.installed_snapshot_count;
    adopt_catalog();
    adopt_identity_records();
    is_installing_snapshot_ = false;
  });
}

Status SequencerMember::apply_committed_entries(MonotonicTime now) {
  if (const auto& failure = raft_.get_failure()) return Error{ErrorCode::kDataLoss, *failure};
  if (raft_.take_installed_snapshot()) {
    is_installing_snapshot_ = true;
    history_.release_streams();
  }
  if (is_installing_snapshot_) {
    if (raft_.get_durable_index() > 0 && !driver_.is_decoding_snapshot()) install_snapshot();
    return {};
  }
  GRAPH_CHECK(history_.get_first_index() == raft_.get_log().get_base().index &&
                  history_.get_last_index() <= raft_.get_commit_index(),
              "the history has the entries {} to {}, and the log has committed {} to {}",
              history_.get_first_index(), history_.get_last_index(),
              raft_.get_log().get_base().index, raft_.get_commit_index());
  for (std::uint64_t byte_count = 0; history_.get_last_index() < raft_.get_commit_index();) {
    if (byte_count >= kMaxAppliedBytes) {
      schedule_wakeup(now);
      return {};
    }
    const auto entry = raft_.get_log().find_entry(history_.get_last_index() + 1);
    if (!entry) return {};
    RETURN_IF_ERROR(history_.apply_entry(entry->payload.get_view(), now));
    byte_count += entry->payload.get_size();
    headroom_.record_applied_bytes(entry->payload.get_size());
    counters_.committed_byte_count += entry->payload.get_size();
    adopt_catalog();
    if (leader_) leader_->handle_commit();
    if (has_identity_update(history_.get_last_record().metadata)) adopt_identity_records();
    report_applied_index();
  }
  if (!has_caught_up_ && !raft_.is_recovering() &&
      raft_.get_log().get_term(raft_.get_commit_index()) == raft_.get_term() &&
      raft_.get_leader()) {
    spdlog::info("rejoined the sequencer group at epoch {}", history_.get_last_epoch());
    has_caught_up_ = true;
    clock_.join_group(history_.get_state().timestamp, is_time_unconfirmed());
  }
  return {};
}

bool SequencerMember::is_time_unconfirmed() const {
  return history_.get_state().metadata.find_value(kUnconfirmedTimeKey) != nullptr;
}

void SequencerMember::adopt_catalog() {
  const CatalogPtr& catalog = history_.get_state().catalog;
  if (catalog == adopted_catalog_) return;
  adopted_catalog_ = catalog;
  for (const ServerDescriptor& server : catalog->topology.servers) {
    // The configuration file has the current address of each server that it lists.
    if (context_.initial_catalog->topology.find_server(server.id) == nullptr) {
      context_.messenger.get_network().set_peer_address(server.id, server.address);
    }
  }
  progress_.recompute_partitions(context_.loop.get_time());
  peers_.adopt_catalog();
  present_ancestry();
  slice_feed_.set_topology(catalog->topology);
  sequencers_ = catalog->topology.get_sequencers();
  raft_.set_learners(sequencers_);
  raft_.set_failure_domains(
      number_failure_domains(context_.initial_catalog->topology, catalog->topology));
}

}  // namespace epochgraph
