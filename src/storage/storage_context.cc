#include "storage/storage_context.h"

#include <spdlog/spdlog.h>

#include "wal/chunk_file.h"

namespace epochgraph::storage {
namespace {

constexpr FileFormat kMarkerFormat{"EGDIVERG", 1};

std::string get_marker_path(const std::string& directory) { return directory + "/diverged"; }

std::string describe_divergence(std::string_view reason, const std::string& directory) {
  return fmt::format("{}; keep a copy of {} for diagnosis, then remove it to rebuild from peers",
                     reason, directory);
}

template <typename Number>
void append_counter(MetricSamples& samples, std::string_view name, const char* help, Number value) {
  samples.push_back({fmt::format("storage_{}_total", name), help, MetricType::kCounter,
                     static_cast<double>(value)});
}

}  // namespace

void ReadMetrics::append_samples(MetricSamples& samples) const {
  append_counter(samples, "reads", "Sub-requests received.", read_count);
  append_counter(samples, "forwarded_reads", "Sub-requests sent to the server of their next hop.",
                 forwarded_read_count);
  append_counter(samples, "held_reads", "Sub-requests that waited for their epoch.",
                 held_read_count);
  append_counter(samples, "suspended_reads", "Times that a sub-request waited for a write latch.",
                 suspended_read_count);
  append_counter(samples, "backlogged_reads",
                 "Sub-requests that waited because the node was saturated.", backlogged_read_count);
  append_counter(samples, "background_reads",
                 "Sub-requests that needed more than one slice of work.", background_read_count);
  append_counter(samples, "refused_reads", "Sub-requests refused or timed out.",
                 refused_read_count);
}

void StorageMetrics::append_samples(MetricSamples& samples) const {
  append_counter(samples, "applied_epochs", "Epochs applied, over all replicas.",
                 applied_epoch_count);
  append_counter(samples, "parallel_apply_rounds",
                 "Runs of apply on threads other than the main loop.", apply_thread_run_count);
  append_counter(samples, "wal_written_bytes", "Bytes of WAL records written.", wal_written_bytes);
  append_counter(samples, "wal_syncs", "WAL group syncs.", wal_sync_count);
  append_counter(samples, "wal_sync_seconds", "Time from the start to the end of WAL group syncs.",
                 std::chrono::duration<double>(wal_sync_time).count());
  append_counter(samples, "sequencer_switches", "Moves of a subscription to another sequencer.",
                 sequencer_switch_count);
  append_counter(samples, "slice_parts", "Parts received of epochs above max_delivery_bytes.",
                 slice_part_count);
  append_counter(samples, "checkpoints", "Checkpoints written.", checkpoint_count);
  append_counter(samples, "checkpoint_failures", "Checkpoints abandoned after an I/O error.",
                 checkpoint_failure_count);
  append_counter(samples, "checkpoint_written_bytes", "Bytes of checkpoints written.",
                 checkpoint_written_bytes);
  append_counter(samples, "corrupt_files", "Corrupt files found at start-up.", corrupt_file_count);
  append_counter(samples, "replica_copies", "Replicas rebuilt from a peer.", completed_copy_count);
  append_counter(samples, "transfer_sent_bytes", "Bytes sent to recovering replicas.",
                 transfer_sent_bytes);
  MetricWriter writer(samples);
  writer.add_histogram("storage_apply_seconds",
                       "Time from an epoch's arrival until all its replicas have applied it.",
                       apply_latency);
  writer.add_histogram("storage_sync_seconds", "Duration of a WAL group sync.", sync_latency);
}

void StorageContext::stop_on_divergence(std::string_view reason) const {
  const Status status =
      write_checked_file(file_system, get_marker_path(directory), kMarkerFormat, reason);
  if (!status) spdlog::error("{}", status.get_error().message);
  loop.stop_with_failure(describe_divergence(reason, directory));
}

Status StorageContext::check_divergence_marker() const {
  const Result<std::string> reason =
      read_checked_file(file_system, get_marker_path(directory), kMarkerFormat);
  if (reason) {
    return make_error(ErrorCode::kDataLoss, "{}", describe_divergence(*reason, directory));
  }
  if (reason.get_error().code == ErrorCode::kNotFound) return {};
  return reason.get_error();
}

}  // namespace epochgraph::storage
