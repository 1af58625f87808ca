// Divides an epoch's records among the partitions. A pure function of the records and the
// epoch's catalog, so every sequencer computes the same slices.
#pragma once

#include <cstdint>
#include <list>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "model/catalog.h"
#include "model/record.h"

namespace epochgraph {

// Stands in for a partition's id to name the replicated slice.
inline constexpr PartitionId kReplicatedSliceId{0xffff'ffff};

enum class SliceLayout : std::uint8_t {
  // A server gets the changes of replicated properties once, as the replicated slice.
  kShared,
  // Every partition's slice has them, and the replicated slice is empty. 0.1.0 logged this layout.
  kSelfContained,
};

// True if `record` updates a copied property, deletes a node whose label has one, or suppresses a
// node.
bool changes_replicated_values(const Record& record, const Catalog& catalog);
// Reduces the upsert_node `record` to its copied properties and the order_property of those.
void keep_copied_updates(Record& record, const Catalog& catalog);

// A slice is one record sequence for each partition, in the order of `record_sequences`:
// - An edge record goes, once, to each partition of its get_edge_placement, and to the owner of an
//   endpoint that is being merged.
// - upsert_node goes to the owner.
// - delete_node goes to every partition. noop goes nowhere.
// - The owner of a split endpoint of an upsert_edge gets an upsert_node without properties, once
//   per call and again after each delete_node of it. With Catalog::has_suppressions it gets that
//   upsert_edge instead, since it would count a suppressed upsert_node as an event.
// - kSuppressNode goes only to the copies.
// - A record that changes replicated values is also copied, without unneeded updates, as the
//   SliceLayout says.
// A replica derives from the same catalog which parts of a record it stores.
// It keeps routes, not copies, so a record for all partitions takes its space once.
// Ownership: the bytes of `record_sequences` outlive it.
class SlicedRecords {
 public:
  // A position in one partition's slice; initially its start.
  struct Cursor {
    std::size_t route_index = 0;
    std::size_t broadcast_index = 0;
  };

  // `backfill_records` precede all others. An edge copy goes only to the owner of the merging node,
  // and any other only to the copies of the replicated properties.
  SlicedRecords(std::span<const std::string_view> record_sequences, const Catalog& catalog,
                SliceLayout layout, std::string_view backfill_records = {});
  SlicedRecords(SlicedRecords&&) = default;
  SlicedRecords& operator=(SlicedRecords&&) = default;

  // These accept kReplicatedSliceId. Empty for a partition that the catalog does not have.
  std::string copy_slice(PartitionId partition) const;
  // The records from `cursor` on that fit in `max_bytes`, or one if it is longer. Advances
  // `cursor`. Empty at the end of the slice.
  std::string copy_slice_part(PartitionId partition, Cursor& cursor, std::size_t max_bytes) const;
  // An upper bound of the size of copy_slice, in constant time.
  std::size_t get_max_slice_size(PartitionId partition) const;
  // Without `record_sequences`.
  std::size_t get_memory_size() const;

 private:
  class Router;

  struct Route {
    const char* data;  // A record with its length prefix.
    std::uint32_t size;
    std::uint32_t ordinal;  // Of the input record.
  };

  struct RouteList {
    void add_route(const Route& route) {
      routes.push_back(route);
      byte_count += route.size;
    }

    std::vector<Route> routes;
    std::size_t byte_count = 0;
  };

  // A slice merges two lists: its own routes, and those that it has in common with others.
  std::pair<const RouteList&, const RouteList&> get_routes(PartitionId partition) const;

  std::vector<RouteList> partition_routes_;
  RouteList replicated_routes_;
  // A partition that has its own route with the same ordinal skips the broadcast one.
  RouteList broadcast_routes_;
  std::list<std::string> derived_records_;  // In chunks that never move.
};

// All slices in SliceLayout::kSelfContained, indexed by PartitionId.
std::vector<std::string> slice_records(std::span<const std::string_view> record_sequences,
                                       const Catalog& catalog);

}  // namespace epochgraph
