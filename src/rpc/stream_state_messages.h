// For backups: a gateway reads the schema and the state of all streams at one committed epoch from
// a sequencer, in pages. The sequencer chooses its newest epoch when the first page is requested.
// From cluster version 3 on, the metadata of Kafka sources at that epoch can follow the streams.
// From version 4 on, it includes the query sets and kBackupRequestTimeKey.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/trailing_field.h"
#include "rpc/gateway_messages.h"
#include "rpc/message_types.h"

namespace epochgraph {

// The size of the states in one page, and so in one AdvancePositions of a restore.
inline constexpr std::size_t kStreamStatePageBytes = std::size_t{1} << 20;

inline constexpr std::string_view kSourceMetadataPrefix = "source/";

struct StreamStateCursor {
  // For the first page, a lower bound. Afterwards, the first page's epoch.
  Epoch epoch;
  std::optional<std::string> last_stream;  // Absent for the first page.
  // Requests the sources' metadata after this key, which is empty at first.
  TrailingField<std::string> last_source_key;
};

struct StreamStatePage {
  Epoch epoch;
  TimestampMs timestamp = 0;
  Schema schema;                     // In the first page only.
  std::vector<SavedStream> streams;  // Sorted by name.
  bool is_last = false;
  TrailingField<std::vector<MetadataUpdate>> source_metadata;  // Sorted by key; if requested.
};

struct StreamStateRequest {
  static constexpr MessageType kType = MessageType::kStreamStateRequest;
  std::uint64_t request_id = 0;
  StreamStateCursor cursor;
};

struct StreamStateReply {
  static constexpr MessageType kType = MessageType::kStreamStateReply;
  std::uint64_t request_id = 0;
  // Absent if the member is behind the cursor's epoch, or does not hold its state.
  std::optional<StreamStatePage> page;
};

}  // namespace epochgraph
