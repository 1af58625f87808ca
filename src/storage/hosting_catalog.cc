#include "storage/hosting_catalog.h"

#include <algorithm>

#include "format/convert_fields.h"
#include "format/storage_files.h"
#include "storage/scheduling.h"
#include "transport/log_binding.h"
#include "wal/chunk_file.h"

namespace epochgraph::storage {
namespace {

constexpr FileFormat kTopologyFormat{"EGTOPOLO", 1};

}  // namespace

HostingCatalog::HostingCatalog(StorageContext& context)
    : context_(context),
      stored_{context.initial_catalog->version, context.initial_catalog->topology} {
  derive_from_topology();
}

Status HostingCatalog::load_file() {
  const Result<std::string> bytes =
      read_checked_file(context_.file_system, get_path(), kTopologyFormat);
  if (!bytes && bytes.get_error().code == ErrorCode::kNotFound) return {};
  is_file_corrupt_ = true;
  RETURN_IF_ERROR(bytes);
  const auto stored = decode_from_string<format::StoredTopologyFile>(*bytes);
  RETURN_IF_ERROR(stored);
  is_file_corrupt_ = false;
  has_loaded_file_ = true;
  stored_ = format::convert_fields<KnownTopology>(*stored);
  // The file has no sites.
  for (ServerDescriptor& server : stored_.topology.servers)
    server.site = context_.initial_catalog->topology.get_site(server.id);
  derive_from_topology();
  // The stored sequencers may all have been replaced while this server was down.
  for (const ServerId member : context_.initial_catalog->topology.get_sequencers()) {
    const auto position = std::ranges::lower_bound(sequencers_, member);
    if (position == sequencers_.end() || *position != member) sequencers_.insert(position, member);
  }
  publish_addresses();
  return {};
}

bool HostingCatalog::adopt_catalog(const Catalog& catalog) {
  if (context_.log_binding != nullptr && catalog.version != Epoch())
    context_.log_binding->record_cluster_version(catalog.cluster_version);
  if (catalog.version != Epoch())
    cluster_version_ = std::max(cluster_version_, catalog.cluster_version);
  if (catalog.version <= stored_.version) return false;
  stored_.version = catalog.version;
  if (!std::exchange(is_file_corrupt_, false) && catalog.topology == stored_.topology) return false;
  changed_version_ = catalog.version;
  stored_.topology = catalog.topology;
  derive_from_topology();
  publish_addresses();
  write_file();
  return true;
}

void HostingCatalog::write_file() {
  // On the queue of the checkpoints, so that no checkpoint of a new partition precedes it.
  run_for_result(
      context_.loop, WorkerQueue::kBulk,
      [&file_system = context_.file_system, path = get_path(),
       bytes = encode_to_string(format::convert_fields<format::StoredTopologyFile>(stored_))] {
        return write_checked_file(file_system, path, kTopologyFormat, bytes);
      },
      [this, version = stored_.version](Status status) {
        if (status) {
          written_version_ = std::max(written_version_, version);
          return;
        }
        if (!is_disk_full(status.get_error())) {
          return context_.loop.stop_with_failure(status.get_error().message);
        }
        context_.loop.start_timer(kResourceSampleInterval, [this] { write_file(); });
      });
}

bool HostingCatalog::is_hosted(PartitionId partition) const {
  return std::ranges::find(hosted_partitions_, partition) != hosted_partitions_.end();
}

bool HostingCatalog::is_durably_hosted(PartitionId partition) const {
  if (!is_hosted(partition)) return false;
  const std::vector<ServerId>& replicas = stored_.topology.partitions[partition.value].replicas;
  return written_version_ >= changed_version_ ||
         std::ranges::find(replicas, context_.server_id) != replicas.end();
}

bool HostingCatalog::has_peer(PartitionId partition) const {
  if (get_peers(partition).empty()) return false;
  // The only replica of the initial placement may have moved here. No move changes their number.
  return has_loaded_file_ || stored_.topology.partitions[partition.value].replicas.size() > 1;
}

std::vector<ServerId> HostingCatalog::get_peers(PartitionId partition) const {
  if (partition.value >= stored_.topology.partitions.size()) return {};
  std::vector<ServerId> peers = stored_.topology.partitions[partition.value].replicas;
  std::erase(peers, context_.server_id);
  return peers;
}

bool HostingCatalog::is_in_own_site(ServerId server) const {
  const std::string_view site = stored_.topology.get_site(server);
  return !site.empty() && site == stored_.topology.get_site(context_.server_id);
}

ServerId HostingCatalog::get_next_sequencer(ServerId member) const {
  const auto get_order = [&](ServerId id) { return std::pair(!is_in_own_site(id), id); };
  return std::ranges::min(sequencers_, {}, [&](ServerId id) {
    return std::pair(get_order(id) <= get_order(member), get_order(id));
  });
}

void HostingCatalog::derive_from_topology() {
  sequencers_ = stored_.topology.get_sequencers();
  GRAPH_CHECK(!sequencers_.empty(), "the topology of epoch {} has no sequencer", stored_.version);
  std::size_t rank = context_.server_id.value;
  hosted_partitions_ = stored_.topology.get_hosted_partitions(context_.server_id);
  if (!hosted_partitions_.empty()) {
    const std::size_t first = hosted_partitions_.front().value;
    const std::vector<ServerId>& replicas = stored_.topology.partitions[first].replicas;
    rank = first * replicas.size() +
           static_cast<std::size_t>(std::ranges::find(replicas, context_.server_id) -
                                    replicas.begin());
  }
  amplification_ = estimate_amplification(stored_.topology, context_.server_id);
  // An epoch then crosses to each site once per sequencer, and not once per storage server.
  std::vector<ServerId> candidates = sequencers_;
  std::erase_if(candidates, [&](ServerId member) { return !is_in_own_site(member); });
  if (candidates.empty() || candidates == sequencers_) {
    candidates = sequencers_;
  } else {
    rank = static_cast<std::size_t>(
        std::ranges::count_if(stored_.topology.servers, [&](const auto& server) {
          return server.is_storage && server.id < context_.server_id && is_in_own_site(server.id);
        }));
  }
  preferred_sequencer_ = candidates[rank % candidates.size()];
}

void HostingCatalog::publish_addresses() {
  for (const ServerDescriptor& server : stored_.topology.servers) {
    context_.messenger.get_network().set_peer_address(server.id, server.address);
  }
}

}  // namespace epochgraph::storage
