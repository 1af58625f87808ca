#include "storage/log/epoch_applier.h"

#include <algorithm>

namespace epochgraph::storage {
namespace {

// 60 records, which take about 0.1 ms with cold caches.
constexpr WorkBudget kSliceBudget = 3'000;
constexpr Duration kSliceDuration = 100us;
constexpr WorkBudget kEpochCost = 50;
// An epoch that has waited n times this long may be applied in slices of n times kSliceBudget.
constexpr Duration kWaitPerSliceStep = 10ms;
constexpr std::int64_t kMaxSliceFactor = 64;

}  // namespace

EpochApplier::EpochApplier(StorageContext& context, ReplicaSet& replica_set, StorageEvents& events,
                           std::vector<ReplicaPtr> replicas, Task on_applied)
    : context_(context),
      replica_set_(replica_set),
      events_(events),
      replicas_(std::move(replicas)),
      on_applied_(std::move(on_applied)),
      continuation_timer_(context.loop, [this] { apply_queued_epochs(); }) {}

void EpochApplier::enqueue_epoch(PendingEpoch epoch) {
  epoch.enqueue_time = context_.loop.get_time();
  queue_.push_back(std::move(epoch));
}

// Under overload, reads fill each iteration of the loop, and one small slice between them would let
// the data go stale. A late epoch therefore gets up to as much time as other work has just had.
WorkBudget EpochApplier::compute_slice_budget() const {
  const MonotonicTime now = context_.loop.get_time();
  const std::int64_t factor = std::min((now - queue_.front().enqueue_time) / kWaitPerSliceStep,
                                       (now - slice_end_time_) / kSliceDuration);
  return kSliceBudget * std::clamp<std::int64_t>(factor, 1, kMaxSliceFactor);
}

void EpochApplier::apply_queued_epochs() {
  if (continuation_timer_.is_running() || queue_.empty()) return;
  bool has_applied = false;
  for (WorkBudget budget = compute_slice_budget(); budget > 0 && !queue_.empty();) {
    const PendingEpoch& pending = queue_.front();
    const DeliveredEpoch& epoch = pending.record.epoch;
    if (epoch.catalog && !new_catalog_) {
      new_catalog_ = std::make_shared<const Catalog>(*epoch.catalog);
      events_.handle_catalog(new_catalog_);
    }
    if (replica_index_ < replicas_.size()) {
      if (!apply_to_replica(pending, *replicas_[replica_index_], budget)) break;
      ++replica_index_;
    }
    if (replica_index_ < replicas_.size()) continue;
    completed_epoch_ = epoch.position.epoch;
    replica_index_ = 0;
    new_catalog_ = nullptr;
    queue_.pop_front();
    has_applied = true;
  }
  slice_end_time_ = context_.loop.get_time();
  if (!queue_.empty()) continuation_timer_.start_if_idle({});
  if (has_applied) on_applied_();
}

bool EpochApplier::apply_to_replica(const PendingEpoch& pending, Replica& replica,
                                    WorkBudget& budget) {
  const DeliveredEpoch& epoch = pending.record.epoch;
  const std::string_view records = pending.record.find_slice(replica.get_id());
  if (!has_begun_epoch_) {
    charge_work(budget, kEpochCost);
    if (replica.is_dropped() || !pending.record.is_next_epoch_of(replica)) return true;
    if (new_catalog_ && replica.lacks_fragment(*new_catalog_)) {
      replica.get_partition().run_maintenance_step(kSliceBudget);
      return false;
    }
    previous_timestamp_ = replica.get_partition().get_latest_snapshot().get_timestamp();
    replica.get_partition().begin_epoch(epoch.position.epoch, epoch.timestamp, new_catalog_,
                                        records);
    has_begun_epoch_ = true;
  }
  const WorkBudget previous_work = thread_charged_work;
  if (!replica.get_partition().apply_step(std::max(budget, kEpochCost))) return false;
  has_begun_epoch_ = false;
  budget -= thread_charged_work - previous_work;

  ++context_.metrics.applied_epoch_count;
  replica.record_applied_epoch({epoch.position, pending.wal_position},
                               !records.empty() || new_catalog_ != nullptr);
  if (epoch.is_digest_epoch) events_.handle_digest_epoch(replica);
  replica_set_.record_cluster_epochs(Epoch(), pending.record.horizon);
  replica_set_.record_applied_epoch({replica.get_partition().take_growth(),
                                     epoch.timestamp - previous_timestamp_,
                                     context_.loop.get_time() - pending.enqueue_time});
  replica_set_.maintain_replica(replica);
  return true;
}

}  // namespace epochgraph::storage
