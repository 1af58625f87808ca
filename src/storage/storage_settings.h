// Settings of the storage role.
#pragma once

#include <cstdint>

#include "base/settings.h"
#include "query/query_settings.h"
#include "wal/erasure_settings.h"

namespace epochgraph {

struct StorageSettings {
  std::int64_t read_hold_ms = 20;
  std::int64_t read_work_per_iteration = 32'000;
  std::int64_t max_background_reads = 1024;
  std::int64_t background_read_cpu_percent = 20;
  std::int64_t wal_segment_bytes = std::int64_t{4} << 20;
  std::int64_t checkpoint_min_wal_bytes = std::int64_t{16} << 20;
  std::int64_t checkpoint_wal_percent = 75;
  std::int64_t checkpoint_max_wal_bytes = std::int64_t{384} << 20;
  std::int64_t checkpoint_max_write_ratio = 4;
  std::int64_t replay_threads = 0;
  std::int64_t checkpoint_bytes_per_second = std::int64_t{32} << 20;
  std::int64_t checkpoint_disk_percent = 3;
  std::int64_t transfer_bytes_per_second = std::int64_t{64} << 20;
  std::int64_t hub_split_degree = 16'000'000;
  std::int64_t hub_split_updates_per_second = 100'000;
  ErasureSettings erasure;
  QuerySettings query;

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("read_hold_ms", read_hold_ms,
                  "Longest wait of a read for an epoch that is not yet applied");
    visitor.visit("read_work_per_iteration", read_work_per_iteration,
                  "Rows and edges after which further reads wait for the event loop's next "
                  "iteration, so that epochs are applied in between");
    visitor.visit("max_background_reads", max_background_reads,
                  "Long reads that may be queued or running; further ones are refused");
    visitor.visit("background_read_cpu_percent", background_read_cpu_percent,
                  "Share of a node's time for scans and backups while it also serves short reads");
    visitor.visit("wal_segment_bytes", wal_segment_bytes, "Size of one WAL segment file");
    visitor.visit("checkpoint_min_wal_bytes", checkpoint_min_wal_bytes,
                  "Size of the WAL below the horizon under which no checkpoint is written");
    visitor.visit("checkpoint_wal_percent", checkpoint_wal_percent,
                  "Size of the WAL below the horizon, relative to the graph, that starts one");
    visitor.visit("checkpoint_max_wal_bytes", checkpoint_max_wal_bytes,
                  "WAL below the horizon, per replica, from which checkpoints run at full speed");
    visitor.visit("checkpoint_max_write_ratio", checkpoint_max_write_ratio,
                  "Raises that limit for large replicas, until checkpoints write at most this many "
                  "times the WAL's bytes. A higher ratio, or 0 for none, shortens restarts");
    visitor.visit("replay_threads", replay_threads,
                  "Threads that replay the WAL of one replica, at most 64; 0 for one per 64 MiB of "
                  "its graph, within its share of the CPUs");
    visitor.visit("checkpoint_bytes_per_second", checkpoint_bytes_per_second,
                  "Rate limit for writing checkpoints; 0 for none");
    visitor.visit(
        "checkpoint_disk_percent", checkpoint_disk_percent,
        "Share of a checkpoint's time spent waiting for the disk; it pauses for the rest");
    visitor.visit("transfer_bytes_per_second", transfer_bytes_per_second,
                  "Rate limit for sending data to recovering replicas; 0 for none. The default, "
                  "but no other value, grows in proportion to a replica above 10 GiB");
    visitor.visit("hub_split_degree", hub_split_degree,
                  "Edge count from which a node is proposed for splitting");
    visitor.visit(
        "hub_split_updates_per_second", hub_split_updates_per_second,
        "Sustained rate of edge updates, less growth, from which a node is proposed for splitting");
    erasure.visit_settings(visitor);
    query.visit_settings(visitor);
  }
};

}  // namespace epochgraph
