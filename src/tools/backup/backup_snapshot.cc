#include "tools/backup/backup_snapshot.h"

#include "base/codec.h"
#include "base/json_writer.h"
#include "base/text.h"
#include "io/thread_runtime.h"
#include "kafka/state/source_backup.h"
#include "model/schema_change.h"
#include "model/schema_json.h"
#include "rpc/metadata/query_set_keys.h"
#include "rpc/stream_state_messages.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

// Short against kEpochLeaseDuration, so that a lease survives a gateway that stops answering.
constexpr Duration kRenewalInterval = 2s;
constexpr Duration kRenewalTimeout = 3s;
constexpr Duration kRetryDelay = 200ms;

// Returns a readable epoch from `epoch` on. Sets no max_staleness_ms, which a halted or lagging
// source would fail.
Epoch wait_until_closed(ApiClient& client, Epoch epoch) {
  const JsonDocument reply(get_or_throw(client.send_request(
      {"POST", "/v1/query", fmt::format(R"({{"query":"RETURN 1","min_epoch":{}}})", epoch)})));
  if (!reply["closed"].get_bool()) {
    throw_error(ErrorCode::kUnavailable, "epochs are not closing; see `epochgraph status`");
  }
  return Epoch(reply["epoch"].get_uint64().value());
}

// `min_epoch` keeps a deposed leader from supplying an old epoch.
BackupManifest try_fetch_snapshot(ApiClient& client, Epoch min_epoch, bool includes_sources) {
  BackupManifest manifest;
  // The epochs of a bulk load in progress are never readable, although later ones close.
  StreamStateCursor cursor{wait_until_closed(client, min_epoch)};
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
        if (is_restorable_key(entry.key))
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

// A gateway answers /v1/status from its own view, which after a restart has the first version.
ClusterVersion fetch_cluster_version(ApiClient& client, Duration retry_duration,
                                     std::optional<Epoch> known_epoch) {
  ThreadRuntime& runtime = get_thread_runtime();
  for (const MonotonicTime deadline = runtime.get_time() + retry_duration;;
       runtime.sleep_for(kRetryDelay)) {
    const Epoch committed_epoch =
        known_epoch ? *known_epoch : fetch_restore_status(client, retry_duration).epoch;
    known_epoch.reset();
    const JsonDocument status(
        get_or_throw(client.send_with_retries({"GET", "/v1/status"}, retry_duration)));
    const Epoch status_epoch(status["committed_epoch"].get_uint64().value());
    if (status_epoch >= committed_epoch)
      return static_cast<ClusterVersion>(status["cluster_version"].get_uint64().value());
    if (runtime.get_time() > deadline) {
      throw_error(ErrorCode::kUnavailable,
                  "the gateway's status is of epoch {}, but epoch {} is committed", status_epoch,
                  committed_epoch);
    }
  }
}

void check_cluster_is_supported(ApiClient& client, Duration retry_duration,
                                std::optional<Epoch> known_epoch) {
  const ClusterVersion version = fetch_cluster_version(client, retry_duration, known_epoch);
  // This release would omit whatever only a later one stores.
  if (version > kNewestClusterVersion) {
    throw_error(ErrorCode::kInvalidRequest,
                "the cluster has version {}, but this command knows only versions up to {}; use "
                "the command of the cluster's release",
                version, kNewestClusterVersion);
  }
  if (version >= kThirdClusterVersion) return;
  throw_error(ErrorCode::kInvalidRequest,
              "this command needs cluster version {}, but the cluster has version {}; upgrade all "
              "its nodes, or use the command of its release",
              kThirdClusterVersion, version);
}

BackupManifest fetch_closed_snapshot(ApiClient& client, Duration retry_duration,
                                     bool includes_sources) {
  const RestoreStatus status = fetch_restore_status(client, retry_duration);
  if (status.record && !status.is_complete) {
    throw_error(ErrorCode::kInvalidRequest,
                "the cluster's restore is incomplete, so a backup would lack data");
  }
  const auto deadline = get_thread_runtime().get_time() + retry_duration;
  while (true) {
    Result<BackupManifest> manifest =
        catch_error([&] { return try_fetch_snapshot(client, status.epoch, includes_sources); });
    if (manifest && status.record) manifest->extension.gaps = status.record->gaps;
    if (manifest || !is_retryable(manifest.get_error().code) ||
        get_thread_runtime().get_time() > deadline) {
      return get_or_throw(std::move(manifest));
    }
    client.select_next_url();
    get_thread_runtime().sleep_for(kRetryDelay);
  }
}

std::optional<std::string> find_snapshot_change(const BackupManifest& saved,
                                                const BackupManifest& current) {
  std::map<std::string_view, std::uint64_t> saved_positions;
  for (const BackupStream& stream : saved.streams) saved_positions[stream.stream] = stream.position;
  for (const auto& [stream, position, state] : current.streams) {
    if (position == saved_positions[stream]) continue;
    return fmt::format("its stream {} has since advanced from position {} to {}",
                       quote_text(stream), saved_positions[stream], position);
  }
  const Schema saved_schema = get_or_throw(parse_schema_json(saved.schema_json));
  const Schema schema = get_or_throw(parse_schema_json(current.schema_json));
  if (schema != saved_schema &&
      (schema.destructive_change_count != saved_schema.destructive_change_count ||
       !change_schema(saved_schema,
                      get_or_throw(parse_schema_json(format_declared_schema_json(schema)))))) {
    return "its schema has since had a change other than an addition";
  }
  for (const SavedSource& source : saved.sources) {
    if (std::ranges::count(current.sources, source.name, &SavedSource::name) == 0)
      return fmt::format("its source {} has since been deleted", quote_text(source.name));
  }
  std::map<std::string_view, std::optional<std::string_view>> metadata;
  for (const auto& [key, value] : current.extension.source_metadata) metadata[key] = value;
  for (const auto& [key, value] : saved.extension.source_metadata) {
    if (!key.starts_with(kQuerySetPrefix) || metadata[key] == value) continue;
    return fmt::format("its query set {} has since been changed or deleted",
                       quote_text(key.substr(kQuerySetPrefix.size())));
  }
  return std::nullopt;
}

BackupLease::BackupLease(const ClientOptions& options, Epoch epoch,
                         const std::vector<PartitionId>& partitions)
    : lease_id_(get_thread_runtime().generate_random()),
      epoch_(epoch),
      partitions_(partitions.begin(), partitions.end()) {
  ApiClient first_client(options);
  // If it fails, a renewal can take the lease throughout the retention period.
  (void)send_lease(first_client);
  for (const std::string& url : options.urls) {
    ClientOptions single_url_options = options;
    single_url_options.urls = {url};
    renewal_threads_.push_back(get_thread_runtime().start_thread(
        [this, client = ApiClient(single_url_options)]() mutable { renew_lease(client); }));
  }
}

BackupLease::~BackupLease() {
  const std::lock_guard lock(mutex_);
  partitions_.clear();
  is_stopped_ = true;
  stop_condition_->notify_all();
}

void BackupLease::renew_lease(ApiClient& client) {
  for (bool is_stopped = false; !is_stopped;) {
    // If renewals keep failing, the exports fail too and report it.
    (void)send_lease(client);
    std::unique_lock lock(mutex_);
    is_stopped = stop_condition_->wait_until(lock, [&] { return is_stopped_; }, kRenewalInterval);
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
