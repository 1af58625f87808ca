#include "tools/backup/restore.h"

#include <xxhash.h>

#include <span>

#include "base/codec.h"
#include "base/text.h"
#include "io/thread_runtime.h"
#include "model/schema_json.h"
#include "rpc/metadata/query_set_keys.h"
#include "rpc/stream_state_messages.h"
#include "sequencer/admission/stream_state.h"
#include "tools/backup/backup_contents.h"
#include "tools/backup/backup_snapshot.h"
#include "tools/backup/graph_restorer.h"
#include "tools/command_client.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

// Exceeds the epochs of 0.2.0, which added kMinEpochJump at each restore, for 16 generations.
constexpr std::uint64_t kClockEpochOffset = 16 * kMinEpochJump;
// The leader raises the cluster version within this time of the last node's upgrade.
constexpr Duration kVersionRaiseTimeout = 5s;

// The clock in microseconds plus a constant, so that a later restore has higher epochs whichever
// backup it loads: a cluster makes at most one epoch per millisecond. The result is below 2^53,
// which JavaScript clients need, until about the year 2250.
Epoch choose_first_epoch(const BackupManifest& manifest) {
  const auto count_microseconds_since = [](TimestampMs time) {
    const auto elapsed = get_thread_runtime().get_wall_time() / 1us - time * 1000;
    return static_cast<std::uint64_t>(std::max<std::int64_t>(elapsed, 0));
  };
  const std::uint64_t backup_age_us =
      count_microseconds_since(get_or_throw(parse_timestamp(manifest.epoch_time)));
  const Epoch clock_epoch(count_microseconds_since(0) + kClockEpochOffset);
  // Ten times the epochs that the old cluster can have made since the backup.
  if (backup_age_us > 0 && clock_epoch > manifest.epoch + backup_age_us / 100) return clock_epoch;
  return std::max(manifest.epoch + kMinEpochJump + backup_age_us, clock_epoch);
}

std::string get_stream_name(const BackupManifest& manifest) {
  const std::string bytes = encode_to_string(manifest);
  return fmt::format("{}{:016x}", kRestoreStreamPrefix, XXH3_64bits(bytes.data(), bytes.size()));
}

class Restore {
 public:
  explicit Restore(const RestoreOptions& options)
      : options_(options),
        retry_duration_(options.retry_seconds * 1s),
        client_(options.client),
        manifest_(read_backup_manifest(options.directory)),
        stream_(get_stream_name(manifest_)),
        first_epoch_(choose_first_epoch(manifest_)),
        graph_(options.get_load_options(), stream_, manifest_.schema_json) {}

  const BackupManifest& get_manifest() const { return manifest_; }

  // Returns a closed epoch that has the whole backup.
  Epoch run_steps() {
    const RestoreStatus status = fetch_restore_status(client_, retry_duration_);
    check_cluster_version(status.epoch);
    const bool is_resumed = has_own_record(status);
    if (is_resumed && status.is_complete) check_contents_are_unchanged();
    if (options_.shard.index > 0) return run_other_shard();
    if (is_resumed) {
      get_thread_runtime().print_diagnostic(status.is_complete
                                                ? "This backup has already been restored."
                                                : "Resuming an earlier restore of this backup.");
    }
    // Before the verification, which takes long: the empty graph must not look like the result.
    const bool is_registered = (!is_resumed || !status.is_complete) && begin_restore(false);
    std::optional<BackupContents> contents;
    const Status verification = catch_error([&] {
      contents.emplace(options_.directory, manifest_, options_.thread_count, options_.shard);
    });
    if (!verification && is_registered) {
      (void)send_command_until_ordered(
          client_, {"DELETE", "/v1/restore", fmt::format("{}/{}", stream_, first_epoch_)},
          retry_duration_);
    }
    get_or_throw(verification);
    if (!has_own_record(fetch_restore_status(client_, retry_duration_))) begin_restore(true);

    return run_resumable_steps([&] { return load_backup(*contents); });
  }

 private:
  static Epoch run_resumable_steps(absl::FunctionRef<Epoch()> run_steps) {
    const Result<Epoch> epoch = catch_error([&] { return run_steps(); });
    if (epoch || epoch.get_error().code == ErrorCode::kInvalidSchema) return get_or_throw(epoch);
    throw_error(epoch.get_error().code,
                "{}\nThe restore is incomplete; run the same command again to resume it.",
                epoch.get_error().message);
  }

  Epoch run_other_shard() {
    const auto is_complete = [&] {
      const RestoreStatus status = fetch_restore_status(client_, retry_duration_);
      if (!status.record || has_own_record(status)) return status.is_complete;
      throw_error(ErrorCode::kInvalidRequest,
                  "the cluster has the restore of another backup than {}", options_.directory);
    };
    const BackupContents contents(options_.directory, manifest_, options_.thread_count,
                                  options_.shard);
    return run_resumable_steps([&] {
      ProgressWait wait(options_.wait_seconds * 1s);
      while (!is_complete() && !graph_.has_bulk_load())
        wait.sleep_until_next_poll("shard 0 to begin the load");
      if (!is_complete()) {
        const Status status = catch_error([&] { graph_.load_graph(contents); });
        if (!status && !is_complete()) get_or_throw(status);
      }
      while (!is_complete()) wait.sleep_until_next_poll("shard 0 to complete the restore");
      return post_command("completion", RestoreCompletion{stream_, graph_.fetch_position()});
    });
  }

  // Below version 4, no command sets the schema only for the recorded restore.
  void check_cluster_version(Epoch committed_epoch) {
    const ClusterVersion required_version =
        manifest_.uses_fifth_version_features() ? kFifthClusterVersion : kFourthClusterVersion;
    ThreadRuntime& runtime = get_thread_runtime();
    for (const MonotonicTime deadline = runtime.get_time() + kVersionRaiseTimeout;;
         runtime.sleep_for(200ms)) {
      cluster_version_ = fetch_cluster_version(client_, retry_duration_, committed_epoch);
      if (cluster_version_ >= required_version) return;
      if (runtime.get_time() < deadline) continue;
      throw_error(ErrorCode::kInvalidRequest,
                  "a restore needs cluster version {}, but the cluster has version {}; upgrade and "
                  "start all its nodes, or use the command of its release",
                  required_version, cluster_version_);
    }
  }

  bool has_own_record(const RestoreStatus& status) const {
    return status.record && status.record->stream == stream_;
  }

  Epoch load_backup(const BackupContents& contents) {
    const RestoreStatus status = fetch_restore_status(client_, retry_duration_);
    if (!has_own_record(status)) {
      throw_error(ErrorCode::kInvalidRequest, "this restore was cancelled or replaced by another");
    }
    RestoreCompletion completion{.stream = stream_, .sources = manifest_.sources};
    // The gateway then takes the definitions from the metadata; together they may exceed a request.
    if (!manifest_.extension.source_metadata.empty()) {
      for (SavedSource& source : completion.sources) source.definition_json.clear();
    }
    const auto complete_restore = [&] { return post_command("completion", completion); };
    if (!status.is_complete) {
      const Result<Epoch> epoch = catch_error([&] {
        if (!graph_.has_bulk_load()) prepare_cluster(status.record->gaps.back().first_epoch);
        completion.last_seq = graph_.load_graph(contents);
        restore_streams();
        restore_source_metadata();
        if (!list_query_set_names().empty()) graph_.wait_for_aggregates();
        return complete_restore();
      });
      // The steps are refused once a concurrent run with this backup has completed them.
      if (epoch || epoch.get_error().code != ErrorCode::kInvalidRequest) return get_or_throw(epoch);
      // That completion may be uncommitted. This command has no effect, and returns after it.
      (void)catch_error([&] { advance_positions({}); });
      const RestoreStatus current = fetch_restore_status(client_, retry_duration_);
      if (!has_own_record(current) || !current.is_complete) return get_or_throw(epoch);
    }
    completion.last_seq = graph_.fetch_position();
    return complete_restore();
  }

  // Returns the closed epoch from which the command holds.
  template <typename Body>
  Epoch post_command(std::string_view name, const Body& body) {
    const JsonDocument reply(get_or_throw(client_.send_with_retries(
        {"POST", fmt::format("/v1/restore/{}", name), encode_to_string(body)}, retry_duration_)));
    return Epoch(reply["epoch"].get_uint64());
  }

  // With `stream_` in it, the leader refuses `command` if another restore has replaced this one.
  void advance_positions(AdvancePositions command) {
    command.streams.push_back({stream_});
    post_command("positions", command);
  }

  // A repeated restore succeeds only while the cluster still has all of the backup.
  void check_contents_are_unchanged() {
    const std::optional<std::string> change =
        find_snapshot_change(manifest_, fetch_closed_snapshot(client_, retry_duration_, true));
    if (!change) return;
    throw_error(ErrorCode::kInvalidRequest,
                "the cluster is not empty: this backup was already restored into it, and {}; "
                "restore into a new one",
                *change);
  }

  // Without hidden and dropped definitions.
  Schema fetch_declared_schema() {
    return get_or_throw(parse_schema_json(
        get_or_throw(client_.send_with_retries({"GET", "/v1/schema"}, retry_duration_))));
  }

  bool is_declared_as_in_backup(const Schema& schema) const {
    return format_declared_schema_json(schema) ==
           format_declared_schema_json(get_or_throw(parse_schema_json(manifest_.schema_json)));
  }

  // A restore that began on 0.2.0 did not protect the schema, by whose ids records are stored.
  void check_schema() {
    if (is_declared_as_in_backup(fetch_declared_schema())) return;
    throw_error(ErrorCode::kInvalidSchema,
                "the cluster's schema was changed during the restore; restore into a new cluster");
  }

  std::vector<std::string> list_query_set_names() const {
    std::vector<std::string> names;
    for (const MetadataUpdate& entry : manifest_.extension.source_metadata) {
      if (entry.key.starts_with(kQuerySetPrefix))
        names.push_back(entry.key.substr(kQuerySetPrefix.size()));
    }
    return names;
  }

  // Returns whether this run is registered, and so may send a cancellation.
  bool begin_restore(bool is_verified) {
    RestoreRequest request{{stream_, manifest_.extension.gaps}, manifest_.schema_json};
    request.record.gaps.push_back({manifest_.epoch, first_epoch_});
    request.is_unverified.value = !is_verified;
    if (cluster_version_ >= kFifthClusterVersion)
      request.query_set_names.value = list_query_set_names();
    const Result<std::string> reply = send_command_until_ordered(
        client_, {"PUT", "/v1/restore", encode_to_string(request)}, retry_duration_);
    if (!reply && reply.get_error().code == ErrorCode::kInvalidRequest) {
      const RestoreStatus status = fetch_restore_status(client_, retry_duration_);
      // A concurrent run with this backup may have restored streams since the last status.
      if (has_own_record(status)) return false;
    }
    get_or_throw(reply);
    return true;
  }

  void prepare_cluster(Epoch first_epoch) {
    // The bulk load sets the schema only for the recorded restore. A PUT has no such condition, so
    // a retry could change the schema after the completion.
    if (graph_.fetch_position() == 0) {
      if (const Schema schema = fetch_declared_schema();
          schema != Schema() && !is_declared_as_in_backup(schema))
        get_thread_runtime().print_diagnostic(
            "note: the backup's schema replaces that of the empty cluster");
      return advance_positions({first_epoch});
    }
    // Also with loaded records: a restore that began on 0.1.0 has only now recorded `first_epoch`.
    advance_positions({first_epoch});
    check_schema();
  }

  void restore_streams() {
    AdvancePositions command;
    std::size_t byte_count = 0;
    for (const BackupStream& saved : manifest_.streams) {
      if (byte_count >= kStreamStatePageBytes) {
        send_stream_states(std::exchange(command, {}));
        byte_count = 0;
      }
      command.streams.push_back({saved.stream, saved.position, saved.state});
      byte_count += sizeof(saved) + saved.stream.size() + saved.state.size();
    }
    send_stream_states(std::move(command));
  }

  // Divides a `command` that exceeds the gateway's max_request_bytes. A single state then keeps
  // only the hashes of the events that every stream compares.
  void send_stream_states(AdvancePositions command) {
    const Status status = catch_error([&] { advance_positions(command); });
    if (status || status.get_error().code != ErrorCode::kRequestTooLarge) {
      return get_or_throw(status);
    }
    if (command.streams.size() > 1) {
      const auto middle = command.streams.begin() + std::ssize(command.streams) / 2;
      send_stream_states({.streams = {command.streams.begin(), middle}});
      return send_stream_states({.streams = {middle, command.streams.end()}});
    }
    for (SavedStream& saved : command.streams) {
      auto state = get_or_throw(decode_from_string<StreamState>(saved.state));
      state.limit_window(StreamState::kMinWindowSize);
      saved.state = encode_to_string(state);
    }
    advance_positions(std::move(command));
  }

  void restore_source_metadata() {
    std::vector<MetadataUpdate> page;
    std::size_t byte_count = 0;
    for (const MetadataUpdate& entry : manifest_.extension.source_metadata) {
      if (byte_count >= kStreamStatePageBytes) {
        send_source_metadata(std::exchange(page, {}));
        byte_count = 0;
      }
      page.push_back(entry);
      byte_count += entry.key.size() + (entry.value ? entry.value->size() : 0);
    }
    if (!page.empty()) send_source_metadata(page);
  }

  // Halves `entries` until they fit the gateway's max_request_bytes.
  void send_source_metadata(std::span<const MetadataUpdate> entries) {
    const Result<Epoch> epoch = catch_error([&] {
      return post_command("sources",
                          RestoreSourceMetadata{stream_, {entries.begin(), entries.end()}});
    });
    if (epoch) return;
    if (epoch.get_error().code != ErrorCode::kRequestTooLarge || entries.size() == 1) {
      throw ErrorException(epoch.get_error());
    }
    send_source_metadata(entries.first(entries.size() / 2));
    send_source_metadata(entries.subspan(entries.size() / 2));
  }

  const RestoreOptions& options_;
  const Duration retry_duration_;
  ApiClient client_;
  const BackupManifest manifest_;
  const std::string stream_;
  // Also identifies this run. An earlier run's record keeps its own first epoch.
  const Epoch first_epoch_;
  GraphRestorer graph_;
  ClusterVersion cluster_version_ = 0;
};

}  // namespace

bool abort_restore(const RestoreOptions& options) {
  const Duration retry_duration = options.retry_seconds * 1s;
  ApiClient client(options.client);
  const RestoreStatus status = fetch_restore_status(client, retry_duration);
  if (!status.record) return false;
  if (BulkLoad load(options.get_load_options());
      load.fetch_status().stream == status.record->stream)
    load.abort_load();
  const auto reply = send_command(client, {"DELETE", "/v1/restore"}, retry_duration);
  // Below cluster version 5, a repetition of the command conflicts with its own effect.
  if (!reply && reply.get_error().code == ErrorCode::kSequenceConflict &&
      !fetch_restore_status(client, retry_duration).record) {
    return true;
  }
  get_or_throw(reply);
  return true;
}

RestoreResult restore_backup(const RestoreOptions& options) {
  Restore restore(options);
  return {restore.run_steps(), restore.get_manifest()};
}

}  // namespace epochgraph
