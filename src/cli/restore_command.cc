// `restore`: loads a backup into an empty cluster, with a bulk load that is named after the backup.
// Each step is idempotent, so a later run resumes an interrupted one. Of several shards, each loads
// the files of its partitions, and shard 0 also performs the steps before and after the load.
#include <xxhash.h>

#include "base/codec.h"
#include "cli/commands.h"
#include "rpc/stream_state_messages.h"
#include "tools/backup/backup_contents.h"
#include "tools/backup/backup_snapshot.h"
#include "tools/event_sender.h"
#include "tools/json_document.h"
#include "tools/load/bulk_load.h"
#include "tools/progress_bar.h"

namespace epochgraph {
namespace {

// Leaves room for the old cluster's later epochs even if this machine's clock is wrong.
constexpr std::uint64_t kMinEpochJump = std::uint64_t{1} << 40;
constexpr std::size_t kSuppressionBatchBytes = 16 << 10;

struct RestoreOptions {
  ClientOptions client;
  std::string directory;
  std::size_t thread_count = get_default_sender_count();
  std::uint32_t retry_seconds = 60;
  std::uint32_t wait_seconds = kDefaultWaitSeconds;
  Shard shard;
  bool is_abort = false;

  BulkLoadOptions get_load_options() const {
    return {client, shard, thread_count, retry_seconds * 1s, wait_seconds * 1s, "/v1/restore/load"};
  }
};

// A cluster makes at most 1,000 epochs per second, and the result grows by one per microsecond. So
// it exceeds every epoch of the old cluster and of an earlier restore of the same backup. It is
// below 2^53, which JavaScript clients need, until about the year 2250.
Epoch choose_first_epoch(const BackupManifest& manifest) {
  const auto count_microseconds_since = [](TimestampMs time) {
    const auto elapsed = std::chrono::system_clock::now().time_since_epoch() / 1us - time * 1000;
    return static_cast<std::uint64_t>(std::max<std::int64_t>(elapsed, 0));
  };
  const TimestampMs backup_time = get_or_throw(parse_timestamp(manifest.epoch_time));
  return std::max(manifest.epoch + kMinEpochJump + count_microseconds_since(backup_time),
                  Epoch(count_microseconds_since(0)));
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
        load_(options.get_load_options()),
        manifest_(read_backup_manifest(options.directory)),
        stream_(get_stream_name(manifest_)) {}

  const BackupManifest& get_manifest() const { return manifest_; }

  // Returns a closed epoch that has the whole backup.
  Epoch run_steps() { return options_.shard.index == 0 ? run_first_shard() : run_other_shard(); }

 private:
  Epoch run_first_shard() {
    const RestoreStatus status = fetch_restore_status(client_, retry_duration_);
    const bool is_resumed = status.record && status.record->stream == stream_;
    const bool has_load = is_resumed && load_.fetch_status().phase != LoadPhase::kNone;
    if (is_resumed && !status.is_complete && !has_load && fetch_position() > 0) {
      throw_error(ErrorCode::kInvalidRequest,
                  "an older version began this restore, so it cannot be resumed; restore into a "
                  "new cluster");
    }
    if (is_resumed) {
      fmt::print(stderr, "{}\n",
                 status.is_complete ? "This backup has already been restored."
                                    : "Resuming an earlier restore of this backup.");
    }
    // Before the verification, which takes long: the empty graph must not look like the result.
    const RestoreRecord record = is_resumed ? *status.record : begin_restore();
    std::optional<BackupContents> contents;
    const Status verification = catch_error([&] {
      contents.emplace(options_.directory, manifest_, options_.thread_count, options_.shard);
    });
    if (!verification && !is_resumed) {
      (void)client_.send_with_retries({"DELETE", "/v1/restore"}, retry_duration_);
    }
    get_or_throw(verification);

    return run_resumable_steps([&] {
      if (!status.is_complete) {
        if (!has_load) {
          get_or_throw(client_.send_with_retries({"PUT", "/v1/schema", manifest_.schema_json},
                                                 retry_duration_));
          post_command("positions", AdvancePositions{record.gaps.back().first_epoch});
        }
        load_graph(*contents);
        restore_suppressions(contents->get_suppression_records());
        restore_streams();
      }
      return post_command("completion",
                          RestoreCompletion{stream_, fetch_position(), manifest_.sources});
    });
  }

  Epoch run_other_shard() {
    const BackupContents contents(options_.directory, manifest_, options_.thread_count,
                                  options_.shard);
    return run_resumable_steps([&] {
      ProgressWait wait(options_.wait_seconds * 1s);
      while (!fetch_own_status().is_complete && load_.fetch_status().stream != stream_) {
        wait.sleep_until_next_poll("shard 0 to begin the load");
      }
      if (!fetch_own_status().is_complete) load_graph(contents);
      while (!fetch_own_status().is_complete)
        wait.sleep_until_next_poll("shard 0 to complete the restore");
      return post_command("completion", RestoreCompletion{stream_, fetch_position()});
    });
  }

  static Epoch run_resumable_steps(absl::FunctionRef<Epoch()> run_steps) {
    const Result<Epoch> epoch = catch_error([&] { return run_steps(); });
    if (epoch) return *epoch;
    throw_error(epoch.get_error().code,
                "{}\nThe restore is incomplete; run the same command again to resume it.",
                epoch.get_error().message);
  }

  RestoreStatus fetch_own_status() {
    RestoreStatus status = fetch_restore_status(client_, retry_duration_);
    if (!status.record || status.record->stream == stream_) return status;
    throw_error(ErrorCode::kInvalidRequest, "the cluster has the restore of another backup than {}",
                options_.directory);
  }

  std::uint64_t fetch_position() {
    const JsonDocument positions(get_or_throw(
        client_.send_with_retries({"GET", "/v1/streams/" + stream_}, retry_duration_)));
    return positions["accepted_seq"].get_uint64();
  }

  // Returns the closed epoch from which the command holds.
  template <typename Body>
  Epoch post_command(std::string_view name, const Body& body) {
    const JsonDocument reply(get_or_throw(client_.send_with_retries(
        {"POST", fmt::format("/v1/restore/{}", name), encode_to_string(body)}, retry_duration_)));
    return Epoch(reply["epoch"].get_uint64());
  }

  RestoreRecord begin_restore() {
    RestoreRequest request{{stream_, manifest_.extension.gaps}, manifest_.schema_json};
    request.record.gaps.push_back({manifest_.epoch, choose_first_epoch(manifest_)});
    const Result<std::string> reply = client_.send_with_retries(
        {"PUT", "/v1/restore", encode_to_string(request)}, retry_duration_);
    if (!reply && reply.get_error().code == ErrorCode::kSequenceConflict) {
      // After a change of leader, the conditional write may conflict with its own first delivery.
      const auto record = fetch_restore_status(client_, retry_duration_).record;
      if (record && record->stream == stream_) return *record;
    }
    get_or_throw(reply);
    return request.record;
  }

  void load_graph(const BackupContents& contents) {
    get_or_throw(load_.begin_load(stream_));
    if (!load_.is_shard_finished()) {
      ProgressBar progress("Loading", contents.get_record_count());
      contents.produce_runs([&](std::size_t thread_index, const BackupRun& run) {
        load_.send_run(thread_index, run.first_position, run.record_count, run.records);
        progress.add_progress(run.record_count, run.record_count);
      });
      load_.finish_shard();
    }
    load_.commit_load();
  }

  // These go through the log, which admits no producer before the completion. A resumed restore
  // appends them again, which changes no deadline.
  void restore_suppressions(std::string_view records) {
    std::uint64_t next_seq = fetch_position() + 1;
    for (ByteReader reader(records); !reader.is_at_end();) {
      const std::uint64_t first_seq = next_seq;
      std::string batch;
      for (; !reader.is_at_end() && batch.size() < kSuppressionBatchBytes; ++next_seq) {
        ByteWriter(batch).write_string(reader.read_string());
      }
      post_command("records", RestoreBatch{stream_, first_seq, batch});
    }
  }

  void restore_streams() {
    AdvancePositions command;
    std::size_t byte_count = 0;
    for (const BackupStream& saved : manifest_.streams) {
      if (byte_count >= kStreamStatePageBytes) {
        post_command("positions", std::exchange(command, {}));
        byte_count = 0;
      }
      command.streams.push_back({saved.stream, saved.position, saved.state});
      byte_count += sizeof(saved) + saved.stream.size() + saved.state.size();
    }
    post_command("positions", command);
  }

  const RestoreOptions& options_;
  const Duration retry_duration_;
  ApiClient client_;
  BulkLoad load_;
  const BackupManifest manifest_;
  const std::string stream_;
};

void abort_restore(const RestoreOptions& options) {
  ApiClient client(options.client);
  if (!fetch_restore_status(client, options.retry_seconds * 1s).record) {
    fmt::print("No restore is in progress.\n");
    return;
  }
  BulkLoad(options.get_load_options()).abort_load();
  get_or_throw(client.send_with_retries({"DELETE", "/v1/restore"}, options.retry_seconds * 1s));
  fmt::print("The incomplete restore is discarded.\n");
}

void restore_backup(const RestoreOptions& options) {
  if (options.is_abort) return abort_restore(options);
  if (options.directory.empty()) throw CLI::RequiredError("--from");
  const auto start_time = std::chrono::steady_clock::now();
  Restore restore(options);
  const Epoch epoch = restore.run_steps();
  const BackupManifest& manifest = restore.get_manifest();
  fmt::print(
      "Restored {} in {:.1f} s, visible from epoch {}.\nProducers resume after these "
      "positions:\n{}{}",
      manifest.format_summary(),
      std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count(), epoch,
      manifest.format_positions(), manifest.format_sources());
}

}  // namespace

void add_restore_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("restore", "Load a backup into an empty cluster");
  RestoreOptions& options = bind_command(command, restore_backup);
  command.add_option("--from", options.directory, "The backup")->type_name("DIR");
  command.add_flag("--abort", options.is_abort, "Discard an incomplete restore");
  add_shard_options(command, options.shard);
  add_thread_option(command, options.thread_count, "Requests in flight");
  add_retry_option(command, options.retry_seconds);
  add_wait_option(command, options.wait_seconds);
  add_client_options(command, options.client);
}

}  // namespace epochgraph
