// The stored form of model/catalog.h, which documents the fields. Log entries, snapshots, WAL
// records and checkpoints contain it. docs/formats.md says how to change a stored struct.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "format/format_version.h"
#include "format/stored_load.h"

namespace epochgraph::format {

// Encodes only the fields of version 1. StoredCatalog encodes the others.
struct StoredServer {
  ServerId id;
  std::string name;
  bool is_sequencer = false;
  bool is_gateway = false;
  bool is_storage = false;
  std::string peer_address;
  std::string http_address;
  std::string bolt_address;
  std::string failure_domain;
  bool is_draining = false;
  std::string site;  // Since version 4, like the following field.
  bool awaits_replicas = false;

  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

struct StoredPlacement {
  std::vector<ServerId> replicas;
  std::vector<ServerId> learners;
  std::optional<ServerId> leaving_replica;
};

struct StoredTopology {
  std::vector<StoredServer> servers;
  std::vector<StoredPlacement> partitions;
  bool is_rebalancing = false;
};

struct StoredFormerName {
  std::string name;
  std::uint32_t drop_number = 0;
};

// Is encoded like StoredServer.
struct StoredProperty {
  std::string name;
  std::uint8_t type = 0;
  bool is_indexed = false;
  bool is_dropped = false;  // Since version 4, like the following fields.
  std::uint8_t merge_rule = 0;
  std::uint16_t order_property = 0;
  std::uint16_t version_property = 0;
  StoredFormerName former_name;

  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

struct StoredLabel {
  std::string name;
  std::uint8_t id_type = 0;
  std::vector<StoredProperty> properties;
};

struct StoredEndpoints {
  std::uint16_t from_label = 0;
  std::uint16_t to_label = 0;
};

struct StoredTtl {
  std::uint16_t property = 0;
  std::int64_t duration_ms = 0;
  std::string duration_text;
};

// Is encoded like StoredServer.
struct StoredEdgeType {
  std::string name;
  std::uint8_t id_type = 0;
  std::vector<StoredEndpoints> endpoints;
  std::vector<StoredProperty> properties;
  std::optional<StoredTtl> ttl;
  bool is_dropped = false;  // Since version 4, like the following fields.
  std::optional<std::uint16_t> fixed_time_property;
  StoredFormerName former_name;

  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

struct StoredSchema {
  std::vector<StoredLabel> labels;
  std::vector<StoredEdgeType> edge_types;
  std::uint32_t destructive_change_count = 0;  // Since version 4.

  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
  // Of the fields that its own encoding omits.
  void encode_version4_fields(ByteWriter& writer) const;
  void decode_version4_fields(ByteReader& reader);
};

struct StoredReplicatedProperty {
  std::uint16_t label = 0;
  std::uint16_t property = 0;
};

// Its fields have a fixed width.
struct StoredNodeKey {
  std::uint64_t low = 0;
  std::uint32_t high = 0;
  std::uint16_t label = 0;

  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

struct StoredSplitNode {
  StoredNodeKey key;
  Epoch prepare_epoch;
  Epoch cutover_epoch;
};

// Encodes itself in the format that `cluster_version` selects.
struct StoredCatalog {
  Epoch epoch;
  std::array<std::uint8_t, 16> id_hash_key{};
  StoredTopology topology;
  StoredSchema schema;
  std::vector<StoredReplicatedProperty> replicated_properties;
  std::vector<StoredSplitNode> split_nodes;
  ClusterVersion cluster_version = kFirstClusterVersion;      // Since version 2.
  std::optional<StoredReplicatedProperty> promoted_property;  // Since version 2.
  std::optional<StoredLoad> load;                             // Since version 4.
  bool has_suppressions = false;                              // Since version 4.
  std::optional<StoredNodeKey> merging_node;                  // Since version 4.
  std::int64_t pending_gap_ms = 0;                            // Since version 4.
  std::int64_t confirmed_gap_ms = 0;                          // Since version 4.

  void encode(ByteWriter& writer) const;
  void decode(ByteReader& reader);
};

}  // namespace epochgraph::format
