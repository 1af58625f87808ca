// Verifies the rows that an earlier run of an import has loaded.
#pragma once

#include <string>

#include "tools/api_client.h"
#include "tools/import/import_files.h"

namespace epochgraph {

// Replays the first `accepted_seq` rows, and throws an ErrorException if one differs from its event
// in `stream`. A stream without a sum, as after a bulk load, has only its name as proof of old
// rows.
void verify_accepted_rows(const ClientOptions& options, const ImportFiles& files,
                          const std::string& stream, std::uint64_t accepted_seq,
                          Duration retry_duration);

}  // namespace epochgraph
