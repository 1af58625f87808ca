#include "tests/simulation/backup/backup_workload.h"

#include <spdlog/spdlog.h>

#include "model/schema_json.h"
#include "tools/backup/backup.h"

namespace epochgraph::simulation {

void BackupWorkload::start_backups(Duration duration) {
  process_.emplace(simulator_, [this, duration, &parent = parent_directory_.emplace()] {
    const std::int64_t backup_count = random_.draw_integer(1, 2);
    for (std::int64_t index = 0; index < backup_count; ++index) {
      get_thread_runtime().sleep_for(random_.draw_duration(0s, duration / backup_count));
      while (!run_backup(parent.get_path(std::to_string(index))))
        get_thread_runtime().sleep_for(100ms);
    }
  });
}

bool BackupWorkload::run_backup(const std::string& directory) {
  const BackupOptions options{apis_.make_client_options(), directory, random_.draw_index(3) + 1};
  const Epoch acknowledged_epoch = history_.get_acknowledged_epoch();
  const Duration kill_delay = random_.draw_bool(0.3) ? random_.draw_duration(0ms, 1s) : 1h;
  const Status status =
      ClientProcess(simulator_, [&] { create_backup(options); }).wait_for_exit(kill_delay);
  // A killed run may have written the manifest.
  if (Result<BackupManifest> manifest =
          catch_error([&] { return read_backup_manifest(directory); })) {
    check_manifest(*manifest, acknowledged_epoch);
    backups_.push_back({directory, *std::move(manifest)});
    ++counts_["backups"];
    return true;
  }
  const Error error =
      status ? make_error(ErrorCode::kInternal, "the manifest is unreadable") : status.get_error();
  spdlog::info("simulation: a backup failed: {}", error.message);
  if (error.code == ErrorCode::kCancelled) {
    ++counts_["interrupted_backups"];
  } else if (!is_retryable(error.code) && error.code != ErrorCode::kSnapshotExpired) {
    history_.report_violation(ViolationKind::kUnexpectedError, "a backup failed: " + error.message);
  }
  return false;
}

// A manifest describes its epoch as the label of a reply does.
void BackupWorkload::check_manifest(const BackupManifest& manifest, Epoch min_epoch) {
  Catalog catalog;
  catalog.schema = get_or_throw(parse_schema_json(manifest.schema_json));
  const Duration now = simulator_.scheduler.get_elapsed_time();
  QueryResponse reply;
  reply.label = {.epoch = manifest.epoch,
                 .epoch_time = get_or_throw(parse_timestamp(manifest.epoch_time)),
                 .catalog = std::make_shared<const Catalog>(std::move(catalog))};
  for (const BackupStream& stream : manifest.streams)
    reply.label.positions.push_back({stream.stream, stream.position});
  history_.check_query_reply({.options = {.min_epoch = min_epoch}}, std::move(reply), now);
}

}  // namespace epochgraph::simulation
