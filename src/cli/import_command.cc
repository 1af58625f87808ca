// `import`: validates CSV files, then loads them as a stream that is named after their contents.

#include <atomic>

#include "cli/commands.h"
#include "cli/import_options.h"
#include "model/schema_json.h"
#include "tools/event_sender.h"
#include "tools/import/import_files.h"
#include "tools/import/import_streams.h"
#include "tools/import/prefix_check.h"
#include "tools/progress_bar.h"

namespace epochgraph {
namespace {

struct ImportOptions {
  ClientOptions client;
  ImportFileOptions files;
  std::size_t thread_count = get_default_sender_count();
  std::uint32_t retry_seconds = 60;
  bool is_forced = false;
  bool has_new_rows = false;
  bool is_dry_run = false;
};

Acknowledgement load_events(const ImportOptions& options, const ImportFiles& files,
                            const std::string& stream, std::uint64_t accepted_seq) {
  std::vector<EventSender> senders;
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    senders.emplace_back(options.client, index, stream, options.retry_seconds * 1s);
    senders.back().mark_urls_as_verified();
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

void import_files(const ImportOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  const Duration retry_duration = options.retry_seconds * 1s;
  const CsvOptions csv = parse_arguments([&] { return resolve_csv_options(options.files); });
  const std::vector<ImportSource> sources =
      parse_arguments([&] { return parse_import_sources(options.files); });
  ApiClient client(options.client);
  const Schema schema = get_or_throw(parse_schema_json(
      get_or_throw(client.send_with_retries({"GET", "/v1/schema"}, retry_duration))));
  ImportFiles files(sources, schema, csv, options.thread_count);
  files.validate_rows();
  if (options.is_dry_run || files.get_row_count() == 0) {
    fmt::print("Validated {} rows; nothing was loaded.\n", files.get_row_count());
    return;
  }

  ImportStreams streams(client, retry_duration);
  if (!options.is_forced) streams.refuse_live_streams();
  if (files.has_derived_ids() && !options.has_new_rows) streams.refuse_earlier_releases();
  const std::string stream = streams.choose_stream(files);
  const std::uint64_t accepted_seq = streams.get_accepted_seq(stream);
  verify_accepted_rows(options.client, files, stream, accepted_seq, retry_duration);
  if (accepted_seq > 0) {
    fmt::print(stderr, "Resuming: {} of {} rows are already loaded.\n", accepted_seq,
               files.get_row_count());
  }
  const Result<Acknowledgement> result =
      catch_error([&] { return load_events(options, files, stream, accepted_seq); });
  if (!result) {
    throw_error(result.get_error().code,
                "{}\nThe import is incomplete; run the same command again to complete it.",
                result.get_error().message);
  }
  const double seconds =
      std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  fmt::print("Imported {} rows in {:.1f} s ({:.0f} rows/s), visible from epoch {}.\n",
             files.get_row_count(), seconds,
             static_cast<double>(files.get_row_count() - accepted_seq) / seconds, result->epoch);
}

}  // namespace

void add_import_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("import", "Load nodes and edges from CSV files");
  ImportOptions& options = bind_command(command, import_files);
  add_import_file_options(command, options.files);
  add_client_options(command, options.client);
  command.add_flag("--dry-run", options.is_dry_run, "Only validate the files");
  command.add_flag("--force", options.is_forced,
                   "Import although rows may overwrite live streams' values");
  command.add_flag("--new-rows", options.has_new_rows,
                   "With --id-from: the graph has none of these rows under row numbers");
  add_thread_option(command, options.thread_count, "Blocks in flight");
  add_retry_option(command, options.retry_seconds);
  command.footer(
      "Other columns are properties. FILE may be in gzip, or a directory of part files.\n"
      "All files are validated before anything is loaded.\n"
      "An interrupted import resumes when it is run again.\n\n"
      "Example:\n"
      "  epochgraph import --nodes Account=accounts.csv --edges "
      "SENT:Account:Account=transfers.csv.gz");
}

}  // namespace epochgraph
