// What every component of the storage role shares.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/metric_writer.h"
#include "resources/disk_budget.h"
#include "rpc/server_context.h"
#include "storage/memory_guard.h"
#include "storage/storage_settings.h"
#include "storage/wait_tracker.h"

namespace epochgraph::storage {

struct StorageMetrics {
  std::uint64_t applied_epoch_count = 0;
  std::uint64_t apply_thread_run_count = 0;
  std::uint64_t wal_written_bytes = 0;
  std::uint64_t wal_sync_count = 0;
  Duration wal_sync_time{};
  std::uint64_t sequencer_switch_count = 0;
  std::uint64_t slice_part_count = 0;
  std::uint64_t checkpoint_count = 0;
  std::uint64_t checkpoint_failure_count = 0;
  std::uint64_t checkpoint_written_bytes = 0;
  std::uint64_t corrupt_file_count = 0;
  std::uint64_t completed_copy_count = 0;
  std::uint64_t transfer_sent_bytes = 0;
  LatencyHistogram apply_latency;
  LatencyHistogram sync_latency;

  void append_samples(MetricSamples& samples) const;
};

// Of one StorageReader.
struct ReadMetrics {
  std::uint64_t read_count = 0;
  std::uint64_t forwarded_read_count = 0;
  std::uint64_t held_read_count = 0;
  std::uint64_t suspended_read_count = 0;
  std::uint64_t backlogged_read_count = 0;
  std::uint64_t background_read_count = 0;
  std::uint64_t refused_read_count = 0;

  void append_samples(MetricSamples& samples) const;
};

struct StorageContext : ServerContext {
  StorageContext(const ServerContext& server, const StorageSettings& storage_settings)
      : ServerContext(server),
        settings(storage_settings),
        directory(server.data_directory + "/storage") {}

  std::string get_wal_directory() const { return directory + "/wal"; }
  std::string get_checkpoint_directory() const { return directory + "/checkpoints"; }

  // Stops the server because its state contradicts the log or its peers. A marker file keeps it
  // from starting again on the same data.
  void stop_on_divergence(std::string_view reason) const;
  // Fails if an earlier run called stop_on_divergence.
  Status check_divergence_marker() const;

  StorageSettings settings;
  std::string directory;
  StorageMetrics metrics;
  DiskAccount& disk = disk_budget.get_account(directory);
  MemoryGuard memory_guard{memory, settings.erasure};
  WaitTracker waits{loop};
};

}  // namespace epochgraph::storage
