#include "sequencer/catalog_tuner.h"

#include <spdlog/spdlog.h>

#include <set>
#include <utility>

namespace epochgraph {
namespace {

constexpr std::size_t kMaxCandidateCount = 16'384;

// Release 0.1.0 can neither merge a hub nor order two cutovers of one epoch.
bool has_first_version(const Catalog& catalog) {
  return catalog.cluster_version == kFirstClusterVersion;
}

}  // namespace

void CatalogTuner::record_statistics(const ReplicaStatistics& statistics) {
  for (const IndexStatistics& index : statistics.indexes) index_selector_.record_statistics(index);
}

void CatalogTuner::record_statistics(const HubStatistics& statistics, const Catalog& catalog) {
  for (const NodeKey& key : statistics.split_candidates) {
    if (hub_candidates_.size() < kMaxCandidateCount) hub_candidates_.push_back(key);
  }
  for (const SplitNodeLoad& load : statistics.loads)
    merge_selector_.record_load(load, catalog, context_.loop.get_time());
}

std::optional<Catalog> CatalogTuner::propose_catalog(const Catalog& current, Epoch epoch,
                                                     Epoch prepared_epoch, MonotonicTime now) {
  if (auto catalog =
          index_selector_.propose_catalog(current, settings_.max_replicated_index_bytes, now))
    return catalog;
  if (auto catalog = end_merge(current, epoch)) return catalog;
  if (auto catalog = advance_splits(current, epoch, prepared_epoch)) return catalog;
  return begin_merge(current, epoch, now);
}

void CatalogTuner::extend_entry(EpochEntry& entry, const Catalog& catalog, bool may_grow) {
  if (merge_ && catalog.merging_node != merge_->get_hub()) merge_.reset();
  if (merge_) merge_->extend_entry(entry, catalog, may_grow);
}

std::optional<Catalog> CatalogTuner::advance_splits(const Catalog& current, Epoch epoch,
                                                    Epoch prepared_epoch) {
  const std::vector<NodeKey> candidates = std::exchange(hub_candidates_, {});
  if (current.get_partition_count() == 1) return std::nullopt;
  std::vector<SplitNode> nodes = current.split_nodes.get_nodes();
  std::size_t cutover_count = 0;
  for (SplitNode& node : nodes) {
    if (node.cutover_epoch != Epoch() || node.prepare_epoch > prepared_epoch) continue;
    node.cutover_epoch = epoch;
    ++cutover_count;
    if (has_first_version(current)) break;
  }
  std::set<NodeKey> new_keys;
  for (const NodeKey& key : candidates) {
    if (std::cmp_greater_equal(nodes.size(), settings_.max_split_node_count)) break;
    if (key.label.value < current.schema.labels.size() && current.find_split_node(key) == nullptr &&
        new_keys.insert(key).second) {
      nodes.push_back({key, epoch, Epoch()});
    }
  }
  if (cutover_count == 0 && new_keys.empty()) return std::nullopt;
  if (!new_keys.empty()) spdlog::info("preparing {} hubs at epoch {}", new_keys.size(), epoch);
  if (cutover_count > 0) spdlog::info("splitting {} hubs at epoch {}", cutover_count, epoch);
  Catalog catalog = current;
  catalog.split_nodes = SplitNodeSet(std::move(nodes));
  return catalog;
}

std::optional<Catalog> CatalogTuner::begin_merge(const Catalog& current, Epoch epoch,
                                                 MonotonicTime now) {
  if (current.merging_node || has_first_version(current)) return std::nullopt;
  // Reports begin when the hub's stale rows can be purged, and a sweep takes less than this time.
  const Duration min_duration = std::chrono::milliseconds(settings_.retention_ms / 2);
  const std::optional<NodeKey> hub = merge_selector_.take_candidate(current, min_duration, now);
  if (!hub) return std::nullopt;
  spdlog::info("copying the edges of a hub with label {} from epoch {}",
               current.schema.get_label(hub->label).name, epoch);
  Catalog catalog = current;
  catalog.version = epoch;
  catalog.merging_node = hub;
  merge_.emplace(context_, catalog);
  return catalog;
}

std::optional<Catalog> CatalogTuner::end_merge(const Catalog& current, Epoch epoch) const {
  if (!current.merging_node) return std::nullopt;
  const std::string& label = current.schema.get_label(current.merging_node->label).name;
  if (merge_ && merge_->is_complete()) {
    spdlog::info("merging a hub with label {} at epoch {}", label, epoch);
    return finish_merge(current);
  }
  if (merge_ && !merge_->has_failed()) return std::nullopt;
  spdlog::info("abandoning the merge of a hub with label {} at epoch {}: {}", label, epoch,
               merge_ ? "its edges are not copied fast enough" : "an earlier leader began it");
  Catalog catalog = current;
  catalog.merging_node.reset();
  return catalog;
}

}  // namespace epochgraph
