// The replicated state of a restore, on which gateways and sequencers agree.
//
// A restore first writes its record to the replicated metadata, and last gives the stream
// kRestoreCompletionStream a position. In between, the cluster serves no query and no producer.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/gateway_messages.h"

namespace epochgraph {

inline constexpr std::string_view kRestoreRecordKey = "restore";
// Followed by "STREAM/FIRST_EPOCH", it holds the record of one run of a restore. That record takes
// over kRestoreRecordKey if all runs of the recorded stream are cancelled.
inline constexpr std::string_view kPendingRestorePrefix = "restore/pending/";
inline constexpr std::string_view kRestoreCompletionStream = "epochgraph-restore-completion";
static_assert(kRestoreCompletionStream.starts_with(kRestoreStreamPrefix));
// An error with this field is caused by an incomplete restore.
inline constexpr const char* kRestoringErrorField = "restoring_backup_epoch";

// The epochs strictly between these two may have held writes that the restored backup lacks.
struct EpochGap {
  Epoch backup_epoch;
  Epoch first_epoch;
};

// Stored, after a format version.
struct RestoreRecord {
  std::string stream;  // Loads the graph; named after the backup.
  // Ascending and not empty. The last is this restore's, the others are from the backup.
  std::vector<EpochGap> gaps;
};

// Removes the record if `record` is absent.
MetadataUpdate make_restore_update(const std::optional<RestoreRecord>& record);
RestoreRecord decode_restore_record(std::string_view bytes);

// True for the stream of a RestoreRecord and for kRestoreCompletionStream, but not for a stream of
// a Kafka source whose name has kRestoreStreamPrefix.
bool is_restore_stream(std::string_view stream);

// Holds the digest of the backup's schema, if the restore of `stream` began on 0.2.1 or later.
std::string make_restore_schema_key(std::string_view stream);
// Depends on the order of the declarations, as the ids in records do.
std::string compute_schema_digest(const Schema& schema);

// Release 0.1.0 wrote no record, but restored the backup's streams last. So a cluster whose only
// stream is a restore stream has an incomplete restore, for which this record stands. Its epochs
// are unknown.
RestoreRecord make_first_release_record(std::string stream);

// kUnavailable, with the field kRestoringErrorField.
Error make_incomplete_restore_error(const RestoreRecord& record);

}  // namespace epochgraph
