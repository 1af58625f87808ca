// What a gateway knows of a restore into its cluster, and the requests that it rules out.
// The view may be old, so only the leader's checks decide whether a write is accepted.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "gateway/query/query_types.h"
#include "gateway/view/epoch_timeline.h"
#include "rpc/restore_record.h"

namespace epochgraph {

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
