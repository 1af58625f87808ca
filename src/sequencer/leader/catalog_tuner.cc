#include "sequencer/leader/catalog_tuner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "model/record.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxCandidateCount = 16'384;

std::size_t erase_split_nodes(Catalog& catalog, const auto& predicate) {
  std::vector<SplitNode> nodes = catalog.split_nodes.get_nodes();
  const std::size_t erased_count = std::erase_if(nodes, predicate);
  catalog.split_nodes = SplitNodeSet(std::move(nodes));
  return erased_count;
}

std::optional<Catalog> abandon_splits(const Catalog& current) {
  const auto is_unfinished = [](const SplitNode& node) { return node.cutover_epoch == Epoch(); };
  if (std::ranges::none_of(current.split_nodes, is_unfinished)) return std::nullopt;
  Catalog catalog = current;
  spdlog::warn("abandoning the splits of {} hubs, because a storage node is low on memory",
               erase_split_nodes(catalog, is_unfinished));
  return catalog;
}

// Tolerates malformed records, since the batch may not be validated yet.
template <typename Visitor>
void visit_deleted_nodes(const Catalog& catalog, std::string_view records, Visitor visitor) {
  Record record;
  for (ByteReader reader(records); reader.is_ok() && !reader.is_at_end();) {
    const std::string_view bytes = reader.read_string();
    if (static_cast<Operation>(ByteReader(bytes).read_byte()) == Operation::kDeleteNode &&
        decode_record(bytes, record)) {
      visitor(catalog.make_key(record.node.label, record.node.id));
    }
  }
}

}  // namespace

bool deletes_split_node(const Catalog& catalog, std::string_view records) {
  if (catalog.split_nodes.empty()) return false;
  bool is_found = false;
  visit_deleted_nodes(catalog, records, [&](const NodeKey& key) {
    is_found = is_found || catalog.find_split_node(key) != nullptr;
  });
  return is_found;
}

void CatalogTuner::record_statistics(const ReplicaStatistics& statistics) {
  for (const IndexStatistics& index : statistics.indexes) index_selector_.record_statistics(index);
}

void CatalogTuner::record_statistics(const HubStatistics& statistics, const Catalog& catalog) {
  for (const SplitCandidate& candidate : statistics.split_candidates) {
    if (split_candidates_.size() < kMaxCandidateCount) split_candidates_.push_back(candidate);
  }
  for (const SplitNodeLoad& load : statistics.loads)
    merge_selector_.record_load(load, catalog, context_.loop.get_time());
}

std::optional<Catalog> CatalogTuner::remove_deleted_splits(const Catalog& current,
                                                           std::string_view records) {
  std::set<NodeKey> deleted_keys;
  visit_deleted_nodes(current, records, [&](const NodeKey& key) {
    deletes_.record_delete(key);
    attempted_spare_bytes_.erase(key);
    if (current.find_split_node(key) != nullptr) deleted_keys.insert(key);
  });
  if (deleted_keys.empty()) return std::nullopt;
  Catalog catalog = current;
  erase_split_nodes(catalog,
                    [&](const SplitNode& node) { return deleted_keys.contains(node.key); });
  // The delete finishes a merge, because it deletes every edge that the owner still lacks.
  if (catalog.merging_node && deleted_keys.contains(*catalog.merging_node))
    catalog.merging_node.reset();
  return catalog;
}

std::optional<Catalog> CatalogTuner::propose_catalog(const Catalog& current, Epoch epoch,
                                                     Epoch prepared_epoch, MonotonicTime now) {
  if (auto catalog =
          index_selector_.propose_catalog(current, settings_.max_replicated_index_bytes, now))
    return catalog;
  if (auto catalog = end_merge(current, epoch)) return catalog;
  if (auto catalog = advance_splits(current, epoch, prepared_epoch)) return catalog;
  return spare_memory_bytes_ > 0 ? begin_merge(current, epoch, now) : abandon_splits(current);
}

void CatalogTuner::extend_entry(EpochEntry& entry, const Catalog& catalog, bool may_grow,
                                HubMerge::AdmissionCheck admit_records) {
  if (merge_ && catalog.merging_node != merge_->get_hub()) merge_.reset();
  if (merge_) merge_->extend_entry(entry, catalog, may_grow, admit_records);
}

std::optional<Catalog> CatalogTuner::advance_splits(const Catalog& current, Epoch epoch,
                                                    Epoch prepared_epoch) {
  const std::vector<SplitCandidate> candidates = std::exchange(split_candidates_, {});
  if (current.get_partition_count() == 1) return std::nullopt;
  std::vector<SplitNode> nodes = current.split_nodes.get_nodes();
  std::size_t cutover_count = 0;
  for (SplitNode& node : nodes) {
    if (node.cutover_epoch != Epoch() || node.prepare_epoch > prepared_epoch) continue;
    node.cutover_epoch = epoch;
    attempted_spare_bytes_.erase(node.key);
    ++cutover_count;
    // Release 0.2.1 cannot order two cutovers of one epoch.
    if (current.cluster_version < kFourthClusterVersion) break;
  }
  std::set<NodeKey> new_keys;
  for (const auto& [key, applied_epoch] : candidates) {
    if (spare_memory_bytes_ == 0 ||
        std::cmp_greater_equal(nodes.size(), settings_.max_split_node_count))
      break;
    if (key.label.value >= current.schema.labels.size() ||
        current.find_split_node(key) != nullptr ||
        deletes_.may_be_deleted_after(key, applied_epoch)) {
      continue;
    }
    std::uint64_t& attempted_bytes = attempted_spare_bytes_[key];
    if (spare_memory_bytes_ / 2 < attempted_bytes || !new_keys.insert(key).second) continue;
    attempted_bytes = spare_memory_bytes_;
    nodes.push_back({key, epoch, Epoch()});
  }
  if (cutover_count == 0 && new_keys.empty()) return std::nullopt;
  if (!new_keys.empty()) spdlog::info("preparing {} hubs at epoch {}", new_keys.size(), epoch);
  if (cutover_count == 1) spdlog::info("splitting a hub at epoch {}", epoch);
  if (cutover_count > 1) spdlog::info("splitting {} hubs at epoch {}", cutover_count, epoch);
  Catalog catalog = current;
  catalog.split_nodes = SplitNodeSet(std::move(nodes));
  return catalog;
}

std::optional<Catalog> CatalogTuner::begin_merge(const Catalog& current, Epoch epoch,
                                                 MonotonicTime now) {
  if (current.merging_node || current.cluster_version < kFourthClusterVersion) return std::nullopt;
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
  if (merge_ && !merge_->has_failed() && spare_memory_bytes_ > 0) return std::nullopt;
  std::string_view reason =
      merge_ ? "its edges are not copied fast enough" : "an earlier leader began it";
  if (spare_memory_bytes_ == 0) reason = "a storage node is low on memory";
  spdlog::info("abandoning the merge of a hub with label {} at epoch {}: {}", label, epoch, reason);
  Catalog catalog = current;
  catalog.merging_node.reset();
  return catalog;
}

}  // namespace epochgraph
