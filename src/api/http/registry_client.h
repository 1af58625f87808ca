// The HTTP client with which a Kafka source reads its schema registry.
#pragma once

#include "kafka/formats/schema_registry.h"

namespace epochgraph {

// A RegistryClientFactory. The client follows no redirect.
Result<RegistryClient> create_registry_client(const RegistryAccess& access);

}  // namespace epochgraph
