#include <algorithm>
#include <map>
#include <numeric>

#include "graph/bulk/run_packer.h"
#include "graph/nodes/replicated_column.h"
#include "model/record_validation.h"
#include "model/slicer.h"

namespace epochgraph {

using namespace graph_internal;

namespace {

// Routes all records first and then packs one part at a time, so the packer's buffers are small.
class RunSplitter {
 public:
  explicit RunSplitter(const Catalog& catalog)
      : catalog_(catalog), packer_(catalog.schema), routes_(catalog.get_partition_count()) {}

  SplitRun split_records(std::string_view records, RunOrigin origin,
                         std::span<const EdgeTypeId> unique_edge_types) {
    SplitRun run;
    for (ByteReader reader(records); !reader.is_at_end(); ++run.row_count) {
      const std::string_view bytes = reader.read_string();
      if (!decode_record(bytes, record_) || !is_valid_upsert(record_, catalog_.schema) ||
          record_.operation == Operation::kSuppressNode) {
        throw_error(ErrorCode::kInvalidRequest, "row {} of the run is not a valid upsert",
                    run.row_count);
      }
      if (origin == RunOrigin::kNewEvents) check_new_event(run.row_count);
      route_record(bytes);
    }
    for (std::vector<Route>& routes : routes_) {
      if (!routes.empty()) packer_.declare_unique_edges(unique_edge_types);
      run.partitions.push_back(pack_part(std::exchange(routes, {}), false));
    }
    run.replicated = pack_part(replicated_routes_, true);
    run.index_bytes.assign(index_bytes_.begin(), index_bytes_.end());
    return run;
  }

 private:
  struct Route {
    std::string_view record;
    NodeKey neighbor;
    EdgeDirection direction = EdgeDirection::kOutgoing;
    std::uint8_t bucket = 0;
  };

  void check_new_event(std::uint64_t row_index) const {
    check_new_ids(record_, catalog_.schema);
    if (is_record_still_valid(record_, catalog_.schema)) return;
    throw_error(ErrorCode::kInvalidRequest,
                "row {} of the run uses a dropped definition, or lacks a property that the schema "
                "requires; if the schema has changed, abort the load and begin it again",
                row_index);
  }

  void route_record(std::string_view bytes) {
    const NodeKey from = catalog_.make_key(record_.node.label, record_.node.id);
    if (record_.is_edge_operation()) {
      const NodeKey to = catalog_.make_key(record_.target.label, record_.target.id);
      add_route(from, {bytes, to, EdgeDirection::kOutgoing});
      add_route(to, {bytes, from, EdgeDirection::kIncoming});
      return;
    }
    const Route& route = add_route(from, {bytes});
    if (changes_replicated_values(record_, catalog_)) replicated_routes_.push_back(route);
  }

  const Route& add_route(const NodeKey& node, Route route) {
    route.bucket = get_row_bucket(node);
    return routes_[catalog_.get_owner(node).value].emplace_back(route);
  }

  // A stable counting sort.
  void sort_by_bucket(const std::vector<Route>& routes) {
    std::array<std::size_t, kRowBucketCount + 1> offsets{};
    for (const Route& route : routes) ++offsets[route.bucket + 1];
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    sorted_routes_.resize(routes.size());
    for (const Route& route : routes) sorted_routes_[offsets[route.bucket]++] = route;
  }

  RunPart pack_part(const std::vector<Route>& routes, bool is_replicated) {
    constexpr std::size_t kPrefetchDistance = 8;
    sort_by_bucket(routes);
    for (std::size_t index = 0; index < routes.size(); ++index) {
      const Route& later = sorted_routes_[std::min(index + kPrefetchDistance, routes.size() - 1)];
      prefetch_bytes(later.record.data(), std::min<std::size_t>(later.record.size(), 128));
      const Route& route = sorted_routes_[index];
      GRAPH_CHECK(decode_record(route.record, record_), "a validated record is malformed");
      if (record_.is_edge_operation()) {
        packer_.add_half_edge(route.bucket, record_, route.direction, route.neighbor);
        continue;
      }
      if (is_replicated) select_copied_updates();
      packer_.add_node(route.bucket, record_);
    }
    return packer_.take_part();
  }

  void select_copied_updates() {
    const LabelId label = record_.node.label;
    keep_copied_updates(record_, catalog_);
    for (const PropertyUpdate& update : record_.properties) {
      if (update.value.is_null() || !catalog_.is_replicated(label, update.property)) continue;
      index_bytes_[{label, update.property}] += ReplicatedColumn::estimate_value_bytes(
          catalog_.schema.get_label(label).id_type, update.value);
    }
  }

  const Catalog& catalog_;
  RunPacker packer_;
  Record record_;
  std::vector<std::vector<Route>> routes_;  // Indexed by PartitionId.
  std::vector<Route> replicated_routes_;
  std::vector<Route> sorted_routes_;
  std::map<ReplicatedProperty, std::uint64_t> index_bytes_;
};

}  // namespace

Result<SplitRun> split_run(std::string_view records, const Catalog& catalog, RunOrigin origin,
                           std::span<const EdgeTypeId> unique_edge_types) {
  return catch_error(
      [&] { return RunSplitter(catalog).split_records(records, origin, unique_edge_types); });
}

}  // namespace epochgraph
