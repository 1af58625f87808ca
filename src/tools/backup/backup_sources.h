// The Kafka sources of a backup. Errors are thrown as ErrorException.
#pragma once

#include <vector>

#include "tools/api_client.h"
#include "tools/backup/backup_files.h"

namespace epochgraph {

// For a cluster version below 3, which supplies no metadata of sources with the streams.
// Call this before the backup's epoch is chosen. No start offset is then ahead of that epoch, and
// a source continues at its restored offset if that is larger.
std::vector<SavedSource> fetch_sources(ApiClient& client, Duration retry_duration);

}  // namespace epochgraph
