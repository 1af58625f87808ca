// `backup`: copies one closed epoch into a directory. `backup verify` checks such a directory.
// `backup prepare` chooses the epoch for a backup that several processes write.
#include "api/http/http_server.h"
#include "cli/commands.h"
#include "tools/backup/backup.h"
#include "tools/backup/backup_contents.h"
#include "tools/event_sender.h"

namespace epochgraph {
namespace {

constexpr std::size_t kVerifyThreadCount = 8;

struct BackupArguments : BackupOptions {
  std::optional<std::uint64_t> epoch;  // Set exactly for a shard.
  const CLI::App* command = nullptr;
};

struct VerifyOptions {
  std::string directory;
};

void run_prepare(const BackupOptions& options) {
  if (options.directory.empty()) throw CLI::RequiredError("--to");
  fmt::print("{}\n", prepare_sharded_backup(options));
}

void run_backup(const BackupArguments& options) {
  if (!options.command->get_subcommands().empty()) return;
  if (options.directory.empty()) throw CLI::RequiredError("--to");
  parse_arguments([&] { options.shard.validate_index(); });
  if (!options.epoch) {
    const auto [manifest, elapsed_seconds] = create_backup(options);
    return fmt::print("Backed up {} in {:.1f} s.\nStream positions:\n{}", manifest.format_summary(),
                      elapsed_seconds, manifest.format_positions());
  }
  const ExportResult result = export_shard(options, Epoch(*options.epoch));
  std::uint64_t entry_count = 0;
  for (const WrittenFile& file : result.files) entry_count += file.summary.entry_count;
  fmt::print("Backed up shard {} of epoch {}: {} partitions, {} entries in {:.1f} s.\n",
             options.shard.index, *options.epoch, result.partition_count, entry_count,
             result.elapsed_seconds);
}

void verify_backup(const VerifyOptions& options) {
  const BackupManifest manifest = read_backup_manifest(options.directory);
  const BackupContents contents(options.directory, manifest, kVerifyThreadCount);
  fmt::print("The backup is intact: {}.\nStream positions:\n{}{}", manifest.format_summary(),
             manifest.format_positions(), manifest.format_sources());
  if (std::cmp_greater(contents.get_max_request_bytes(), HttpServerSettings().max_request_bytes)) {
    fmt::print("Its largest value needs a cluster whose max_request_bytes is at least {}.\n",
               contents.get_max_request_bytes());
  }
}

}  // namespace

void add_backup_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("backup", "Copy one closed epoch of a running cluster to a directory");
  BackupArguments& options = bind_command(command, run_backup);
  command.add_option("--to", options.directory, "A new or empty directory or s3:// prefix")
      ->type_name("LOCATION");
  add_thread_option(command, options.thread_count, "Partitions copied at once");
  add_retry_option(command, options.retry_seconds);
  add_client_options(command, options.client);
  CLI::Option* shard_count = add_shard_options(command, options.shard);
  shard_count->needs(
      command.add_option("--epoch", options.epoch, "For a shard: the output of `backup prepare`")
          ->type_name("N")
          ->needs(shard_count));

  command.require_subcommand(0, 1);
  options.command = &command;
  add_recover_command(command);
  CLI::App& prepare = *command.add_subcommand(
      "prepare", "Begin a backup by several processes, and print its epoch");
  BackupOptions& prepare_options = bind_command(prepare, run_prepare);
  prepare.add_option("--to", prepare_options.directory, "A new or empty directory or s3:// prefix")
      ->type_name("LOCATION")
      ->required();
  add_retry_option(prepare, prepare_options.retry_seconds);
  add_client_options(prepare, prepare_options.client);
  CLI::App& verify = *command.add_subcommand("verify", "Check a backup; needs no cluster");
  verify
      .add_option("directory,--from", bind_command(verify, verify_backup).directory,
                  "The backup: a directory or an s3:// prefix")
      ->type_name("LOCATION")
      ->required();
}

}  // namespace epochgraph
