// Settings of the sequencer role. All members of a group should use the same values.
#pragma once

#include <cstdint>

#include "base/settings.h"
#include "wal/erasure_settings.h"

namespace epochgraph {

struct SequencerSettings {
  std::int64_t election_timeout_ms = 350;
  std::int64_t retention_ms = 60'000;
  std::int64_t min_epoch_interval_ms = 2;
  std::int64_t epoch_interval_per_server_us = 200;
  std::int64_t epoch_interval_per_replica_us = 50;
  std::int64_t delivery_spacing_us = 100;
  std::int64_t max_delivery_bytes = std::int64_t{16} << 20;
  std::int64_t max_broadcast_bytes = std::int64_t{1} << 30;
  std::int64_t max_broadcast_deletes = 1'000'000;
  std::int64_t target_lag_ms = 500;
  std::int64_t catch_up_rate_percent = 150;
  std::int64_t min_backlog_bytes = std::int64_t{8} << 20;
  std::int64_t max_unclosed_bytes = std::int64_t{1} << 30;
  std::int64_t max_held_bytes = std::int64_t{256} << 20;
  std::int64_t max_log_bytes = std::int64_t{16} << 30;
  std::int64_t catch_up_log_bytes = std::int64_t{1} << 30;
  std::int64_t cache_bytes = std::int64_t{128} << 20;
  std::int64_t segment_bytes = std::int64_t{64} << 20;
  std::int64_t snapshot_interval_ms = 5'000;
  std::int64_t max_stream_count = 250'000;
  std::int64_t max_stream_hash_bytes = std::int64_t{4} << 30;
  std::int64_t max_metadata_bytes = std::int64_t{64} << 20;
  std::int64_t max_split_node_count = 4096;
  std::int64_t max_replicated_index_bytes = std::int64_t{192} << 20;
  std::int64_t rebuild_delay_ms = 120'000;
  std::int64_t max_concurrent_moves = 8;
  ErasureSettings erasure;
  // The most epochs that the log keeps for a sealed bulk load. Only tests change it.
  std::uint64_t max_load_epoch_count = 100'000;

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("election_timeout_ms", election_timeout_ms,
                  "Silence of the leader after which a member starts an election.");
    visitor.visit("retention_ms", retention_ms,
                  "An epoch stays readable until the closed epoch is this much newer.");
    visitor.visit("min_epoch_interval_ms", min_epoch_interval_ms,
                  "Lower bound of the adaptive interval between epochs.");
    visitor.visit("epoch_interval_per_server_us", epoch_interval_per_server_us,
                  "The epoch interval is at least this times the number of storage servers. Beyond "
                  "100 ms, only those of one host count.");
    visitor.visit("epoch_interval_per_replica_us", epoch_interval_per_replica_us,
                  "The epoch interval is at least this times the number of replicas.");
    visitor.visit(
        "delivery_spacing_us", delivery_spacing_us,
        "An epoch's deliveries are spread over this times the number of storage servers "
        "on one host, at most 30 ms. It trades staleness for query latency; 0 disables it.");
    visitor.visit(
        "max_delivery_bytes", max_delivery_bytes,
        "An epoch with more bytes for one storage server is sent in parts; at most 64 MiB.");
    visitor.visit("max_broadcast_bytes", max_broadcast_bytes,
                  "Limit of one request's node deletes, times the "
                  "replicas on one storage server; at most 1 GiB.");
    visitor.visit("max_broadcast_deletes", max_broadcast_deletes,
                  "Limit of the number of one request's node deletes, times the partitions.");
    visitor.visit("target_lag_ms", target_lag_ms,
                  "Ingestion is throttled when a partition's backlog takes this long to apply.");
    visitor.visit("catch_up_rate_percent", catch_up_rate_percent,
                  "After heavy ingestion stops for under a second, its backlog is admitted at this "
                  "share of the earlier rate, to protect query latency; 100 or less: no limit.");
    visitor.visit("min_backlog_bytes", min_backlog_bytes,
                  "A partition whose backlog is smaller may lag twice target_lag_ms.");
    visitor.visit("max_unclosed_bytes", max_unclosed_bytes,
                  "Ingestion stops when this much of the log waits for a stalled partition.");
    visitor.visit("max_held_bytes", max_held_bytes,
                  "Memory for early and throttled batches; further batches are refused.");
    visitor.visit("max_log_bytes", max_log_bytes,
                  "Limit of the log on disk. Ingestion stops only if a majority of a partition "
                  "needs all of it.");
    visitor.visit("catch_up_log_bytes", catch_up_log_bytes,
                  "Log size up to which old epochs are kept for replicas that are down.");
    visitor.visit("cache_bytes", cache_bytes,
                  "Memory for log entries, and the same again for their slices.");
    visitor.visit("segment_bytes", segment_bytes, "Size of one log file.");
    visitor.visit("snapshot_interval_ms", snapshot_interval_ms,
                  "Interval between the epochs at which the log can be trimmed.");
    visitor.visit("max_stream_count", max_stream_count,
                  "Further streams are refused. An idle one takes about 260 bytes on a gateway.");
    visitor.visit("max_stream_hash_bytes", max_stream_hash_bytes,
                  "Memory for the event hashes of all streams; at most a sixteenth of the smallest "
                  "sequencer's. A stream needs up to 425 kB, and uses up to 4.5 MB.");
    visitor.visit("max_metadata_bytes", max_metadata_bytes,
                  "Maximum size of source definitions and quarantined messages.");
    visitor.visit("max_split_node_count", max_split_node_count,
                  "Maximum number of split hubs; 0 disables splitting.");
    visitor.visit("max_replicated_index_bytes", max_replicated_index_bytes,
                  "Memory for replicated indexes on a storage node; those with the most reads per "
                  "byte get it.");
    visitor.visit("rebuild_delay_ms", rebuild_delay_ms,
                  "Silence after which a storage node's replicas are rebuilt elsewhere; 0: never.");
    visitor.visit("max_concurrent_moves", max_concurrent_moves,
                  "Replicas that are copied to other storage nodes at the same time.");
    erasure.visit_settings(visitor);
  }
};

}  // namespace epochgraph
