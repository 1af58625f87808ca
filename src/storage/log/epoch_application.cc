#include "storage/log/epoch_application.h"

namespace epochgraph::storage {

EpochApplication::EpochApplication(const LoggedEpoch& record, WalPosition wal_position,
                                   CatalogPtr new_catalog, Replica& replica)
    : replica_(&replica),
      previous_epoch_(record.epoch.previous.epoch),
      epoch_{record.epoch.position, wal_position},
      timestamp_(record.epoch.timestamp),
      new_catalog_(std::move(new_catalog)),
      records_(record.find_slice(replica.get_id())),
      replicated_records_(record.find_slice(kReplicatedSliceId)) {}

EpochApplication::Step EpochApplication::get_next_step() const {
  if (state_ == State::kWaiting) {
    return new_catalog_ && replica_->lacks_fragment(*new_catalog_) ? Step::kBuildFragment
                                                                   : Step::kBeginEpoch;
  }
  return replica_->get_partition().has_replicated_work() ? Step::kApplyReplicated
                                                         : Step::kApplyRecords;
}

bool EpochApplication::allocates_memory(Step step) const {
  return step == Step::kBuildFragment ||
         (step == Step::kApplyReplicated && !replicated_records_.empty()) ||
         (step == Step::kApplyRecords && !records_.empty());
}

void EpochApplication::run_step(Step step, WorkBudget budget,
                                absl::FunctionRef<MaintenanceLimits()> get_limits) {
  Partition& partition = replica_->get_partition();
  switch (step) {
    case Step::kBuildFragment: {
      MaintenanceLimits limits = get_limits();
      limits.requires_fragments = true;
      partition.run_maintenance_step(budget, limits);
      return;
    }
    case Step::kBeginEpoch:
      GRAPH_CHECK(partition.get_applied_epoch() == previous_epoch_,
                  "epoch {} does not follow epoch {} of partition {}", epoch_.position.epoch,
                  partition.get_applied_epoch(), partition.get_id());
      partition.begin_epoch(epoch_.position.epoch, timestamp_, new_catalog_, records_,
                            replicated_records_);
      state_ = State::kApplying;
      return;
    case Step::kApplyReplicated:
      return partition.apply_replicated_step(budget);
    case Step::kApplyRecords:
      if (!partition.apply_step(budget)) return;
      replica_->publish_partition_state();
      graph_bytes_ = replica_->get_graph_bytes();
      state_ = State::kDone;
  }
}

void EpochApplication::record_result() const {
  replica_->record_applied_epoch(epoch_, timestamp_, graph_bytes_,
                                 !records_.empty() || new_catalog_ != nullptr);
}

}  // namespace epochgraph::storage
