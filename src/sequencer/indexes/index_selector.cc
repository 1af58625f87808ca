#include "sequencer/indexes/index_selector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "model/record.h"

namespace epochgraph {
namespace {

constexpr double kDecaySeconds = 30;
// CPU seconds: of one update in one server's copy, and of sending one row to a node's owner and
// back.
constexpr double kUpdateCost = 1e-6;
constexpr double kRemoteReadCost = 2e-6;
// The cores per server that an index may cost beyond its gain, since a round also costs latency.
constexpr double kFreeCores = 0.025;
// Against oscillation: a promotion leaves room in the budget, and a demotion needs a clear loss.
constexpr double kPromotionBudgetShare = 0.75;
constexpr double kDemotionFactor = 2;
constexpr Duration kPromotionDelayAfterConditionalUpsert = 1h;

bool is_declared(const Schema& schema, const ReplicatedProperty& index) {
  return index.label.value < schema.labels.size() &&
         index.property.value < schema.get_label(index.label).properties.size() &&
         schema.get_label(index.label).properties[index.property.value].is_indexed;
}

// A page of a backfill would add to a sum that has some of its addends already.
bool can_backfill(const Schema& schema, const ReplicatedProperty& index) {
  return schema.get_label(index.label).properties[index.property.value].merge_rule !=
         MergeRule::kSum;
}

std::string format_index(const Schema& schema, const ReplicatedProperty& index) {
  const LabelDefinition& label = schema.get_label(index.label);
  return label.name + "." + label.properties[index.property.value].name;
}

Catalog demote_index(Catalog catalog, const ReplicatedProperty& index, std::string_view reason) {
  spdlog::warn("the index on {} becomes partition-local: {}", format_index(catalog.schema, index),
               reason);
  std::erase(catalog.replicated_properties, index);
  if (catalog.promoted_property == index) catalog.promoted_property.reset();
  return catalog;
}

Catalog promote_index(Catalog catalog, const ReplicatedProperty& index) {
  spdlog::info("replicating the index on {}", format_index(catalog.schema, index));
  catalog.promoted_property = index;
  return catalog;
}

}  // namespace

struct IndexSelector::Estimate {
  double get_gain_per_byte() const { return saved_cores / std::max(byte_count, 1.0); }

  ReplicatedProperty index;
  bool is_copied = false;
  bool has_all_partitions = false;
  double byte_count = 0;
  double saved_cores = 0;
  double cost_ratio = 0;  // The cores for updates, over the saved and the free ones.
};

void IndexSelector::record_statistics(const IndexStatistics& statistics) {
  Measurement& measurement = measurements_[statistics.property];
  measurement.value_bytes[statistics.partition] = statistics.value_bytes;
  measurement.update_count += static_cast<double>(statistics.update_count);
  measurement.read_count += static_cast<double>(statistics.read_count);
}

void IndexSelector::decay_counts(MonotonicTime now) {
  const std::chrono::duration<double> elapsed = now - std::exchange(decay_time_, now).value_or(now);
  const double factor = std::exp(-elapsed.count() / kDecaySeconds);
  for (auto& [index, measurement] : measurements_) {
    measurement.update_count *= factor;
    measurement.read_count *= factor;
  }
}

std::vector<IndexSelector::Estimate> IndexSelector::compute_estimates(
    const Catalog& catalog) const {
  const Topology& topology = catalog.topology;
  const auto server_count = static_cast<double>(
      std::ranges::count(topology.servers, true, &ServerDescriptor::is_storage));
  const auto replica_count = static_cast<double>(topology.partitions.front().replicas.size());
  std::vector<ReplicatedProperty> copied = catalog.list_copied_properties();
  std::ranges::sort(copied);
  std::vector<Estimate> estimates;
  for (const auto& [index, measurement] : measurements_) {
    if (!is_declared(catalog.schema, index)) continue;
    Estimate& estimate = estimates.emplace_back(
        Estimate{index, std::ranges::binary_search(copied, index),
                 measurement.value_bytes.size() == catalog.get_partition_count()});
    for (const auto& [partition, byte_count] : measurement.value_bytes)
      estimate.byte_count += static_cast<double>(byte_count);
    estimate.saved_cores = std::floor(measurement.read_count) / kDecaySeconds * kRemoteReadCost;
    const double update_rate = measurement.update_count / replica_count / kDecaySeconds;
    estimate.cost_ratio =
        update_rate * kUpdateCost / (estimate.saved_cores / server_count + kFreeCores);
  }
  std::ranges::stable_sort(estimates, {}, [](const Estimate& estimate) {
    return std::pair(estimate.get_gain_per_byte(), -estimate.byte_count);
  });
  return estimates;
}

std::optional<Catalog> IndexSelector::propose_catalog(const Catalog& current,
                                                      std::int64_t max_bytes, MonotonicTime now) {
  decay_counts(now);
  std::erase_if(min_promotion_times_, [&](const auto& entry) { return entry.second <= now; });
  const std::vector<Estimate> estimates = compute_estimates(current);
  std::vector<Estimate> copied;
  double copied_bytes = 0;
  for (const Estimate& estimate : estimates) {
    if (!estimate.is_copied || estimate.byte_count == 0) continue;
    if (estimate.cost_ratio > kDemotionFactor)
      return demote_index(current, estimate.index, "its updates cost more than its reads gain");
    copied.push_back(estimate);
    copied_bytes += estimate.byte_count;
  }
  if (!copied.empty() && copied_bytes > static_cast<double>(max_bytes))
    return demote_index(current, copied.front().index, "max_replicated_index_bytes is exceeded");
  if (current.promoted_property) return std::nullopt;

  const double free_bytes = kPromotionBudgetShare * static_cast<double>(max_bytes) - copied_bytes;
  for (auto candidate = estimates.rbegin(); candidate != estimates.rend(); ++candidate) {
    if (candidate->is_copied || !candidate->has_all_partitions || candidate->cost_ratio > 1 ||
        !can_backfill(current.schema, candidate->index) ||
        min_promotion_times_.contains(candidate->index)) {
      continue;
    }
    if (candidate->byte_count <= free_bytes) return promote_index(current, candidate->index);
    double evictable_bytes = 0;
    for (const Estimate& estimate : copied) {
      if (kDemotionFactor * estimate.get_gain_per_byte() < candidate->get_gain_per_byte())
        evictable_bytes += estimate.byte_count;
    }
    if (candidate->byte_count <= free_bytes + evictable_bytes)
      return demote_index(current, copied.front().index, "another index has more reads per byte");
  }
  return std::nullopt;
}

std::optional<Catalog> IndexSelector::demote_conditional_indexes(const Catalog& current,
                                                                 std::string_view records,
                                                                 MonotonicTime now) {
  std::optional<Catalog> catalog;
  Record record;
  for (ByteReader reader(records); !reader.is_at_end();) {
    const std::string_view bytes = reader.read_string();
    if (!is_conditional_record(bytes) || peek_operation(bytes) != Operation::kUpsertNode ||
        !decode_record(bytes, record)) {
      continue;
    }
    for (const PropertyUpdate& update : record.properties) {
      const ReplicatedProperty index{record.node.label, update.property};
      if (!is_declared(current.schema, index)) continue;
      min_promotion_times_[index] = now + kPromotionDelayAfterConditionalUpsert;
      const Catalog& latest = catalog ? *catalog : current;
      if (latest.is_copied(index.label, index.property))
        catalog = demote_index(latest, index, "an upsert with if_exists updates it");
    }
  }
  return catalog;
}

}  // namespace epochgraph
