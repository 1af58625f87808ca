#include <algorithm>
#include <deque>
#include <limits>
#include <map>
#include <numeric>

#include "graph/bulk/run_packer.h"
#include "graph/nodes/replicated_column.h"
#include "model/event_parser.h"
#include "model/record_validation.h"
#include "model/slicer.h"

namespace epochgraph {

using namespace graph_internal;

namespace {

// Routes all records first and then packs one part at a time, so the packer's buffers are small.
class RunSplitter {
 public:
  RunSplitter(std::string_view records, const Catalog& catalog, const BuildMemory& memory)
      : records_(records),
        catalog_(catalog),
        memory_(memory),
        packer_(catalog.schema, memory),
        parts_(catalog.get_partition_count()) {}

  SplitRun split_records(RunOrigin origin, std::span<const EdgeTypeId> unique_edge_types) {
    if (records_.size() > std::numeric_limits<std::uint32_t>::max())
      throw_error(ErrorCode::kRequestTooLarge, "the run has {} bytes", records_.size());
    SplitRun run;
    BuildMemory::Reservation route_reservation;
    for (ByteReader reader(records_); !reader.is_at_end(); ++run.row_count) {
      if (run.row_count % kRowsPerReservation == 0) {
        route_reservation.reset();
        route_reservation = memory_.reserve_bytes(
            kRouteBytesPerRow * std::min(kRowsPerReservation, reader.get_remaining().size()));
      }
      const auto offset =
          static_cast<std::uint32_t>(records_.size() - reader.get_remaining().size());
      const std::string_view bytes = reader.read_string();
      if (!decode_record(bytes, record_) || !is_valid_upsert(record_, catalog_.schema) ||
          record_.operation == Operation::kSuppressNode) {
        throw_error(ErrorCode::kInvalidRequest, "row {} of the run is not a valid upsert",
                    run.row_count);
      }
      if (origin == RunOrigin::kNewEvents) check_new_event(run.row_count, bytes.size());
      route_record(offset, RunPacker::measure_row(record_));
    }
    route_reservation.reset();
    for (RoutedPart& part : parts_) {
      if (!part.routes.empty()) packer_.declare_unique_edges(unique_edge_types);
      run.partitions.push_back(pack_part(part, false));
    }
    run.replicated = pack_part(replicated_part_, true);
    run.index_bytes.assign(index_bytes_.begin(), index_bytes_.end());
    return run;
  }

 private:
  struct Route {
    NodeKey neighbor;
    std::uint32_t record_offset = 0;  // Of its length prefix.
    EdgeDirection direction = EdgeDirection::kOutgoing;
    std::uint8_t bucket = 0;
  };
  struct RoutedPart {
    std::deque<Route> routes;
    RunPacker::RowSizes sizes;
  };

  static constexpr std::size_t kRowsPerReservation = 1 << 15;
  // A row has up to two routes, and a deque adds a few percent.
  static constexpr std::size_t kRouteBytesPerRow = 2 * sizeof(Route) * 9 / 8;

  void check_new_event(std::uint64_t row_index, std::size_t record_bytes) const {
    check_decoded_values(record_, record_bytes, catalog_.schema);
    check_new_ids(record_, catalog_.schema);
    if (is_record_still_valid(record_, catalog_.schema)) return;
    throw_error(ErrorCode::kInvalidRequest,
                "row {} of the run uses a dropped definition, or lacks a property that the schema "
                "requires; if the schema has changed, abort the load and begin it again",
                row_index);
  }

  void route_record(std::uint32_t offset, const RunPacker::RowSizes& sizes) {
    const NodeKey from = catalog_.make_key(record_.node.label, record_.node.id);
    if (record_.is_edge_operation()) {
      const NodeKey to = catalog_.make_key(record_.target.label, record_.target.id);
      add_route(from, {to, offset, EdgeDirection::kOutgoing}, sizes);
      add_route(to, {from, offset, EdgeDirection::kIncoming}, sizes);
      return;
    }
    const Route& route = add_route(from, {{}, offset}, sizes);
    if (!changes_replicated_values(record_, catalog_)) return;
    replicated_part_.routes.push_back(route);
    replicated_part_.sizes.add_sizes(sizes);
  }

  const Route& add_route(const NodeKey& node, Route route, const RunPacker::RowSizes& sizes) {
    route.bucket = get_row_bucket(node);
    RoutedPart& part = parts_[catalog_.get_owner(node).value];
    part.sizes.add_sizes(sizes);
    return part.routes.emplace_back(route);
  }

  // A stable counting sort. Empties `routes`.
  std::vector<Route> sort_by_bucket(std::deque<Route>& routes) const {
    const BuildMemory::Reservation reservation =
        memory_.reserve_bytes(routes.size() * sizeof(Route));
    std::array<std::size_t, kRowBucketCount + 1> offsets{};
    for (const Route& route : routes) ++offsets[route.bucket + 1];
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    std::vector<Route> sorted_routes(routes.size());
    for (const Route& route : routes) sorted_routes[offsets[route.bucket]++] = route;
    routes.clear();
    return sorted_routes;
  }

  RunPart pack_part(RoutedPart& part, bool is_replicated) {
    if (part.routes.empty()) return {};
    add_rows(sort_by_bucket(part.routes), part.sizes, is_replicated);
    return packer_.take_part();
  }

  void add_rows(const std::vector<Route>& routes, const RunPacker::RowSizes& sizes,
                bool is_replicated) {
    constexpr std::size_t kPrefetchDistance = 8;
    const std::size_t prefetched_bytes = std::min<std::size_t>(
        sizes.text_bytes / routes.size() + sizes.field_bytes / routes.size() / 2, 128);
    const BuildMemory::Reservation reservation = packer_.begin_part(sizes);
    for (std::size_t index = 0; index < routes.size(); ++index) {
      const Route& later = routes[std::min(index + kPrefetchDistance, routes.size() - 1)];
      prefetch_bytes(records_.data() + later.record_offset,
                     std::min(prefetched_bytes, records_.size() - later.record_offset));
      const Route& route = routes[index];
      GRAPH_CHECK(
          decode_record(ByteReader(records_.substr(route.record_offset)).read_string(), record_),
          "a validated record is malformed");
      if (record_.is_edge_operation()) {
        packer_.add_half_edge(route.bucket, record_, route.direction, route.neighbor);
        continue;
      }
      if (is_replicated) select_copied_updates();
      packer_.add_node(route.bucket, record_);
    }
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

  const std::string_view records_;
  const Catalog& catalog_;
  const BuildMemory& memory_;
  RunPacker packer_;
  Record record_;
  std::vector<RoutedPart> parts_;  // Indexed by PartitionId.
  RoutedPart replicated_part_;
  std::map<ReplicatedProperty, std::uint64_t> index_bytes_;
};

}  // namespace

Result<SplitRun> split_run(std::string_view records, const Catalog& catalog, RunOrigin origin,
                           std::span<const EdgeTypeId> unique_edge_types,
                           const BuildMemory& memory) {
  return catch_error([&] {
    return RunSplitter(records, catalog, memory).split_records(origin, unique_edge_types);
  });
}

}  // namespace epochgraph
