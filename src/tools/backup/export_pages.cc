#include "tools/backup/export_pages.h"

#include "base/codec.h"
#include "io/thread_runtime.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

constexpr int kMaxAttemptCount = 5;

}  // namespace

std::string format_probe_query(Epoch epoch) {
  return fmt::format(R"({{"query":"RETURN 1","at_epoch":{}}})", epoch);
}

std::vector<PartitionId> fetch_partitions(ApiClient& client, Shard shard, Duration retry_duration) {
  const JsonDocument status(
      get_or_throw(client.send_with_retries({"GET", "/v1/status"}, retry_duration)));
  const std::size_t partition_count = get_array(status["partitions"]).size();
  if (partition_count == 0) throw_error(ErrorCode::kUnavailable, "the status lists no partition");
  std::vector<PartitionId> partitions;
  for (PartitionId partition; partition.value < partition_count; ++partition) {
    if (shard.has_item(partition.value)) partitions.push_back(partition);
  }
  return partitions;
}

std::string fetch_export_page(ApiClient& client, Epoch epoch, PartitionId partition,
                              const ExportRequest& request, Duration retry_duration) {
  Result<std::string> reply = client.send_with_retries(
      {"POST", fmt::format("/v1/backup/export?epoch={}&partition={}", epoch, partition),
       encode_to_string(request)},
      retry_duration);
  if (!reply && is_retryable(reply.get_error().code)) {
    // The only replica that still has an expired epoch may be down, while the others can serve.
    Result<std::string> probe =
        client.send_request({"POST", "/v1/query", format_probe_query(epoch)});
    if (!probe && probe.get_error().code == ErrorCode::kSnapshotExpired) reply = std::move(probe);
  }
  return get_or_throw(std::move(reply));
}

void repeat_after_expiry(absl::FunctionRef<void()> copy_newest_epoch) {
  for (int attempt_count = 1;; ++attempt_count) {
    const Status status = catch_error(copy_newest_epoch);
    // A lease does not outlive the restart or the move of a replica.
    if (status || status.get_error().code != ErrorCode::kSnapshotExpired ||
        attempt_count == kMaxAttemptCount) {
      return get_or_throw(status);
    }
    get_thread_runtime().print_diagnostic(
        "The replicas of a partition have restarted or moved; starting over at a newer epoch.");
  }
}

}  // namespace epochgraph
