// `import`: validates files, then loads them as a stream that is named after their contents:
// with a bulk load if they are large and the cluster is empty, otherwise through the log.
#include <atomic>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/import_options.h"
#include "model/schema_json.h"
#include "tools/command_client.h"
#include "tools/event_sender.h"
#include "tools/export/export_manifest.h"
#include "tools/import/bulk_import.h"
#include "tools/import/prefix_check.h"
#include "tools/import/repeated_file_check.h"
#include "tools/import/validated_import.h"
#include "tools/progress_bar.h"

namespace epochgraph {
namespace {

struct ImportOptions {
  ClientOptions client;
  ImportFileOptions files;
  std::string export_directory;
  std::size_t thread_count = get_default_sender_count();
  std::uint32_t retry_seconds = 60;
  bool is_forced = false;
  bool has_new_rows = false;
  bool has_new_ids = false;
  bool allows_equal_files = false;
  bool is_dry_run = false;
  bool is_abort = false;
  bool is_online = false;
  IngestPriority priority = IngestPriority::kBackfill;
  std::uint32_t wait_seconds = kDefaultWaitSeconds;
  std::optional<std::size_t> run;
  Shard shard;
  const CLI::Option* shard_count_option = nullptr;

  bool is_sharded() const { return shard_count_option->count() > 0; }
};

Acknowledgement load_events(const ImportOptions& options, const ImportFiles& files,
                            const std::string& stream, std::uint64_t accepted_seq) {
  std::vector<EventSender> senders;
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    senders.emplace_back(options.client, index, stream, options.retry_seconds * 1s);
    senders.back().mark_urls_as_verified();
    senders.back().set_priority(options.priority);
  }
  ProgressBar progress("Loading", files.get_row_count() - accepted_seq);
  std::atomic<bool> has_failed = false;
  Acknowledgement acknowledgement;
  // The last block is always sent, because its last event yields the acknowledgement.
  files.produce_events(
      std::min(accepted_seq + 1, files.get_row_count()), [&](const ImportedEvents& events) {
        EventSender& sender = senders[events.thread_index];
        get_or_throw(sender.send_block(events.lines, has_failed));
        progress.add_progress(events.event_count, events.event_count);
        if (events.last_seq == files.get_row_count()) {
          acknowledgement =
              get_or_throw(sender.wait_for_acknowledgement(find_last_line(events.lines)));
        }
      });
  return acknowledgement;
}

// A gateway of 0.2.1 refuses include_layout. The schema of its cluster has no layout.
std::string fetch_schema_json(ApiClient& client, Duration retry_duration) {
  const Result<std::string> reply =
      client.send_with_retries({"GET", "/v1/schema?include_layout=true"}, retry_duration);
  if (reply || reply.get_error().code != ErrorCode::kInvalidRequest) return get_or_throw(reply);
  return get_or_throw(client.send_with_retries({"GET", "/v1/schema"}, retry_duration));
}

struct ImportInput {
  CsvOptions csv;
  std::vector<ImportSource> sources;
  std::optional<ExportManifest> manifest;
  std::set<std::string> exported_records;
};

ImportInput resolve_input(const ImportOptions& options) {
  if (options.export_directory.empty()) {
    return parse_arguments([&] {
      return ImportInput{resolve_csv_options(options.files), parse_import_sources(options.files)};
    });
  }
  const ExportManifest manifest = read_export_manifest(options.export_directory);
  verify_export_checksums(options.export_directory, manifest, options.thread_count);
  std::vector<std::string> stream_names(manifest.import_records.begin(),
                                        manifest.import_records.end());
  for (const auto& [name, position] : manifest.positions) stream_names.push_back(name);
  return {make_export_options(), list_export_sources(options.export_directory, manifest), manifest,
          select_exported_records(stream_names)};
}

// Writes those that `streams` lacks, and returns once they are saved.
void write_records(const ImportOptions& options, const ImportStreams& streams,
                   std::initializer_list<std::set<std::string>> record_sets) {
  constexpr std::string_view kEvent = R"({"seq":1,"op":"noop"})";
  std::optional<EventSender> sender;
  for (const std::set<std::string>& records : record_sets) {
    for (const std::string& name : records) {
      if (streams.get_accepted_seq(name) > 0) continue;
      sender.emplace(options.client, 0, name, options.retry_seconds * 1s);
      sender->mark_urls_as_verified();
      sender->set_priority(options.priority);
      get_or_throw(sender->send_lines(kEvent));
    }
  }
  if (sender) get_or_throw(sender->wait_for_acknowledgement(kEvent));
}

struct ImportResult {
  Epoch epoch;
  std::uint64_t resumed_row_count = 0;
};

ImportResult import_in_bulk(const ImportOptions& options, const ImportInput& input,
                            ValidatedImport& import, BulkImport& bulk_import) {
  import.keep_stored_ttl();
  const Result<Epoch> epoch = catch_error([&] {
    const ImportStreams no_streams({});
    const ImportRecords records(no_streams, options.has_new_ids);
    const std::vector<RecordedFile> files = records.identify_files(import.get_files());
    const std::set<std::string> id_records = records.check_ids(files, bulk_import.is_resumed());
    const Epoch commit_epoch = bulk_import.load_rows();
    // The cluster takes no event before the commit.
    write_records(options, no_streams,
                  {input.exported_records, id_records,
                   ImportRecords::format_sum_records(import.get_identity(), files,
                                                     {bulk_import.get_run_stream(), 1})});
    write_records(options, no_streams,
                  {{ImportRecords::format_completion_record(import.get_identity())}});
    return commit_epoch;
  });
  if (epoch) return {*epoch};
  if (options.is_sharded() && epoch.get_error().code == ErrorCode::kSequenceConflict) {
    throw_error(
        ErrorCode::kSequenceConflict,
        "{}\nThese files are not imported: the load has other rows for a shard, or has lost some. "
        "Unless it is complete, discard it with `epochgraph import --abort`.",
        epoch.get_error().message);
  }
  throw_error(epoch.get_error().code,
              "{}\nThe import is incomplete; run the same command again to complete it, or "
              "discard it with `epochgraph import --abort`.",
              epoch.get_error().message);
}

// Returns nullopt if a shard has loaded the files.
std::optional<ImportResult> import_through_log(const ImportOptions& options,
                                               const ImportInput& input, ValidatedImport& import,
                                               const ImportStreams& streams) {
  if (!options.is_forced) streams.refuse_live_streams();
  if (import.get_files().has_derived_ids() && !options.has_new_rows)
    streams.refuse_earlier_releases();
  const ImportRecords records(streams, options.has_new_ids);
  EdgeProbe edges(options.client, options.retry_seconds * 1s);
  import.match_earlier_ids(streams, records, edges, options.has_new_ids);
  const ImportFiles& files = import.get_files();
  const ImportIdentity identity = import.get_identity();
  const std::vector<RecordedFile> recorded_files = records.identify_files(files);
  const std::vector<std::string> runs = streams.list_run_streams(identity.fingerprint);
  const std::set<std::string> id_records = records.check_ids(recorded_files, !runs.empty());
  const ImportRecords::Load choice = records.choose_load(identity, recorded_files, options.run);
  // A run of 0.3.0 must be replayed with its own events.
  if (!may_be_legacy_import(choice.stream)) import.keep_stored_ttl();
  write_records(options, streams,
                {input.exported_records, import.get_assumed_records(), id_records,
                 ImportRecords::format_sum_records(identity, recorded_files, choice)});
  if (std::ranges::any_of(runs, may_be_legacy_import))
    write_records(options, streams, {{ImportRecords::format_completion_record(identity)}});
  if (const std::optional<std::string>& fingerprint = import.get_legacy_fingerprint())
    write_records(options, streams, {{ImportRecords::format_completion_record({*fingerprint})}});
  const bool is_loaded_by_shard = is_shard_record(choice.stream);
  const std::uint64_t accepted_seq =
      is_loaded_by_shard ? identity.row_count : streams.get_accepted_seq(choice.stream);
  if (identity.summed_property && accepted_seq >= identity.row_count) {
    fmt::print(
        stderr,
        "note: these files are already imported; pass --run {} to add them to the sum {} again\n",
        choice.next_number, quote_text(*identity.summed_property));
  }
  if (is_loaded_by_shard) return std::nullopt;
  verify_accepted_rows(options.client, files, choice.stream, accepted_seq,
                       options.retry_seconds * 1s);
  if (accepted_seq > 0) {
    fmt::print(stderr, "Resuming: {} of {} rows are already loaded.\n", accepted_seq,
               identity.row_count);
  }
  const Result<Acknowledgement> result =
      catch_error([&] { return load_events(options, files, choice.stream, accepted_seq); });
  if (result) return ImportResult{Epoch(result->epoch), accepted_seq};
  throw_error(result.get_error().code,
              "{}\nThe import is incomplete; run the same command again to complete it.",
              result.get_error().message);
}

void import_files(const ImportOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  const Duration retry_duration = options.retry_seconds * 1s;
  parse_arguments([&] { options.shard.validate_index(); });
  const BulkLoadOptions load_options{options.client, options.shard, options.thread_count,
                                     retry_duration, options.wait_seconds * 1s};
  if (options.is_abort) {
    if (BulkLoad load(load_options); load.fetch_status().phase != LoadPhase::kNone)
      load.abort_load();
    fmt::print("No bulk import is in progress; the rows of an incomplete one are discarded.\n");
    return;
  }
  const ImportInput input = resolve_input(options);
  ApiClient client(options.client);
  const Epoch schema_epoch = input.manifest ? fetch_command_epoch(client, retry_duration) : Epoch();
  Schema schema = get_or_throw(parse_schema_json(fetch_schema_json(client, retry_duration)));
  const bool adopts_schema = input.manifest && schema.labels.empty();
  if (adopts_schema) schema = get_or_throw(parse_schema_json(input.manifest->schema_json));
  ValidatedImport import(input.sources, schema, input.csv, options.thread_count);
  const std::uint64_t row_count = import.get_files().get_row_count();
  if (input.manifest && input.manifest->count_rows() != row_count) {
    throw_error(ErrorCode::kDataLoss, "the files of {} have {} rows, but its manifest lists {}",
                options.export_directory, row_count, input.manifest->count_rows());
  }
  if (!options.allows_equal_files) refuse_repeated_summed_files(import.get_files());
  if (adopts_schema && !options.is_dry_run) {
    get_or_throw(send_command(client, {"PUT", "/v1/schema", input.manifest->schema_json},
                              retry_duration, schema_epoch));
  }
  if (options.is_dry_run || (row_count == 0 && !options.is_sharded())) {
    fmt::print("Validated {} rows; nothing was loaded.\n", row_count);
    return;
  }

  if (import.has_changed_value())
    import.match_legacy_run(fetch_loaded_streams(load_options, options.is_sharded(), client));
  if (options.shard.count > 1) import.require_id_choice_for_shards();
  BulkImport bulk_import(load_options, options.is_sharded(), import.get_files(),
                         import.get_identity(), client);
  const std::optional<ImportResult> result =
      bulk_import.begin_import(options.is_online || options.run > 1)
          ? import_in_bulk(options, input, import, bulk_import)
          : import_through_log(options, input, import, bulk_import.fetch_streams());
  if (!result) return fmt::print("A sharded import has loaded these {} rows.\n", row_count);
  const double seconds =
      std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  fmt::print("Imported {} rows in {:.1f} s ({:.0f} rows/s), visible from epoch {}.\n", row_count,
             seconds, static_cast<double>(row_count - result->resumed_row_count) / seconds,
             result->epoch);
}

}  // namespace

void add_import_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("import", "Load nodes and edges from CSV or Parquet files");
  ImportOptions& options = bind_command(command, import_files);
  add_import_file_options(command, options.files);
  const std::vector<CLI::Option*> file_options =
      command.get_options([&](CLI::Option* option) { return option != command.get_help_ptr(); });
  CLI::Option* from_option =
      command
          .add_option("--from", options.export_directory,
                      "The result of `export`, instead of files and their format")
          ->type_name("LOCATION");
  add_client_options(command, options.client);
  command.add_flag("--dry-run", options.is_dry_run, "Only validate the files");
  command.add_flag("--force", options.is_forced,
                   "Import although rows may overwrite live streams' values");
  command.add_flag("--new-rows", options.has_new_rows,
                   "With --id-from: the graph has none of these rows under row numbers");
  command.add_flag("--new-ids", options.has_new_ids,
                   "The graph has none of these rows under other ids");
  command.add_flag("--allow-equal-files", options.allows_equal_files,
                   "Equal files of this command are different rows of a sum");
  add_thread_option(command, options.thread_count, "Blocks in flight");
  add_priority_option(command, options.priority);
  add_retry_option(command, options.retry_seconds);
  add_wait_option(command, options.wait_seconds);
  options.shard_count_option = add_shard_options(command, options.shard);
  command
      .add_flag("--online", options.is_online,
                "Load through the log, so that the cluster keeps serving")
      ->excludes("--shard-count");
  command
      .add_option("--run", options.run,
                  "Load the same files for the Nth time, adding to sums again")
      ->type_name("N")
      ->check(CLI::Range(1, INT32_MAX).description(""))
      ->excludes("--shard-count");
  command.add_flag("--abort", options.is_abort, "Discard an incomplete bulk import")
      ->excludes("--dry-run");
  // Option::excludes would list all of them in the help.
  from_option->excludes("--shard-count")->each([file_options](const std::string& /*value*/) {
    for (const CLI::Option* option : file_options) {
      if (option->count() > 0) throw CLI::ExcludesError("--from", option->get_name());
    }
  });
  command.footer(
      "Other columns are properties. FILE is a path or an s3:// URL: Parquet, CSV that may be\n"
      "in gzip or zstd, or a directory of such part files, partitioned or not.\n"
      "All files are validated before anything is loaded.\n"
      "An interrupted import resumes when it is run again.\n"
      "An empty cluster takes a large import as a bulk load, and serves nothing until it ends.\n"
      "With --shard-count, each process gives its own files to one such load.\n\n"
      "Example:\n"
      "  epochgraph import --nodes Account=accounts.csv --edges "
      "SENT:Account:Account=transfers.csv.gz");
}

}  // namespace epochgraph
