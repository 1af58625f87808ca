// `restore`: loads a backup into an empty cluster.
#include <algorithm>

#include "cli/commands.h"
#include "rpc/request_events.h"
#include "tools/backup/restore.h"

namespace epochgraph {
namespace {

struct RestoreArguments : RestoreOptions {
  bool is_abort = false;
};

void run_restore(const RestoreArguments& options) {
  parse_arguments([&] { options.shard.validate_index(); });
  if (options.is_abort) {
    return fmt::print("{}\n", abort_restore(options) ? "The incomplete restore is discarded."
                                                     : "No restore is in progress.");
  }
  if (options.directory.empty()) throw CLI::RequiredError("--from");
  const auto start_time = std::chrono::steady_clock::now();
  const auto [epoch, manifest] = restore_backup(options);
  fmt::print(
      "Restored {} in {:.1f} s, visible from epoch {}.\nProducers resume after these "
      "positions:\n{}{}",
      manifest.format_summary(),
      std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count(), epoch,
      manifest.format_positions(), manifest.format_sources());
  if (std::ranges::count(manifest.streams, kRequestStream, &BackupStream::stream) > 0) {
    fmt::print(
        "The stream {} is reserved for checkouts. Send the events of each checkout with a higher "
        "acknowledged_seq again, in that order, on a stream of your own.\n",
        kRequestStream);
  }
}

}  // namespace

void add_restore_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("restore", "Load a backup into an empty cluster");
  RestoreArguments& options = bind_command(command, run_restore);
  command.add_option("--from", options.directory, "The backup: a directory or an s3:// prefix")
      ->type_name("LOCATION");
  command.add_flag("--abort", options.is_abort, "Discard an incomplete restore");
  add_shard_options(command, options.shard);
  add_thread_option(command, options.thread_count, "Requests in flight");
  add_retry_option(command, options.retry_seconds);
  add_wait_option(command, options.wait_seconds);
  add_client_options(command, options.client);
}

}  // namespace epochgraph
