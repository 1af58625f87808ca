#include "model/catalog.h"

#include <algorithm>
#include <tuple>

#include "format/convert_fields.h"
#include "format/stored_catalog.h"
#include "model/schema_change.h"

namespace epochgraph {
namespace {

// 0 if the node is not split.
Epoch get_cutover_epoch(const Catalog& catalog, const NodeKey& key) {
  const SplitNode* node = catalog.find_split_node(key);
  return node == nullptr ? Epoch() : node->cutover_epoch;
}

const PropertyDefinition* find_definition(const Schema& schema, const ReplicatedProperty& target) {
  if (target.label.value >= schema.labels.size()) return nullptr;
  const std::vector<PropertyDefinition>& properties = schema.get_label(target.label).properties;
  return target.property.value < properties.size() ? &properties[target.property.value] : nullptr;
}

std::optional<PropertyId> find_version_property(const Schema& schema,
                                                const ReplicatedProperty& target) {
  const PropertyDefinition* definition = find_definition(schema, target);
  if (definition == nullptr || definition->merge_rule != MergeRule::kLatestBy) return std::nullopt;
  return definition->version_property;
}

// Ends the replication of dropped indexes, and of those whose copies a new rule invalidates.
void demote_changed_indexes(const Schema& previous, Catalog& catalog) {
  const auto is_invalidated = [&](const ReplicatedProperty& index) {
    const PropertyDefinition& definition = *find_definition(catalog.schema, index);
    if (!definition.is_indexed) return true;
    // A copy has no versions, and the pages of a backfill combine under the rule.
    return definition.merge_rule != find_definition(previous, index)->merge_rule &&
           (definition.merge_rule == MergeRule::kLatestBy || catalog.promoted_property == index);
  };
  std::erase_if(catalog.replicated_properties, is_invalidated);
  if (catalog.promoted_property && is_invalidated(*catalog.promoted_property))
    catalog.promoted_property.reset();
}

}  // namespace

void ServerDescriptor::encode(ByteWriter& writer) const {
  format::convert_fields<format::StoredServer>(*this).encode(writer);
}

void ServerDescriptor::decode(ByteReader& reader) {
  format::StoredServer stored;
  stored.decode(reader);
  *this = format::convert_fields<ServerDescriptor>(stored);
}

const ServerDescriptor* Topology::find_server(ServerId id) const {
  const auto server = std::ranges::lower_bound(servers, id, {}, &ServerDescriptor::id);
  return server != servers.end() && server->id == id ? &*server : nullptr;
}

std::string_view Topology::get_site(ServerId id) const {
  const ServerDescriptor* server = find_server(id);
  return server != nullptr ? std::string_view(server->site) : std::string_view();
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
  const auto includes_property = [&](const ReplicatedProperty& index) {
    return index.label == label &&
           (index.property == property || find_version_property(schema, index) == property);
  };
  return std::ranges::any_of(replicated_properties, includes_property) ||
         (promoted_property && includes_property(*promoted_property));
}

std::vector<ReplicatedProperty> Catalog::list_copied_properties() const {
  std::vector<ReplicatedProperty> properties = replicated_properties;
  if (promoted_property) properties.push_back(*promoted_property);
  for (std::size_t index = 0, count = properties.size(); index < count; ++index) {
    if (const std::optional<PropertyId> version = find_version_property(schema, properties[index]))
      properties.push_back({properties[index].label, *version});
  }
  return properties;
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
      from_cutover == Epoch() ||
      (to_cutover != Epoch() && std::tie(from_cutover, from) > std::tie(to_cutover, to));
  const PartitionId partition = catalog.get_owner(is_with_from ? from : to);
  return {partition, partition};
}

Result<Catalog> apply_schema(const Catalog& current, const Schema& requested,
                             SchemaConsent consent) {
  Result<Schema> schema = change_schema(current.schema, requested, consent);
  RETURN_IF_ERROR(schema);
  Catalog catalog = current;
  catalog.schema = *std::move(schema);
  if (catalog.cluster_version < kFourthClusterVersion &&
      !is_plain_extension(current.schema, catalog.schema)) {
    return make_error(ErrorCode::kUnavailable,
                      "the change needs cluster_version {}, which the cluster reaches once "
                      "all its nodes run this release",
                      kFourthClusterVersion);
  }
  demote_changed_indexes(current.schema, catalog);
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

Catalog finish_merge(const Catalog& current) {
  std::vector<SplitNode> nodes = current.split_nodes.get_nodes();
  std::erase_if(nodes, [&](const SplitNode& node) { return node.key == current.merging_node; });
  Catalog catalog = current;
  catalog.split_nodes = SplitNodeSet(std::move(nodes));
  catalog.merging_node.reset();
  return catalog;
}

Catalog finish_promotion(const Catalog& current) {
  Catalog catalog = current;
  if (current.promoted_property)
    catalog.replicated_properties.push_back(*current.promoted_property);
  catalog.promoted_property.reset();
  return catalog;
}

}  // namespace epochgraph
