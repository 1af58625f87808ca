#include "sequencer/leader/catalog_memory_checker.h"

#include <algorithm>

#include "model/catalog_memory.h"
#include "resources/memory_budget.h"
#include "sequencer/leader/catalog_tuner.h"

namespace epochgraph {
namespace {

// A process with a gateway and a storage node has one copy for each.
constexpr std::uint64_t kCopiesPerCatalog = 2;
// With a smaller catalog, moves and deletes never wait: they may relieve a node without memory.
constexpr std::uint64_t kMinDeferringCatalogBytes = std::uint64_t{64} << 10;
// In each replica, for the property's column in RowLayout and its StringDictionary.
constexpr std::uint64_t kBytesPerEdgeProperty = 128;
constexpr std::uint64_t kBytesPerEdgeType = 1280;
constexpr std::uint64_t kBytesPerEmptyIndex = 1024;
constexpr std::uint64_t kBytesPerLabel = 320;
// A smaller growth is left to the reserve.
constexpr std::uint64_t kMinCheckedSchemaBytes = std::uint64_t{1} << 20;
// A larger growth waits for a node's headroom unless that node is silent for this long.
constexpr Duration kHeadroomTimeout = 2s;

std::uint64_t count_edge_properties(const Schema& schema) {
  std::uint64_t count = 0;
  for (const EdgeTypeDefinition& type : schema.edge_types) count += type.properties.size();
  return count;
}

}  // namespace

Status CatalogMemoryChecker::check_replica_schema_memory(const Catalog& catalog) const {
  const Schema& previous = tail_.get_open_catalog().schema;
  const std::uint64_t type_count = catalog.schema.edge_types.size() - previous.edge_types.size();
  const std::uint64_t property_count =
      count_edge_properties(catalog.schema) - count_edge_properties(previous);
  const std::uint64_t label_count = catalog.schema.labels.size() - previous.labels.size();
  const std::uint64_t index_count =
      count_indexes(catalog.schema) -
      std::min(count_indexes(catalog.schema), count_indexes(previous));
  const std::uint64_t bytes_per_replica =
      label_count * kBytesPerLabel + index_count * kBytesPerEmptyIndex +
      type_count * kBytesPerEdgeType + property_count * kBytesPerEdgeProperty;
  const std::string addition =
      fmt::format("{} new labels, {} new indexes, {} new edge types and {} new edge properties",
                  label_count, index_count, type_count, property_count);
  const MonotonicTime now = context.loop.get_time();
  for (const ServerDescriptor& server : catalog.topology.servers) {
    const std::uint64_t byte_count =
        bytes_per_replica * catalog.topology.get_hosted_partitions(server.id).size();
    if (byte_count < kMinCheckedSchemaBytes) continue;
    const RecordedHeadroom* headroom = progress.find_storage_headroom(server.id);
    if (headroom == nullptr || !headroom->is_current(now)) {
      if (progress.get_silence(server.id, now) >= kHeadroomTimeout) continue;
      return make_error(ErrorCode::kThrottled, "{} wait until node {} has reported its memory",
                        addition, server.name);
    }
    const Headroom& memory = headroom->resources.memory;
    // Several changes may precede the next report, but only one is the first, as in a restore.
    std::uint64_t usable_bytes = compute_history_limit(memory.available_bytes);
    if (previous.labels.empty() && memory.available_bytes > memory.reserve_bytes)
      usable_bytes = std::max(usable_bytes, memory.available_bytes - memory.reserve_bytes);
    if (memory.limit_bytes == 0 || byte_count <= usable_bytes) continue;
    return make_error(ErrorCode::kThrottled,
                      "{} take {} MiB in the replicas of node {}, where one change may take {} MiB",
                      addition, byte_count >> 20, server.name, usable_bytes >> 20);
  }
  return {};
}

Status CatalogMemoryChecker::check_catalog_memory(const Catalog& catalog,
                                                  bool excludes_reserve) const {
  std::uint64_t retained_count =
      tail_.catalog->version == history.get_catalog().version ? 0 : tail_.sealed.size();
  const Epoch oldest_epoch =
      std::max(history.get_state().horizon, history.get_first_retained_epoch());
  for (Epoch version = history.get_catalog().version; version > oldest_epoch; ++retained_count)
    version =
        history.get_retained_record(history.find_retained_index(version - 1)).catalog->version;
  if (retained_count == 0) return {};
  const std::uint64_t catalog_bytes = kCopiesPerCatalog * estimate_catalog_bytes(catalog);
  const std::uint64_t retained_bytes = retained_count * catalog_bytes;
  for (const ServerDescriptor& server : catalog.topology.servers) {
    for (const RecordedHeadroom* headroom :
         {progress.find_storage_headroom(server.id), progress.find_member_headroom(server.id),
          progress.find_gateway_headroom(server.id)}) {
      if (headroom == nullptr || !headroom->is_current(context.loop.get_time())) continue;
      const Headroom& memory = headroom->resources.memory;
      // Near or inside the reserve, a quarter of the available memory is still usable.
      const std::uint64_t usable_bytes =
          memory.available_bytes -
          (excludes_reserve ? std::min(memory.available_bytes / 4 * 3, memory.reserve_bytes) : 0);
      if (memory.limit_bytes == 0 ||
          retained_bytes + catalog_bytes <= compute_history_limit(usable_bytes + retained_bytes)) {
        continue;
      }
      return make_error(ErrorCode::kThrottled,
                        "node {} has {} MiB of memory available, and the schemas of the last {} "
                        "changes take up to {} MiB until retention_ms has passed",
                        server.name, memory.available_bytes >> 20, retained_count,
                        retained_bytes >> 20);
    }
  }
  return {};
}

Status CatalogMemoryChecker::check_spare_catalog_memory() const {
  if (estimate_catalog_bytes(*tail_.catalog) < kMinDeferringCatalogBytes) return {};
  // Catalogs that take a part of the reserve would throttle ingestion.
  return check_catalog_memory(*tail_.catalog, /*excludes_reserve=*/true);
}

Status CatalogMemoryChecker::check_split_deletes(std::string_view records,
                                                 bool is_growth_throttled) const {
  if (!deletes_split_node(*tail_.catalog, records)) return {};
  const Status status = check_spare_catalog_memory();
  if (status) return {};
  // While upserts are throttled already, the catalog of a delete may use the reserve.
  if (is_growth_throttled && check_catalog_memory(*tail_.catalog)) return {};
  return make_error(ErrorCode::kThrottled, "the delete of a split hub copies the schema: {}",
                    status.get_error().message);
}

Status CatalogMemoryChecker::check_new_stream_memory() const {
  for (const ServerDescriptor& server : tail_.catalog->topology.servers) {
    const RecordedHeadroom* headroom = progress.find_gateway_headroom(server.id);
    // Such a node may wait as a minority, and a delete on a new stream is what relieves it.
    if (server.is_storage || headroom == nullptr || !headroom->is_current(context.loop.get_time()))
      continue;
    const Headroom& memory = headroom->resources.memory;
    if (memory.total_log_bytes > 0) continue;
    return make_error(ErrorCode::kThrottled,
                      "node {} is low on memory: {} of {} MiB are available ({}), which leaves its "
                      "gateway no room for a new stream",
                      server.name, memory.available_bytes >> 20, memory.limit_bytes >> 20,
                      get_resource_name(memory.kind));
  }
  return {};
}

}  // namespace epochgraph
