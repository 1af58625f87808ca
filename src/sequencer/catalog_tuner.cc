#include "sequencer/catalog_tuner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "model/record.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxCandidateCount = 1024;

std::size_t erase_split_nodes(Catalog& catalog, const auto& predicate) {
  std::vector<SplitNode> nodes = catalog.split_nodes.get_nodes();
  const std::size_t erased_count = std::erase_if(nodes, predicate);
  catalog.split_nodes = SplitNodeSet(std::move(nodes));
  return erased_count;
}

// One per epoch, because the order of two cutovers decides where the edges between the nodes live.
std::optional<Catalog> cut_over_split(const Catalog& current, Epoch epoch, Epoch prepared_epoch) {
  for (std::size_t index = 0; index < current.split_nodes.size(); ++index) {
    const SplitNode& node = current.split_nodes[index];
    if (node.cutover_epoch != Epoch() || node.prepare_epoch > prepared_epoch) continue;
    spdlog::info("splitting a hub with label {} at epoch {}",
                 current.schema.get_label(node.key.label).name, epoch);
    Catalog catalog = current;
    catalog.split_nodes[index].cutover_epoch = epoch;
    return catalog;
  }
  return std::nullopt;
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
  for (const NodeKey& key : statistics.hub_candidates) {
    if (hub_candidates_.size() < kMaxCandidateCount) hub_candidates_.push_back(key);
  }
  for (const IndexStatistics& index : statistics.indexes) index_selector_.record_statistics(index);
}

std::optional<Catalog> CatalogTuner::propose_catalog(const Catalog& current, Epoch epoch,
                                                     Epoch prepared_epoch, MonotonicTime now) {
  if (auto catalog =
          index_selector_.propose_catalog(current, settings_.max_replicated_index_bytes, now))
    return catalog;
  if (auto catalog = cut_over_split(current, epoch, prepared_epoch)) return catalog;
  if (spare_memory_bytes_ > 0) return prepare_splits(current, epoch);
  hub_candidates_.clear();
  return abandon_splits(current);
}

std::optional<Catalog> CatalogTuner::remove_deleted_splits(const Catalog& current,
                                                           std::string_view records) {
  if (current.split_nodes.empty() && hub_candidates_.empty()) return std::nullopt;
  std::optional<Catalog> catalog;
  visit_deleted_nodes(current, records, [&](const NodeKey& key) {
    std::erase(hub_candidates_, key);
    if (current.find_split_node(key) == nullptr) return;
    attempted_spare_bytes_.erase(key);
    if (!catalog) catalog = current;
    erase_split_nodes(*catalog, [&](const SplitNode& node) { return node.key == key; });
  });
  return catalog;
}

std::optional<Catalog> CatalogTuner::prepare_splits(const Catalog& current, Epoch epoch) {
  const std::vector<NodeKey> candidates = std::exchange(hub_candidates_, {});
  if (current.get_partition_count() == 1) return std::nullopt;
  std::optional<Catalog> catalog;
  for (const NodeKey& key : candidates) {
    const Catalog& latest = catalog ? *catalog : current;
    if (std::cmp_greater_equal(latest.split_nodes.size(), settings_.max_split_node_count)) break;
    if (latest.find_split_node(key) != nullptr || key.label.value >= latest.schema.labels.size()) {
      continue;
    }
    std::uint64_t& attempted_bytes = attempted_spare_bytes_[key];
    if (spare_memory_bytes_ / 2 < attempted_bytes) continue;
    attempted_bytes = spare_memory_bytes_;
    if (!catalog) catalog = current;
    std::vector<SplitNode> nodes = catalog->split_nodes.get_nodes();
    nodes.push_back({key, epoch, Epoch()});
    catalog->split_nodes = SplitNodeSet(std::move(nodes));
  }
  return catalog;
}

}  // namespace epochgraph
