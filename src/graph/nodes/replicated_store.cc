#include "graph/nodes/replicated_store.h"

#include <algorithm>

#include "model/slicer.h"

namespace epochgraph::graph_internal {
namespace {

// Readers wait for at most about 30 microseconds.
constexpr WorkBudget kMaxLatchedWork = 3'000;
// An epoch frees at most this many versions, plus two for each of its changes, so that the expiry
// of a large epoch does not delay one later epoch.
constexpr std::uint64_t kFreedVersionsPerEpoch = 2'048;

// Skips the decoding of edge operations.
bool read_change(ReplicatedEpoch& next, Record& record) {
  const std::string_view bytes = next.records.read_string();
  record.operation = static_cast<Operation>(ByteReader(bytes).read_byte());
  if (record.is_edge_operation()) return false;
  GRAPH_CHECK(decode_record(bytes, record), "malformed record in epoch {}", next.epoch);
  return changes_replicated_values(record, *next.catalog);
}

}  // namespace

ReplicatedStore::ReplicatedStore(CatalogPtr catalog, Epoch epoch)
    : catalog_(std::move(catalog)), horizon_(epoch), applied_epoch_(epoch), open_epoch_(epoch) {
  update_periods(*catalog_, epoch);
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

void ReplicatedStore::read_shard(const ReplicatedProperty& property, std::size_t shard_index,
                                 Epoch epoch, std::vector<ReplicatedColumn::Entry>& entries) const {
  const ReadLatchScope scope;
  latch_.hold_shared();
  find_column(property, epoch)->read_shard(shard_index, epoch, entries);
}

void ReplicatedStore::erase_unused_properties(std::vector<ReplicatedProperty>& properties,
                                              Epoch epoch) const {
  const ReadLatchScope scope;
  latch_.hold_shared();
  std::erase_if(properties, [&](const ReplicatedProperty& property) {
    return find_column(property, epoch)->is_unused();
  });
}

bool ReplicatedStore::load_value(const NodeKey& key, const PropertyUpdate& update) {
  ReplicatedColumn* column = find_column({key.label, update.property}, applied_epoch_);
  if (column == nullptr || column->get_type() != update.value.type) return false;
  WorkBudget budget = kUnlimitedWork;
  column->set_value(key, update.value, applied_epoch_, budget);
  return true;
}

bool ReplicatedStore::apply_step(ReplicatedEpoch& next, WorkBudget& budget) {
  bool is_applied = false;
  do {
    const WorkBudget initial_budget = std::clamp<WorkBudget>(budget, 1, kMaxLatchedWork);
    WorkBudget slice_budget = initial_budget;
    is_applied = apply_slice(next, slice_budget);
    budget -= initial_budget - slice_budget;
  } while (!is_applied && budget > 0);
  return is_applied;
}

bool ReplicatedStore::apply_slice(ReplicatedEpoch& next, WorkBudget& budget) {
  const std::lock_guard lock(mutex_);
  if (applied_epoch_ >= next.epoch) return true;
  std::unique_lock latch(latch_, std::defer_lock);
  const auto exclude_readers = [&] {
    if (!latch.owns_lock()) latch.lock();
  };
  if (open_epoch_ != next.epoch) {
    GRAPH_CHECK(open_epoch_ == applied_epoch_, "epoch {} begins before epoch {} is applied",
                next.epoch, open_epoch_);
    open_epoch_ = next.epoch;
    change_count_ = freed_count_ = 0;
    if (std::exchange(catalog_, next.catalog) != next.catalog) {
      exclude_readers();
      update_periods(*catalog_, open_epoch_);
    }
  }
  for (Record record; !next.records.is_at_end();) {
    if (budget <= 0) return false;
    charge_work(budget, 1);
    if (!read_change(next, record) || next.change_count++ < change_count_) continue;
    exclude_readers();
    apply_change(record, budget);
    ++change_count_;
  }
  while (freed_count_ < kFreedVersionsPerEpoch + 2 * change_count_ && has_garbage()) {
    if (budget <= 0) return false;
    exclude_readers();
    free_garbage(budget);
    ++freed_count_;
  }
  applied_epoch_ = open_epoch_;
  return true;
}

void ReplicatedStore::update_periods(const Catalog& catalog, Epoch epoch) {
  std::vector<ReplicatedProperty> properties = catalog.list_copied_properties();
  std::ranges::sort(properties);
  for (Period& period : periods_) {
    if (!std::ranges::binary_search(properties, period.property))
      period.end_epoch = std::min(period.end_epoch, epoch);
  }
  for (const ReplicatedProperty& property : properties) {
    if (find_column(property, epoch) != nullptr) continue;
    periods_.insert(std::ranges::upper_bound(periods_, property, {}, &Period::property),
                    {property, kNoEnd, std::make_unique<ReplicatedColumn>(catalog, property)});
  }
}

void ReplicatedStore::apply_change(const Record& record, WorkBudget& budget) {
  const NodeKey key = catalog_->make_key(record.node.label, record.node.id);
  charge_bytes(budget, record.node.id.text.size());
  for (const auto& [property, value] : record.properties) {
    if (ReplicatedColumn* column = find_column({key.label, property}, open_epoch_))
      column->set_value(key, value, open_epoch_, budget);
  }
  if (record.operation != Operation::kDeleteNode) return;
  for (const Period& period : periods_) {
    if (period.property.label == key.label && period.end_epoch == kNoEnd)
      period.column->set_value(key, {}, open_epoch_, budget);
  }
}

bool ReplicatedStore::has_garbage() const {
  return std::ranges::any_of(periods_, [&](const Period& period) {
    return period.end_epoch <= horizon_ || period.column->has_expired_version(horizon_);
  });
}

// Frees one version of each column.
void ReplicatedStore::free_garbage(WorkBudget& budget) {
  std::erase_if(periods_, [&](const Period& period) { return period.end_epoch <= horizon_; });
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
  std::uint64_t byte_count = 0;
  for (const Period& period : periods_) byte_count += period.column->get_memory_bytes();
  return byte_count;
}

}  // namespace epochgraph::graph_internal
