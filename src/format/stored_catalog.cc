#include "format/stored_catalog.h"

#include "base/codec.h"

namespace epochgraph::format {
namespace {

// Passes the fields that version 4 added to the definitions of `schema` to `visit_fields`.
void visit_version4_fields(auto& schema, const auto& visit_fields) {
  const auto visit_properties = [&](auto& owner) {
    for (auto& property : owner.properties) {
      visit_fields(property.is_dropped, property.merge_rule, property.order_property,
                   property.version_property);
      if (property.is_dropped) visit_fields(property.former_name);
    }
  };
  for (auto& label : schema.labels) visit_properties(label);
  for (auto& type : schema.edge_types) {
    visit_properties(type);
    visit_fields(type.is_dropped, type.fixed_time_property);
    if (type.is_dropped) visit_fields(type.former_name);
  }
  visit_fields(schema.destructive_change_count);
}

}  // namespace

void StoredServer::encode(ByteWriter& writer) const {
  encode_values(writer, id, name, is_sequencer, is_gateway, is_storage, peer_address, http_address,
                bolt_address, failure_domain, is_draining);
}

void StoredServer::decode(ByteReader& reader) {
  decode_values(reader, id, name, is_sequencer, is_gateway, is_storage, peer_address, http_address,
                bolt_address, failure_domain, is_draining);
}

void StoredProperty::encode(ByteWriter& writer) const {
  encode_values(writer, name, type, is_indexed);
}

void StoredProperty::decode(ByteReader& reader) { decode_values(reader, name, type, is_indexed); }

void StoredEdgeType::encode(ByteWriter& writer) const {
  encode_values(writer, name, id_type, endpoints, properties, ttl);
}

void StoredEdgeType::decode(ByteReader& reader) {
  decode_values(reader, name, id_type, endpoints, properties, ttl);
}

void StoredSchema::encode(ByteWriter& writer) const { encode_values(writer, labels, edge_types); }

void StoredSchema::decode(ByteReader& reader) { decode_values(reader, labels, edge_types); }

void StoredSchema::encode_version4_fields(ByteWriter& writer) const {
  visit_version4_fields(*this, [&](const auto&... fields) { encode_values(writer, fields...); });
}

void StoredSchema::decode_version4_fields(ByteReader& reader) {
  visit_version4_fields(*this, [&](auto&... fields) { decode_values(reader, fields...); });
}

void StoredNodeKey::encode(ByteWriter& writer) const {
  boost::pfr::for_each_field(*this, [&](const auto& field) { writer.write_fixed(field); });
}

void StoredNodeKey::decode(ByteReader& reader) {
  boost::pfr::for_each_field(*this, [&]<typename T>(T& field) { field = reader.read_fixed<T>(); });
}

void StoredCatalog::encode(ByteWriter& writer) const {
  const FormatVersion version = select_replicated_format(cluster_version);
  write_format_version(writer, version);
  encode_values(writer, epoch, id_hash_key, topology, schema, replicated_properties, split_nodes);
  if (version < 2) return;
  encode_values(writer, cluster_version, promoted_property);
  if (version < 4) return;
  encode_values(writer, load, has_suppressions, merging_node);
  schema.encode_version4_fields(writer);
  encode_values(writer, pending_gap_ms, confirmed_gap_ms);
  for (const StoredServer& server : topology.servers)
    encode_values(writer, server.site, server.awaits_replicas);
}

void StoredCatalog::decode(ByteReader& reader) {
  const FormatVersion version = read_format_version(reader, kNewestReplicatedFormat);
  decode_values(reader, epoch, id_hash_key, topology, schema, replicated_properties, split_nodes);
  if (version < 2) return;
  decode_values(reader, cluster_version, promoted_property);
  if (cluster_version <= kFirstClusterVersion) reader.mark_failed();
  if (cluster_version > kNewestClusterVersion) reader.mark_unsupported(cluster_version);
  if (version < 4) return;
  decode_values(reader, load, has_suppressions, merging_node);
  schema.decode_version4_fields(reader);
  decode_values(reader, pending_gap_ms, confirmed_gap_ms);
  for (StoredServer& server : topology.servers)
    decode_values(reader, server.site, server.awaits_replicas);
}

}  // namespace epochgraph::format
