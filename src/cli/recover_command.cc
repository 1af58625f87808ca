// `backup recover`: writes a backup from the data directories of stopped nodes, for a cluster whose
// sequencers have lost epochs that the replicas hold. `backup confirm`: states the positions that
// those files did not prove, after the restore.
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <filesystem>

#include "base/codec.h"
#include "base/json_writer.h"
#include "base/text.h"
#include "cli/commands.h"
#include "config/data_directory.h"
#include "kafka/state/source_backup.h"
#include "model/schema_json.h"
#include "rpc/metadata/recovery_record.h"
#include "rpc/metadata/source_streams.h"
#include "sequencer/admission/replay_check.h"
#include "sequencer/clock/time_state.h"
#include "server/log_id_file.h"
#include "storage/reads/partition_exporter.h"
#include "tools/backup/backup_directory.h"
#include "tools/backup/backup_files.h"
#include "tools/command_client.h"
#include "tools/event_sender.h"
#include "tools/progress_bar.h"
#include "tools/recovery/recovery_plan.h"

namespace epochgraph {
namespace {

constexpr WorkBudget kExportBudget = 50'000;

struct RecoverOptions {
  std::vector<std::string> data_directories;
  std::string output_directory;
  std::vector<std::string> positions;  // Each is STREAM=SEQ.
  std::vector<std::string> missing_nodes;
  bool are_positions_complete = false;
  bool allows_loss = false;
  bool assumes_one_history = false;
};

struct ConfirmOptions {
  ClientOptions client;
  std::vector<std::string> positions;
  bool are_positions_complete = false;
  std::uint32_t retry_seconds = 60;
};

using PositionMap = std::map<std::string, std::uint64_t>;

PositionMap parse_positions(const std::vector<std::string>& arguments) {
  PositionMap positions;
  for (const std::string& argument : arguments) {
    const std::size_t separator = argument.rfind('=');
    const std::string name = argument.substr(0, separator);
    std::int64_t seq = 0;
    if (separator == std::string::npos || name.empty() || name.size() > kMaxStreamNameBytes ||
        name.starts_with(kRestoreStreamPrefix) ||
        !absl::SimpleAtoi(argument.substr(separator + 1), &seq) || seq < 0) {
      throw UsageError(fmt::format("--position needs STREAM=SEQ, not {}", quote_text(argument)));
    }
    if (!positions.emplace(name, seq).second)
      throw UsageError(fmt::format("--position repeats the stream {}", quote_text(name)));
  }
  return positions;
}

// No node starts in `data_directories` until the descriptors are closed.
std::vector<FileDescriptor> lock_data_directories(
    const std::vector<std::string>& data_directories) {
  std::vector<FileDescriptor> locks;
  for (const std::string& directory : data_directories) {
    // Any other directory gets no lock file.
    get_or_throw(read_directory_identity(directory));
    locks.push_back(get_or_throw(lock_data_directory(directory)));
  }
  return locks;
}

std::vector<StoppedNode> identify_nodes(const std::vector<std::string>& data_directories) {
  PosixFileSystem file_system;
  std::vector<StoppedNode> nodes;
  std::string fingerprint;
  std::optional<LogId> log_id;
  for (const std::string& directory : data_directories) {
    const DirectoryIdentity identity = get_or_throw(read_directory_identity(directory));
    const std::optional<LogId> node_log_id = read_log_id(file_system, directory);
    if (nodes.empty()) fingerprint = identity.fingerprint;
    if (!log_id) log_id = node_log_id;
    if (identity.fingerprint != fingerprint || (node_log_id && node_log_id != log_id)) {
      throw_error(ErrorCode::kInvalidRequest,
                  "{} belongs to another cluster than the directories before it", directory);
    }
    nodes.push_back({directory, identity.id});
  }
  // Every node of such a log writes the file `log-id` before any data.
  for (const std::string& directory : data_directories) {
    if (!log_id || !log_id->is_from_first_entry || std::filesystem::exists(directory + "/log-id") ||
        read_log_id(file_system, directory) ||
        (get_or_throw(file_system.list_directory(directory + "/storage/wal")).empty() &&
         get_or_throw(file_system.list_directory(directory + "/storage/checkpoints")).empty() &&
         get_or_throw(file_system.list_directory(directory + "/sequencer/log")).empty())) {
      continue;
    }
    throw_error(ErrorCode::kInvalidRequest,
                "{} has data without the file `log-id`, so it belongs to another cluster than the "
                "directories that have it",
                directory);
  }
  return nodes;
}

// An old disk and a disk of another cluster or of a fork of the log have equal files.
void check_one_history(const HistoryChain& chain) {
  std::string text;
  for (const auto& [directory, position] : chain.list_unlinked_directories()) {
    text += fmt::format("\n  {} ends at epoch {}", directory, position.epoch);
  }
  if (text.empty()) return;
  throw_error(
      ErrorCode::kDataLoss,
      "{} ends at epoch {}, and no later directory has the last epoch of these, so they may "
      "be of another history:{}\nOmit the directories of other clusters and of copies of "
      "this one. If all are disks of the failed cluster, pass --assume-one-history.",
      chain.get_newest_end().directory, chain.get_newest_end().position.epoch, text);
}

// Returns the causes for which the backup may lack acknowledged events, all stated by the operator.
std::vector<std::string> check_loss_causes(const RecoveryPlan& plan, const RecoverOptions& options,
                                           const std::vector<std::string>& stream_causes) {
  std::vector<std::string> causes = plan.get_loss_causes();
  causes.insert(causes.end(), stream_causes.begin(), stream_causes.end());
  if (!causes.empty() && !options.allows_loss) {
    throw_error(ErrorCode::kDataLoss,
                "the backup may lack acknowledged events:\n  {}\nAdd the missing directories, or "
                "pass --allow-loss.",
                fmt::join(causes, "\n  "));
  }
  std::set<std::string> unstated_nodes = plan.get_missing_nodes();
  for (const std::string& name : options.missing_nodes) {
    if (unstated_nodes.erase(name) == 0 &&
        std::ranges::count(plan.get_catalog().topology.servers, name, &ServerDescriptor::name) == 0)
      throw UsageError(fmt::format("--missing names the unknown node {}", quote_text(name)));
  }
  if (!unstated_nodes.empty() && !options.allows_loss) {
    throw_error(
        ErrorCode::kDataLoss,
        "replicas of {} are missing or damaged, and the other files cannot prove that they "
        "have every acknowledged event.\nAdd the missing directories. If they are lost, pass "
        "--missing {}; the backup is then complete unless another disk is old.",
        fmt::join(unstated_nodes, ", "), fmt::join(unstated_nodes, " --missing "));
  }
  if (!plan.get_missing_nodes().empty()) {
    causes.push_back(fmt::format("replicas of {} are missing or damaged",
                                 fmt::join(plan.get_missing_nodes(), ", ")));
  }
  return causes;
}

using MetadataMap = std::map<std::string, std::optional<std::string>>;

// Raises the streams to their positions in the WALs, and records which positions are proven.
void apply_logged_positions(const RecoveryPlan& plan, CopyOnWriteMap<StreamState>& streams,
                            MetadataMap& metadata) {
  const LoggedPositions& logged = plan.get_logged_positions();
  const std::uint32_t drop_number = find_last_reverted_drop(plan.get_catalog().schema);
  for (const auto& [name, end] : logged.get_positions()) {
    StreamState& stream = streams.edit_value(name);
    end.hash ? stream.jump_to_event(end.position, *end.hash, end.sum, drop_number)
             : stream.jump_to(end.position);
  }
  for (const auto& [key, change] : logged.get_metadata()) metadata[key] = change.value;
  const std::optional<std::vector<std::string>> proven_streams = logged.list_proven_streams();
  if (!proven_streams) return;
  std::erase_if(metadata,
                [](const auto& entry) { return entry.first.starts_with(kRecoveryPrefix); });
  metadata[std::string(kUnprovenPositionsKey)] = "";
  for (const std::string& name : *proven_streams) metadata[make_proven_stream_key(name)] = "";
  // `import` learns from this stream that others may have written.
  const std::string marker = fmt::format("recovered-epoch-{}", plan.get_epoch());
  streams.edit_value(marker).jump_to(1);
  metadata[make_proven_stream_key(marker)] = "";
}

// Raises only the streams whose position is unproven. For any other stream, a higher stated
// position proves that the graph lacks acknowledged events. Returns those loss causes.
std::vector<std::string> apply_stated_positions(const PositionMap& stated_positions,
                                                ReplicatedState& state, MetadataMap& metadata) {
  std::vector<std::string> loss_causes;
  for (const auto& [name, seq] : stated_positions) {
    const std::uint64_t position = state.get_stream(name).get_position();
    // A lower `seq` is outdated, and proves nothing.
    if (seq < position) continue;
    std::optional<std::string>& proof = metadata[make_proven_stream_key(name)];
    if (seq > position && (proof || !metadata[std::string(kUnprovenPositionsKey)])) {
      loss_causes.push_back(fmt::format(
          "the files lack the events {} to {} of stream {}, which its producer must send again",
          position + 1, seq, quote_text(name)));
      continue;
    }
    if (seq > position) state.streams.edit_value(name).jump_to(seq);
    proof = "";
  }
  return loss_causes;
}

// Returns the loss causes that `stated_positions` prove.
std::vector<std::string> recover_streams(const RecoveryPlan& plan,
                                         const PositionMap& stated_positions,
                                         bool are_positions_complete, BackupManifest& manifest) {
  ReplicatedState state = plan.get_sequencer_state().value_or(ReplicatedState());
  ManifestExtension& extension = manifest.extension;
  MetadataMap metadata;
  state.metadata.visit_entries([&](const std::string& key, const raft::SharedBytes& value) {
    if (is_restorable_key(key)) metadata[key] = value.get_view();
  });
  if (state.position.epoch < manifest.epoch) {
    extension.stream_epoch = state.position.epoch;
    metadata[std::string(kLostSourcesKey)] = "";
  }
  apply_logged_positions(plan, state.streams, metadata);
  if (const std::optional<MetadataUpdate> entry = state.make_backup_request_time())
    metadata[entry->key] = entry->value;
  std::vector<std::string> loss_causes = apply_stated_positions(stated_positions, state, metadata);

  state.streams.visit_entries([&](const std::string& name, const StreamState& stream) {
    if (is_restore_stream(name)) return;
    manifest.streams.push_back(
        {name, stream.get_position(), stream.encode_for_version(kNewestClusterVersion)});
  });
  const bool is_proven = are_positions_complete || !metadata[std::string(kUnprovenPositionsKey)];
  for (const auto& [key, value] : metadata) {
    if (value && !(is_proven && key.starts_with(kRecoveryPrefix)))
      extension.source_metadata.push_back({key, value});
  }
  get_or_throw(redact_source_metadata(extension.source_metadata));
  for (const auto& [name, definition_json] :
       get_or_throw(format_saved_definitions(extension.source_metadata))) {
    manifest.sources.push_back({name, definition_json});
  }
  return loss_causes;
}

void export_section(const Snapshot& snapshot, PartitionId partition, ExportSection section,
                    const std::string& directory, BackupManifest& manifest) {
  BackupFileWriter file(directory, section, partition);
  std::string cursor;
  do {
    storage::PartitionExporter exporter = get_or_throw(storage::PartitionExporter::start_page(
        snapshot, encode_to_string(ExportRequest{section, cursor})));
    while (!exporter.run_slice(kExportBudget)) {
    }
    const std::string bytes = exporter.encode_page();
    const ExportPage page = get_or_throw(decode_from_string<ExportPage>(bytes));
    file.append_page(page);
    cursor = page.next_cursor;
  } while (!cursor.empty());
  manifest.add_file(file.commit_file());
}

void export_partitions(RecoveryPlan& plan, const std::string& directory, BackupManifest& manifest) {
  const std::uint32_t partition_count = plan.get_catalog().get_partition_count();
  ProgressBar progress("Recovering", partition_count);
  TimestampMs timestamp = 0;
  for (PartitionId partition; partition.value < partition_count; ++partition) {
    const std::unique_ptr<storage::Replica> replica = plan.load_replica(partition);
    const Snapshot snapshot = replica->get_partition().get_latest_snapshot();
    timestamp = std::max(timestamp, snapshot.get_timestamp());
    const std::uint64_t previous_count = manifest.count_entries();
    for (const ExportSection section : {ExportSection::kNodes, ExportSection::kEdges}) {
      export_section(snapshot, partition, section, directory, manifest);
    }
    progress.add_progress(1, manifest.count_entries() - previous_count);
  }
  manifest.epoch_time = format_timestamp(timestamp);
}

// The requests in epochs that no sequencer has are unknown, and so are their times. Each was near
// epoch time or near the wall clocks, which were ahead of it after a power cut. The files may not
// show that gap, but no request is later than now; see limit_assumed_request_time.
void assume_latest_request_time(const RecoveryPlan& plan, BackupManifest& manifest) {
  if (!manifest.extension.stream_epoch ||
      std::ranges::count(manifest.streams, kRequestStream, &BackupStream::stream) == 0) {
    return;
  }
  std::vector<MetadataUpdate>& metadata = manifest.extension.source_metadata;
  RequestTimeSet times;
  const auto known = std::ranges::find(metadata, kBackupRequestTimeKey, &MetadataUpdate::key);
  if (known != metadata.end()) {
    times = RequestTimeSet::parse_ranges(known->value.value_or(""));
    metadata.erase(known);
  }
  const TimestampMs epoch_time = get_or_throw(parse_timestamp(manifest.epoch_time));
  const ReplicatedState state = plan.get_sequencer_state().value_or(ReplicatedState());
  const TimestampMs current_time = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  const TimestampMs wall_time = epoch_time + read_time_state(PendingMetadata(state)).offset_ms;
  times.add_range({kMinTimestampMs, wall_time + kRequestTimeToleranceMs}, epoch_time);
  metadata.push_back(
      {std::string(kBackupRequestTimeKey),
       fmt::format("{},:{}", times.format_ranges(), current_time + kRequestTimeToleranceMs)});
}

void recover_backup(const RecoverOptions& options) {
  if (options.output_directory.empty()) throw CLI::RequiredError("--to");
  const PositionMap positions = parse_positions(options.positions);
  for (const auto& [name, seq] : positions) {
    // A restored stream SOURCE/PARTITION without event hashes counts as that of a Kafka source.
    if (!parse_source_stream(name)) continue;
    throw UsageError(fmt::format(
        "--position does not accept {}, which has the form of a Kafka source's stream; use "
        "`epochgraph backup confirm` after the restore",
        quote_text(name)));
  }
  const std::vector<FileDescriptor> locks = lock_data_directories(options.data_directories);
  const std::vector<StoppedNode> nodes = identify_nodes(options.data_directories);
  const BackupDirectory directory(options.output_directory);
  directory.remove_unfinished_files();
  RecoveryPlan plan(nodes);
  if (!options.assumes_one_history) check_one_history(plan.get_history_chain());

  BackupManifest manifest{.epoch = plan.get_epoch(),
                          .schema_json = format_schema_json(plan.get_catalog().schema)};
  manifest.extension.gaps = plan.list_epoch_gaps();
  const std::vector<std::string> stream_causes =
      recover_streams(plan, positions, options.are_positions_complete, manifest);
  const std::string loss_causes =
      fmt::to_string(fmt::join(check_loss_causes(plan, options, stream_causes), "; "));
  if (!loss_causes.empty()) {
    fmt::print(stderr, "Warning: the backup may lack acknowledged events: {}\n", loss_causes);
    manifest.extension.source_metadata.push_back({std::string(kLossCausesKey), loss_causes});
  }
  export_partitions(plan, options.output_directory, manifest);
  assume_latest_request_time(plan, manifest);
  write_backup_manifest(options.output_directory, manifest);
  directory.remove_lock_file();

  fmt::print("Recovered {}.\n", manifest.format_summary());
  if (const std::optional<IncompleteEpoch>& incomplete = plan.get_first_incomplete_epoch()) {
    fmt::print(
        "The epochs from {} on are omitted, because partition {} lacks its changes. They were not "
        "acknowledged, unless that partition's directories are old or missing.\n",
        incomplete->epoch, incomplete->partition);
  }
  fmt::print("Stream positions:\n{}", manifest.format_positions());
}

void confirm_positions(const ConfirmOptions& options) {
  if (options.positions.empty() && !options.are_positions_complete)
    throw UsageError("at least one of --position and --positions-complete is required");
  std::string body;
  JsonWriter writer(body);
  writer.begin_object().write_key("positions").begin_object();
  for (const auto& [name, seq] : parse_positions(options.positions))
    writer.write_key(name).write_unsigned(seq);
  writer.end_object().write_key("complete").write_bool(options.are_positions_complete).end_object();
  ApiClient client(options.client);
  fmt::print("{}\n",
             get_or_throw(send_command_until_ordered(
                 client, {"POST", "/v1/recovery/positions", body}, options.retry_seconds * 1s)));
}

void add_position_options(CLI::App& command, auto& options) {
  command
      .add_option("--position", options.positions,
                  "The last acknowledged seq that a producer knows; repeatable")
      ->type_name("STREAM=SEQ")
      ->allow_extra_args(false);
  command.add_flag("--positions-complete", options.are_positions_complete,
                   "Accept events on every stream. If a position is too low, repeated events are "
                   "applied again, and count twice in a sum.");
}

void add_confirm_command(CLI::App& backup_command) {
  CLI::App& command = *backup_command.add_subcommand(
      "confirm", "State the stream positions that the restored recovery could not prove");
  ConfirmOptions& options = bind_command(command, confirm_positions);
  add_position_options(command, options);
  add_client_options(command, options.client);
  add_retry_option(command, options.retry_seconds);
}

}  // namespace

void add_recover_command(CLI::App& backup_command) {
  add_confirm_command(backup_command);
  CLI::App& command = *backup_command.add_subcommand(
      "recover", "Write a backup from the data directories of a stopped cluster");
  RecoverOptions& options = bind_command(command, recover_backup);
  command.add_option("directories", options.data_directories, "All surviving data directories")
      ->type_name("DIR")
      ->required();
  command.add_option("--to", options.output_directory, "A new or empty directory")
      ->type_name("LOCATION")
      ->required();
  command
      .add_option("--missing", options.missing_nodes,
                  "A storage node whose directory is lost or damaged; repeatable")
      ->type_name("NODE")
      ->allow_extra_args(false);
  add_position_options(command, options);
  command.add_flag("--allow-loss", options.allows_loss,
                   "Continue although the directories may lack acknowledged events");
  command.add_flag("--assume-one-history", options.assumes_one_history,
                   "Accept old directories whose last epoch no other directory has");
}

}  // namespace epochgraph
