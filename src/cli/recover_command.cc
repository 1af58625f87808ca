// `backup recover`: writes a backup from the data directories of stopped nodes, for a cluster whose
// sequencers have lost epochs that the replicas hold.
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <filesystem>

#include "api/kafka/source_backup.h"
#include "base/codec.h"
#include "base/text.h"
#include "cli/commands.h"
#include "config/data_directory.h"
#include "model/schema_json.h"
#include "rpc/source_streams.h"
#include "server/log_id_file.h"
#include "storage/reads/partition_exporter.h"
#include "tools/backup/backup_directory.h"
#include "tools/backup/backup_files.h"
#include "tools/import/import_streams.h"
#include "tools/progress_bar.h"
#include "tools/recovery/recovery_plan.h"

namespace epochgraph {
namespace {

constexpr WorkBudget kExportBudget = 50'000;

struct RecoverOptions {
  std::vector<std::string> data_directories;
  std::string output_directory;
  std::vector<std::string> positions;  // Each is STREAM=SEQ.
  bool allows_loss = false;
  bool assumes_one_history = false;
};

std::vector<StoppedNode> identify_nodes(const std::vector<std::string>& data_directories) {
  PosixFileSystem file_system;
  std::vector<StoppedNode> nodes;
  std::string fingerprint;
  std::optional<LogId> log_id;
  for (const std::string& directory : data_directories) {
    if (const std::optional<pid_t> owner = find_data_directory_owner(directory)) {
      throw_error(ErrorCode::kUnavailable, "the data directory {} is in use by process {}",
                  directory, *owner);
    }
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

void copy_sequencer_state(const ReplicatedState& state, BackupManifest& manifest) {
  state.streams.visit_entries([&](const std::string& name, const StreamState& stream) {
    if (is_restore_stream(name)) return;
    manifest.streams.push_back(
        {name, stream.get_position(), stream.encode_for_version(kNewestClusterVersion)});
  });
  ManifestExtension& extension = manifest.extension;
  state.metadata.visit_entries([&](const std::string& key, const raft::SharedBytes& value) {
    if (key == kRestoreRecordKey) extension.gaps = decode_restore_record(value.get_view()).gaps;
    if (is_restorable_source_key(key))
      extension.source_metadata.push_back({key, std::string(value.get_view())});
  });
  get_or_throw(redact_source_metadata(extension.source_metadata));
  for (const auto& [name, definition_json] :
       get_or_throw(format_saved_definitions(extension.source_metadata))) {
    manifest.sources.push_back({name, definition_json});
  }
}

// Has no effect unless `seq` is above the stream's position. `hash` is that of the event `seq`.
void advance_stream(const std::string& name, std::uint64_t seq, std::optional<EventHash> hash,
                    BackupManifest& manifest) {
  auto saved = std::ranges::lower_bound(manifest.streams, name, {}, &BackupStream::stream);
  const bool is_known = saved != manifest.streams.end() && saved->stream == name;
  if (seq <= (is_known ? saved->position : 0)) return;
  StreamState state;
  if (is_known) {
    state = get_or_throw(decode_from_string<StreamState>(saved->state));
  } else {
    saved = manifest.streams.insert(saved, {name});
  }
  if (hash) {
    state.jump_to_event(seq, *hash);
  } else {
    state.jump_to(seq);
  }
  *saved = {name, state.get_position(), state.encode_for_version(kNewestClusterVersion)};
}

// `argument` is STREAM=SEQ.
void raise_position(std::string_view argument, BackupManifest& manifest) {
  const std::size_t separator = argument.rfind('=');
  const std::string name(argument.substr(0, separator));
  std::int64_t seq = 0;
  if (separator == std::string_view::npos || name.empty() || name.size() > kMaxStreamNameBytes ||
      name.starts_with(kRestoreStreamPrefix) ||
      !absl::SimpleAtoi(std::string(argument.substr(separator + 1)), &seq) || seq < 0) {
    throw_error(ErrorCode::kInvalidRequest, "--position needs STREAM=SEQ, not {}",
                quote_text(argument));
  }
  // A restored stream SOURCE/PARTITION without event hashes counts as that of a Kafka source.
  if (parse_source_stream(name)) {
    throw_error(ErrorCode::kInvalidRequest,
                "--position does not accept {}, which has the form of a Kafka source's stream; set "
                "a source's offsets with `start`, or let a producer send noops up to its seq",
                quote_text(name));
  }
  advance_stream(name, static_cast<std::uint64_t>(seq), std::nullopt, manifest);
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
    manifest.extension.continued_entry_counts[static_cast<std::size_t>(section)] +=
        page.continued_entry_count;
    cursor = page.next_cursor;
  } while (!cursor.empty());
  manifest.files.push_back(file.commit_file());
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
  std::ranges::stable_sort(manifest.files, {}, &BackupFileSummary::section);
  if (!manifest.extension.stream_epoch) return;
  // `import` learns from this stream that others may have written.
  raise_position(fmt::format("recovered-epoch-{}=1", manifest.epoch), manifest);
}

void recover_backup(const RecoverOptions& options) {
  const std::vector<StoppedNode> nodes = identify_nodes(options.data_directories);
  const BackupDirectory directory(options.output_directory);
  directory.remove_unfinished_files();
  RecoveryPlan plan(nodes);
  if (!options.assumes_one_history) check_one_history(plan.get_history_chain());
  if (const std::vector<std::string>& causes = plan.get_loss_causes(); !causes.empty()) {
    const std::string text =
        fmt::format("the backup may lack acknowledged events:\n  {}", fmt::join(causes, "\n  "));
    if (!options.allows_loss) {
      throw_error(ErrorCode::kDataLoss, "{}\nAdd the missing directories, or pass --allow-loss.",
                  text);
    }
    fmt::print(stderr, "Warning: {}\n", text);
  }

  BackupManifest manifest{.epoch = plan.get_epoch(),
                          .schema_json = format_schema_json(plan.get_catalog().schema)};
  const std::optional<ReplicatedState>& state = plan.get_sequencer_state();
  if (state) copy_sequencer_state(*state, manifest);
  if (const Epoch stream_epoch = state ? state->position.epoch : Epoch();
      stream_epoch < manifest.epoch) {
    manifest.extension.stream_epoch = stream_epoch;
    std::vector<MetadataUpdate>& metadata = manifest.extension.source_metadata;
    if (std::ranges::count(metadata, kLostSourcesKey, &MetadataUpdate::key) == 0)
      metadata.push_back({std::string(kLostSourcesKey), ""});
  }
  for (const auto& [name, event] : plan.read_last_events()) {
    // The streams of an import are consistent only as a whole, and a WAL may have only some.
    if (is_restore_stream(name) || is_import_stream(name)) continue;
    advance_stream(name, event.seq, event.hash, manifest);
  }
  for (const std::string& argument : options.positions)
    parse_arguments([&] { raise_position(argument, manifest); });
  export_partitions(plan, options.output_directory, manifest);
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

}  // namespace

void add_recover_command(CLI::App& backup_command) {
  CLI::App& command = *backup_command.add_subcommand(
      "recover", "Write a backup from the data directories of a stopped cluster");
  RecoverOptions& options = bind_command(command, recover_backup);
  command.add_option("directories", options.data_directories, "All surviving data directories")
      ->type_name("DIR")
      ->required();
  command.add_option("--to", options.output_directory, "A new or empty directory")
      ->type_name("DIR")
      ->required();
  command
      .add_option("--position", options.positions,
                  "The last acknowledged seq that a producer knows; repeatable")
      ->type_name("STREAM=SEQ")
      ->allow_extra_args(false);
  command.add_flag("--allow-loss", options.allows_loss,
                   "Continue although the directories may lack acknowledged events");
  command.add_flag("--assume-one-history", options.assumes_one_history,
                   "Accept old directories whose last epoch no other directory has");
}

}  // namespace epochgraph
