// Downloads the pages of model/export_format.h, for a backup or an export. Errors are thrown as
// ErrorException.
#pragma once

#include <absl/functional/function_ref.h>

#include "model/export_format.h"
#include "rpc/gateway_messages.h"
#include "tools/api_client.h"
#include "tools/shard.h"

namespace epochgraph {

// The body of a query that succeeds exactly while `epoch` is readable.
std::string format_probe_query(Epoch epoch);
// Those of `shard`.
std::vector<PartitionId> fetch_partitions(ApiClient& client, Shard shard, Duration retry_duration);
// Returns an encoded ExportPage.
std::string fetch_export_page(ApiClient& client, Epoch epoch, PartitionId partition,
                              const ExportRequest& request, Duration retry_duration);
// Calls `copy_newest_epoch` again, a few times, if it fails with kSnapshotExpired.
void repeat_after_expiry(absl::FunctionRef<void()> copy_newest_epoch);

}  // namespace epochgraph
