#include "tools/backup/backup_snapshot.h"

#include <sodium.h>

#include "base/codec.h"
#include "base/json_writer.h"
#include "kafka/state/source_backup.h"
#include "model/schema_json.h"
#include "rpc/stream_state_messages.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

// Short against kEpochLeaseDuration, so that a lease survives a gateway that stops answering.
constexpr Duration kRenewalInterval = 2s;
constexpr Duration kRenewalTimeout = 3s;

std::uint64_t generate_lease_id() {
  std::uint64_t id = 0;
  randombytes_buf(&id, sizeof(id));
  return id;
}

// Sets no max_staleness_ms, which a halted or lagging source would fail.
void wait_until_closed(ApiClient& client, Epoch epoch) {
  const JsonDocument reply(get_or_throw(client.send_request(
      {"POST", "/v1/query", fmt::format(R"({{"query":"RETURN 1","min_epoch":{}}})", epoch)})));
  if (!reply["closed"].get_bool()) {
    throw_error(ErrorCode::kUnavailable, "epochs are not closing; see `epochgraph status`");
  }
}

// `min_epoch` keeps a deposed leader from supplying an old epoch.
BackupManifest try_fetch_snapshot(ApiClient& client, Epoch min_epoch, bool includes_sources) {
  BackupManifest manifest;
  StreamStateCursor cursor{min_epoch};
  if (includes_sources) cursor.last_source_key.value.emplace();
  for (bool is_last = false; !is_last;) {
    StreamStatePage page = get_or_throw(decode_from_string<StreamStatePage>(get_or_throw(
        client.send_request({"POST", "/v1/backup/streams", encode_to_string(cursor)}))));
    if (!cursor.last_stream) {
      manifest = {page.epoch, format_timestamp(page.timestamp), format_schema_json(page.schema)};
    }
    is_last = page.is_last;
    cursor.epoch = page.epoch;
    cursor.last_stream =
        page.streams.empty() ? cursor.last_stream.value_or("") : page.streams.back().stream;
    if (page.source_metadata.value) {
      for (MetadataUpdate& entry : *page.source_metadata.value) {
        cursor.last_source_key.value = entry.key;
        if (is_restorable_source_key(entry.key))
          manifest.extension.source_metadata.push_back(std::move(entry));
      }
    }
    for (auto& [stream, position, state] : page.streams) {
      if (is_restore_stream(stream)) continue;
      manifest.streams.push_back({std::move(stream), position, std::move(state)});
    }
  }
  for (const auto& [name, definition_json] :
       get_or_throw(format_saved_definitions(manifest.extension.source_metadata))) {
    manifest.sources.push_back({name, definition_json});
  }
  wait_until_closed(client, manifest.epoch);
  return manifest;
}

}  // namespace

RestoreStatus fetch_restore_status(ApiClient& client, Duration retry_duration) {
  return get_or_throw(decode_from_string<RestoreStatus>(
      get_or_throw(client.send_with_retries({"GET", "/v1/restore"}, retry_duration))));
}

ClusterVersion fetch_cluster_version(ApiClient& client, Duration retry_duration) {
  const JsonDocument status(
      get_or_throw(client.send_with_retries({"GET", "/v1/status"}, retry_duration)));
  return static_cast<ClusterVersion>(status["cluster_version"].get_uint64().value());
}

BackupManifest fetch_closed_snapshot(ApiClient& client, Duration retry_duration,
                                     bool includes_sources) {
  const RestoreStatus status = fetch_restore_status(client, retry_duration);
  if (status.record && !status.is_complete) {
    throw_error(ErrorCode::kInvalidRequest,
                "the cluster's restore is incomplete, so a backup would lack data");
  }
  const auto deadline = std::chrono::steady_clock::now() + retry_duration;
  while (true) {
    Result<BackupManifest> manifest =
        catch_error([&] { return try_fetch_snapshot(client, status.epoch, includes_sources); });
    if (manifest && status.record) manifest->extension.gaps = status.record->gaps;
    if (manifest || !is_retryable(manifest.get_error().code) ||
        std::chrono::steady_clock::now() > deadline) {
      return get_or_throw(std::move(manifest));
    }
    client.select_next_url();
    std::this_thread::sleep_for(200ms);
  }
}

BackupLease::BackupLease(const ClientOptions& options, Epoch epoch,
                         const std::vector<PartitionId>& partitions)
    : lease_id_(generate_lease_id()),
      epoch_(epoch),
      partitions_(partitions.begin(), partitions.end()) {
  ApiClient first_client(options);
  // If it fails, a renewal can take the lease throughout the retention period.
  (void)send_lease(first_client);
  for (const std::string& url : options.urls) {
    ClientOptions single_url_options = options;
    single_url_options.urls = {url};
    renewal_threads_.emplace_back(
        [this, client = ApiClient(single_url_options)](const std::stop_token& stop_token) mutable {
          renew_lease(client, stop_token);
        });
  }
}

BackupLease::~BackupLease() {
  {
    const std::lock_guard lock(mutex_);
    partitions_.clear();
  }
  for (std::jthread& thread : renewal_threads_) thread.request_stop();
}

void BackupLease::renew_lease(ApiClient& client, const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    // If renewals keep failing, the exports fail too and report it.
    (void)send_lease(client);
    std::unique_lock lock(mutex_);
    stop_condition_.wait_for(lock, stop_token, kRenewalInterval, [] { return false; });
  }
  // It has no partitions by now, which ends it.
  (void)send_lease(client);
}

void BackupLease::release_partition(PartitionId partition) {
  const std::lock_guard lock(mutex_);
  partitions_.erase(partition);
}

Status BackupLease::send_lease(ApiClient& client) {
  std::string body;
  JsonWriter writer(body);
  writer.begin_object().write_key("lease_id").write_unsigned(lease_id_);
  writer.write_key("epoch").write_unsigned(epoch_.value).write_key("partitions").begin_array();
  {
    const std::lock_guard lock(mutex_);
    for (const PartitionId partition : partitions_) writer.write_unsigned(partition.value);
  }
  writer.end_array().end_object();
  RETURN_IF_ERROR(client.send_request({"POST", "/v1/backup/lease", body, kRenewalTimeout}));
  return {};
}

}  // namespace epochgraph
