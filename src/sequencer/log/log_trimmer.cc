#include "sequencer/log/log_trimmer.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "rpc/metadata/source_streams.h"

namespace epochgraph {
namespace {

// Bounds the history's memory on an idle cluster with a replica that stays down.
constexpr std::int64_t kMaxCatchUpRetentionFactor = 10;
constexpr raft::LogIndex kMaxUntrimmedEntryCount = 10'000;
// Near the disk's reserve, a snapshot may be this many times the size of the log that it releases.
constexpr std::uint64_t kMaxWriteAmplification = 16;
// Outlasts a copy's change of peer, an election and a short pause.
constexpr Duration kMaxLeaseDuration = 15s;

// The lease of a server that is down or has lost its replica must end within erasure_delay_ms.
Duration get_lease_duration(const SequencerSettings& settings) {
  return std::min(kMaxLeaseDuration, settings.erasure.get_interval());
}

// The replicas whose builds commit a bulk load can install them only by following the log to the
// commit epoch. Until that is safe, they may be another majority than the one that sets
// `safe_epoch`. The epochs after the seal are empty; their number bounds the history's memory.
Epoch limit_to_load(Epoch safe_epoch, const EpochHistory& history, std::uint64_t max_epoch_count) {
  const std::optional<format::StoredLoad>& load = history.get_catalog().load;
  if (!load || !load->is_sealed() || (load->is_committed() && load->commit_epoch <= safe_epoch))
    return safe_epoch;
  const std::uint64_t retained_count = std::min(safe_epoch.value, max_epoch_count);
  return std::min(safe_epoch,
                  Epoch(std::max(load->seal_epoch.value - 1, safe_epoch.value - retained_count)));
}

}  // namespace

void LogTrimmer::trim_log(MonotonicTime now) {
  // A delayed report of a replica's previous incarnation is soon replaced, so an epoch counts only
  // if two successive calls see it.
  const Epoch restart_epoch = progress_.compute_common_epoch(&ReplicaProgress::restart_epoch, now);
  const Epoch safe_epoch =
      std::min({history_.get_state().closed_epoch, restart_epoch, previous_restart_epoch_});
  previous_restart_epoch_ = restart_epoch;
  history_files_.remove_files();
  if (driver_.is_trimming()) return;
  // The previous definition may hold a password in plain text, or under a retired secret.
  if (detect_definition_change()) next_retirement_time_.reset();

  const std::optional<TrimPoint> point = history_.find_trim_point(std::min(
      {history_.find_index(limit_to_load(safe_epoch, history_, settings_.max_load_epoch_count)),
       compute_retained_index(now), driver_.get_member().get_durable_index()}));
  if (!point) return;
  const raft::LogIndex first_index = history_.get_first_index();
  const std::uint64_t released_bytes =
      history_.get_record(point->index).end_offset - history_.get_record(first_index).end_offset;
  const Duration erasure_interval = settings_.erasure.get_retirement_interval();
  const std::optional<raft::LogIndex> damaged_index = driver_.get_damaged_index();
  const bool repairs_damage = damaged_index && point->index >= *damaged_index;
  const bool erases_definition =
      has_new_definition_ || (first_index < retired_index_ && point->index >= retired_index_);
  if (!repairs_damage && !erases_definition && released_bytes < compute_min_released_bytes() &&
      point->index - first_index < kMaxUntrimmedEntryCount &&
      now - trim_time_ < erasure_interval / 4) {
    return;
  }
  trim_time_ = now;
  if (now >= next_retirement_time_.value_or(now)) {
    next_retirement_time_ = now + erasure_interval;
    driver_.retire_segments();
  }
  history_files_.store_epochs(*point);
  driver_.trim_log(point->index, point->state, [this, point = *point](std::size_t snapshot_bytes) {
    if (std::exchange(has_new_definition_, false))
      retired_index_ = driver_.get_member().get_log().get_last_index();
    snapshot_bytes_ = snapshot_bytes;
    history_.trim_to(point);
  });
}

std::uint64_t LogTrimmer::compute_min_released_bytes() const {
  // A throttled log does not grow, so it may never reach the size of the snapshot. The spacing of
  // the trim points still limits the rate of snapshots.
  const std::uint64_t log_bytes = history_.get_last_record().end_offset -
                                  history_.get_record(history_.get_first_index()).end_offset;
  if (std::cmp_greater_equal(log_bytes, settings_.max_log_bytes / 4 * 3)) return 0;
  const std::uint64_t next_snapshot_bytes = history_.get_state().estimate_snapshot_bytes();
  const bool is_near_reserve = !disk_.has_room(DiskPriority::kGrowth, next_snapshot_bytes);
  const bool has_room_for_snapshot = disk_.has_room(DiskPriority::kCheckpoint, next_snapshot_bytes);
  return is_near_reserve && has_room_for_snapshot ? snapshot_bytes_ / kMaxWriteAmplification
                                                  : snapshot_bytes_;
}

bool LogTrimmer::detect_definition_change() {
  // A snapshot from the leader may have replaced unchecked entries.
  bool has_change = checked_index_ < history_.get_first_index();
  checked_index_ = std::max(checked_index_, history_.get_first_index());
  // An entry that is not durable yet might be written to a segment that starts after the
  // retirement.
  const raft::LogIndex last_index =
      std::min(history_.get_last_index(), driver_.get_member().get_durable_index());
  while (checked_index_ < last_index) {
    for (const MetadataUpdate& update : history_.get_record(++checked_index_).metadata) {
      if (update.key.starts_with(kSourceDefinitionPrefix)) has_change = has_new_definition_ = true;
    }
  }
  return has_change;
}

Epoch LogTrimmer::renew_leases(MonotonicTime now) {
  progress_.visit_replicas(now, [&](ServerId server, const ReplicaProgress& replica) {
    if (replica.is_progressing && replica.state != ReplicaState::kDown) {
      leases_[{replica.partition, server}] = {std::max(replica.restart_epoch, replica.copied_epoch),
                                              now + get_lease_duration(settings_)};
    }
  });
  std::erase_if(leases_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  Epoch oldest_epoch = history_.get_last_epoch();
  for (const auto& [replica, lease] : leases_) oldest_epoch = std::min(oldest_epoch, lease.epoch);
  return oldest_epoch;
}

raft::LogIndex LogTrimmer::compute_retained_index(MonotonicTime now) {
  const EpochRecord& last = history_.get_last_record();
  // The rest of max_log_bytes is for the growth until the next trim point.
  const auto compute_budget = [&](std::uint64_t max_log_percent, std::uint64_t reserve_percent,
                                  std::uint64_t snapshot_bytes = 0) {
    const std::uint64_t max_bytes =
        static_cast<std::uint64_t>(settings_.max_log_bytes) / 100 * max_log_percent;
    std::optional<DiskSpace> disk = disk_.get_space();
    if (!disk) return max_bytes;
    disk->available_bytes -= std::min(disk->available_bytes, disk_.get_foreign_bytes());
    const std::uint64_t usable_bytes = last.end_offset -
                                       history_.get_record(history_.get_first_index()).end_offset +
                                       disk->available_bytes;
    const std::uint64_t free_bytes =
        std::min(usable_bytes, disk->get_reserve_bytes() * reserve_percent / 100 + snapshot_bytes);
    // Inside the reserve the log hardly grows, and trimming a small one would free nothing useful.
    const std::uint64_t min_bytes = std::min(disk->available_bytes, disk->get_reserve_bytes()) / 4;
    return std::min(max_bytes, std::max(min_bytes, usable_bytes - free_bytes));
  };
  raft::LogIndex lease_index = history_.find_index(renew_leases(now));
  if (const raft::Member& member = driver_.get_member(); member.is_leader()) {
    lease_index =
        std::min(lease_index,
                 member.get_replicator().compute_needed_index(now - get_lease_duration(settings_)));
  }
  lease_index = std::max(lease_index, find_budget_index(compute_budget(75, 125)));

  Epoch oldest_restart_epoch = history_.get_last_epoch();
  progress_.visit_replicas(now, [&](ServerId /*server*/, const ReplicaProgress& replica) {
    oldest_restart_epoch = std::min(oldest_restart_epoch, replica.restart_epoch);
  });
  const TimestampMs max_catch_up_age_ms = std::min(
      kMaxCatchUpRetentionFactor * settings_.retention_ms, settings_.erasure.get_interval() / 1ms);
  const raft::LogIndex catch_up_index = std::max(
      {history_.find_index(oldest_restart_epoch), find_budget_index(settings_.catch_up_log_bytes),
       find_budget_index(compute_budget(50, 200)),
       history_.find_index_at_time(last.timestamp - max_catch_up_age_ms)});
  // The throttle protects only the disks of a majority.
  const std::uint64_t horizon_budget =
      is_majority_above_disk_reserve(now)
          ? compute_budget(50, 50, history_.get_state().estimate_snapshot_bytes())
          : settings_.max_log_bytes / 2;
  const raft::LogIndex horizon_index = std::max(history_.find_index(history_.get_state().horizon),
                                                find_budget_index(horizon_budget));
  return std::min({lease_index, horizon_index, catch_up_index});
}

bool LogTrimmer::is_majority_above_disk_reserve(MonotonicTime now) const {
  const std::vector<ServerId>& voters = driver_.get_member().get_log().get_voters();
  const auto has_room = [&](ServerId member) {
    const RecordedHeadroom* headroom = progress_.find_member_headroom(member);
    return headroom != nullptr && headroom->is_current(now) &&
           headroom->resources.disk.growth_log_bytes > 0;
  };
  return 2 * std::ranges::count_if(voters, has_room) > std::ssize(voters);
}

raft::LogIndex LogTrimmer::find_budget_index(std::uint64_t byte_count) const {
  const std::uint64_t end_offset = history_.get_last_record().end_offset;
  const auto indexes = std::views::iota(history_.get_first_index(), history_.get_last_index() + 1);
  return *std::ranges::partition_point(indexes, [&](raft::LogIndex index) {
    return end_offset - history_.get_record(index).end_offset > byte_count;
  });
}

}  // namespace epochgraph
