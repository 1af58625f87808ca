#include "format/stored_catalog.h"

#include "base/codec.h"

namespace epochgraph::format {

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
  if (version >= 2) encode_values(writer, cluster_version, promoted_property);
}

void StoredCatalog::decode(ByteReader& reader) {
  const FormatVersion version = read_format_version(reader, kNewestReplicatedFormat);
  decode_values(reader, epoch, id_hash_key, topology, schema, replicated_properties, split_nodes);
  if (version < 2) return;
  decode_values(reader, cluster_version, promoted_property);
  if (cluster_version <= kFirstClusterVersion) reader.mark_failed();
  if (cluster_version > kNewestClusterVersion) reader.mark_unsupported(cluster_version);
}

}  // namespace epochgraph::format
