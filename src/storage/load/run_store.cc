#include "storage/load/run_store.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <numeric>

namespace epochgraph::storage {
namespace {

constexpr std::uint64_t kFlushBytes = std::uint64_t{64} << 20;
constexpr std::uint64_t kMaxBufferedBytes = std::uint64_t{512} << 20;
// A file that outgrows the page cache needs long segments, or its buckets take many small reads.
// So the delay of a flush grows with the file, and a small load has none.
constexpr std::uint64_t kFileBytesPerDelayMs = std::uint64_t{4} << 20;
constexpr std::uint64_t kMaxFlushDelayMs = 500;

std::string get_run_directory(const std::string& storage_directory) {
  return storage_directory + "/runs";
}

std::string format_run_path(const StorageContext& context, Epoch begin_epoch,
                            PartitionId partition) {
  return fmt::format("{}/{}-{}", get_run_directory(context.directory), begin_epoch, partition);
}

void record_durable_part(const format::RunPartHeader& header, StoredRuns& stored) {
  GRAPH_CHECK(stored.runs.emplace(header.run.number, header.run).second, "run {} is stored twice",
              header.run.number);
  stored.totals.add_totals({1, header.run.row_count, header.run.checksum});
  stored.byte_count =
      std::accumulate(header.piece_sizes.begin(), header.piece_sizes.end(), stored.byte_count);
}

Status append_within_reserve(DiskAccount& disk, RunFile& file,
                             std::span<const OwnedRunPart> parts) {
  std::uint64_t byte_count = 0;
  for (const OwnedRunPart& part : parts) byte_count += part.bytes.size();
  disk.measure_space();
  const auto reservation = disk.reserve_bytes(DiskPriority::kGrowth, "a load's runs", byte_count);
  RETURN_IF_ERROR(reservation);
  return file.append_segment(parts);
}

}  // namespace

RunStore::RunStore(StorageContext& context, Epoch begin_epoch, Task on_change)
    : context_(context),
      begin_epoch_(begin_epoch),
      on_change_(std::move(on_change)),
      flush_timer_(context.loop, [this] { flush_buffers(); }) {}

void RunStore::open_partition(PartitionId partition) {
  PartitionState& state = partitions_[partition];
  run_for_result(
      context_.loop, WorkerQueue::kBulk,
      [&file_system = context_.file_system,
       path = format_run_path(context_, begin_epoch_, partition)] {
        return RunFile::open_file(file_system, path);
      },
      state.scope.wrap_task([this, partition, &state](Result<std::shared_ptr<RunFile>> file) {
        if (!file) {
          if (!is_disk_full(file.get_error()))
            return context_.loop.stop_with_failure(file.get_error().message);
          context_.loop.start_timer(
              1s, state.scope.wrap_task([this, partition] { open_partition(partition); }));
          return;
        }
        state.file = *std::move(file);
        for (const auto& header : state.file->list_headers()) record_durable_part(header, state);
        on_change_();
      }));
}

void RunStore::remove_partition(PartitionId partition) {
  auto entry = partitions_.extract(partition);
  // Closing a removed file frees its blocks, which takes long. After a failure, the end of the
  // load removes the file.
  context_.loop.run_on_worker(
      WorkerQueue::kBulk,
      [&file_system = context_.file_system, file = entry ? std::move(entry.mapped().file) : nullptr,
       path = format_run_path(context_, begin_epoch_, partition)]() mutable {
        file.reset();
        std::ignore = file_system.remove_file(path);
      },
      [] {});
}

const StoredRuns* RunStore::find_runs(PartitionId partition) const {
  const auto entry = partitions_.find(partition);
  return entry == partitions_.end() ? nullptr : &entry->second;
}

std::vector<std::string> RunStore::list_paths() const {
  std::vector<std::string> paths;
  paths.reserve(partitions_.size());
  for (const auto& [partition, state] : partitions_)
    paths.push_back(format_run_path(context_, begin_epoch_, partition));
  return paths;
}

std::vector<format::StoredRun> RunStore::list_common_runs() const {
  std::map<format::StoredRun, std::size_t> part_counts;
  std::vector<format::StoredRun> runs;
  for (const auto& [partition, state] : partitions_) {
    for (const auto& [number, run] : state.runs) {
      if (++part_counts[run] == partitions_.size()) runs.push_back(run);
    }
  }
  return runs;
}

Status RunStore::check_part(const DeliveredRunPart& part) const {
  const format::StoredRun& run = part.header.run;
  const auto entry = partitions_.find(part.partition);
  if (entry == partitions_.end() || entry->second.file == nullptr) {
    return make_error(ErrorCode::kUnavailable, "the run file of partition {} is not open",
                      part.partition);
  }
  if (!is_well_formed(part))
    return make_error(ErrorCode::kDataLoss, "a part of run {} is malformed", run.number);
  const PartitionState& state = entry->second;
  for (const auto* runs : {&state.runs, &state.unsynced_runs}) {
    const auto known = runs->find(run.number);
    if (known == runs->end()) continue;
    if (known->second == run) return {};
    return make_error(ErrorCode::kSequenceConflict,
                      "run {} differs from the run that was stored under its number", run.number);
  }
  if (max_run_count_ && state.runs.size() + state.unsynced_runs.size() >= *max_run_count_)
    return make_error(ErrorCode::kSequenceConflict, "run {} is in no finished share", run.number);
  return {};
}

Status RunStore::check_buffer_memory(std::span<const DeliveredRunPart> parts) {
  std::uint64_t byte_count = 0;
  for (const DeliveredRunPart& part : parts) byte_count += part.bytes.size();
  // A flush copies the buffered parts into a segment.
  MemoryGuard& guard = context_.memory_guard;
  if (buffered_bytes_ < kMaxBufferedBytes && guard.try_charge_bytes(2 * byte_count) &&
      guard.has_room_for_indexes() && buffered_bytes_ <= guard.get_spare_bytes()) {
    return {};
  }
  if (is_flushing_ || buffered_bytes_ > 0)
    return make_error(ErrorCode::kThrottled, "{} bytes of runs wait for the disk", buffered_bytes_);
  return make_error(ErrorCode::kLimitExceeded,
                    "{} bytes of a run do not fit in the memory of this storage node", byte_count);
}

void RunStore::store_parts(std::span<const DeliveredRunPart> parts, Callback callback) {
  if (const Status status = check_buffer_memory(parts); !status) return callback(status);
  for (const DeliveredRunPart& part : parts) {
    if (const Status status = check_part(part); !status) return callback(status);
  }
  Waiter waiter{.callback = std::move(callback)};
  for (const auto& [partition, header, bytes] : parts) {
    PartitionState& state = partitions_.at(partition);
    if (state.runs.contains(header.run.number)) continue;
    waiter.parts.emplace_back(partition, header.run.number);
    if (!state.unsynced_runs.emplace(header.run.number, header.run).second) continue;
    state.buffered_parts.push_back({header, std::string(bytes)});
    buffered_bytes_ += sizeof(OwnedRunPart) + bytes.size();
  }
  if (waiter.parts.empty()) return waiter.callback({});
  buffered_waiters_.push_back(std::move(waiter));
  schedule_flush();
}

void RunStore::schedule_flush() {
  if (is_flushing_ || buffered_waiters_.empty()) return;
  if (buffered_bytes_ >= kFlushBytes) return flush_timer_.restart_timer({});
  flush_timer_.start_if_idle(std::chrono::milliseconds(
      std::min(max_file_bytes_ / kFileBytesPerDelayMs, kMaxFlushDelayMs)));
}

void RunStore::flush_buffers() {
  is_flushing_ = true;
  buffered_bytes_ = 0;
  flushing_waiters_ = std::exchange(buffered_waiters_, {});
  for (auto& [partition, state] : partitions_) {
    if (!state.buffered_parts.empty()) write_segment(state);
  }
  context_.loop.run_on_worker(
      WorkerQueue::kBulk, [] {}, scope_.wrap_task([this] { finish_flush(); }));
}

void RunStore::write_segment(PartitionState& state) {
  std::vector<format::RunPartHeader> headers;
  headers.reserve(state.buffered_parts.size());
  for (const OwnedRunPart& part : state.buffered_parts) headers.push_back(part.header);
  run_for_result(
      context_.loop, WorkerQueue::kBulk,
      [&disk = context_.disk, file = state.file,
       parts = std::exchange(state.buffered_parts, {})]() mutable {
        return append_within_reserve(disk, *file, std::exchange(parts, {}));
      },
      state.scope.wrap_task([this, &state, headers = std::move(headers)](const Status& status) {
        if (!status && !is_disk_full(status.get_error()))
          return context_.loop.stop_with_failure(status.get_error().message);
        if (!status) flush_error_ = Error{ErrorCode::kLimitExceeded, status.get_error().message};
        for (const format::RunPartHeader& header : headers) {
          state.unsynced_runs.erase(header.run.number);
          if (status) record_durable_part(header, state);
        }
        max_file_bytes_ = std::max(max_file_bytes_, state.byte_count);
      }));
}

void RunStore::finish_flush() {
  is_flushing_ = false;
  const Error error = std::exchange(flush_error_, std::nullopt)
                          .value_or(make_error(ErrorCode::kUnavailable, "the run was discarded"));
  for (Waiter& waiter : std::exchange(flushing_waiters_, {})) {
    const bool is_durable = std::ranges::all_of(waiter.parts, [&](const auto& part) {
      const StoredRuns* stored = find_runs(part.first);
      return stored != nullptr && stored->runs.contains(part.second);
    });
    waiter.callback(is_durable ? Status() : Status(error));
  }
  schedule_flush();
  on_change_();
}

Result<bool> remove_run_files(FileSystem& file_system, const std::string& storage_directory,
                              Epoch max_epoch, std::span<const std::string> kept_paths) {
  const std::string directory = get_run_directory(storage_directory);
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  RETURN_IF_ERROR(names);
  bool has_other_files = false;
  for (const std::string& name : *names) {
    Epoch epoch;
    if (!absl::SimpleAtoi(name.substr(0, name.find('-')), &epoch.value)) continue;
    const std::string path = fmt::format("{}/{}", directory, name);
    if (epoch > max_epoch) {
      has_other_files = true;
    } else if (std::ranges::count(kept_paths, path) == 0) {
      RETURN_IF_ERROR(file_system.remove_file(path));
    }
  }
  return has_other_files;
}

}  // namespace epochgraph::storage
