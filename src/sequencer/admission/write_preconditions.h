// The rules by which the leader refuses a write because of a restore, a bulk load or a stream's
// owner. A gateway's view may be empty or old, and a request may be delayed or repeated, so each
// rule is applied to the state that directly precedes the write in the log.
//
// - While a restore is incomplete, only its own steps are accepted, and the schema is either empty
//   or the backup's. Its steps are accepted at no other time.
// - A bulk load begins only without streams and sources. A restore's load needs that restore, and
//   any other load excludes restores, sources, and positions of their streams.
// - A stream has either the events of HTTP producers or the offsets of one Kafka topic.
//
// Ownership: `streams` and `metadata` outlive this object.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "rpc/metadata/restore_record.h"
#include "sequencer/admission/batch_queue.h"

namespace epochgraph {

class WritePreconditions {
 public:
  WritePreconditions(const BatchQueue& streams, const PendingMetadata& metadata)
      : streams_(streams), metadata_(metadata) {}

  Status check_batch(const std::string& stream, StreamKind kind) const;
  Status check_schema_change(const Schema& current, const Schema& extended) const;
  Status check_metadata_update(const UpdateMetadata& command, const Catalog& catalog) const;
  // `open_epoch` is the epoch that the write would enter without raising it.
  Status check_position_advance(const AdvancePositions& command, Epoch open_epoch) const;
  Status check_load_start(const std::string& load_stream) const;
  Status check_load_commit(const std::string& load_stream, const AdvancePositions& positions) const;

 private:
  std::optional<RestoreRecord> find_incomplete_restore() const;
  Status check_stream_owner(const std::string& stream, StreamKind kind) const;
  Status check_restore_start(const RestoreRecord& record, const UpdateMetadata& command,
                             const Catalog& catalog) const;
  Status check_loaded_stream(const std::string& stream) const;
  Status check_restore_cancellation(const UpdateMetadata& command) const;
  Status check_source_streams(std::string_view source, std::string_view topic) const;

  const BatchQueue& streams_;
  const PendingMetadata& metadata_;
};

}  // namespace epochgraph
