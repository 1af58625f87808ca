#include "model/slicer.h"

#include <algorithm>
#include <limits>

#include "model/edge_copy.h"
#include "model/keyed_delete.h"
#include "model/suppression.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxDerivedChunkBytes = 64 << 10;
constexpr std::size_t kPrefetchDistance = 16;

// Calls `visitor` with each record's bytes, without and with the length prefix.
template <typename Visitor>
void visit_records(std::string_view sequence, Visitor visitor) {
  for (ByteReader reader(sequence); !reader.is_at_end();) {
    const std::string_view remaining = reader.get_remaining();
    const std::string_view bytes = reader.read_string();
    visitor(bytes, remaining.substr(0, remaining.size() - reader.get_remaining().size()));
  }
}

}  // namespace

bool changes_replicated_values(const Record& record, const Catalog& catalog) {
  const LabelId label = record.node.label;
  if (is_suppression(record)) return true;
  if (record.operation == Operation::kDeleteNode) {
    return std::ranges::count(catalog.replicated_properties, label, &ReplicatedProperty::label) >
               0 ||
           (catalog.promoted_property && catalog.promoted_property->label == label);
  }
  return record.operation == Operation::kUpsertNode &&
         std::ranges::any_of(record.properties, [&](const PropertyUpdate& update) {
           return catalog.is_copied(label, update.property);
         });
}

void keep_copied_updates(Record& record, const Catalog& catalog) {
  absl::InlinedVector<PropertyId, 8> needed_ids;
  for (const PropertyUpdate& update : record.properties) {
    if (!catalog.is_copied(record.node.label, update.property)) continue;
    needed_ids.push_back(update.property);
    const PropertyDefinition& definition =
        get_property_definitions(record, catalog.schema)[update.property.value];
    if (definition.merge_rule == MergeRule::kLatestBy)
      needed_ids.push_back(definition.order_property);
  }
  std::ranges::sort(needed_ids);
  const auto removed = std::ranges::remove_if(record.properties, [&](const PropertyUpdate& update) {
    return !std::ranges::binary_search(needed_ids, update.property);
  });
  record.properties.erase(removed.begin(), removed.end());
}

class SlicedRecords::Router {
 public:
  Router(SlicedRecords& output, const Catalog& catalog, SliceLayout layout)
      : output_(output),
        catalog_(catalog),
        is_shared_(layout == SliceLayout::kShared),
        is_ensured_(catalog.split_nodes.size()) {}

  // `framed_bytes` is `record` with its length prefix.
  void route_record(Record& record, std::string_view framed_bytes) {
    ++ordinal_;
    if (record.operation == Operation::kNoop) return;
    if (record.operation == Operation::kSuppressNode) return route_to_copies(framed_bytes);
    const NodeKey key = catalog_.make_key(record.node.label, record.node.id);
    if (record.is_edge_operation()) {
      route_edge(record, key, framed_bytes);
    } else if (record.operation == Operation::kUpsertNode) {
      route_node_upsert(record, key, framed_bytes);
    } else {
      output_.broadcast_routes_.add_route(
          make_route(can_delete_by_key(record) ? store_keyed_delete(key) : framed_bytes));
      if (is_shared_ && changes_replicated_values(record, catalog_))
        output_.replicated_routes_.add_route(make_route(framed_bytes));
      if (const SplitNode* split = catalog_.find_split_node(key)) {
        is_ensured_[split - catalog_.split_nodes.data()] = false;
      }
    }
  }

  void route_edge_copy(std::string_view framed_bytes) {
    ++ordinal_;
    add_route(catalog_.get_owner(catalog_.merging_node.value()), framed_bytes);
  }

  void route_to_copies(std::string_view framed_bytes) {
    (is_shared_ ? output_.replicated_routes_ : output_.broadcast_routes_)
        .add_route(make_route(framed_bytes));
  }

 private:
  Route make_route(std::string_view framed_bytes) const {
    return {framed_bytes.data(), static_cast<std::uint32_t>(framed_bytes.size()), ordinal_};
  }

  void add_route(PartitionId partition, std::string_view framed_bytes) {
    output_.partition_routes_[partition.value].add_route(make_route(framed_bytes));
  }

  // The replicated slice has the original of a delete that changes replicated values.
  bool can_delete_by_key(const Record& record) const {
    return is_shared_ && catalog_.cluster_version >= kFourthClusterVersion &&
           record.node.id.type == ScalarType::kString && record.properties.empty();
  }

  std::string_view store_keyed_delete(const NodeKey& key) {
    encoded_record_.clear();
    append_keyed_delete(key, encoded_record_);
    return store_encoded_record();
  }

  std::string_view store_derived_record(const Record& record) {
    encoded_record_.clear();
    append_record(record, encoded_record_);
    return store_encoded_record();
  }

  std::string_view store_encoded_record() {
    std::list<std::string>& chunks = output_.derived_records_;
    const std::size_t capacity = chunks.empty() ? 0 : chunks.back().capacity();
    if (chunks.empty() || chunks.back().size() + encoded_record_.size() > capacity) {
      chunks.emplace_back().reserve(
          std::max(encoded_record_.size(), std::min(4 * capacity, kMaxDerivedChunkBytes)));
    }
    const std::size_t offset = chunks.back().size();
    return std::string_view(chunks.back().append(encoded_record_)).substr(offset);
  }

  void route_edge(const Record& record, const NodeKey& from, std::string_view framed_bytes) {
    const NodeKey to = catalog_.make_key(record.target.label, record.target.id);
    const EdgePlacement placement = get_edge_placement(catalog_, from, to);
    if (placement.incoming_half != placement.outgoing_half) {
      add_route(placement.incoming_half, framed_bytes);
    } else if (!catalog_.split_nodes.empty()) {
      const auto route_to_owner = [&](const NodeReference& node, const NodeKey& key) {
        const bool is_merging = key == catalog_.merging_node;
        const bool creates_node = is_upsert(record.operation) && !record.is_conditional;
        if (!is_merging && !(creates_node && mark_split_node_ensured(key))) return;
        const PartitionId owner = catalog_.get_owner(key);
        if (!is_merging && !catalog_.has_suppressions) {
          add_route(owner,
                    store_derived_record({.operation = Operation::kUpsertNode, .node = node}));
        } else if (owner != placement.outgoing_half) {
          add_route(owner, framed_bytes);
        }
      };
      route_to_owner(record.node, from);
      route_to_owner(record.target, to);
    }
    add_route(placement.outgoing_half, framed_bytes);
  }

  // Returns true if `key` is split, and its owner has yet to learn that it exists.
  bool mark_split_node_ensured(const NodeKey& key) {
    const SplitNode* split = catalog_.find_split_node(key);
    if (split == nullptr || split->cutover_epoch == Epoch()) return false;
    const auto index = static_cast<std::size_t>(split - catalog_.split_nodes.data());
    if (is_ensured_[index]) return false;
    is_ensured_[index] = true;
    return true;
  }

  void route_node_upsert(Record& record, const NodeKey& key, std::string_view framed_bytes) {
    add_route(catalog_.get_owner(key), framed_bytes);
    const std::size_t update_count = record.properties.size();
    keep_copied_updates(record, catalog_);
    if (record.properties.empty()) return;
    route_to_copies(record.properties.size() < update_count ? store_derived_record(record)
                                                            : framed_bytes);
  }

  SlicedRecords& output_;
  const Catalog& catalog_;
  const bool is_shared_;
  std::uint32_t ordinal_ = 0;
  std::vector<bool> is_ensured_;  // Indexed like Catalog::split_nodes.
  std::string encoded_record_;
};

SlicedRecords::SlicedRecords(std::span<const std::string_view> record_sequences,
                             const Catalog& catalog, SliceLayout layout,
                             std::string_view backfill_records)
    : partition_routes_(catalog.get_partition_count()) {
  Router router(*this, catalog, layout);
  visit_records(backfill_records, [&](std::string_view bytes, std::string_view framed_bytes) {
    if (is_edge_copy(bytes)) return router.route_edge_copy(framed_bytes);
    router.route_to_copies(framed_bytes);
  });
  Record record;
  for (const std::string_view sequence : record_sequences) {
    visit_records(sequence, [&](std::string_view bytes, std::string_view framed_bytes) {
      GRAPH_CHECK(decode_record_for_routing(bytes, record), "malformed record in the log");
      router.route_record(record, framed_bytes);
    });
  }
}

std::pair<const SlicedRecords::RouteList&, const SlicedRecords::RouteList&>
SlicedRecords::get_routes(PartitionId partition) const {
  static const RouteList kNoRoutes;
  if (partition.value < partition_routes_.size())
    return {partition_routes_[partition.value], broadcast_routes_};
  return {partition == kReplicatedSliceId ? replicated_routes_ : kNoRoutes, kNoRoutes};
}

std::string SlicedRecords::copy_slice(PartitionId partition) const {
  Cursor cursor;
  return copy_slice_part(partition, cursor, std::numeric_limits<std::size_t>::max());
}

std::string SlicedRecords::copy_slice_part(PartitionId partition, Cursor& cursor,
                                           std::size_t max_bytes) const {
  const std::span<const Route> routes = get_routes(partition).first.routes;
  const std::span<const Route> broadcasts = get_routes(partition).second.routes;
  std::string part(std::min(max_bytes, get_max_slice_size(partition)), '\0');
  std::size_t size = 0;
  auto [index, broadcast_index] = cursor;
  while (index < routes.size() || broadcast_index < broadcasts.size()) {
    const bool has_broadcast = broadcast_index < broadcasts.size();
    const bool is_broadcast =
        has_broadcast &&
        (index == routes.size() || broadcasts[broadcast_index].ordinal < routes[index].ordinal);
    const Route& route = is_broadcast ? broadcasts[broadcast_index] : routes[index];
    if (size + route.size > part.size()) {
      if (size > 0) break;
      part.resize(route.size);
    }
    std::copy_n(route.data, route.size, part.data() + size);
    size += route.size;
    if (has_broadcast && broadcasts[broadcast_index].ordinal == route.ordinal) ++broadcast_index;
    if (is_broadcast) continue;
    const Route& later = routes[std::min(index + kPrefetchDistance, routes.size() - 1)];
    // Most records lie in two cache lines.
    __builtin_prefetch(later.data);
    __builtin_prefetch(later.data + later.size - 1);
    ++index;
  }
  cursor = {index, broadcast_index};
  part.resize(size);
  return part;
}

std::size_t SlicedRecords::get_max_slice_size(PartitionId partition) const {
  const auto [own, common] = get_routes(partition);
  return own.byte_count + common.byte_count;
}

std::size_t SlicedRecords::get_memory_size() const {
  std::size_t byte_count =
      (broadcast_routes_.routes.capacity() + replicated_routes_.routes.capacity()) * sizeof(Route);
  for (const RouteList& list : partition_routes_) {
    byte_count += sizeof(RouteList) + list.routes.capacity() * sizeof(Route);
  }
  for (const std::string& chunk : derived_records_) byte_count += chunk.capacity();
  return byte_count;
}

std::vector<std::string> slice_records(std::span<const std::string_view> record_sequences,
                                       const Catalog& catalog) {
  const SlicedRecords sliced(record_sequences, catalog, SliceLayout::kSelfContained);
  std::vector<std::string> slices;
  for (PartitionId partition; partition.value < catalog.get_partition_count(); ++partition) {
    slices.push_back(sliced.copy_slice(partition));
  }
  return slices;
}

}  // namespace epochgraph
