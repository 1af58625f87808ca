#include "graph/nodes/replicated_store.h"

#include <algorithm>

#include "model/edge_copy.h"
#include "model/keyed_delete.h"
#include "model/slicer.h"

namespace epochgraph::graph_internal {
namespace {

// Other threads wait for `mutex_` for at most about 30 microseconds.
constexpr WorkBudget kMaxLockedWork = 3'000;
// An epoch frees at most this many versions, plus two for each of its changes, so that the expiry
// of a large epoch does not delay one later epoch.
constexpr std::uint64_t kFreedVersionsPerEpoch = 2'048;

constexpr int kPrefetchedRecordCount = 16;

// Returns true if the next of `records` is a change. Skips the decoding of edge operations.
bool read_change(ByteReader& records, const ReplicatedEpoch& next, Record& record) {
  const std::string_view bytes = records.read_string();
  record.operation = peek_operation(bytes);
  if (record.is_edge_operation() || is_edge_copy(bytes) || is_keyed_delete(bytes)) return false;
  GRAPH_CHECK(decode_record(bytes, record), "malformed record in epoch {}", next.epoch);
  return changes_replicated_values(record, *next.catalog);
}

// True if epoch time has crossed the whole gap in a step that only an operator can cause. A gap
// that ends otherwise may return, because the clocks that ended it may be wrong.
bool confirms_gap(const Catalog& previous, const Catalog& next) {
  constexpr std::int64_t kMaxAdoptedStepMs = 65'000;
  constexpr std::int64_t kMaxPendingMarginMs = 5'000;  // By which pending_gap_ms exceeds the gap.
  const std::int64_t step_ms = next.confirmed_gap_ms - previous.confirmed_gap_ms;
  return next.cluster_version >= kFifthClusterVersion && next.pending_gap_ms == 0 &&
         step_ms > kMaxAdoptedStepMs && step_ms >= previous.pending_gap_ms - kMaxPendingMarginMs;
}

}  // namespace

ReplicatedStore::ReplicatedStore(CatalogPtr catalog, Epoch epoch)
    : catalog_(std::move(catalog)), horizon_(epoch), applied_epoch_(epoch), open_epoch_(epoch) {
  update_periods();
}

bool ReplicatedStore::add_pin(Epoch epoch, Epoch last_epoch) {
  const std::lock_guard lock(mutex_);
  if (epoch < horizon_ || last_epoch > applied_epoch_) return false;
  ++pin_counts_[epoch];
  return true;
}

void ReplicatedStore::remove_pin(Epoch epoch) {
  const std::lock_guard lock(mutex_);
  if (--pin_counts_[epoch] == 0) pin_counts_.erase(epoch);
  if (!pin_counts_.empty()) horizon_ = pin_counts_.begin()->first;
}

inline ReplicatedColumn* ReplicatedStore::find_column(const ReplicatedProperty& property,
                                                      Epoch epoch) const {
  const auto found = std::ranges::partition_point(periods_, [&](const Period& period) {
    return period.property == property ? period.end_epoch <= epoch : period.property < property;
  });
  return found != periods_.end() && found->property == property ? found->column.get() : nullptr;
}

Scalar ReplicatedStore::get_value(const NodeKey& key, PropertyId property, Epoch epoch) const {
  const ReadLatchScope scope;
  latch_.hold_shared();
  const ReplicatedColumn* column = find_column({key.label, property}, epoch);
  return column != nullptr ? column->get_value(key, epoch) : Scalar();
}

void ReplicatedStore::read_values(
    std::span<const NodeKey> keys, PropertyId property, Epoch epoch,
    absl::FunctionRef<void(std::size_t, const Scalar&)> visitor) const {
  if (keys.empty()) return;
  const ReadLatchScope scope;
  latch_.hold_shared();
  if (const ReplicatedColumn* column = find_column({keys[0].label, property}, epoch))
    column->read_values(keys, epoch, visitor);
}

void ReplicatedStore::prefetch_values(const ReplicatedProperty& property,
                                      std::span<const std::uint64_t> key_lows, Epoch epoch) const {
  const ReadLatchScope scope;
  latch_.hold_shared();
  if (const ReplicatedColumn* column = find_column(property, epoch))
    column->prefetch_values(key_lows);
}

void ReplicatedStore::read_shard(const ReplicatedProperty& property, std::size_t shard_index,
                                 Epoch epoch, bool verifies_lookups,
                                 std::vector<ReplicatedColumn::Entry>& entries) const {
  const ReadLatchScope scope;
  latch_.hold_shared();
  find_column(property, epoch)->read_shard(shard_index, epoch, verifies_lookups, entries);
}

void ReplicatedStore::erase_unused_properties(std::vector<ReplicatedProperty>& properties,
                                              Epoch epoch) const {
  const ReadLatchScope scope;
  latch_.hold_shared();
  std::erase_if(properties, [&](const ReplicatedProperty& property) {
    return find_column(property, epoch)->is_unused();
  });
}

std::vector<LabelId> ReplicatedStore::list_suppressed_labels() const {
  const ReadLatchScope scope;
  latch_.hold_shared();
  std::vector<LabelId> labels;
  for (const Period& period : periods_) {
    if (period.property.property == kSuppressionProperty) labels.push_back(period.property.label);
  }
  return labels;
}

bool ReplicatedStore::load_value(const NodeKey& key, const PropertyUpdate& update) {
  WorkBudget budget = kUnlimitedWork;
  if (update.property == kSuppressionProperty && update.value.type == ScalarType::kTimestamp &&
      key.label.value < catalog_->schema.labels.size()) {
    store_deadline(key, update.value.bits, budget);
    return true;
  }
  ReplicatedColumn* column = find_column({key.label, update.property}, applied_epoch_);
  if (column == nullptr || column->get_type() != update.value.type) return false;
  column->set_value(key, update.value, applied_epoch_, budget);
  return true;
}

bool ReplicatedStore::apply_step(ReplicatedEpoch& next, WorkBudget& budget) {
  bool is_applied = false;
  do {
    const WorkBudget initial_budget = std::clamp<WorkBudget>(budget, 1, kMaxLockedWork);
    WorkBudget slice_budget = initial_budget;
    is_applied = apply_slice(next, slice_budget);
    budget -= initial_budget - slice_budget;
  } while (!is_applied && budget > 0);
  return is_applied;
}

bool ReplicatedStore::apply_slice(ReplicatedEpoch& next, WorkBudget& budget) {
  const std::lock_guard lock(mutex_);
  if (applied_epoch_ >= next.epoch) return true;
  if (open_epoch_ != next.epoch) {
    GRAPH_CHECK(open_epoch_ == applied_epoch_, "epoch {} begins before epoch {} is applied",
                next.epoch, open_epoch_);
    open_epoch_ = next.epoch;
    change_count_ = freed_count_ = removed_suppression_count_ = 0;
    is_gap_confirmed_ = confirms_gap(*catalog_, *next.catalog);
    if (std::exchange(catalog_, next.catalog) != next.catalog) update_periods();
  }
  Record record;
  for (int prefetched_count = 0; !next.records.is_at_end(); --prefetched_count) {
    if (budget <= 0) return false;
    charge_work(budget, 1);
    if (!read_change(next.records, next, record) || next.change_count++ < change_count_) continue;
    if (prefetched_count < 0) {
      prefetch_upserts(next);
      prefetched_count = kPrefetchedRecordCount;
    }
    apply_change(record, next.timestamp, budget);
    ++change_count_;
  }
  const std::uint64_t max_freed_count = kFreedVersionsPerEpoch + 2 * change_count_;
  // The graph hash covers the deadlines, so their removal depends on the log alone.
  while (removed_suppression_count_ < max_freed_count) {
    const auto ended = find_ended_suppression({next.timestamp, catalog_->confirmed_gap_ms});
    if (!ended) break;
    if (budget <= 0) return false;
    remove_suppression(*ended, budget);
  }
  // The relative deadlines become absolute, so that no later gap postpones them.
  while (is_gap_confirmed_ && !suppressions_.empty() &&
         suppressions_.begin()->deadline < kMinTimestampMs) {
    if (budget <= 0) return false;
    const auto [stored_deadline, key] = suppressions_.extract(suppressions_.begin()).value();
    const SuppressionTime time{next.timestamp, catalog_->confirmed_gap_ms};
    store_deadline(key, time.resolve_deadline(stored_deadline), budget);
  }
  while (freed_count_ < max_freed_count && has_garbage()) {
    if (budget <= 0) return false;
    free_garbage(budget);
    ++freed_count_;
  }
  applied_epoch_ = open_epoch_;
  return true;
}

void ReplicatedStore::prefetch_upserts(const ReplicatedEpoch& next) const {
  // Hashing a longer id twice would cost more than the cache misses.
  constexpr std::size_t kMaxIdBytes = 64;
  ByteReader records = next.records;
  Record record;
  for (int count = 0; count < kPrefetchedRecordCount && !records.is_at_end(); ++count) {
    if (!read_change(records, next, record) || record.operation != Operation::kUpsertNode ||
        record.node.id.text.size() > kMaxIdBytes) {
      continue;
    }
    const NodeKey key = catalog_->make_key(record.node.label, record.node.id);
    for (const PropertyUpdate& update : record.properties) {
      if (const ReplicatedColumn* column = find_column({key.label, update.property}, open_epoch_))
        column->prefetch_values({&key.low, 1});
    }
  }
}

void ReplicatedStore::update_periods() {
  std::vector<ReplicatedProperty> properties = catalog_->list_copied_properties();
  std::ranges::sort(properties);
  for (auto& [property, end_epoch, column] : periods_) {
    if (property.property != kSuppressionProperty && end_epoch == kNoEnd &&
        !std::ranges::binary_search(properties, property)) {
      const std::lock_guard lock(latch_);
      end_epoch = open_epoch_;
    }
  }
  for (const ReplicatedProperty& property : properties) ensure_column(property);
}

ReplicatedColumn& ReplicatedStore::ensure_column(const ReplicatedProperty& property) {
  if (ReplicatedColumn* column = find_column(property, open_epoch_)) return *column;
  const std::lock_guard lock(latch_);
  const auto period = periods_.insert(
      std::ranges::upper_bound(periods_, property, {}, &Period::property),
      {property, kNoEnd, std::make_unique<ReplicatedColumn>(*catalog_, property, latch_)});
  return *period->column;
}

void ReplicatedStore::apply_change(const Record& record, TimestampMs timestamp,
                                   WorkBudget& budget) {
  charge_bytes(budget, record.node.id.text.size());
  if (record.operation == Operation::kUpsertNode) return apply_upsert(record, timestamp, budget);
  if (is_suppression(record))
    add_suppression(record, {timestamp, catalog_->confirmed_gap_ms}, budget);
  if (record.operation != Operation::kDeleteNode) return;
  const NodeKey key = catalog_->make_key(record.node.label, record.node.id);
  for (const auto& [property, end_epoch, column] : periods_) {
    if (property.label == key.label && property.property != kSuppressionProperty &&
        end_epoch == kNoEnd) {
      column->set_value(key, {}, open_epoch_, budget);
    }
  }
}

void ReplicatedStore::apply_upsert(const Record& record, TimestampMs timestamp,
                                   WorkBudget& budget) {
  const NodeKey key = catalog_->make_key(record.node.label, record.node.id);
  GRAPH_CHECK(!record.is_conditional, "a conditional upsert of epoch {} updates a copied property",
              open_epoch_);
  if (const auto* deadlines = find_column({key.label, kSuppressionProperty}, open_epoch_)) {
    const Scalar deadline = deadlines->get_value(make_suppression_key(record.node), open_epoch_);
    const SuppressionTime time{timestamp, catalog_->confirmed_gap_ms};
    if (!deadline.is_null() && time.precedes_deadline(deadline.bits)) return;
  }
  const auto get_stored = [&](PropertyId property) {
    const ReplicatedColumn* column = find_column({key.label, property}, open_epoch_);
    return column != nullptr ? column->get_value(key, open_epoch_) : Scalar();
  };
  for (const auto& [property, value] : merger_.resolve_updates(
           catalog_->schema.get_label(key.label).properties, record.properties, get_stored)) {
    if (ReplicatedColumn* column = find_column({key.label, property}, open_epoch_))
      column->set_value(key, value, open_epoch_, budget);
  }
}

void ReplicatedStore::add_suppression(const Record& record, const SuppressionTime& time,
                                      WorkBudget& budget) {
  auto [deadline, key] = read_suppression(record, time.timestamp);
  std::int64_t delay_ms = record.operation == Operation::kDeleteNode ? catalog_->pending_gap_ms : 0;
  const bool has_bounds = catalog_->cluster_version >= kFifthClusterVersion;
  const ReplicatedColumn& column = ensure_column({key.label, kSuppressionProperty});
  if (const Scalar stored = column.get_value(key, open_epoch_); !stored.is_null()) {
    const TimestampMs old_deadline = time.resolve_deadline(stored.bits);
    // A confirmation could move a relative deadline past `old_deadline`.
    if (old_deadline >= deadline + delay_ms) return;
    // The result ends no earlier than either deadline, with a confirmation or without.
    const bool is_old_unbounded =
        stored.bits >= SuppressionTime::kMinUnboundedDeadline && stored.bits < kMinTimestampMs;
    const std::int64_t old_delay_ms = has_bounds && is_old_unbounded
                                          ? catalog_->pending_gap_ms
                                          : time.compute_remaining_delay_ms(stored.bits);
    const TimestampMs max_deadline = std::max(deadline + delay_ms, old_deadline + old_delay_ms);
    deadline = std::max(deadline, old_deadline);
    delay_ms = max_deadline - deadline;
    suppressions_.erase({stored.bits, key});
  }
  const auto max_delay_ms = has_bounds ? std::optional(delay_ms) : std::nullopt;
  store_deadline(key, delay_ms > 0 ? time.make_relative_deadline(deadline, max_delay_ms) : deadline,
                 budget);
}

void ReplicatedStore::store_deadline(const NodeKey& key, std::int64_t stored_deadline,
                                     WorkBudget& budget) {
  ensure_column({key.label, kSuppressionProperty})
      .set_value(key, Scalar::make_timestamp(stored_deadline), open_epoch_, budget);
  if (stored_deadline < kMaxTimestampMs) suppressions_.insert({stored_deadline, key});
}

std::optional<Suppression> ReplicatedStore::find_ended_suppression(
    const SuppressionTime& time) const {
  // The bounded deadlines precede the other relative ones, and those the absolute ones. A bounded
  // one may end before its predecessor, and is then removed after it.
  for (const auto first : {suppressions_.begin(),
                           suppressions_.lower_bound({SuppressionTime::kMinUnboundedDeadline, {}}),
                           suppressions_.lower_bound({kMinTimestampMs, {}})}) {
    if (first != suppressions_.end() && !time.precedes_deadline(first->deadline)) return *first;
  }
  return std::nullopt;
}

void ReplicatedStore::remove_suppression(const Suppression& suppression, WorkBudget& budget) {
  const NodeKey& key = suppression.key;
  suppressions_.erase(suppression);
  ensure_column({key.label, kSuppressionProperty}).set_value(key, {}, open_epoch_, budget);
  ++removed_suppression_count_;
}

bool ReplicatedStore::has_garbage() const {
  return std::ranges::any_of(periods_, [&](const Period& period) {
    return period.end_epoch <= horizon_ || period.column->has_expired_version(horizon_);
  });
}

// Frees one version of each column.
void ReplicatedStore::free_garbage(WorkBudget& budget) {
  const auto is_expired = [&](const Period& period) { return period.end_epoch <= horizon_; };
  if (std::ranges::any_of(periods_, is_expired)) {
    const std::lock_guard lock(latch_);
    std::erase_if(periods_, is_expired);
  }
  for (const Period& period : periods_) {
    if (period.column->has_expired_version(horizon_)) period.column->free_oldest_version(budget);
  }
}

Epoch ReplicatedStore::get_applied_epoch() const {
  const std::lock_guard lock(mutex_);
  return applied_epoch_;
}

std::uint64_t ReplicatedStore::estimate_checkpoint_bytes() const {
  const std::lock_guard lock(mutex_);
  std::uint64_t byte_count = 0;
  for (const Period& period : periods_) byte_count += period.column->estimate_checkpoint_bytes();
  return byte_count;
}

std::uint64_t ReplicatedStore::get_memory_bytes() const {
  const std::lock_guard lock(mutex_);
  // The nodes of a B-tree are about three quarters full.
  std::uint64_t byte_count = suppressions_.size() * sizeof(Suppression) * 4 / 3;
  for (const Period& period : periods_) byte_count += period.column->get_memory_bytes();
  return byte_count;
}

}  // namespace epochgraph::graph_internal
