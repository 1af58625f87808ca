#include "model/catalog_memory.h"

namespace epochgraph {
namespace {

// With its at most 16 slots in the hash index of SplitNodeSet.
constexpr std::uint64_t kSplitNodeBytes = sizeof(SplitNode) + 16 * sizeof(std::uint32_t);

// A vector may have twice the capacity that it needs.
template <typename Element>
std::uint64_t estimate_vector_bytes(const std::vector<Element>& elements) {
  return 2 * sizeof(Element) * elements.size();
}

template <typename Definition>
std::uint64_t estimate_definition_bytes(const std::vector<Definition>& definitions) {
  std::uint64_t byte_count = estimate_vector_bytes(definitions);
  for (const Definition& definition : definitions) {
    byte_count += definition.name.size();
    // A retained catalog is copied or decoded, so these vectors have no spare capacity.
    for (const PropertyDefinition& property : definition.properties)
      byte_count += sizeof(property) + property.name.size() + property.former_name.name.size();
  }
  return byte_count;
}

}  // namespace

std::uint64_t estimate_catalog_bytes(const Catalog& catalog) {
  std::uint64_t byte_count = estimate_definition_bytes(catalog.schema.labels) +
                             estimate_definition_bytes(catalog.schema.edge_types) +
                             estimate_vector_bytes(catalog.topology.servers) +
                             estimate_vector_bytes(catalog.topology.partitions) +
                             estimate_vector_bytes(catalog.replicated_properties) +
                             catalog.split_nodes.size() * kSplitNodeBytes;
  for (const EdgeTypeDefinition& type : catalog.schema.edge_types)
    byte_count += estimate_vector_bytes(type.endpoints);
  if (catalog.load) {
    constexpr std::uint64_t kBytesPerShare = 64;  // A node of the map.
    byte_count += kBytesPerShare * catalog.load->finished_shares.size() +
                  estimate_vector_bytes(catalog.load->state_hashes);
    for (const std::string& stream : catalog.load->record_streams)
      byte_count += sizeof(std::string) + stream.size();
    if (catalog.load->replacement) byte_count += catalog.load->replacement->schema_json.size();
  }
  return byte_count;
}

}  // namespace epochgraph
