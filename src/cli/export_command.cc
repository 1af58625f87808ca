// `export`: writes one closed epoch as Parquet or CSV files.
#include "cli/commands.h"
#include "tools/event_sender.h"
#include "tools/export/graph_export.h"
#include "tools/export/table_writer.h"

namespace epochgraph {
namespace {

void run_export(const GraphExportOptions& options) {
  if (options.directory.empty()) throw CLI::RequiredError("--to");
  const auto start_time = std::chrono::steady_clock::now();
  const ExportManifest manifest = export_graph(options);
  fmt::print("Exported {} rows of epoch {} ({}) to {} files in {:.1f} s.\n", manifest.count_rows(),
             manifest.epoch, manifest.epoch_time, manifest.files.size(),
             std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count());
}

}  // namespace

void add_export_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("export", "Write one closed epoch as Parquet or CSV files");
  GraphExportOptions& options = bind_command(command, run_export);
  command.add_option("--to", options.directory, "A new or empty directory or s3:// prefix")
      ->type_name("LOCATION")
      ->required();
  command.add_option("--format", options.format, "Default: parquet")
      ->type_name("parquet|csv")
      ->check(
          CLI::IsMember({std::string(kParquetFormat), std::string(kCsvFormat)}).description(""));
  add_thread_option(command, options.thread_count, "Partitions written at once");
  add_retry_option(command, options.retry_seconds);
  add_client_options(command, options.client);
  command.footer(
      "The files are in nodes/LABEL/ and edges/TYPE/FROM_LABEL/TO_LABEL/.\n"
      "manifest.json is written last, with the schema and the stream positions.\n"
      "`epochgraph import --from LOCATION` loads an export.");
}

}  // namespace epochgraph
