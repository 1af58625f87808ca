#include "tools/backup/backup.h"

#include <atomic>
#include <deque>

#include "base/codec.h"
#include "tools/backup/backup_directory.h"
#include "tools/backup/backup_shards.h"
#include "tools/backup/backup_snapshot.h"
#include "tools/backup/export_pages.h"
#include "tools/json_document.h"
#include "tools/parallel_tasks.h"
#include "tools/progress_bar.h"

namespace epochgraph {
namespace {

// Exports one partition after another, a page per step.
class ExportWorker {
 public:
  ExportWorker(const BackupOptions& options, std::size_t index, Epoch epoch)
      : options_(options), client_(options.client, index), epoch_(epoch) {
    client_.mark_urls_as_verified();
  }

  bool is_idle() const { return file_ == nullptr; }
  PartitionId get_partition() const { return partition_; }
  const std::vector<WrittenFile>& get_finished_files() const { return finished_files_; }

  void start_section(PartitionId partition, ExportSection section) {
    partition_ = partition;
    section_ = section;
    file_ = std::make_unique<BackupFileWriter>(options_.directory, section, partition);
  }

  // Returns the page's entry count.
  std::uint64_t export_page() {
    const std::string reply = fetch_export_page(client_, epoch_, partition_, {section_, cursor_},
                                                options_.retry_seconds * 1s);
    const ExportPage page = get_or_throw(decode_from_string<ExportPage>(reply));
    file_->append_page(page);
    cursor_ = page.next_cursor;
    if (cursor_.empty()) {
      finished_files_.push_back(std::exchange(file_, nullptr)->commit_file());
      if (section_ == ExportSection::kNodes) start_section(partition_, ExportSection::kEdges);
    }
    return page.entry_count;
  }

 private:
  const BackupOptions& options_;
  ApiClient client_;
  Epoch epoch_;
  PartitionId partition_;
  ExportSection section_ = ExportSection::kNodes;
  std::string cursor_;
  std::unique_ptr<BackupFileWriter> file_;
  std::vector<WrittenFile> finished_files_;
};

ExportResult export_partitions(const BackupOptions& options, Epoch epoch,
                               const std::vector<PartitionId>& partitions, BackupLease& lease) {
  ProgressBar progress("Copying", partitions.size());
  std::deque<ExportWorker> workers;
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    workers.emplace_back(options, options.shard.index + index, epoch);
  }
  std::atomic<std::size_t> next_index = 0;
  run_parallel_steps(options.thread_count, [&](std::size_t thread_index) {
    ExportWorker& worker = workers[thread_index];
    if (worker.is_idle()) {
      const std::size_t index = next_index++;
      if (index >= partitions.size()) return false;
      worker.start_section(partitions[index], ExportSection::kNodes);
    }
    const std::uint64_t entry_count = worker.export_page();
    progress.add_progress(worker.is_idle() ? 1 : 0, entry_count);
    if (worker.is_idle()) lease.release_partition(worker.get_partition());
    return true;
  });

  ExportResult result{.partition_count = partitions.size(),
                      .elapsed_seconds = progress.get_elapsed_seconds()};
  for (const ExportWorker& worker : workers)
    std::ranges::copy(worker.get_finished_files(), std::back_inserter(result.files));
  return result;
}

BackupResult copy_newest_epoch(const BackupOptions& options, ApiClient& client,
                               const std::vector<PartitionId>& partitions) {
  const Duration retry_duration = options.retry_seconds * 1s;
  // Before the states of the streams, whose download may outlast the retention period.
  BackupLease lease(options.client, fetch_restore_status(client, retry_duration).epoch, partitions);
  BackupManifest manifest =
      fetch_closed_snapshot(client, retry_duration, /*includes_sources=*/true);
  const ExportResult result = export_partitions(options, manifest.epoch, partitions, lease);
  for (const WrittenFile& file : result.files) manifest.add_file(file);
  write_backup_manifest(options.directory, manifest);
  return {std::move(manifest), result.elapsed_seconds};
}

}  // namespace

Epoch prepare_sharded_backup(const BackupOptions& options) {
  const Duration retry_duration = options.retry_seconds * 1s;
  ApiClient client(options.client);
  check_cluster_is_supported(client, retry_duration);
  const BackupDirectory directory(options.directory);
  directory.remove_unfinished_files();
  const BackupManifest manifest =
      fetch_closed_snapshot(client, retry_duration, /*includes_sources=*/true);
  write_backup_snapshot(options.directory, manifest);
  directory.remove_lock_file();
  return manifest.epoch;
}

ExportResult export_shard(const BackupOptions& options, Epoch epoch) {
  ApiClient client(options.client);
  check_cluster_is_supported(client, options.retry_seconds * 1s);
  const std::vector<PartitionId> partitions =
      fetch_partitions(client, options.shard, options.retry_seconds * 1s);
  const std::unique_ptr<DirectoryLock> lock =
      lock_shard_directory(options.directory, epoch, options.shard, partitions);
  BackupLease lease(options.client, epoch, partitions);
  const JsonDocument reply(get_or_throw(client.send_with_retries(
      {"POST", "/v1/query", format_probe_query(epoch)}, options.retry_seconds * 1s)));
  ExportResult result = export_partitions(options, epoch, partitions, lease);
  write_shard_manifest(options.directory,
                       {epoch, get_text(reply["epoch_time"]), options.shard, result.files});
  return result;
}

BackupResult create_backup(const BackupOptions& options) {
  ApiClient client(options.client);
  check_cluster_is_supported(client, options.retry_seconds * 1s);
  const std::vector<PartitionId> partitions =
      fetch_partitions(client, options.shard, options.retry_seconds * 1s);
  const BackupDirectory directory(options.directory);

  BackupResult result;
  repeat_after_expiry([&] {
    directory.remove_unfinished_files();
    result = copy_newest_epoch(options, client, partitions);
  });
  directory.remove_lock_file();
  return result;
}

}  // namespace epochgraph
