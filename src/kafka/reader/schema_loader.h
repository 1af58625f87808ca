// Loads the schemas of a source's messages before they are converted, which does no I/O.
// Threads: the reader's.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "kafka/client/topic_entry.h"
#include "kafka/formats/schema_registry.h"

namespace epochgraph {

class SchemaLoader {
 public:
  // The arguments outlive this object.
  SchemaLoader(const SourceDefinition& definition, const RegistryClientFactory& create_client);

  // Returns how many of the first `entries` can be converted now, which is at least one if there is
  // one. Fetches schemas only for the first entry; see SchemaRegistry::load_schema for its errors.
  Result<std::size_t> load_schemas(std::span<const TopicEntry> entries,
                                   const MappedFieldNames& mapped_names);
  // True if the registry has denied having a schema too often for a delay among its own replicas.
  bool is_schema_lost() const;
  const SchemaRegistry& get_registry() const { return registry_; }

 private:
  absl::InlinedVector<std::uint32_t, 2> list_schema_ids(const TopicEntry& entry) const;

  const SourceDefinition& definition_;
  SchemaRegistry registry_;
  int missing_count_ = 0;  // Of the attempts since a schema was last fetched.
};

}  // namespace epochgraph
