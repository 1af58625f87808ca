// The binary bodies of the routes under /v1/restore.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/view/restore_state.h"
#include "rpc/stream_state_messages.h"

namespace epochgraph {

// Stored in a backup's manifest.
struct SavedSource {
  std::string name;
  std::string definition_json;  // The body of a PUT that resumes it, with redacted secrets.
};

// The reply of GET /v1/restore.
struct RestoreStatus {
  Epoch epoch;  // Includes everything that was committed before the request.
  std::optional<RestoreRecord> record;
  bool is_complete = false;
};

// The body of PUT /v1/restore.
struct RestoreRequest {
  RestoreRecord record;
  std::string schema_json;
  // Until its backup is verified, a restore does not replace another one.
  TrailingField<bool> is_unverified;
  // From cluster version 5 on; requires `is_unverified`. The backup replaces these sets. The
  // cluster's other sets must stay valid under its schema.
  TrailingField<std::vector<std::string>> query_set_names;
};

// The body of POST /v1/restore/records.
struct RestoreBatch {
  std::string stream;
  std::uint64_t first_seq = 0;
  std::string_view records;  // A record sequence of upserts.
};

// The body of POST /v1/restore/sources.
struct RestoreSourceMetadata {
  std::string stream;
  std::vector<MetadataUpdate> metadata;
};

// The body of POST /v1/restore/completion.
struct RestoreCompletion {
  std::string stream;
  std::uint64_t last_seq = 0;
  std::vector<SavedSource> sources;
};

}  // namespace epochgraph
