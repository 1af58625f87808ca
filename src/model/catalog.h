// Everything that the log versions besides the graph: schema, placement, indexes and hub splits.
// A catalog is immutable. A new one takes effect at one epoch everywhere, before that epoch's
// records, and gateways and replicas use the catalog of a query's epoch.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "format/cluster_version.h"
#include "format/stored_load.h"
#include "model/node_key.h"
#include "model/schema.h"
#include "model/schema_change.h"
#include "model/split_nodes.h"

namespace epochgraph {

struct ServerDescriptor {
  ServerId id;
  std::string name;  // The "id" of the public interface, such as "n1".
  bool is_sequencer = false;
  bool is_gateway = false;
  bool is_storage = false;
  std::string address;       // host:port for other servers.
  std::string http_address;  // Gateways only.
  std::string bolt_address;  // Gateways only.
  std::string failure_domain;
  bool is_draining = false;  // Its replicas and its vote are moving to other servers.
  // The following fields exist from cluster version 4 on, and only a Catalog encodes them.
  std::string site;  // The data center of `failure_domain`. Empty in a cluster without sites.
  // Its replicas were rebuilt on other servers while it was down, and have not moved back.
  bool awaits_replicas = false;

  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
  bool operator==(const ServerDescriptor&) const = default;
};

struct PartitionPlacement {
  std::vector<ServerId> replicas;
  // Servers that are copying the partition. They count toward no majority and serve no reads.
  std::vector<ServerId> learners;
  std::optional<ServerId> leaving_replica;  // The replica that the learner will replace.
  bool operator==(const PartitionPlacement&) const = default;
};

struct Topology {
  std::vector<ServerDescriptor> servers;       // Sorted by id.
  std::vector<PartitionPlacement> partitions;  // Indexed by PartitionId.
  bool is_rebalancing = false;

  const ServerDescriptor* find_server(ServerId id) const;
  // Empty if `id` is unknown or has no site.
  std::string_view get_site(ServerId id) const;
  std::vector<ServerId> get_sequencers() const;
  // The partitions of which `id` is a replica or a learner.
  std::vector<PartitionId> get_hosted_partitions(ServerId id) const;
  bool operator==(const Topology&) const = default;
};

// An indexed node property whose non-null values every storage server holds, for all nodes.
struct ReplicatedProperty {
  LabelId label;
  PropertyId property;
  auto operator<=>(const ReplicatedProperty&) const = default;
};

struct Catalog {
  // The epoch at which this catalog took effect; identifies it.
  Epoch version;
  IdHashKey id_hash_key{};
  Topology topology;
  Schema schema;
  std::vector<ReplicatedProperty> replicated_properties;
  SplitNodeSet split_nodes;
  ClusterVersion cluster_version = kNewestClusterVersion;
  // An index that is becoming replicated. The copies receive its changes, but may lack old values.
  std::optional<ReplicatedProperty> promoted_property;
  std::optional<format::StoredLoad> load;  // The cluster's bulk load, unless it was aborted.
  // True from the first epoch that has a record for which is_suppression holds.
  bool has_suppressions = false;
  // A split node whose owner also collects its halves of all its edges. No read sees those yet.
  std::optional<NodeKey> merging_node;
  // While `has_suppressions` holds and epoch time lags most sequencers' clocks: an upper bound of
  // that gap, within 2 s. Otherwise 0. See SuppressionTime.
  std::int64_t pending_gap_ms = 0;
  // The sum of the steps of epoch time that closed such gaps.
  std::int64_t confirmed_gap_ms = 0;

  std::uint32_t get_partition_count() const {
    return static_cast<std::uint32_t>(topology.partitions.size());
  }
  NodeKey make_key(LabelId label, const Scalar& id) const {
    return make_node_key(label, id, id_hash_key);
  }
  PartitionId get_owner(const NodeKey& key) const {
    return get_owner_partition(key, get_partition_count());
  }
  bool is_replicated(LabelId label, PropertyId property) const;
  // The copied properties are the replicated ones and the promoted one, with the version_property
  // of those that have one.
  bool is_copied(LabelId label, PropertyId property) const;
  std::vector<ReplicatedProperty> list_copied_properties() const;
  // Also finds a node that is being prepared.
  const SplitNode* find_split_node(const NodeKey& key) const { return split_nodes.find_node(key); }
  // True after the cutover: the node's edges are then the union of all partitions' fragments.
  bool is_split(const NodeKey& key) const;

  // As a format::StoredCatalog, in files and in messages.
  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);

  bool operator==(const Catalog&) const = default;
};

using CatalogPtr = std::shared_ptr<const Catalog>;

// The partitions that store the two halves of an edge.
struct EdgePlacement {
  PartitionId outgoing_half;  // Listed under `from`.
  PartitionId incoming_half;  // Listed under `to`.
};

// Each half is with its node's owner. If an endpoint is split, both halves are with the owner of
// the endpoint that is not split, or that was split later, or that has the greater key.
EdgePlacement get_edge_placement(const Catalog& catalog, const NodeKey& from, const NodeKey& to);

// Returns `current` with `requested` applied by change_schema, and with `version` unchanged. An
// index on a property that `current` does not declare is replicated, since it has no values yet.
Result<Catalog> apply_schema(const Catalog& current, const Schema& requested,
                             SchemaConsent consent = SchemaConsent::kAddition);

std::size_t count_indexes(const Schema& schema);

// Returns `current` with its promoted property replicated.
Catalog finish_promotion(const Catalog& current);
// Returns `current` with its merging node no longer split.
Catalog finish_merge(const Catalog& current);

}  // namespace epochgraph
