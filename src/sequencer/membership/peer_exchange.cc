#include "sequencer/membership/peer_exchange.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>
#include <utility>

namespace epochgraph {
namespace {

constexpr Duration kMaxUpdateInterval = 100ms;
// Reports are gathered for this long per server of the cluster: about 1 ms with 180 servers.
constexpr Duration kGatherTimePerServer = 5us;
constexpr Duration kFollowerReportInterval = 30ms;
// With more storage servers, the members gather the reports, so that the leader gets few messages.
constexpr std::int64_t kMaxDirectReporterCount = 64;
constexpr Duration kPeerTimeout = 1s;
// After a silence, the updates of this period may have waited in a buffer for all of the silence.
constexpr Duration kBacklogDuration = 300ms;
constexpr Duration kWarningInterval = 10s;
constexpr std::size_t kMaxQueuedBytes = std::size_t{64} << 20;

// An unverified clock stays so.
void raise_clock(PeerClock& clock, TimestampMs min_filtered_time, TimestampMs min_wall_time) {
  if (clock.filtered_time > kMinTimestampMs)
    clock.filtered_time = std::max(clock.filtered_time, min_filtered_time);
  clock.wall_time = std::max(clock.wall_time, min_wall_time);
}

}  // namespace

void PeerExchange::adopt_catalog() {
  const Catalog& catalog = history_.get_catalog();
  // The catalog of epoch 0 is the configuration file's, which does not know the cluster's version.
  uses_direct_reports_ =
      catalog.version != Epoch() && catalog.cluster_version >= kFourthClusterVersion &&
      std::ranges::count(catalog.topology.servers, true, &ServerDescriptor::is_storage) <=
          kMaxDirectReporterCount;
}

void PeerExchange::handle_report(StorageReport report) {
  if (!progress_.record_report(report, context_.loop.get_time())) return;
  for (ReportQueue* queue : {&leader_queue_, &broadcast_queue_}) {
    // A report supersedes its server's earlier ones, except for their headroom.
    std::erase_if(queue->reports, [&](const StorageReport& queued) {
      return queued.server == report.server && !queued.headroom;
    });
    queue->reports.push_back(report);
  }
}

void PeerExchange::handle_update(ServerId sender, PeerUpdate update) {
  const MonotonicTime now = context_.loop.get_time();
  const auto state = update.is_recovering ? ReplicaState::kRecovering : ReplicaState::kServing;
  if (!peers_.contains(sender) && find_server(sender) == nullptr && !update.address.empty()) {
    context_.messenger.get_network().set_peer_address(sender, update.address);
  }
  Peer peer{
      update.clock, now, {sender, state, update.committed_epoch}, history_.get_state().timestamp};
  if (const auto found = peers_.find(sender); found != peers_.end()) {
    const Peer& previous = found->second;
    peer.backlog_end_time = now - previous.receive_time >= kPeerTimeout ? now + kBacklogDuration
                                                                        : previous.backlog_end_time;
    if (now < peer.backlog_end_time) {
      const PeerClock estimate = *estimate_clock(sender);
      raise_clock(peer.clock, estimate.filtered_time, estimate.wall_time);
      peer.epoch_time =
          std::max(peer.epoch_time, previous.epoch_time + (now - previous.receive_time) / 1ms);
    }
  }
  peers_[sender] = std::move(peer);
  if (const std::optional<TimestampMs>& time = update.measured_time.value) {
    measured_offsets_ms_[sender] =
        std::clamp(*time, kMinTimestampMs, kMaxTimestampMs) - now.time_since_epoch() / 1ms;
  }
  progress_.record_closed_epoch(update.closed_epoch);
  for (StorageReport& report : update.reports) progress_.record_report(std::move(report), now);
}

MonotonicTime PeerExchange::send_updates(const std::vector<ServerId>& members,
                                         std::optional<ServerId> leader, bool is_recovering) {
  const MonotonicTime now = context_.loop.get_time();
  const Duration gather_time =
      kGatherTimePerServer * static_cast<int>(history_.get_catalog().topology.servers.size());
  const Duration follower_delay =
      uses_direct_reports_ ? kMaxUpdateInterval : kFollowerReportInterval;
  const Duration broadcast_delay = leader ? std::max(gather_time, follower_delay) : gather_time;
  MonotonicTime due_time =
      broadcast_queue_.send_time +
      (broadcast_queue_.reports.empty() ? kMaxUpdateInterval : broadcast_delay);
  if (now >= due_time) {
    std::set<ServerId> receivers(members.begin(), members.end());
    for (const auto& [id, peer] : peers_) {
      if (now - peer.receive_time < kPeerTimeout) receivers.insert(id);
    }
    send_reports(broadcast_queue_, receivers, is_recovering);
    due_time = now + kMaxUpdateInterval;
    if (!leader || receivers.contains(*leader)) leader_queue_.reports.clear();
  }
  if (!leader || leader_queue_.reports.empty()) return due_time;
  if (now < leader_queue_.send_time + gather_time)
    return std::min(due_time, leader_queue_.send_time + gather_time);
  send_reports(leader_queue_, {*leader}, is_recovering);
  return due_time;
}

void PeerExchange::send_reports(ReportQueue& queue, const std::set<ServerId>& receivers,
                                bool is_recovering) {
  queue.send_time = context_.loop.get_time();
  const ServerDescriptor* self = find_server(context_.server_id);
  PeerUpdate update{self != nullptr ? self->address : "",
                    *estimate_clock(context_.server_id),
                    is_recovering,
                    history_.get_last_epoch(),
                    progress_.get_closed_epoch(),
                    std::exchange(queue.reports, {}),
                    {ancestry_}};
  if (const Catalog& catalog = history_.get_catalog();
      catalog.version != Epoch() && catalog.cluster_version >= kFifthClusterVersion) {
    update.measured_time.value = clock_.get_measured_time();
    if (update.measured_time.value && !ancestry_) update.ancestry.value = raft::StartAncestry();
  }
  for (const ServerId peer : receivers) {
    if (peer != context_.server_id &&
        context_.messenger.get_network().get_queued_bytes(peer) < kMaxQueuedBytes) {
      context_.messenger.send_message(peer, update);
    }
  }
}

std::optional<PeerClock> PeerExchange::estimate_clock(ServerId member) const {
  if (member == context_.server_id) {
    return PeerClock{clock_.get_filtered_time(), clock_.get_wall_time(),
                     clock_.get_recent_step_ms()};
  }
  const auto found = peers_.find(member);
  if (found == peers_.end()) return std::nullopt;
  const std::int64_t elapsed_ms = (context_.loop.get_time() - found->second.receive_time) / 1ms;
  PeerClock clock = found->second.clock;
  for (TimestampMs* time : {&clock.filtered_time, &clock.wall_time}) {
    if (*time <= kMinTimestampMs) continue;
    // A silent member keeps time moving when another clock is behind. Its clock may have been
    // corrected since, so it never votes for a step.
    if (elapsed_ms * 1ms >= kPeerTimeout) *time = std::min(*time, found->second.epoch_time);
    *time = std::clamp(*time, kMinTimestampMs, kMaxTimestampMs - elapsed_ms) + elapsed_ms;
  }
  return clock;
}

std::optional<TimestampMs> PeerExchange::estimate_measured_time() const {
  if (measured_offsets_ms_.empty()) return std::nullopt;
  return std::ranges::max(measured_offsets_ms_ | std::views::values) +
         context_.loop.get_time().time_since_epoch() / 1ms;
}

ClockStatus PeerExchange::get_clock_status(ServerId member, TimestampMs epoch_time) const {
  if (member != context_.server_id && get_peer_status(member).state == ReplicaState::kDown)
    return {};
  const PeerClock clock = *estimate_clock(member);
  return {clock.wall_time - epoch_time, clock.recent_step_ms};
}

std::optional<GroupTime> PeerExchange::compute_group_time(
    const std::vector<ServerId>& voters) const {
  std::vector<TimestampMs> times;
  std::vector<TimestampMs> wall_times;
  std::vector<TimestampMs> running_wall_times;
  const auto is_down = [&](ServerId voter) {
    return voter != context_.server_id && get_peer_status(voter).state == ReplicaState::kDown;
  };
  const std::optional<TimestampMs> reference_time = clock_.get_reference_time();
  const bool is_minority_down = 2 * std::ranges::count_if(voters, is_down) < std::ssize(voters);
  for (const ServerId voter : voters) {
    std::optional<PeerClock> clock = estimate_clock(voter);
    if (!clock) continue;
    // The epoch time of its last update is old if the group had no leader then.
    if (reference_time && is_minority_down && is_down(voter))
      raise_clock(*clock, *reference_time, *reference_time);
    wall_times.push_back(clock->wall_time);
    if (!is_down(voter)) running_wall_times.push_back(clock->wall_time);
    if (clock->filtered_time > kMinTimestampMs) times.push_back(clock->filtered_time);
  }
  const std::size_t majority_index = voters.size() / 2;
  if (wall_times.size() <= majority_index) return std::nullopt;
  const bool has_unknown_clock = wall_times.size() < voters.size();
  // Like a silent voter, one that was never heard keeps time moving when another clock is behind.
  // It completes no majority of known or verified clocks.
  if (reference_time && times.size() > majority_index) {
    times.insert(times.end(), voters.size() - wall_times.size(), *reference_time);
    wall_times.resize(voters.size(), *reference_time);
  }
  std::ranges::sort(times, std::greater<>());
  std::ranges::sort(wall_times, std::greater<>());
  GroupTime group{.majority_wall_time = wall_times[majority_index],
                  .has_unknown_clock = has_unknown_clock};
  if (std::abs(clock_.get_wall_time() - group.majority_wall_time) <= kClockToleranceMs)
    group.step_age_ms = clock_.compute_step_age_ms();
  if (times.size() > majority_index) group.majority_time = times[majority_index];
  if (!times.empty()) group.latest_time = times.front();
  std::ranges::sort(running_wall_times, std::greater<>());
  const std::size_t down_count = voters.size() - running_wall_times.size();
  if (running_wall_times.size() > majority_index) {
    group.min_wall_time = running_wall_times[majority_index];
    group.max_wall_time = running_wall_times[majority_index - down_count];
  }
  // The vote of a member that is down advances with this member's monotonic clock, which may have
  // stood still. Without the vote of an unverified member, one slow clock can decide. In both cases
  // the result yields to a verified clock that a majority of the wall clocks confirms.
  if (group.majority_time && group.majority_wall_time - *group.majority_time > kMaxHealthySkewMs &&
      (down_count > 0 || times.size() < voters.size())) {
    const auto confirmed_time = std::ranges::find_if(times, [&](TimestampMs time) {
      return std::abs(time - group.majority_wall_time) <= kClockToleranceMs;
    });
    if (confirmed_time != times.end())
      group.majority_time = std::min(*confirmed_time, group.majority_wall_time);
  }
  if (group.majority_time || !may_be_late(voters, group.majority_wall_time)) return group;
  if (const MonotonicTime now = context_.loop.get_time(); now >= next_warning_time_) {
    next_warning_time_ = now + kWarningInterval;
    spdlog::warn(
        "no majority of the sequencers agrees on the time, so epochs wait; start the other "
        "sequencers or correct the clocks");
  }
  return std::nullopt;
}

bool PeerExchange::may_be_late(const std::vector<ServerId>& voters, TimestampMs wall_time) const {
  const auto may_be_ahead = [&](ServerId voter) {
    return (voter != context_.server_id && get_peer_status(voter).state == ReplicaState::kDown) ||
           estimate_clock(voter)->wall_time - wall_time > kMaxHealthySkewMs;
  };
  return 2 * std::ranges::count_if(voters, may_be_ahead) > std::ssize(voters);
}

const ServerDescriptor* PeerExchange::find_server(ServerId id) const {
  const ServerDescriptor* configured = context_.initial_catalog->topology.find_server(id);
  return configured != nullptr ? configured : history_.get_catalog().topology.find_server(id);
}

std::vector<ServerId> PeerExchange::list_running_peers() const {
  std::vector<ServerId> ids;
  for (const auto& [id, peer] : peers_) {
    if (get_peer_status(id).state != ReplicaState::kDown) ids.push_back(id);
  }
  return ids;
}

SequencerStatus PeerExchange::get_peer_status(ServerId peer) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return {.server = peer};
  SequencerStatus status = found->second.status;
  if (context_.loop.get_time() - found->second.receive_time >= kPeerTimeout) {
    status.state = ReplicaState::kDown;
  }
  return status;
}

}  // namespace epochgraph
