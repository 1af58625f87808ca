#include "bench/partition/read_benchmark.h"

#include <fmt/format.h>

#include <limits>
#include <vector>

#include "bench/driver/clock.h"
#include "bench/driver/random.h"

namespace epochgraph::bench {
namespace {

constexpr std::size_t kReadCount = 20'000;
constexpr std::size_t kPrefetchBatchSize = 16;

struct ReadCase {
  std::string_view name;
  Element edge;
  EdgeDirection direction;
  TimestampMs window_ms = 0;  // 0 reads all edges.
  bool is_prefetched = false;
};

std::vector<NodeKey> choose_nodes(const Catalog& catalog, PartitionId partition, Element label,
                                  const GraphSize& size, Random& random) {
  const std::uint32_t count = label == Element::kCard     ? size.card_count
                              : label == Element::kDevice ? size.device_count
                                                          : size.account_count;
  std::vector<NodeKey> keys;
  while (keys.size() < kReadCount) {
    const NodeKey key = make_payments_key(catalog, label, random.draw_below(count));
    if (catalog.get_owner(key) == partition) keys.push_back(key);
  }
  return keys;
}

void run_case(const ReadCase& read, const Snapshot& snapshot, PartitionId partition,
              const GraphShape& shape, Random& random) {
  const Catalog& catalog = *snapshot.get_catalog();
  const ElementType& type = get_element_type(read.edge);
  const bool is_outgoing = read.direction == EdgeDirection::kOutgoing;
  const Element label = is_outgoing ? type.from : *type.to;
  const Element neighbor = is_outgoing ? *type.to : type.from;
  const AdjacencyKey list{*catalog.schema.find_edge_type(type.name), read.direction,
                          *catalog.schema.find_label(get_element_type(neighbor).name)};
  const auto& properties = catalog.schema.get_edge_type(list.edge_type).properties;
  std::vector<PropertyFilter> filters;
  if (read.window_ms > 0) {
    const Scalar start = Scalar::make_timestamp(snapshot.get_timestamp() - read.window_ms);
    filters.push_back({*find_property(properties, "at"), {start, {}, false}});
  }
  const std::vector<NodeKey> keys =
      choose_nodes(catalog, partition, label, shape.get_size(), random);

  std::uint64_t edge_count = 0;
  std::uint64_t checksum = 0;
  const MonotonicTime start_time = get_monotonic_time();
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (read.is_prefetched && index % kPrefetchBatchSize == 0) {
      {
        std::array<PrefetchKey, kPrefetchBatchSize> batch;
        for (std::size_t offset = 0; offset < batch.size(); ++offset)
          batch[offset] = {&snapshot, keys[index + offset], &list};
        Snapshot::prefetch_keys(batch);
      }
    }
    ScanCursor cursor;
    WorkBudget budget = std::numeric_limits<WorkBudget>::max();
    snapshot.scan_edges({.node = keys[index], .list = list, .filters = filters}, cursor, budget,
                        [&](const EdgeView& edge) {
                          ++edge_count;
                          checksum += edge.get_neighbor().low;
                          return true;
                        });
  }
  const auto read_count = static_cast<double>(keys.size());
  fmt::print("  {:<34}{:>12.0f} ns {:>12.1f} edges   checksum {:04x}\n", read.name,
             convert_to_seconds(get_monotonic_time() - start_time) * 1e9 / read_count,
             static_cast<double>(edge_count) / read_count, checksum & 0xffff);
}

void scan_accounts(const Snapshot& snapshot) {
  const Schema& schema = snapshot.get_catalog()->schema;
  const LabelId label = *schema.find_label("Account");
  const PropertyId country = *find_property(schema.get_label(label).properties, "country");
  double node_count = 0;
  ScanCursor cursor;
  WorkBudget budget = std::numeric_limits<WorkBudget>::max();
  const MonotonicTime start_time = get_monotonic_time();
  snapshot.scan_nodes(label, cursor, budget, [&](const NodeView& node) {
    node_count += node.get_property(country).is_null() ? 0 : 1;
    return true;
  });
  fmt::print("  {:<34}{:>12.0f} ns\n", "label scan, per account",
             convert_to_seconds(get_monotonic_time() - start_time) * 1e9 / node_count);
}

}  // namespace

NodeKey make_payments_key(const Catalog& catalog, Element label, std::uint32_t index) {
  const NodeId id(label, index);
  return catalog.make_key(*catalog.schema.find_label(get_element_type(label).name),
                          id.is_string()
                              ? Scalar::make_string(id.get_text())
                              : Scalar::make_int(std::stoll(std::string(id.get_text()))));
}

void run_read_benchmark(const Partition& partition, Epoch epoch, const GraphShape& shape,
                        std::string_view title) {
  using enum EdgeDirection;
  fmt::print("{}\n", title);
  const Snapshot snapshot = *partition.get_snapshot(epoch);
  Random random(epoch.value);
  for (const ReadCase& read : {
           ReadCase{"card's devices", Element::kCardUsed, kOutgoing},
           ReadCase{"card's devices, prefetched", Element::kCardUsed, kOutgoing, 0, true},
           ReadCase{"card's last minute", Element::kPaid, kOutgoing, 60'000},
           ReadCase{"card's last minute, prefetched", Element::kPaid, kOutgoing, 60'000, true},
           ReadCase{"account's transfers, prefetched", Element::kSent, kOutgoing, 0, true},
       }) {
    run_case(read, snapshot, partition.get_id(), shape, random);
  }
  run_hub_benchmark(snapshot);
  scan_accounts(snapshot);
}

}  // namespace epochgraph::bench
