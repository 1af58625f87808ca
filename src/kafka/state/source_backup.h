// The Kafka sources of a backup: a copy of their metadata at the backup's epoch. It includes what
// deleted sources have left, and excludes secrets and the state of running consumers.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "kafka/state/source_records.h"

namespace epochgraph {

// Removes the secrets from each definition in `metadata`.
Status redact_source_metadata(std::vector<MetadataUpdate>& metadata);
// True for query sets, kBackupRequestTimeKey, and the keys of sources except leases, progress and
// watermarks.
bool is_restorable_key(std::string_view key);
// For each source in `metadata` that is not deleted, the body of a PUT that resumes it.
Result<std::map<std::string, std::string>> format_saved_definitions(
    const std::vector<MetadataUpdate>& metadata);
// Migrates the mapping in the saved `definition_json` of the source `name`, if it is a legacy one.
std::string migrate_saved_definition(const std::string& name, const std::string& definition_json,
                                     const std::vector<MetadataUpdate>& metadata);

// The updates that create a restored source: halted until the next PUT, and never caught up.
// `definition_json` is used only without `definition_record`, which older backups lack.
Result<std::vector<MetadataUpdate>> make_restored_source_updates(
    const std::string& name, std::string_view definition_json,
    std::optional<std::string_view> definition_record = {});

}  // namespace epochgraph
