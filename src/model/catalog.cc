#include "model/catalog.h"

#include <algorithm>

#include "format/convert_fields.h"
#include "format/stored_catalog.h"

namespace epochgraph {
namespace {

// 0 if the node is not split.
Epoch get_cutover_epoch(const Catalog& catalog, const NodeKey& key) {
  const SplitNode* node = catalog.find_split_node(key);
  return node == nullptr ? Epoch() : node->cutover_epoch;
}

}  // namespace

const ServerDescriptor* Topology::find_server(ServerId id) const {
  const auto server = std::ranges::lower_bound(servers, id, {}, &ServerDescriptor::id);
  return server != servers.end() && server->id == id ? &*server : nullptr;
}

std::vector<ServerId> Topology::get_sequencers() const {
  std::vector<ServerId> sequencers;
  for (const ServerDescriptor& server : servers) {
    if (server.is_sequencer) sequencers.push_back(server.id);
  }
  return sequencers;
}

std::vector<PartitionId> Topology::get_hosted_partitions(ServerId id) const {
  std::vector<PartitionId> hosted;
  for (std::uint32_t index = 0; index < partitions.size(); ++index) {
    if (std::ranges::count(partitions[index].replicas, id) > 0 ||
        std::ranges::count(partitions[index].learners, id) > 0) {
      hosted.emplace_back(index);
    }
  }
  return hosted;
}

bool Catalog::is_replicated(LabelId label, PropertyId property) const {
  return std::ranges::find(replicated_properties, ReplicatedProperty{label, property}) !=
         replicated_properties.end();
}

bool Catalog::is_copied(LabelId label, PropertyId property) const {
  return is_replicated(label, property) || promoted_property == ReplicatedProperty{label, property};
}

std::vector<ReplicatedProperty> Catalog::list_copied_properties() const {
  std::vector<ReplicatedProperty> properties = replicated_properties;
  if (promoted_property) properties.push_back(*promoted_property);
  return properties;
}

const SplitNode* Catalog::find_split_node(const NodeKey& key) const {
  const auto node = std::ranges::lower_bound(split_nodes, key, {}, &SplitNode::key);
  return node != split_nodes.end() && node->key == key ? &*node : nullptr;
}

bool Catalog::is_split(const NodeKey& key) const {
  return get_cutover_epoch(*this, key) != Epoch();
}

void Catalog::encode(ByteWriter& writer) const {
  format::convert_fields<format::StoredCatalog>(*this).encode(writer);
}

void Catalog::decode(ByteReader& reader) {
  format::StoredCatalog stored;
  stored.decode(reader);
  *this = format::convert_fields<Catalog>(stored);
}

EdgePlacement get_edge_placement(const Catalog& catalog, const NodeKey& from, const NodeKey& to) {
  const Epoch from_cutover = get_cutover_epoch(catalog, from);
  const Epoch to_cutover = get_cutover_epoch(catalog, to);
  if (from_cutover == Epoch() && to_cutover == Epoch()) {
    return {catalog.get_owner(from), catalog.get_owner(to)};
  }
  const bool is_with_from =
      from_cutover == Epoch() || (to_cutover != Epoch() && from_cutover > to_cutover);
  const PartitionId partition = catalog.get_owner(is_with_from ? from : to);
  return {partition, partition};
}

Result<Catalog> apply_schema(const Catalog& current, const Schema& requested) {
  Result<Schema> schema = extend_schema(current.schema, requested);
  RETURN_IF_ERROR(schema);
  Catalog catalog = current;
  catalog.schema = *std::move(schema);
  for (LabelId label; label.value < catalog.schema.labels.size(); ++label) {
    const std::vector<PropertyDefinition>& properties = catalog.schema.get_label(label).properties;
    const bool is_new_label = label.value >= current.schema.labels.size();
    const std::size_t old_count =
        is_new_label ? 0 : current.schema.get_label(label).properties.size();
    for (PropertyId property(static_cast<std::uint16_t>(old_count));
         property.value < properties.size(); ++property) {
      if (properties[property.value].is_indexed) {
        catalog.replicated_properties.push_back({label, property});
      }
    }
  }
  return catalog;
}

std::size_t count_indexes(const Schema& schema) {
  std::size_t index_count = 0;
  for (const LabelDefinition& label : schema.labels) {
    index_count += std::ranges::count(label.properties, true, &PropertyDefinition::is_indexed);
  }
  return index_count;
}

Catalog finish_promotion(const Catalog& current) {
  Catalog catalog = current;
  catalog.replicated_properties = current.list_copied_properties();
  catalog.promoted_property.reset();
  return catalog;
}

}  // namespace epochgraph
