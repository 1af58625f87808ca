#include "graph/partition.h"

#include <algorithm>

#include "graph/partition_components.h"

namespace epochgraph {

using namespace graph_internal;

namespace {

const EpochState* find_epoch(const Store& store, Epoch epoch) {
  // Recent epoch numbers are almost always consecutive.
  const std::uint64_t distance = store.epochs.back().epoch.value - epoch.value;
  if (distance < store.epochs.size()) {
    const EpochState& state = store.epochs[store.epochs.size() - 1 - distance];
    if (state.epoch == epoch) return &state;
  }
  const auto found = std::ranges::lower_bound(store.epochs, epoch, {}, &EpochState::epoch);
  return found != store.epochs.end() && found->epoch == epoch ? &*found : nullptr;
}

}  // namespace

Partition::Partition(PartitionId id, CatalogPtr initial_catalog)
    : components_(
          std::make_unique<Components>(id, EpochState{.catalog = std::move(initial_catalog)})) {}

Partition::~Partition() = default;

PartitionId Partition::get_id() const { return components_->store.id; }
Epoch Partition::get_applied_epoch() const { return components_->store.epochs.back().epoch; }
Epoch Partition::get_horizon() const { return components_->store.epochs.front().epoch; }

void Partition::begin_epoch(Epoch epoch, TimestampMs timestamp, CatalogPtr catalog,
                            std::string_view records, std::string_view replicated_records) {
  components_->applier.begin_epoch(epoch, timestamp, std::move(catalog), records,
                                   replicated_records);
}

void Partition::join_pool(std::shared_ptr<ReplicatedStorePool> pool) {
  components_->store.replicated.join_pool(std::move(pool), get_horizon(), get_applied_epoch());
}

void Partition::set_widening_allowance(std::shared_ptr<WideningAllowance> allowance) {
  components_->store.widening_allowance = std::move(allowance);
}

bool Partition::has_replicated_work() const { return components_->store.replicated.has_work(); }

void Partition::apply_replicated_step(WorkBudget budget) {
  components_->store.replicated.apply_step(budget);
}

bool Partition::apply_step(WorkBudget budget) {
  const bool is_applied = components_->applier.apply_step(budget, latch_.get());
  get_scratch_rows().release_wide_columns();
  return is_applied;
}

std::size_t Partition::count_step_record_bytes(WorkBudget budget) const {
  return components_->applier.count_step_record_bytes(budget);
}

void Partition::apply_epoch(Epoch epoch, TimestampMs timestamp, CatalogPtr catalog,
                            std::string_view records) {
  begin_epoch(epoch, timestamp, std::move(catalog), records);
  apply_step(kUnlimitedWork);
}

Result<Snapshot> Partition::get_snapshot(Epoch epoch) const {
  if (const EpochState* state = find_epoch(components_->store, epoch)) {
    return Snapshot(components_->store, *state);
  }
  if (epoch < get_horizon()) {
    return make_error(ErrorCode::kSnapshotExpired, "epoch {} is below the oldest retained epoch {}",
                      epoch, get_horizon());
  }
  return make_error(ErrorCode::kUnavailable,
                    "partition {} has not applied epoch {}; its last is {}", get_id(), epoch,
                    get_applied_epoch());
}

Snapshot Partition::get_latest_snapshot() const {
  return {components_->store, components_->store.epochs.back()};
}

void Partition::advance_horizon(Epoch epoch) {
  Store& store = components_->store;
  while (store.epochs.size() > 1 && store.epochs.front().epoch < epoch) store.epochs.pop_front();
  store.log.advance_start(store.epochs.front().end);
  store.sliding_windows.free_unused_windows(store);
  store.partials.free_unused_memory(store);
}

bool Partition::has_maintenance_work(const MaintenanceLimits& limits) const {
  const Store& store = components_->store;
  return store.has_expired_versions() || components_->builder.has_work(limits) ||
         components_->sweeper.has_work(limits) || components_->compactor.has_work() ||
         components_->schema_purger.has_work(limits) || store.has_expired_index_entries() ||
         (limits.discards_caches() &&
          (store.partials.get_byte_count() > 0 || store.sliding_windows.has_windows())) ||
         (limits.spare_bytes == 0 && (store.partials.get_unclaimed_byte_count() > 0 ||
                                      store.sliding_windows.has_unclaimed_windows()));
}

void Partition::run_maintenance_step(WorkBudget budget, const MaintenanceLimits& limits) {
  auto& [store, applier, builder, compactor, schema_purger, sweeper, verifier, load_sampler] =
      *components_;
  budget = std::max<WorkBudget>(budget, 1);
  store.free_expired_versions(budget);
  store.erase_expired_index_entries(budget);
  if (limits.discards_caches()) {
    store.sliding_windows.clear();
  } else if (limits.spare_bytes == 0) {
    store.sliding_windows.discard_unclaimed_windows();
  }
  if (limits.spare_bytes == 0) store.partials.discard_lists(store, limits.keeps_caches, budget);
  if (budget > 0 && builder.has_work(limits)) builder.run_step(budget, limits);
  if (budget > 0 && compactor.has_work()) compactor.run_step(budget);
  if (budget > 0 && schema_purger.has_work(limits)) schema_purger.run_step(budget, limits);
  if (budget > 0 && sweeper.has_work(limits)) sweeper.run_step(budget, limits);
  get_scratch_rows().release_wide_columns();
}

DeferredMaintenance Partition::get_deferred_maintenance(const MaintenanceLimits& limits) const {
  return components_->builder.get_deferred_work(limits);
}

void Partition::request_immediate_sweep() { components_->sweeper.request_immediate_sweep(); }

void Partition::discard_indexes() {
  Store& store = components_->store;
  store.sliding_windows.clear();
  if (std::ranges::all_of(store.indexes,
                          [](const auto& entry) { return entry.second.estimate_bytes() == 0; })) {
    return;
  }
  components_->builder.cancel_pass();
  store.discard_indexes();
}

Result<IndexVerification> Partition::verify_indexes(WorkBudget budget) {
  const Result<std::uint64_t> element_count = components_->verifier.run_step(budget);
  RETURN_IF_ERROR(element_count);
  return IndexVerification{*element_count, !components_->verifier.has_open_pass()};
}

void Partition::release_expired_versions() {
  WorkBudget budget = kUnlimitedWork;
  components_->store.free_expired_versions(budget);
}

bool Partition::needs_region() const { return components_->store.arena.needs_region(); }

bool Partition::may_create_region() const {
  return needs_region() || !components_->store.arena.has_regions();
}

void Partition::add_region(MemoryRegion resident_region) {
  components_->store.arena.add_resident_region(std::move(resident_region));
}

bool Partition::is_fragment_ready(const NodeKey& key) const {
  const Store& store = components_->store;
  return store.catalog->find_split_node(key) != nullptr && store.is_fragment_ready(key, kNever);
}

Epoch Partition::get_prepared_epoch() const {
  Epoch prepared_epoch = get_applied_epoch();
  for (const auto& [key, prepare_epoch] : components_->store.hubs.get_unbuilt_fragments())
    prepared_epoch = std::min(prepared_epoch, prepare_epoch - 1);
  return prepared_epoch;
}

std::vector<HubCandidate> Partition::take_hub_candidates() {
  return components_->applier.take_hub_candidates();
}

std::vector<FragmentLoad> Partition::take_fragment_loads(std::size_t max_count) {
  return components_->load_sampler.take_loads(components_->store, max_count);
}

std::vector<IndexStatistics> Partition::take_index_statistics() {
  std::vector<IndexStatistics> statistics;
  for (auto& [target, index] : components_->store.indexes) {
    if (index.ready_position != kNever)
      statistics.push_back(index.take_statistics(get_id(), {target.first, target.second}));
  }
  return statistics;
}

std::uint64_t Partition::get_graph_used_bytes() const {
  return components_->store.arena.get_used_bytes();
}

std::uint64_t Partition::estimate_checkpoint_bytes() const {
  return get_graph_used_bytes() - components_->store.arena.get_derived_bytes();
}

void Partition::limit_cache_growth(std::uint64_t byte_count, std::uint64_t query_set_byte_count) {
  components_->store.partials.limit_growth(byte_count, query_set_byte_count);
  components_->store.sliding_windows.limit_growth(byte_count, query_set_byte_count);
}

void Partition::pin_cache_epoch(Epoch epoch) { components_->store.partials.pin_epoch(epoch); }

std::uint64_t Partition::get_cache_bytes() const {
  const Store& store = components_->store;
  return store.partials.get_byte_count() + store.sliding_windows.get_byte_count();
}

std::vector<std::uint64_t> Partition::take_changed_incarnations() {
  const auto incarnations = components_->store.partials.take_changed_incarnations();
  return {incarnations.begin(), incarnations.end()};
}

PartitionStatistics Partition::get_statistics() const {
  const Store& store = components_->store;
  PartitionStatistics statistics{
      .node_count = store.count_nodes(std::array{NodeRole::kOwned}),
      .half_edge_count = store.row_count,
      .tombstone_count = store.tombstones.get_size(),
      .applied_record_count = components_->applier.get_record_count(),
      .suppressed_event_count = components_->applier.get_suppressed_count(),
      .expired_half_count = components_->applier.get_expired_half_count(),
      .graph_bytes = store.arena.get_reserved_bytes(),
      .graph_used_bytes = store.arena.get_used_bytes(),
      .version_bytes = store.log.get_reserved_bytes() + store.node_history.index.estimate_bytes() +
                       store.edge_undo_index.estimate_bytes() +
                       store.retired_texts.size() * sizeof(RetiredText),
  };
  statistics.partial_aggregate_bytes = store.partials.get_byte_count();
  statistics.sliding_window_bytes = store.sliding_windows.count_bytes();
  for (const auto& [target, index] : store.indexes)
    statistics.index_bytes += index.estimate_bytes();
  return statistics;
}

}  // namespace epochgraph
