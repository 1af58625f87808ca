#include "graph/nodes/replicated_view.h"

namespace epochgraph::graph_internal {
namespace {

std::vector<ReplicatedProperty> list_columns(const ReplicatedStore& store, const Catalog& catalog) {
  std::vector<ReplicatedProperty> columns = catalog.list_copied_properties();
  for (const LabelId label : store.list_suppressed_labels())
    columns.push_back({label, kSuppressionProperty});
  return columns;
}

}  // namespace

ReplicatedPin::ReplicatedPin(std::shared_ptr<ReplicatedStore> store, Epoch epoch)
    : store_(std::move(store)), epoch_(epoch) {
  const bool is_pinned = store_->add_pin(epoch, epoch);
  GRAPH_CHECK(is_pinned, "the replicated values of epoch {} are not retained", epoch);
}

bool ReplicatedPin::move_to(const std::shared_ptr<ReplicatedStore>& store, Epoch epoch,
                            Epoch last_epoch) {
  if (!store->add_pin(epoch, last_epoch)) return false;
  store_->remove_pin(std::exchange(epoch_, epoch));
  if (store != store_) store_ = store;
  return true;
}

void ReplicatedView::reset_store(CatalogPtr catalog, Epoch epoch) {
  pin_.move_to(std::make_shared<ReplicatedStore>(std::move(catalog), epoch), epoch, epoch);
}

void ReplicatedView::join_pool(std::shared_ptr<ReplicatedStorePool> pool, Epoch horizon,
                               Epoch applied_epoch) {
  if (pool_ != pool) {
    pool_ = std::move(pool);
    pool_->add_store(get_store());
  }
  select_store(horizon, applied_epoch);
}

void ReplicatedView::share_store(const ReplicatedView& other, Epoch epoch, bool shares_pool) {
  const bool is_pinned = pin_.move_to(other.get_store(), epoch, epoch);
  GRAPH_CHECK(is_pinned, "the replicated values of epoch {} are not retained", epoch);
  if (shares_pool) pool_ = other.pool_;
}

void ReplicatedView::select_store(Epoch horizon, Epoch applied_epoch) {
  if (horizon != pin_.get_epoch()) pin_.move_to(get_store(), horizon, applied_epoch);
  if (pool_ != nullptr) pool_->select_store(pin_, applied_epoch);
}

void ReplicatedView::begin_epoch(Epoch horizon, Epoch applied_epoch, ReplicatedEpoch next) {
  select_store(horizon, applied_epoch);
  next_ = std::move(next);
}

bool ReplicatedView::apply_step(WorkBudget& budget) {
  if (next_ && get_store()->apply_step(*next_, budget)) next_.reset();
  return !next_;
}

ReplicatedCursor::ReplicatedCursor(const ReplicatedView& view, const Catalog& catalog, Epoch epoch,
                                   bool verifies_lookups)
    : pin_(view.get_store(), epoch),
      verifies_lookups_(verifies_lookups),
      properties_(list_columns(*view.get_store(), catalog)) {
  pin_.get_store()->erase_unused_properties(properties_, epoch);
}

void ReplicatedCursor::select_hashes(std::uint64_t first_hash, std::uint64_t last_hash) {
  constexpr int kShift = 64 - ReplicatedColumn::kShardBits;
  position_ = (first_hash >> kShift) * properties_.size();
  end_position_ = ((last_hash >> kShift) + 1) * properties_.size();
  entries_.clear();
}

std::optional<ReplicatedCursor::Item> ReplicatedCursor::read_item(WorkBudget& budget) {
  constexpr WorkBudget kShardCost = 10;
  // The shards of a few indexes are not worth a step of their own.
  constexpr std::size_t kMinChargedPropertyCount = 8;
  for (const std::size_t first_position = position_; entries_.empty(); ++position_) {
    if (position_ == end_position_) return std::nullopt;
    if (properties_.size() >= kMinChargedPropertyCount) {
      if (budget <= 0 && position_ > first_position) return std::nullopt;
      charge_work(budget, kShardCost);
    }
    const ReplicatedProperty& property = properties_[position_ % properties_.size()];
    property_ = property.property;
    pin_.get_store()->read_shard(property, position_ / properties_.size(), pin_.get_epoch(),
                                 verifies_lookups_, entries_);
  }
  const auto [key, value] = entries_.back();
  entries_.pop_back();
  charge_work(budget, 2);
  return Item{key, {property_, value}};
}

}  // namespace epochgraph::graph_internal
