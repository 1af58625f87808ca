#include "kafka/reader/schema_loader.h"

#include <algorithm>

namespace epochgraph {
namespace {

// The reader waits for half a second between two attempts.
constexpr int kMaxMissingCount = 6;

}  // namespace

SchemaLoader::SchemaLoader(const SourceDefinition& definition,
                           const RegistryClientFactory& create_client)
    : definition_(definition), registry_([&](const std::string& path) -> Result<RegistryResponse> {
        // Each request reads the CA file again, which may be missing or replaced on this gateway.
        const Result<RegistryClient> client = create_client(definition.get_registry_access());
        RETURN_IF_ERROR(client);
        return (*client)(path);
      }) {}

absl::InlinedVector<std::uint32_t, 2> SchemaLoader::list_schema_ids(const TopicEntry& entry) const {
  absl::InlinedVector<std::uint32_t, 2> ids;
  if (!entry.value && definition_.rules.ignores_tombstones) return ids;
  for (auto [bytes, format] : {std::pair(entry.key, definition_.key_format),
                               std::pair(entry.value, definition_.value_format)}) {
    if (!bytes || !needs_registry(format)) continue;
    if (const std::optional<std::uint32_t> id = take_schema_id(*bytes)) ids.push_back(*id);
  }
  return ids;
}

Result<std::size_t> SchemaLoader::load_schemas(std::span<const TopicEntry> entries,
                                               const MappedFieldNames& mapped_names) {
  if (entries.empty() || definition_.registry_url.empty()) return entries.size();
  const auto is_loaded = [&](std::uint32_t id) { return registry_.find_schema(id) != nullptr; };
  const auto is_ready = [&](const TopicEntry& entry) {
    return std::ranges::all_of(list_schema_ids(entry), is_loaded);
  };
  if (!is_ready(entries.front())) {
    registry_.evict_schemas();
    for (const std::uint32_t id : list_schema_ids(entries.front())) {
      const Status status = registry_.load_schema(id, mapped_names);
      if (status) continue;
      if (status.get_error().code == ErrorCode::kNotFound) ++missing_count_;
      return status.get_error();
    }
    missing_count_ = 0;
  }
  return static_cast<std::size_t>(std::ranges::find_if_not(entries, is_ready) - entries.begin());
}

bool SchemaLoader::is_schema_lost() const { return missing_count_ >= kMaxMissingCount; }

}  // namespace epochgraph
