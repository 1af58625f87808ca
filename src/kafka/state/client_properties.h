// Which librdkafka properties a source may set, and those that this module sets itself.
#pragma once

#include <string_view>

#include "kafka/state/source_definition.h"

namespace epochgraph {

inline constexpr std::string_view kRedactedValue = "<redacted>";
// These come from "schema_registry", and are not passed to librdkafka.
inline constexpr std::string_view kRegistryUsernameProperty = "schema_registry.username";
inline constexpr std::string_view kRegistryPasswordProperty = "schema_registry.password";

constexpr bool is_registry_property(std::string_view name) {
  return name == kRegistryUsernameProperty || name == kRegistryPasswordProperty;
}

// Accepts only listed names, so that a property of a later librdkafka is refused until it has been
// reviewed. librdkafka checks the values when a client is created.
Status validate_client_properties(const ClientProperties& properties);
Status check_properties_are_unredacted(const ClientProperties& properties);
// Gives the properties of a fetching client: each partition gets its share of the source's prefetch
// limits and of a fetch. `partition_count` is positive.
// `min_share` raises a partition's share of a fetch. Returns whether a larger one could raise it.
bool divide_queue_limits(ClientProperties& properties, std::size_t partition_count,
                         std::size_t min_share = 0);
bool is_secret_property(std::string_view name);
// The defaults, overridden by the source's properties, and the properties that are fixed.
ClientProperties build_client_properties(const SourceDefinition& definition);

// Lowers the default of queued.max.messages.kbytes until the queues of the fetching client and of
// the one that verifies gaps fit `max_bytes`. Returns the resulting size of all those queues, which
// follows from `properties` if they set a size.
std::size_t limit_default_queue_bytes(ClientProperties& properties, std::size_t max_bytes);

}  // namespace epochgraph
