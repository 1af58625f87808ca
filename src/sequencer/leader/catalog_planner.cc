#include "sequencer/leader/catalog_planner.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "rpc/metadata/source_streams.h"
#include "rpc/metadata/upgrade_time.h"
#include "sequencer/leader/load_activity.h"
#include "sequencer/membership/member_updates.h"
#include "sequencer/membership/membership.h"
#include "sequencer/membership/replica_mover.h"

namespace epochgraph {
namespace {

// Each change sends the whole catalog to every server.
constexpr Duration kPlanningInterval = 200ms;
// A member that the status shows as serving protects nothing until it is a voter.
constexpr Duration kVoterPlanningInterval = 5ms;
// The hashes of streams take at most this fraction of any sequencer's memory limit.
constexpr std::uint64_t kWindowMemoryDivisor = 16;

void record_upgrade_time(const EpochHistory& history, LogTail& tail) {
  if (tail.catalog->cluster_version >= kFifthClusterVersion ||
      tail.metadata.find_value(kUpgradeTimeKey) ||
      !tail.metadata.find_key_with_prefix(kSourceLeasePrefix)) {
    return;
  }
  // Epoch 0 has no timestamp.
  const EpochRecord& record = history.get_retained_record(history.find_retained_index(Epoch(1)));
  tail.add_metadata({{std::string(kUpgradeTimeKey),
                      encode_to_string(UpgradeTime{record.position.epoch, record.timestamp})}});
}

}  // namespace

void CatalogPlanner::plan_epoch(MonotonicTime now) {
  undo_splits_of_deleted_nodes();
  abort_idle_load(tail_, settings.erasure.get_load_idle_timeout());
  record_upgrade_time(history, tail_);
  plan_periodic_changes(now);
  adapt_catalog_to_records(now);
}

void CatalogPlanner::extend_entry(EpochEntry& entry, absl::FunctionRef<bool()> may_grow,
                                  HubMerge::AdmissionCheck admit_records) {
  backfill_.extend_entry(entry, *tail_.catalog, may_grow(), admit_records);
  tuner_.extend_entry(entry, *tail_.catalog, may_grow(), admit_records);
}

void CatalogPlanner::undo_splits_of_deleted_nodes() {
  tuner_.begin_epoch(tail_.get_open_epoch());
  for (const AdmittedBatch& batch : tail_.open.batches) {
    if (auto catalog = tuner_.remove_deleted_splits(tail_.get_open_catalog(), batch.records))
      tail_.open.catalog = std::move(catalog);
  }
}

void CatalogPlanner::plan_window_budget() {
  if (tail_.catalog->cluster_version < kFourthClusterVersion) return;
  const std::uint64_t current_bytes =
      parse_window_budget(tail_.metadata.find_value(kWindowBudgetKey));
  auto budget_bytes = static_cast<std::uint64_t>(settings.max_stream_hash_bytes);
  for (const ServerId member : tail_.catalog->topology.get_sequencers()) {
    const RecordedHeadroom* headroom = progress.find_member_headroom(member);
    if (headroom == nullptr) {
      // The current budget may be due to this member, which has not reported to this process.
      budget_bytes = std::min(budget_bytes, current_bytes);
    } else if (const std::uint64_t limit_bytes = headroom->resources.memory.limit_bytes) {
      budget_bytes = std::min(budget_bytes, limit_bytes / kWindowMemoryDivisor);
    }
  }
  if (budget_bytes == current_bytes) return;
  tail_.add_metadata({{std::string(kWindowBudgetKey), std::to_string(budget_bytes)}});
}

void CatalogPlanner::plan_periodic_changes(MonotonicTime now) {
  // The statistics and the progress table describe the committed catalog.
  if (tail_.open.catalog || tail_.catalog->version != history.get_catalog().version) return;
  if (now >= next_voter_planning_time_ && raft.can_change_voters()) {
    next_voter_planning_time_ = now + kVoterPlanningInterval;
    tail_.open.voters =
        plan_voter_change(tail_.catalog->topology, raft.get_log().get_voters(),
                          [&](ServerId member) { return is_member_caught_up(member); });
  }
  if (now < next_planning_time_) return;
  next_planning_time_ = now + kPlanningInterval;
  outage_monitor_.update_outages(*tail_.catalog, progress, now);
  plan_window_budget();
  if (raft.can_change_voters()) {
    tail_.add_metadata(
        plan_drained_votes(*tail_.catalog, raft.get_log().get_voters(), tail_.metadata));
  }
  if (auto topology = tail_.catalog->cluster_version >= kFifthClusterVersion
                          ? location_votes.adopt_locations(tail_.catalog->topology,
                                                           raft.get_log().get_voters(), now)
                          : adopt_locations(*tail_.catalog, context.initial_catalog->topology)) {
    tail_.edit_catalog().topology = std::move(*topology);
    return;
  }
  if (const ClusterVersion version = version_poll_.poll_servers(*tail_.catalog);
      version > tail_.catalog->cluster_version) {
    spdlog::info("raising the cluster version from {} to {}", tail_.catalog->cluster_version,
                 version);
    tail_.edit_catalog().cluster_version = version;
    return;
  }
  if (tail_.is_loading()) return;
  const bool defers_new_moves = !memory_checker_.check_spare_catalog_memory();
  if (!tail_.catalog->topology.is_rebalancing) rebalance_start_time_.reset();
  if (tail_.catalog->topology.is_rebalancing && !rebalance_start_time_) rebalance_start_time_ = now;
  if (auto topology = plan_moves(tail_.catalog->topology, progress, settings, get_outages(), now,
                                 defers_new_moves, now - rebalance_start_time_.value_or(now))) {
    tail_.edit_catalog().topology = std::move(*topology);
    return;
  }
  if (backfill_.is_complete(*tail_.catalog)) {
    tail_.open.catalog = finish_promotion(*tail_.catalog);
    return;
  }
  if (!memory_checker_.check_catalog_memory(*tail_.catalog)) return;
  tail_.open.catalog = tuner_.propose_catalog(
      *tail_.catalog, tail_.get_open_epoch(),
      progress.compute_common_epoch(&ReplicaProgress::prepared_epoch, now), now);
}

void CatalogPlanner::adapt_catalog_to_records(MonotonicTime now) {
  if (tail_.open.suppressions.has_suppressions() && !tail_.get_open_catalog().has_suppressions) {
    tail_.edit_catalog().has_suppressions = true;
  }
  for (const AdmittedBatch& batch : tail_.open.batches) {
    if (auto catalog = tuner_.get_index_selector().demote_conditional_indexes(
            tail_.get_open_catalog(), batch.records, now)) {
      tail_.open.catalog = std::move(catalog);
    }
  }
}

}  // namespace epochgraph
