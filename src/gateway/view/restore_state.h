// What a gateway knows of a restore into its cluster, and the requests that it rules out.
//
// A restore first writes its record to the replicated metadata, and last gives the stream
// kRestoreCompletionStream a position. In between, the cluster serves no query and no producer.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/query/query_types.h"
#include "gateway/view/epoch_timeline.h"

namespace epochgraph {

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
// Holds while the record stays as it is at the newest epoch of `timeline`.
MetadataCondition make_restore_condition(const EpochTimeline& timeline);
std::optional<RestoreRecord> find_restore_record(const EpochTimeline& timeline);

// No earlier epoch may be read. It is 0 without a restore, and absent while one is incomplete.
std::optional<Epoch> find_first_readable_epoch(const EpochTimeline& timeline);

// Fails with kUnavailable while a restore is running or interrupted.
Status check_restore_is_complete(const EpochTimeline& timeline);
// Also fails with kSnapshotExpired if `options` require an epoch that a restore has lost.
Status check_restore_allows_query(const EpochTimeline& timeline, const QueryOptions& options);
// For producers. Also fails with kInvalidRequest if `stream` has the prefix that restores use.
Status check_restore_allows_ingestion(const EpochTimeline& timeline, std::string_view stream);

}  // namespace epochgraph
