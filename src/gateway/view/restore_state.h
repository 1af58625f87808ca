// What a gateway knows of a restore or a bulk load into its cluster, and the requests that it rules
// out. The view may be old, so only the leader's checks decide whether a write is accepted.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "gateway/query/query_types.h"
#include "gateway/view/timeline_view.h"
#include "rpc/metadata/restore_record.h"

namespace epochgraph {

// An error with this field is caused by an incomplete bulk load.
inline constexpr const char* kLoadingErrorField = "loading_since_epoch";

// Holds while the record stays as it is at the newest epoch of `timeline`.
MetadataCondition make_restore_condition(const TimelineView& timeline);
std::optional<RestoreRecord> find_restore_record(const TimelineView& timeline);

// No earlier epoch may be read. It is absent while a restore or a bulk load is incomplete.
std::optional<Epoch> find_first_readable_epoch(const TimelineView& timeline);

// Fails with kUnavailable while a restore is running or interrupted.
Status check_no_restore_is_running(const TimelineView& timeline);
// Also fails while a bulk load is.
Status check_restore_is_complete(const TimelineView& timeline);
// Also fails with kSnapshotExpired if `options` require an epoch that a restore has lost.
Status check_restore_allows_query(const TimelineView& timeline, const QueryOptions& options);
// Fails with kInvalidRequest if `stream` has the prefix that restores use.
Status check_stream_is_unreserved(std::string_view stream);
// For producers: check_stream_is_unreserved and check_restore_is_complete.
Status check_restore_allows_ingestion(const TimelineView& timeline, std::string_view stream);

}  // namespace epochgraph
